package reckon.columns;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Dictionary;
import reckon.columns.Vector.Longs;
import reckon.columns.Vector.Wides;

/**
 * The vectors of a batch, each made when it is first asked for: some rows of another vector, or of pages. A column that
 * passes through filters, joins and dedups unread is so copied once, by the operator that needs it, and rows that are held
 * stay as small as they came. One thread uses it at a time.
 */
public final class Deferred extends AbstractList<Vector> implements RandomAccess {
    /** Rows are held unmade while that keeps at most this many times the memory that making them would take. */
    private static final double MOST_KEPT = 1.25;

    /** Stands for a column that its holder has let go of. */
    static final Vector DROPPED = new Longs(new long[0], null);

    sealed interface Source permits Whole, Narrowed, PageRun.Encoded {
        int rows();

        /** About what all of its rows take, once made. */
        long madeBytes();

        /** @param positions null for all rows */
        Vector at(int @Nullable [] positions, int count, Scratch scratch);

        /** Whether it has texts without a dictionary. */
        default boolean isPlainText() {
            return false;
        }

        /** For texts: appends the rows that {@link #at} would give. */
        default void refer(int @Nullable [] positions, int count, TextRefs target) {
            target.add(Vectors.plain(at(positions, count, Scratch.NONE), count), null, 0, count, 0);
        }
    }

    /** @param isPadded whether a position may be negative, for NULL */
    record Whole(Vector all, int rows, long madeBytes, boolean isPadded) implements Source {
        Whole(Vector all, int rows) {
            this(all, rows, Vectors.sizeInBytes(all, rows), false);
        }

        @Override
        public boolean isPlainText() {
            return all instanceof Bytes;
        }

        @Override
        public void refer(int @Nullable [] positions, int count, TextRefs target) {
            if (all instanceof Bytes texts && !isPadded) {
                target.add(texts, positions, 0, count, 0);
            } else {
                Source.super.refer(positions, count, target);
            }
        }

        @Override
        public Vector at(int @Nullable [] positions, int count, Scratch scratch) {
            if (positions == null) {
                return all;
            }
            if (isPadded) {
                return all instanceof Longs longs
                        ? Vectors.gatherOrNull(longs, positions, count, scratch.longs(count))
                        : Vectors.gatherOrNull(all, positions, count);
            }
            if (all instanceof Longs longs) {
                return new Longs(
                        Vectors.gather(longs.values(), positions, count, scratch.longs(count)),
                        Vectors.gather(longs.nulls(), positions, count));
            }
            if (all instanceof Dictionary coded) {
                return new Dictionary(
                        Vectors.gather(coded.codes(), positions, count, scratch.ints(count)),
                        coded.words(),
                        coded.size(),
                        Vectors.gather(coded.nulls(), positions, count));
            }
            return Vectors.gather(all, positions, count);
        }
    }

    /** The batches that were picked from one another share it, so it is made once for all of them. */
    private static final class Cell {
        final Source source;
        final int @Nullable [] positions;
        final int rows;
        final Scratch scratch;

        @Nullable
        Vector made;

        /** @param positions null for all rows of the source */
        Cell(Source source, int @Nullable [] positions, int rows, Scratch scratch) {
            this.source = source;
            this.positions = positions;
            this.rows = rows;
            this.scratch = scratch;
        }
    }

    private final Cell[] cells;

    /** Whose view this is. */
    private final Scratch scratch;

    private Deferred(Cell[] cells) {
        this(cells, Scratch.NONE);
    }

    private Deferred(Cell[] cells, Scratch scratch) {
        this.cells = cells;
        this.scratch = scratch;
    }

    static Batch of(int rows, Source[] sources) {
        Cell[] cells = new Cell[sources.length];
        for (int i = 0; i < cells.length; i++) {
            cells[i] = new Cell(sources[i], null, rows, Scratch.NONE);
        }
        return new Batch(rows, new Deferred(cells));
    }

    /** Like {@link Batches#keep}, but it copies nothing yet. The positions must not change afterwards. */
    public static Batch select(Batch batch, int[] ascending, int count) {
        if (count == batch.rows()) {
            return batch;
        }
        Cell[] before = cellsOf(batch);
        Cell[] cells = new Cell[before.length];
        for (int i = 0; i < cells.length; i++) {
            Cell cell = before[i];
            int twin = firstWithPositions(before, cell.positions);
            int[] positions = cell.positions == null
                    ? ascending
                    : twin < i
                            ? cells[twin].positions
                            : Vectors.gather(cell.positions, ascending, count, cell.scratch.ints(count));
            cells[i] = new Cell(cell.source, positions, count, cell.scratch);
        }
        return new Batch(count, new Deferred(cells, Scratch.of(batch)));
    }

    @SuppressWarnings("ReferenceEquality") // The cells of one selection share the very same array.
    private static int firstWithPositions(Cell[] cells, int @Nullable [] positions) {
        int first = 0;
        while (cells[first].positions != positions) {
            first++;
        }
        return first;
    }

    /**
     * Like {@link Batches#gather}, but it copies no numbers or codes yet. The positions must not change afterwards.
     *
     * @param isPadded whether a position may be negative, for a row of NULLs
     */
    public static Batch gather(Batch made, int[] positions, int count, boolean isPadded) {
        Cell[] cells = new Cell[made.vectors().size()];
        for (int i = 0; i < cells.length; i++) {
            Whole source =
                    new Whole(made.vector(i), made.rows(), Vectors.sizeInBytes(made.vector(i), made.rows()), isPadded);
            // The size of values that vary in length is known only once they are copied: one long one may be taken many
            // times.
            cells[i] =
                    source.all() instanceof Longs || source.all() instanceof Wides || source.all() instanceof Dictionary
                            ? new Cell(source, positions, count, Scratch.NONE)
                            : cellOf(source.at(positions, count, Scratch.NONE), count);
        }
        return new Batch(count, new Deferred(cells));
    }

    /** The same rows in the form in which to hold them. Reading the result leaves the argument as small as it is. */
    public static Batch toHold(Batch batch) {
        if (!(batch.vectors() instanceof Deferred deferred)) {
            return batch;
        }
        Cell[] cells = new Cell[deferred.cells.length];
        for (int i = 0; i < cells.length; i++) {
            Cell cell = deferred.cells[i];
            cells[i] = cell.source instanceof Whole whole && !isWorthKeeping(whole, cell.rows)
                    ? cellOf(Vectors.trim(deferred.get(i), cell.rows), cell.rows)
                    : new Cell(cell.source, cell.positions, cell.rows, Scratch.NONE);
        }
        Batch held = new Batch(batch.rows(), new Deferred(cells));
        return heldBytes(held) <= MOST_KEPT * madeBytes(held) ? held : make(held);
    }

    /**
     * Like {@link #toHold}, for rows that are read several times after they have left the cache. Numbers and codes that lie in
     * many short pages are copied together now, since each of those readers would wait for memory in every page.
     */
    public static Batch toReread(Batch batch) {
        if (!(batch.vectors() instanceof Deferred deferred)) {
            return batch;
        }
        Cell[] cells = deferred.cells.clone();
        for (int i = 0; i < cells.length; i++) {
            if (cells[i].positions == null
                    && cells[i].source instanceof PageRun.Encoded encoded
                    && encoded.hasScatteredNumbers()) {
                cells[i] = new Cell(Narrowed.of(encoded), null, batch.rows(), Scratch.NONE);
            }
        }
        return toHold(new Batch(batch.rows(), new Deferred(cells)));
    }

    /** A few rows would keep many others in memory, or a large dictionary. */
    private static boolean isWorthKeeping(Whole source, int rows) {
        return source.rows() <= 2L * rows && !Vectors.hasLargeDictionary(source.all(), source.rows());
    }

    /** The same rows with every vector made, so that they keep no others in memory. */
    public static Batch make(Batch batch) {
        return batch.vectors() instanceof Deferred ? new Batch(batch.rows(), List.copyOf(batch.vectors())) : batch;
    }

    /** The memory that the result of {@link #toHold} keeps, until it is read. */
    public static long heldBytes(Batch batch) {
        List<Object> counted = new ArrayList<>();
        long bytes = 0;
        for (Cell cell : cellsOf(batch)) {
            if (cell.source instanceof PageRun.Encoded encoded) {
                bytes += isNew(encoded.run(), counted) ? encoded.run().sizeInBytes() : 0;
            } else if (cell.source instanceof Narrowed narrowed) {
                bytes += narrowed.sizeInBytes();
            } else {
                bytes += cell.source.madeBytes();
            }
            if (cell.positions != null && isNew(cell.positions, counted)) {
                bytes += (long) Integer.BYTES * cell.positions.length;
            }
        }
        return bytes;
    }

    private static boolean isNew(Object kept, List<Object> counted) {
        return !counted.contains(kept) && counted.add(kept);
    }

    /** About what {@link Batches#sizeInBytes} would say, which makes every vector. */
    public static long madeBytes(Batch batch) {
        long bytes = 0;
        for (Cell cell : cellsOf(batch)) {
            bytes += cell.source.madeBytes() * cell.rows / Math.max(1, cell.source.rows());
        }
        return bytes;
    }

    /** About what a column takes once it is made, if it has texts without a dictionary. Else 0. */
    static long plainTextBytes(Batch batch, int column) {
        if (batch.vectors() instanceof Deferred deferred) {
            Cell cell = deferred.cells[column];
            return cell.source.isPlainText()
                    ? cell.source.madeBytes() * cell.rows / Math.max(1, cell.source.rows())
                    : 0;
        }
        return batch.vector(column) instanceof Bytes texts ? Vectors.sizeInBytes(texts, batch.rows()) : 0;
    }

    /** Appends a column of texts, and makes it only if that cannot be helped. */
    static void refer(Batch batch, int column, TextRefs target) {
        Cell cell = batch.vectors() instanceof Deferred deferred
                ? deferred.cells[column]
                : cellOf(batch.vector(column), batch.rows());
        cell.source.refer(cell.positions, cell.rows, target);
    }

    Deferred pick(int[] columns) {
        Cell[] picked = new Cell[columns.length];
        for (int i = 0; i < picked.length; i++) {
            picked[i] = cells[columns[i]];
        }
        return new Deferred(picked, scratch);
    }

    /** The columns of both. */
    static Deferred beside(Batch first, Batch second) {
        Cell[] own = cellsOf(first);
        Cell[] more = cellsOf(second);
        Cell[] all = Arrays.copyOf(own, own.length + more.length);
        System.arraycopy(more, 0, all, own.length, more.length);
        return new Deferred(all);
    }

    static Batch view(Batch batch, Scratch scratch) {
        Cell[] cells = cellsOf(batch);
        Cell[] lent = new Cell[cells.length];
        for (int i = 0; i < lent.length; i++) {
            lent[i] = new Cell(cells[i].source, cells[i].positions, cells[i].rows, scratch);
            lent[i].made = cells[i].made;
        }
        return new Batch(batch.rows(), new Deferred(lent, scratch));
    }

    Scratch scratch() {
        return scratch;
    }

    void drop(int column) {
        cells[column] = cellOf(DROPPED, 0);
    }

    Vector read(int column, Scratch scratch) {
        Cell cell = cells[column];
        return cell.made != null ? cell.made : cell.source.at(cell.positions, cell.rows, scratch);
    }

    private static Cell[] cellsOf(Batch batch) {
        if (batch.vectors() instanceof Deferred deferred) {
            return deferred.cells;
        }
        Cell[] cells = new Cell[batch.vectors().size()];
        for (int i = 0; i < cells.length; i++) {
            cells[i] = cellOf(batch.vector(i), batch.rows());
        }
        return cells;
    }

    private static Cell cellOf(Vector made, int rows) {
        return new Cell(new Whole(made, rows), null, rows, Scratch.NONE);
    }

    @Override
    public Vector get(int column) {
        Cell cell = cells[column];
        cell.made = read(column, cell.scratch);
        return cell.made;
    }

    @Override
    public int size() {
        return cells.length;
    }
}
