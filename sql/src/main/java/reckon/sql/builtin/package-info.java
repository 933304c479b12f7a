/** The casts, functions and macros that every database gets, in place of DuckDB's or beside them. */
package reckon.sql.builtin;
