/**
 * Writes Parquet files of flat columns, with the types that DuckDB would give them.
 * {@link reckon.output.ParquetWriter} is the entry point.
 */
package reckon.output;
