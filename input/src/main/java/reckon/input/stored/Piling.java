package reckon.input.stored;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.KeyTable;
import reckon.columns.Pages;
import reckon.columns.RowFilter;
import reckon.columns.RowFilters;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.LateFilter;
import reckon.plan.Lists;
import reckon.work.Entry;
import reckon.work.Name;

/**
 * Sorts one split's rows into those that pass a term of a {@link LateFilter}, and {@link Piles} of the others. The first batch
 * chooses the term, the column and its values. A bad choice costs only time, since every row is kept.
 */
final class Piling {
    private static final double MOST_PASSING = 0.25;

    /** A batch then still gives each pile a page of some hundred rows. */
    private static final int MOST_VALUES = 64;

    /** The piles end to end, and what the split's entry says of them. */
    record Done(byte[] bytes, Piles piles) {}

    /** With its distinct values, which are told apart by their bits. */
    private record Key(Column column, Batch values, KeyTable table) {
        static Optional<Key> of(Column column, Batch first) {
            Batch all = Batches.pick(first, new int[] {column.id()});
            int[] firsts = new KeyTable(all).find(all);
            int[] distinct = IntStream.range(0, firsts.length)
                    .filter(row -> firsts[row] == row)
                    .toArray();
            return Optional.of(distinct)
                    .filter(rows -> rows.length <= MOST_VALUES)
                    .map(rows -> Pages.decode(Pages.encode(Batches.gather(all, rows, rows.length))))
                    .map(values -> new Key(column, values, new KeyTable(values)));
        }
    }

    private final Expr term;
    private final RowFilter filter;
    private final @Nullable Key key;

    /** By value. The last has the rows of all other values. */
    private final List<List<byte[]>> pages;

    private final long[] passingRows;
    private long bytes;

    private Piling(Expr term, @Nullable Key key) {
        this.term = term;
        this.key = key;
        filter = RowFilters.compile(term).orElseThrow();
        passingRows = new long[key == null ? 1 : key.values.rows() + 1];
        pages = IntStream.range(0, passingRows.length)
                .<List<byte[]>>mapToObj(_ -> new ArrayList<>())
                .toList();
    }

    /**
     * Empty unless some term passes few rows.
     *
     * @param first has the stable scan's columns
     */
    static Optional<Piling> of(LateFilter late, Batch first) {
        record Tried(Expr term, int passing) {}
        return late.filter().conjuncts().stream()
                .flatMap(term -> RowFilters.compile(term).stream()
                        .map(filter -> new Tried(term, select(filter, first, new int[first.rows()]))))
                .filter(tried -> tried.passing <= MOST_PASSING * first.rows())
                .min(Comparator.comparingInt(Tried::passing))
                .map(best -> new Piling(best.term, finest(late.keys(), first)));
    }

    private static @Nullable Key finest(List<Column> keys, Batch first) {
        return keys.stream()
                .filter(column -> column.type().children().isEmpty())
                .flatMap(column -> Key.of(column, first).stream())
                .max(Comparator.comparingInt(key -> key.values.rows()))
                .orElse(null);
    }

    private static int select(RowFilter filter, Batch batch, int[] selected) {
        return filter.select(
                Batches.pick(
                        batch, filter.columns().stream().mapToInt(Column::id).toArray()),
                selected);
    }

    /** Piles the rows that fail, and returns the others. */
    Batch passing(Batch batch) {
        int[] passing = new int[batch.rows()];
        int passed = select(filter, batch, passing);
        int[] piles =
                key == null ? new int[batch.rows()] : key.table.find(Batches.pick(batch, new int[] {key.column.id()}));
        int[][] rows = new int[pages.size()][16];
        int[] counts = new int[pages.size()];
        for (int row = 0, next = 0; row < batch.rows(); row++) {
            int pile = piles[row] == KeyTable.NONE ? pages.size() - 1 : piles[row];
            if (next < passed && passing[next] == row) {
                next++;
                passingRows[pile]++;
            } else {
                if (counts[pile] == rows[pile].length) {
                    rows[pile] = Arrays.copyOf(rows[pile], 4 * counts[pile]);
                }
                rows[pile][counts[pile]++] = row;
            }
        }
        for (int pile = 0; pile < counts.length; pile++) {
            if (counts[pile] > 0) {
                byte[] page = Pages.encode(Batches.gather(batch, rows[pile], counts[pile]));
                pages.get(pile).add(page);
                bytes += page.length;
            }
        }
        return Batches.gather(batch, passing, passed);
    }

    /** Of the piles so far. */
    long bytes() {
        return bytes;
    }

    /** The values that passing rows have are the ones that a sieve will want, so they lie together and take one request. */
    Done finish(Name name) {
        List<Integer> order = IntStream.range(0, pages.size())
                .filter(pile -> !pages.get(pile).isEmpty())
                .boxed()
                .sorted(Comparator.comparingLong(pile -> isOfAnyValue(pile) ? Long.MAX_VALUE : passingRows[pile]))
                .toList();
        List<Piles.Pile> piles = new ArrayList<>();
        for (int pile : order) {
            byte[] own = Parts.join(pages.get(pile));
            piles.add(new Piles.Pile(
                    isOfAnyValue(pile) ? Piles.ANY_VALUE : pile, own.length, Entry.checksumOf(name, own)));
        }
        return new Done(
                Parts.join(Lists.map(order, pages::get).stream()
                        .flatMap(List::stream)
                        .toList()),
                key == null
                        ? new Piles(term, null, new byte[0], piles)
                        : new Piles(term, key.column, Pages.encode(key.values), piles));
    }

    private boolean isOfAnyValue(int pile) {
        return pile == pages.size() - 1;
    }
}
