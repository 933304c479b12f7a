package reckon.planner.stage;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.SortKey;

/**
 * Rows that lie in ranges of an order, which starts with the keys of their {@link Layout}. A key that no cut has lies in
 * one range. A <em>cut key</em> may reach over several, which is how a hot key is spread.
 *
 * @param tail the rest of the cuts' order, or null if the rows no longer show it
 */
record Ranges(Rows cuts, CutKeys cutKeys, @Nullable List<Sorted> tail) {
    /** Where the rows of the cut keys are. */
    enum CutKeys {
        /** In the ranges of the whole order. */
        SPLIT,
        /** Each key in the last range that it reaches. */
        WHOLE,
        /** Not among these rows. */
        ABSENT,
        /** These rows are only those of cut keys, in one task. */
        ALONE
    }

    /** @param columns each of which holds the value */
    record Sorted(List<Column> columns, boolean descending, boolean nullsFirst) {
        static Sorted of(SortKey key) {
            return new Sorted(List.of(key.column()), key.descending(), key.nullsFirst());
        }

        boolean is(SortKey key) {
            return columns.contains(key.column()) && descending == key.descending() && nullsFirst == key.nullsFirst();
        }

        SortKey key() {
            return new SortKey(columns.getFirst(), descending, nullsFirst);
        }
    }

    Ranges with(CutKeys place) {
        return new Ranges(cuts, place, null);
    }

    Ranges mapTail(UnaryOperator<List<Column>> map) {
        if (tail == null) {
            return this;
        }
        List<Sorted> mapped =
                Lists.map(tail, each -> new Sorted(map.apply(each.columns()), each.descending(), each.nullsFirst()));
        return new Ranges(
                cuts, cutKeys, mapped.stream().anyMatch(each -> each.columns().isEmpty()) ? null : mapped);
    }
}
