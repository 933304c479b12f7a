/** Gives functions the meaning that the manual states, where the embedded DuckDB has another. */
package reckon.sql.dialect;
