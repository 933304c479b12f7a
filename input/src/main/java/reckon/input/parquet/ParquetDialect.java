package reckon.input.parquet;

import java.util.SortedMap;
import reckon.input.format.Dialect;

/** @param options arguments for DuckDB's reader, as constant SQL */
public record ParquetDialect(SortedMap<String, String> options) implements Dialect {
    /** The options, ready to follow a reader's first argument. */
    String arguments() {
        StringBuilder sql = new StringBuilder(", hive_partitioning = false");
        options.forEach(
                (name, value) -> sql.append(", ").append(name).append(" = ").append(value));
        return sql.toString();
    }
}
