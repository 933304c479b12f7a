package reckon.input.stored;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.Pages;
import reckon.columns.RowFilter;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.StableScan;
import reckon.work.Entry;

/**
 * The rows of a split that fail a term. They lie just before its entry, which has those that pass, in piles by the value of one
 * column. A scan fetches only the piles that its filters can pass.
 *
 * @param term over the stable scan's columns, of which {@code column} is one
 * @param values a page of that column; empty without one
 * @param piles as they lie
 */
record Piles(Expr term, @Nullable Column column, byte[] values, List<Pile> piles) {
    static final int ANY_VALUE = -1;

    /** @param value the row among the values that all of its rows have, or {@link #ANY_VALUE} */
    record Pile(int value, int bytes, int checksum) {}

    /**
     * @param columns the stable scan's, with the ids that the filters know
     * @param own the split's entry
     */
    List<Entry> wantedBy(List<RowFilter> filters, List<Column> columns, Entry own) {
        Expr failed = StableScan.over(term, columns);
        if (filters.stream()
                .anyMatch(filter -> filter.predicate().filter(failed::equals).isPresent())) {
            return List.of();
        }
        BitSet dropped = column == null ? new BitSet() : valuesDroppedBy(filters, columns.get(column.id()));
        List<Entry> wanted = new ArrayList<>();
        long offset = own.offset() - piles.stream().mapToLong(Pile::bytes).sum();
        for (Pile pile : piles) {
            if (pile.value == ANY_VALUE || !dropped.get(pile.value)) {
                wanted.add(new Entry(own.name(), own.bundle(), offset, pile.bytes, pile.checksum, 0));
            }
            offset += pile.bytes;
        }
        return wanted;
    }

    private BitSet valuesDroppedBy(List<RowFilter> filters, Column known) {
        Batch all = Pages.decode(values);
        int[] selected = new int[all.rows()];
        BitSet dropped = new BitSet();
        for (RowFilter filter : filters) {
            if (filter.columns().equals(List.of(known))) {
                BitSet failing = new BitSet();
                failing.set(0, all.rows());
                IntStream.of(selected).limit(filter.select(all, selected)).forEach(failing::clear);
                dropped.or(failing);
            }
        }
        return dropped;
    }
}
