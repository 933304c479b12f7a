/**
 * Reads the flat columns of Parquet files at chosen rows only, with the types and values that DuckDB gives. It knows
 * nothing of runs: damage surfaces as a {@link reckon.parquet.MalformedParquetException}, and the caller names the file.
 */
package reckon.parquet;
