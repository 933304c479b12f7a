/**
 * JSON lines. {@link reckon.input.json.Grammar} checks each line and finds where its values stand, and a
 * {@link reckon.input.json.Converter} turns those into a column, straight from their digits.
 */
@NullMarked
package reckon.input.json;

import org.jspecify.annotations.NullMarked;
