/** Lowers DuckDB's bound plan of a statement to our operators. */
package reckon.sql.lower;
