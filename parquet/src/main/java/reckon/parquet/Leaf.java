package reckon.parquet;

/** What a leaf of the schema holds, as far as its SQL type does not say or DuckDB's reader would get it wrong. */
public enum Leaf {
    ORDINARY,
    /** Only NULLs, without a type, as pandas writes the elements of lists that are all empty. */
    NOTHING,
    /** Spark may have counted the days in its {@link LegacyCalendar}. */
    DATE,
    /** In milliseconds or microseconds, and likewise. */
    INSTANT,
    /** The same, as older writers mark it: by a converted type alone. DuckDB takes it for a local time. */
    OLD_INSTANT,
    /** An instant in UTC, as Spark and Hive write it, and likewise. DuckDB takes it for a local time. */
    INT96,
    /** Plans hold instants in microseconds. pandas writes these. */
    NANOSECOND_INSTANT,
    /** Plans hold times of day in microseconds. Polars writes these. */
    NANOSECOND_TIME,
    /** More than 38 digits, which DuckDB rounds to a DOUBLE. */
    WIDE_DECIMAL,
    /** In a list of structs of one field, as Avro and Spark's legacy format write it. DuckDB drops the struct. */
    IN_LEGACY_LIST
}
