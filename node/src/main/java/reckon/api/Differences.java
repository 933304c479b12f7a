package reckon.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How one run differs from another. docs/api.md explains the fields.
 *
 * @param key of the trial that has compared them
 * @param output where that has all rows that differ
 * @param changedSeries the first of those from which the runs drew unequal counts
 */
public record Differences(
        String key,
        String before,
        String after,
        boolean equal,
        @Nullable String notice,
        String output,
        List<ChangedSeries> changedSeries,
        List<Table> tables) {
    /**
     * @param before null for the run that the other replaces
     * @param ignore columns, each with or without its table and a dot
     */
    public record Wish(
            @Nullable String before,
            List<String> ignore,
            @Nullable String priority) {
        public Wish {
            ignore = Objects.requireNonNullElse(ignore, List.of());
        }
    }

    /**
     * What is known of a table before any row is read.
     *
     * @param rowsBefore null if that run has no such table, and likewise the next
     * @param columns those that are compared
     * @param leftOut those that are drawn or ignored
     */
    public record Shape(
            String table,
            @Nullable Long rowsBefore,
            @Nullable Long rowsAfter,
            List<String> columns,
            List<String> leftOut,
            List<ChangedColumn> changedColumns) {}

    /** With its type in each run, or null where it is absent. */
    public record ChangedColumn(
            String column,
            @Nullable String before,
            @Nullable String after) {}

    /** With the count of numbers that each run drew from it. */
    public record ChangedSeries(String series, long before, long after) {}

    /** @param rows the first of those that differ */
    public record Table(@JsonUnwrapped Shape shape, long removed, long added, List<Row> rows) {
        public boolean differs() {
            return removed + added > 0
                    || !shape.changedColumns.isEmpty()
                    || !Objects.equals(shape.rowsBefore, shape.rowsAfter);
        }
    }

    /** @param difference how many times more the later run has it */
    public record Row(long difference, List<@Nullable String> values) {}
}
