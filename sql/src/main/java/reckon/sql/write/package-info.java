/** Writes our operators back as SQL for DuckDB. */
package reckon.sql.write;
