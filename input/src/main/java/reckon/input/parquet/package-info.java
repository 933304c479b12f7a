/** The rows of a Parquet split: those columns that we decode, and beside them those that DuckDB does. */
package reckon.input.parquet;
