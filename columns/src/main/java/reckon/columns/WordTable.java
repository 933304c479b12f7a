package reckon.columns;

import java.util.Arrays;
import reckon.columns.Vector.Bytes;

/** Numbers distinct strings from zero, in the order in which it meets them. */
public final class WordTable {
    private static final int FEW_WORDS = 1 << 10;
    private static final int MOST_CODED_WORDS = 1 << 13;

    /** A code plus one, or zero where free. */
    private int[] slots = new int[64];

    private long[] hashes = new long[16];
    private int[] offsets = new int[17];
    private byte[] data = new byte[256];
    private int size;

    /** The column with a dictionary, if it has texts that are few, or repeat and are not many. Else it gives up early. */
    public static Vector coded(Vector column, int rows) {
        if (!(column instanceof Bytes texts) || rows == 0) {
            return column;
        }
        WordTable table = new WordTable();
        int[] codes = new int[rows];
        for (int row = 0; row < rows; row++) {
            codes[row] = table.codeOf(texts, row);
            if (table.size > Math.clamp(rows / 4, FEW_WORDS, MOST_CODED_WORDS)
                    || (row == FEW_WORDS && table.size > row)) {
                return column;
            }
        }
        return new Vector.Dictionary(codes, table.words(), table.size, texts.nulls());
    }

    public int size() {
        return size;
    }

    /** The words so far. Later additions do not disturb them. */
    public Bytes words() {
        return new Bytes(data, offsets, null);
    }

    public int[] codesOf(Bytes strings, int count) {
        int[] codes = new int[count];
        for (int row = 0; row < count; row++) {
            codes[row] = codeOf(strings, row);
        }
        return codes;
    }

    public int codeOf(Bytes strings, int row) {
        return search(strings, row, true);
    }

    /** The code of a string that it has met, else -1. */
    public int find(Bytes strings, int row) {
        return search(strings, row, false);
    }

    public long sizeInBytes() {
        return data.length + (long) Long.BYTES * hashes.length + (long) Integer.BYTES * (slots.length + offsets.length);
    }

    private int search(Bytes strings, int row, boolean adds) {
        byte[] source = strings.data();
        int from = strings.offsets()[row];
        int to = strings.offsets()[row + 1];
        long hash = Hashes.ofBytes(source, from, to);
        int mask = slots.length - 1;
        for (int slot = (int) hash & mask; ; slot = (slot + 1) & mask) {
            int code = slots[slot] - 1;
            if (code < 0) {
                return adds ? add(source, from, to - from, hash) : code;
            }
            if (hashes[code] == hash && Arrays.equals(data, offsets[code], offsets[code + 1], source, from, to)) {
                return code;
            }
        }
    }

    private int add(byte[] source, int from, int length, long hash) {
        if (size == hashes.length) {
            grow();
        }
        int end = Vectors.arrayLength((long) offsets[size] + length);
        if (end > data.length) {
            data = Arrays.copyOf(data, Vectors.arrayLength(end + end / 2L));
        }
        System.arraycopy(source, from, data, offsets[size], length);
        offsets[size + 1] = end;
        hashes[size] = hash;
        place(size);
        return size++;
    }

    private void grow() {
        hashes = Arrays.copyOf(hashes, size * 2);
        offsets = Arrays.copyOf(offsets, size * 2 + 1);
        slots = new int[slots.length * 2];
        for (int code = 0; code < size; code++) {
            place(code);
        }
    }

    private void place(int code) {
        int mask = slots.length - 1;
        int slot = (int) hashes[code] & mask;
        while (slots[slot] != 0) {
            slot = (slot + 1) & mask;
        }
        slots[slot] = code + 1;
    }
}
