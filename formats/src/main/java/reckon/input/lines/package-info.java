/** The text of a file, whatever its compression and encoding. It is for the formats whose records are lines. */
package reckon.input.lines;
