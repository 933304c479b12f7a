package reckon.plan;

import java.util.List;
import java.util.SortedMap;

/**
 * A call of read_parquet or read_csv, with its arguments evaluated.
 *
 * @param globs relative to the run's input
 * @param options each named argument, in lower case, with its value as constant SQL
 * @param published whether the globs name tables of earlier runs, relative to the warehouse, instead
 */
public record SourceSpec(Format format, List<String> globs, SortedMap<String, String> options, boolean published) {
    public enum Format {
        PARQUET,
        CSV
    }
}
