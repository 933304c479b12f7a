package reckon.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A path under {@code published/} that a run has read. It is a stored format.
 *
 * @param tables the run's tables that were computed from it; none if only a check reads it
 * @param filter a row matters to the run only if it passes all limits of one of these lists; null up to stored format 9
 * @param filtered in its place up to stored format 9, the columns by which the filter may have ruled tables out
 * @param bounds of those columns, over all tables that were not ruled out; null if all were
 */
public record Reading(
        String path,
        List<String> tables,
        List<String> filtered,
        @Nullable List<Span> bounds,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<List<Limit>> filter) {
    public static Reading of(String path, List<String> tables, List<List<Limit>> filter) {
        return new Reading(path, tables, List.of(), List.of(), filter);
    }

    /** For a run of which only its paths are known. */
    public static Reading ofAll(String path, List<String> tables) {
        return new Reading(path, tables, List.of(), List.of(), null);
    }

    /** Of any table under the path, also of one that came after the run. */
    public boolean mayRead(TableOutline table) {
        return filter == null
                || (table.rows() > 0
                        && filter.stream().anyMatch(all -> all.stream().allMatch(limit -> limit.mayPass(table))));
    }

    /** Of a table that the path showed. */
    public boolean mayHaveRead(TableOutline table) {
        return bounds != null && liesWithin(table, bounds) && mayRead(table);
    }

    /** Whether the filter rules out a correction too, given that it has ruled out the former table. */
    public boolean rulesOutAsWell(TableOutline former, TableOutline correction) {
        if (correction.rows() == 0) {
            return true;
        }
        // In another schema, the same number may count other units.
        if (!former.schema().equals(correction.schema())) {
            return false;
        }
        return filter != null
                ? !mayRead(correction)
                : former.rows() > 0 && !filtered.isEmpty() && liesWithin(correction, spansIn(former, filtered));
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
