package reckon.columns;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The vectors of a batch, each made when it is first asked for: some rows of another vector, or of pages. A column that
 * passes through filters, joins and dedups unread is so copied once, by the operator that needs it, and rows that are held
 * stay as small as they came. One thread uses it at a time.
 */
public final class Deferred extends AbstractList<Vector> implements RandomAccess {
    /** Rows are held unmade while that keeps at most this many times the memory that making them would take. */
    private static final double MOST_KEPT = 1.25;

    sealed interface Source permits Whole, PageRun.Encoded {
        int rows();

        /** About what {@link #all} takes. */
        long madeBytes();

        Vector all();

        Vector at(int[] ascending, int count);
    }

    record Whole(Vector all, int rows) implements Source {
        @Override
        public long madeBytes() {
            return Vectors.sizeInBytes(all, rows);
        }

        @Override
        public Vector at(int[] ascending, int count) {
            return Vectors.gather(all, ascending, count);
        }
    }

    /** The batches that were picked from one another share it, so it is made once for all of them. */
    private static final class Cell {
        final Source source;
        final int @Nullable [] positions;
        final int rows;

        @Nullable
        Vector made;

        /** @param positions null for all rows of the source */
        Cell(Source source, int @Nullable [] positions, int rows) {
            this.source = source;
            this.positions = positions;
            this.rows = rows;
        }
    }

    private final Cell[] cells;

    private Deferred(Cell[] cells) {
        this.cells = cells;
    }

    static Batch of(int rows, List<Source> sources) {
        Cell[] cells = new Cell[sources.size()];
        Arrays.setAll(cells, i -> new Cell(sources.get(i), null, rows));
        return new Batch(rows, new Deferred(cells));
    }

    /** Like {@link Batches#keep}, but it copies nothing yet. The positions must not change afterwards. */
    public static Batch select(Batch batch, int[] ascending, int count) {
        if (count == batch.rows()) {
            return batch;
        }
        Cell[] cells = cellsOf(batch).clone();
        IdentityHashMap<int[], int[]> composed = new IdentityHashMap<>(4);
        for (int i = 0; i < cells.length; i++) {
            int[] earlier = cells[i].positions;
            int[] positions = earlier == null
                    ? ascending
                    : composed.computeIfAbsent(earlier, _ -> Vectors.gather(earlier, ascending, count));
            cells[i] = new Cell(cells[i].source, positions, count);
        }
        return new Batch(count, new Deferred(cells));
    }

    /** The same rows in the form in which to hold them. Reading the result leaves the argument as small as it is. */
    public static Batch toHold(Batch batch) {
        if (!staysUnmade(batch)) {
            return make(batch);
        }
        Cell[] cells = cellsOf(batch).clone();
        Arrays.setAll(cells, i -> new Cell(cells[i].source, cells[i].positions, cells[i].rows));
        return new Batch(batch.rows(), new Deferred(cells));
    }

    /** The same rows with every vector made, so that they keep no others in memory. */
    public static Batch make(Batch batch) {
        return batch.vectors() instanceof Deferred ? new Batch(batch.rows(), List.copyOf(batch.vectors())) : batch;
    }

    /** Whether {@link #toHold} makes nothing. A few rows would keep many others in memory, or a large dictionary. */
    public static boolean staysUnmade(Batch batch) {
        if (!(batch.vectors() instanceof Deferred deferred)) {
            return false;
        }
        for (Cell cell : deferred.cells) {
            if (cell.source instanceof Whole(Vector all, int rows) && Vectors.hasLargeDictionary(all, rows)) {
                return false;
            }
        }
        return heldBytes(batch) <= MOST_KEPT * madeBytes(batch);
    }

    /** The memory that the result of {@link #toHold} keeps, until it is read. */
    public static long heldBytes(Batch batch) {
        IdentityHashMap<Object, Long> kept = new IdentityHashMap<>();
        for (Cell cell : cellsOf(batch)) {
            switch (cell.source) {
                case Whole whole -> kept.put(whole, whole.madeBytes());
                case PageRun.Encoded encoded ->
                    kept.put(encoded.run(), encoded.run().sizeInBytes());
            }
            if (cell.positions != null) {
                kept.put(cell.positions, (long) Integer.BYTES * cell.positions.length);
            }
        }
        return kept.values().stream().mapToLong(Long::longValue).sum();
    }

    /** About what {@link Batches#sizeInBytes} would say, which makes every vector. */
    public static long madeBytes(Batch batch) {
        long bytes = 0;
        for (Cell cell : cellsOf(batch)) {
            bytes += cell.source.madeBytes() * cell.rows / Math.max(1, cell.source.rows());
        }
        return bytes;
    }

    Deferred pick(int[] columns) {
        Cell[] picked = new Cell[columns.length];
        Arrays.setAll(picked, i -> cells[columns[i]]);
        return new Deferred(picked);
    }

    Deferred extend(Batch more) {
        List<Cell> all = new ArrayList<>(Arrays.asList(cells));
        all.addAll(Arrays.asList(cellsOf(more)));
        return new Deferred(all.toArray(Cell[]::new));
    }

    private static Cell[] cellsOf(Batch batch) {
        if (batch.vectors() instanceof Deferred deferred) {
            return deferred.cells;
        }
        Cell[] cells = new Cell[batch.vectors().size()];
        Arrays.setAll(cells, i -> new Cell(new Whole(batch.vector(i), batch.rows()), null, batch.rows()));
        return cells;
    }

    @Override
    public Vector get(int column) {
        Cell cell = cells[column];
        if (cell.made == null) {
            cell.made = cell.positions == null ? cell.source.all() : cell.source.at(cell.positions, cell.rows);
        }
        return cell.made;
    }

    @Override
    public int size() {
        return cells.length;
    }
}
