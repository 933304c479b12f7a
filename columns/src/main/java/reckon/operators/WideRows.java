package reckon.operators;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import reckon.columns.Batch;
import reckon.columns.BatchBuffer;
import reckon.columns.BatchStream;
import reckon.columns.TextRefs;
import reckon.columns.Vector;
import reckon.columns.Vectors;

/**
 * The columns of long texts that a sort only takes along. They stay where they came until their rows are handed on, and are
 * compared only for the rows that are equal in all that comes before them.
 */
final class WideRows {
    private static final int TIED_ROWS_AT_ONCE = 1 << 14;

    private final Map<Integer, TextRefs> byColumn = new TreeMap<>();

    WideRows(BatchBuffer rows, int[] columns) {
        for (int column : columns) {
            byColumn.put(column, rows.texts(column));
        }
    }

    boolean isEmpty() {
        return byColumn.isEmpty();
    }

    boolean has(int column) {
        return byColumn.containsKey(column);
    }

    /** As {@link Sorter#sort}. */
    int[] sort(Ordering ordering, Keys keys, Batch all) {
        int narrow = ordering.columnsBefore(this::has);
        if (narrow == ordering.size()) {
            return Sorter.sort(ordering, keys, all.rows());
        }
        IntStream.Builder ties = IntStream.builder();
        int[] order = Sorter.sort(
                ordering, narrow, keys, all.rows(), (from, to) -> ties.add(from).add(to));
        int[] bounds = ties.build().toArray();
        for (int next = 0; next < bounds.length; ) {
            IntStream.Builder places = IntStream.builder();
            for (int count = 0; next < bounds.length && count < TIED_ROWS_AT_ONCE; next += 2) {
                IntStream.range(bounds[next], bounds[next + 1]).forEach(places);
                count += bounds[next + 1] - bounds[next];
            }
            sortAgain(ordering, all, order, places.build().toArray());
        }
        return order;
    }

    /** @param places ascending, and whole runs of tied rows, each of which so stays where it is */
    private void sortAgain(Ordering ordering, Batch all, int[] order, int[] places) {
        int[] rows = Arrays.stream(places).map(place -> order[place]).toArray();
        Vector[] vectors = new Vector[all.vectors().size()];
        Arrays.setAll(vectors, column -> {
            TextRefs texts = byColumn.get(column);
            return texts == null
                    ? Vectors.gather(all.vector(column), rows, rows.length)
                    : texts.gather(rows, 0, rows.length);
        });
        int[] own = Sorter.sort(ordering, new Keys(ordering, new Batch(rows.length, List.of(vectors))), rows.length);
        for (int i = 0; i < places.length; i++) {
            order[places[i]] = rows[own[i]];
        }
    }

    /** @param narrow the rows in that order, with anything in the places of these columns */
    BatchStream filledIn(BatchStream narrow, int[] order) {
        int[] done = {0};
        return byColumn.isEmpty()
                ? narrow
                : () -> {
                    Batch batch = narrow.next();
                    if (batch == null) {
                        byColumn.clear();
                        return null;
                    }
                    List<Vector> vectors = new ArrayList<>(batch.vectors());
                    byColumn.forEach(
                            (column, texts) -> vectors.set(column, texts.gather(order, done[0], batch.rows())));
                    done[0] += batch.rows();
                    return new Batch(batch.rows(), vectors);
                };
    }
}
