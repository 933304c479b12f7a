/** Avro's container files. Its library finds and unpacks the blocks, and their values are decoded straight into columns. */
@NullMarked
package reckon.input.avro;

import org.jspecify.annotations.NullMarked;
