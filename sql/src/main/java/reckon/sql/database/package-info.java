/** Opens confined DuckDB databases, and asks them for plans, syntax trees, types and functions. */
package reckon.sql.database;
