package reckon.columns;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Longs;
import reckon.plan.cost.Footprint;

/**
 * A column of long texts that stay where they are, in pages or in the vectors of many batches. Whoever puts the rows in
 * another order so copies each text once, straight to its place.
 */
public final class TextRefs {
    /** For each row: the number of its array, its start there, and its length. They share a cache line. */
    private static final int INTS_A_ROW = 3;

    public static final int BYTES_PER_ROW = INTS_A_ROW * Integer.BYTES;

    private static final int PREFETCHED_ROWS = 64;

    private byte[][] arrays = new byte[16][];
    private int arrayCount;
    private final int[] refs;
    private boolean @Nullable [] nulls;
    private int rows;

    @SuppressWarnings("UnusedVariable") // Written only, so that the compiler keeps the loads of prefetch.
    private int touched;

    TextRefs(int capacity) {
        refs = new int[Vectors.arrayLength((long) INTS_A_ROW * capacity)];
    }

    /** @param bytes of the plain texts among so many rows */
    public static boolean pay(long bytes, int rows) {
        return rows > 0 && bytes >= (long) Footprint.LONG_TEXT_BYTES * rows;
    }

    /** Appends the rows {@code positions[from..to) - firstRow} of the texts, or without positions their first {@code to - from}. */
    void add(Bytes texts, int @Nullable [] positions, int from, int to, int firstRow) {
        int array = arrayCount++;
        arrays = array < arrays.length ? arrays : Arrays.copyOf(arrays, 2 * array);
        arrays[array] = texts.data();
        int[] offsets = texts.offsets();
        boolean[] missing = texts.nulls();
        if (missing != null && nulls == null) {
            nulls = new boolean[refs.length / INTS_A_ROW];
        }
        for (int i = from; i < to; i++, rows++) {
            int row = positions == null ? i - from : positions[i] - firstRow;
            refs[INTS_A_ROW * rows] = array;
            refs[INTS_A_ROW * rows + 1] = offsets[row];
            refs[INTS_A_ROW * rows + 2] = offsets[row + 1] - offsets[row];
            if (missing != null && nulls != null) {
                nulls[rows] = missing[row];
            }
        }
    }

    public boolean @Nullable [] nulls() {
        return nulls;
    }

    public byte[] array(int row) {
        return arrays[refs[INTS_A_ROW * row]];
    }

    public int start(int row) {
        return refs[INTS_A_ROW * row + 1];
    }

    public int length(int row) {
        return refs[INTS_A_ROW * row + 2];
    }

    /** @param order the rows to take, or null for all in their own order */
    public Bytes gather(int @Nullable [] order, int from, int count) {
        return gather(order, from, count, byte[]::new);
    }

    Bytes gather(int @Nullable [] order, int from, int count, IntFunction<byte[]> arrays) {
        int[] offsets = new int[count + 1];
        long end = 0;
        for (int i = 0; i < count; i++) {
            end += length(rowAt(order, from + i));
            offsets[i + 1] = (int) end;
        }
        byte[] data = arrays.apply(Vectors.arrayLength(end));
        var _ = copy(order, from, count, data, 0);
        return new Bytes(data, offsets, nulls(order, from, count));
    }

    boolean @Nullable [] nulls(int @Nullable [] order, int from, int count) {
        boolean[] all = nulls;
        return all == null ? null : Vectors.nullsWhere(count, i -> all[rowAt(order, from + i)]);
    }

    /** One text after another. Returns where the last ends. */
    int copy(int @Nullable [] order, int from, int count, byte[] target, int start) {
        int at = start;
        for (int i = from; i < from + count; ) {
            int end = Math.min(from + count, i + PREFETCHED_ROWS);
            if (order != null) {
                prefetch(order, i, end);
            }
            while (i < end) {
                int first = rowAt(order, i++);
                int length = length(first);
                for (; i < end && isAt(rowAt(order, i), first, length); i++) {
                    length += length(rowAt(order, i));
                }
                System.arraycopy(array(first), start(first), target, at, length);
                at += length;
            }
        }
        return at;
    }

    /** Whether a row's text begins so many bytes behind the start of another's. */
    private boolean isAt(int row, int other, int distance) {
        return start(row) == start(other) + distance && refs[INTS_A_ROW * row] == refs[INTS_A_ROW * other];
    }

    /** A loop that also copies would wait for one text after another to come from memory. */
    private void prefetch(int[] order, int from, int to) {
        int sum = 0;
        for (int i = from; i < to; i++) {
            int row = order[i];
            byte[] array = array(row);
            int length = length(row);
            if (length > 0) {
                int start = start(row);
                sum += array[start] + array[start + length / 2] + array[start + length - 1];
            }
        }
        touched = sum;
    }

    static int rowAt(int @Nullable [] order, int place) {
        return order == null ? place : order[place];
    }

    /** As {@link Hashes#summary}. */
    Longs summary(Scratch scratch) {
        long[] hashes = scratch.longs(rows);
        for (int row = 0; row < rows; row++) {
            hashes[row] = Hashes.ofBytes(array(row), start(row), start(row) + length(row));
        }
        return new Longs(hashes, nulls);
    }
}
