package reckon.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A path under {@code published/} that a run has read. It is a stored format.
 *
 * @param tables the run's tables that were computed from it; none if only a check reads it
 * @param filtered the columns by which its filter may have ruled tables out
 * @param bounds of those columns, over all tables that were not ruled out; null if all were
 */
public record Reading(
        String path,
        List<String> tables,
        List<String> filtered,
        @Nullable List<Span> bounds) {
    /** @param read the tables that the filter has not ruled out */
    public static Reading of(String path, List<String> tables, List<String> filtered, List<TableOutline> read) {
        return new Reading(
                path,
                tables,
                filtered,
                read.isEmpty() ? null : Span.ofAll(Lists.map(read, table -> spansIn(table, filtered))));
    }

    /** For a run of which only its paths are known. */
    public static Reading ofAll(String path, List<String> tables) {
        return new Reading(path, tables, List.of(), List.of());
    }

    /** Of a table that the path showed. It is true for all that were read, and for those that lie between them. */
    public boolean mayHaveRead(TableOutline table) {
        return bounds != null && liesWithin(table, bounds);
    }

    /** Whether the filter rules out a correction too, given that it has ruled out the former table. */
    public boolean rulesOutAsWell(TableOutline former, TableOutline correction) {
        return correction.rows() == 0
                || (former.rows() > 0
                        && former.schema().equals(correction.schema())
                        && liesWithin(correction, spansIn(former, filtered)));
    }

    private static boolean liesWithin(TableOutline table, List<Span> bounds) {
        return bounds.stream()
                .allMatch(outer -> Span.of(outer.column(), table.spans())
                        .filter(outer::encloses)
                        .isPresent());
    }

    private static List<Span> spansIn(TableOutline table, List<String> columns) {
        return columns.stream()
                .flatMap(column -> Span.of(column, table.spans()).stream())
                .toList();
    }
}
