/** The one type of a column that files store in different ways, and how their values become it with nothing lost. */
package reckon.input.types;
