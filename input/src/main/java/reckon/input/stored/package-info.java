/** The rows of input files after their source's stable scan, as stored work. */
package reckon.input.stored;
