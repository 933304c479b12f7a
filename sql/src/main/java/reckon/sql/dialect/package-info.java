/** Rewrites the calls whose meaning in the embedded DuckDB is not the one that the manual states. */
package reckon.sql.dialect;
