/** Decides whether a whole text is a value of a type, with nothing lost: for CSV fields and folder keys alike. */
@NullMarked
package reckon.input.text;

import org.jspecify.annotations.NullMarked;
