package reckon.plan;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.plan.index.Claims;

/**
 * A call of read_parquet, read_csv or iceberg_scan, with its arguments evaluated.
 *
 * @param globs relative to the run's input
 * @param options each named argument, in lower case, with its value as constant SQL
 * @param published whether the globs name tables of earlier runs, relative to the warehouse, instead
 */
public record SourceSpec(Format format, List<String> globs, SortedMap<String, String> options, boolean published) {
    /** The option of a read_csv that gives not its rows, but those that store_rejects leaves out of them. */
    public static final String REJECTS = "reject_errors";

    /** The option of an iceberg_scan. Its one glob names a table, whose metadata lists the Parquet files. */
    public static final String TABLE = "iceberg_scan";

    public boolean isTable() {
        return format == Format.PARQUET && !published && options.containsKey(TABLE);
    }

    /** Whether it reads the keys of a unique index, and no table. */
    public boolean readsClaims() {
        return published && globs.size() == 1 && globs.getFirst().startsWith(Claims.ROOT);
    }

    public boolean listsRejects() {
        return format == Format.CSV && options.containsKey(REJECTS);
    }

    /** The call whose rejects this one lists. */
    public SourceSpec rejecting() {
        SortedMap<String, String> others = new TreeMap<>(options);
        others.remove(REJECTS);
        return new SourceSpec(format, globs, others, published);
    }

    public enum Format {
        PARQUET,
        CSV
    }
}
