package reckon.columns;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reckon.columns.Concatenation.Piece;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Dictionary;
import reckon.columns.Vector.Longs;

/**
 * Orders the rows of a {@link BatchBuffer} by partition, with a counting sort. Values are read in their order and written to
 * each partition's, so that neither side waits for memory.
 */
public final class Scatter {
    /** A partition, a destination, and one column in its new order. */
    static final int BYTES_PER_ROW = 2 * Integer.BYTES + Long.BYTES;

    private final int[] starts;
    private final int[] destinations;
    private final int rows;

    /** @param partitions of the rows of each batch */
    Scatter(List<int[]> partitions, int rows, int partitionCount, Scratch scratch) {
        this.rows = rows;
        destinations = scratch.ints(rows);
        starts = new int[partitionCount + 1];
        partitions.forEach(this::count);
        for (int partition = 0; partition < partitionCount; partition++) {
            starts[partition + 1] += starts[partition];
        }
        int[] next = Arrays.copyOf(starts, partitionCount);
        int firstRow = 0;
        for (int[] batch : partitions) {
            place(batch, firstRow, next);
            firstRow += batch.length;
        }
    }

    /**
     * Brings each row into the part of so many places in which it will end. Reading them in their order then waits for no
     * memory.
     *
     * @param order for each place, its row; afterwards, where that row has been put
     */
    public static Scatter towards(int[] order, int partRows, Scratch scratch) {
        int[] parts = new int[order.length];
        for (int from = 0, part = 0; from < order.length; from += partRows, part++) {
            mark(order, from, Math.min(order.length, from + partRows), part, parts);
        }
        var scatter = new Scatter(List.of(parts), order.length, Math.ceilDiv(order.length, partRows), scratch);
        Vectors.gather(scatter.destinations, order, order.length, order);
        return scatter;
    }

    private static void mark(int[] rows, int from, int to, int part, int[] parts) {
        for (int i = from; i < to; i++) {
            parts[rows[i]] = part;
        }
    }

    private void count(int[] partitions) {
        for (int partition : partitions) {
            starts[partition + 1]++;
        }
    }

    private void place(int[] partitions, int firstRow, int[] next) {
        for (int i = 0; i < partitions.length; i++) {
            destinations[firstRow + i] = next[partitions[i]]++;
        }
    }

    /** The first row of each partition, and then the count of rows. */
    int[] starts() {
        return starts;
    }

    /** For each place, the row that goes there. */
    int[] sources(Scratch scratch) {
        int[] sources = scratch.ints(rows);
        for (int row = 0; row < rows; row++) {
            sources[destinations[row]] = row;
        }
        return sources;
    }

    /** Rows of eight bytes. */
    byte[] move(byte[] words, byte[] target) {
        int[] places = destinations;
        for (int i = 0; i < rows; i++) {
            Memory.putLong(target, Long.BYTES * places[i], Memory.getLong(words, Long.BYTES * i));
        }
        return target;
    }

    /** @param nulls is written only if the piece has any, and must then exist */
    void move(Longs piece, int firstRow, int count, long[] values, boolean @Nullable [] nulls) {
        move(piece.values(), firstRow, count, values);
        boolean[] own = piece.nulls();
        if (own != null) {
            move(own, firstRow, count, Objects.requireNonNull(nulls));
        }
    }

    private long[] move(long[] values, int firstRow, int count, long[] target) {
        int[] places = destinations;
        for (int i = 0; i < count; i++) {
            target[places[firstRow + i]] = values[i];
        }
        return target;
    }

    Vector ordered(Vector all, Scratch scratch) {
        if (all instanceof Longs longs) {
            return new Longs(move(longs.values(), 0, rows, scratch.longs(rows)), ordered(longs.nulls()));
        }
        if (all instanceof Bytes) {
            return strings(List.of(new Piece(all, rows)), scratch);
        }
        if (all instanceof Dictionary coded) {
            int[] places = scratch.ints(rows);
            move(coded.codes(), destinations, rows, places);
            return new Dictionary(places, coded.words(), coded.size(), ordered(coded.nulls()));
        }
        return Vectors.gather(all, sources(scratch), rows);
    }

    /** Pieces of plain strings, which need not be joined first. */
    Bytes strings(List<Piece> pieces, Scratch scratch) {
        int[] offsets = scratch.ints(rows + 1);
        offsets[0] = 0;
        int at = 0;
        for (Piece piece : pieces) {
            moveLengths(((Bytes) piece.vector()).offsets(), at, piece.rows(), offsets);
            at += piece.rows();
        }
        byte[] data = scratch.bytes(Vectors.arrayLength(addUp(offsets, rows)));
        at = 0;
        for (Piece piece : pieces) {
            moveStrings((Bytes) piece.vector(), at, piece.rows(), data, offsets);
            at += piece.rows();
        }
        return new Bytes(data, offsets, ordered(Concatenation.joinNulls(pieces, rows)));
    }

    private boolean @Nullable [] ordered(boolean @Nullable [] nulls) {
        if (nulls == null) {
            return null;
        }
        boolean[] moved = new boolean[rows];
        move(nulls, 0, rows, moved);
        return moved;
    }

    private void moveLengths(int[] offsets, int firstRow, int count, int[] target) {
        for (int i = 0; i < count; i++) {
            target[destinations[firstRow + i] + 1] = offsets[i + 1] - offsets[i];
        }
    }

    private static long addUp(int[] lengths, int rows) {
        long sum = 0;
        for (int i = 1; i <= rows; i++) {
            sum += lengths[i];
            lengths[i] = (int) sum;
        }
        return sum;
    }

    private void moveStrings(Bytes source, int firstRow, int count, byte[] target, int[] targetOffsets) {
        byte[] data = source.data();
        int[] offsets = source.offsets();
        for (int i = 0; i < count; i++) {
            int from = offsets[i];
            int length = offsets[i + 1] - from;
            int to = targetOffsets[destinations[firstRow + i]];
            if (length >= Long.BYTES && length <= 2 * Long.BYTES) {
                Memory.putLong(target, to, Memory.getLong(data, from));
                Memory.putLong(target, to + length - Long.BYTES, Memory.getLong(data, from + length - Long.BYTES));
            } else {
                System.arraycopy(data, from, target, to, length);
            }
        }
    }

    private void move(boolean[] source, int firstRow, int count, boolean[] target) {
        for (int i = 0; i < count; i++) {
            target[destinations[firstRow + i]] = source[i];
        }
    }

    private static void move(int[] source, int[] destinations, int count, int[] target) {
        for (int i = 0; i < count; i++) {
            target[destinations[i]] = source[i];
        }
    }
}
