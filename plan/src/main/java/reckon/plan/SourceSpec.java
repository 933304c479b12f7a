package reckon.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** A call of a function that reads files, such as read_parquet or iceberg_scan, with its arguments evaluated. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface SourceSpec {
    /** Relative to the run's input, or to the warehouse if it is {@link #published}. */
    List<String> globs();

    /** Each named argument, in lower case, with its value as constant SQL. */
    SortedMap<String, String> options();

    /** That of the files which it scans. */
    default Format format() {
        return Format.PARQUET;
    }

    /** Whether it reads what earlier runs have left in the warehouse, and no input. */
    default boolean published() {
        return this instanceof Published || this instanceof Claimed;
    }

    static SourceSpec inInput(Format format, List<String> globs, SortedMap<String, String> options) {
        SortedMap<String, String> ofRows = new TreeMap<>(options);
        return format.isText() && ofRows.remove(Rejects.OPTION) != null
                ? new Rejects(new Files(format, globs, ofRows))
                : new Files(format, globs, options);
    }

    static SourceSpec inWarehouse(List<String> globs, SortedMap<String, String> options) {
        return globs.size() == 1 && globs.getFirst().startsWith(Claimed.ROOT)
                ? new Claimed(globs, options)
                : new Published(globs, options);
    }

    /** The rows of the input's files that match. */
    record Files(Format format, List<String> globs, SortedMap<String, String> options) implements SourceSpec {}

    /** The records that store_rejects leaves out of those rows. */
    record Rejects(Files rows) implements SourceSpec {
        /** The option of a reader that asks for them. */
        public static final String OPTION = "reject_errors";

        @Override
        public List<String> globs() {
            return rows.globs;
        }

        @Override
        public SortedMap<String, String> options() {
            return rows.options;
        }

        @Override
        public Format format() {
            return rows.format;
        }
    }

    /** An Iceberg table, whose metadata lists its files. */
    record Table(String name, SortedMap<String, String> options) implements SourceSpec {
        public static final String FUNCTION = "iceberg_scan";

        @Override
        public List<String> globs() {
            return List.of(name);
        }
    }

    /** The data files that a {@link Table}'s snapshot lists, while they are surveyed. No plan holds it. */
    record TableFiles(List<String> paths) implements SourceSpec {
        @Override
        public List<String> globs() {
            return paths;
        }

        @Override
        public SortedMap<String, String> options() {
            return new TreeMap<>(Map.of("union_by_name", "true", "hive_partitioning", "false"));
        }
    }

    /** Tables of earlier runs. */
    record Published(List<String> globs, SortedMap<String, String> options) implements SourceSpec {}

    /** The keys that earlier runs hold in a unique index, which its one glob names. */
    record Claimed(List<String> globs, SortedMap<String, String> options) implements SourceSpec {
        public static final String ROOT = ".reckon/claims/";
    }
}
