/** What the connections to PostgreSQL and to DuckDB share. */
package reckon.transfer.jdbc;
