/** What admission needs to know of a table of a lake, whose metadata, and no listing, says which files and rows it has. */
package reckon.input.table;
