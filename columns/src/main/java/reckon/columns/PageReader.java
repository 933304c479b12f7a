package reckon.columns;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Dictionary;
import reckon.columns.Vector.Lists;
import reckon.columns.Vector.Longs;
import reckon.columns.Vector.Structs;
import reckon.columns.Vector.Wides;

/** Reads one of the {@link Pages}. */
final class PageReader {
    private final byte[] page;
    private int at;

    PageReader(byte[] page) {
        this.page = page;
    }

    Batch read() {
        int rows = readRows();
        return new Batch(rows, readAll(rows));
    }

    Batch read(int[] positions) {
        int rows = readRows();
        Vector[] vectors = new Vector[readCount()];
        boolean[] wanted = new boolean[vectors.length];
        for (int position : positions) {
            wanted[position] = true;
        }
        for (int i = 0; i < vectors.length; i++) {
            if (!wanted[i] && page[at] == Pages.LONGS) {
                at++;
                skipNumbers(rows);
            } else {
                vectors[i] = readVector(rows);
            }
        }
        return Batches.pick(new Batch(rows, Arrays.asList(vectors)), positions);
    }

    private int readRows() {
        int version = readCount();
        if (version != Pages.VERSION) {
            throw new IllegalArgumentException("A page has version " + version + ", not " + Pages.VERSION);
        }
        return readCount();
    }

    private void skipNumbers(int count) {
        int bits = readCount();
        readUnsigned();
        if (bits > 0) {
            readUnsigned();
            at += (int) (((long) bits * count + 7) >>> 3);
        }
    }

    private List<Vector> readAll(int rows) {
        Vector[] vectors = new Vector[readCount()];
        for (int i = 0; i < vectors.length; i++) {
            vectors[i] = readVector(rows);
        }
        return Arrays.asList(vectors);
    }

    private Vector readVector(int rows) {
        int head = readCount();
        boolean[] nulls = (head & Pages.HAS_NULLS) == 0 ? null : readFlags(rows);
        return switch (head & ~Pages.HAS_NULLS) {
            case Pages.LONGS -> new Longs(readPresent(rows, nulls), nulls);
            case Pages.WIDES -> new Wides(readPresent(rows, nulls), readPresent(rows, nulls), nulls);
            case Pages.BYTES -> readStrings(rows, nulls);
            case Pages.DICTIONARY -> {
                int[] codes = readInts(rows, 0);
                int size = readCount();
                yield new Dictionary(codes, readStrings(size, null), size, nulls);
            }
            case Pages.LISTS -> {
                int[] offsets = readOffsets(rows);
                yield new Lists(offsets, readVector(offsets[rows]), nulls);
            }
            case Pages.STRUCTS -> new Structs(readAll(rows), nulls);
            default -> throw new IllegalArgumentException("A page has the unknown form " + head);
        };
    }

    private boolean[] readFlags(int count) {
        boolean[] flags = new boolean[count];
        for (int i = 0; i < count; i++) {
            flags[i] = (page[at + (i >>> 3)] >> (i & 7) & 1) != 0;
        }
        at += (count + 7) / 8;
        return flags;
    }

    private long[] readPresent(int rows, boolean @Nullable [] nulls) {
        long[] values = new long[rows];
        if (nulls == null) {
            readNumbers(values, rows);
            return values;
        }
        int present = 0;
        for (boolean isNull : nulls) {
            present += isNull ? 0 : 1;
        }
        readNumbers(values, present);
        spread(values, present, nulls);
        return values;
    }

    /** Moves values from the front to their rows, last first. Masks avoid a branch that the NULLs would defeat. */
    private static void spread(long[] values, int present, boolean[] nulls) {
        int source = present;
        for (int row = values.length - 1; row >= source; row--) {
            int isPresent = nulls[row] ? 0 : 1;
            source -= isPresent;
            values[row] = values[source] & -isPresent;
        }
    }

    private Bytes readStrings(int count, boolean @Nullable [] nulls) {
        int[] offsets = readOffsets(count);
        int length = offsets[count];
        int letters = readCount();
        if (letters == 0) {
            at += length;
            return new Bytes(Arrays.copyOfRange(page, at - length, at), offsets, nulls);
        }
        byte[] alphabet = Arrays.copyOfRange(page, at, at + Pages.MAX_ALPHABET);
        at += letters;
        return new Bytes(unpackLetters(alphabet, length), offsets, nulls);
    }

    /** An odd last byte stands for itself. */
    private byte[] unpackLetters(byte[] alphabet, int length) {
        byte[] data = new byte[length];
        byte[] source = page;
        int start = at;
        for (int i = 0; i < length / 2; i++) {
            data[2 * i] = alphabet[source[start + i] >> 4 & 15];
            data[2 * i + 1] = alphabet[source[start + i] & 15];
        }
        at += length / 2;
        if (length % 2 == 1) {
            data[length - 1] = page[at++];
        }
        return data;
    }

    private int[] readOffsets(int count) {
        int[] offsets = readInts(count, 1);
        for (int i = 0; i < count; i++) {
            offsets[i + 1] += offsets[i];
        }
        return offsets;
    }

    private int[] readInts(int count, int leadingZeros) {
        long[] numbers = new long[count];
        readNumbers(numbers, count);
        int[] ints = new int[leadingZeros + count];
        for (int i = 0; i < count; i++) {
            ints[leadingZeros + i] = (int) numbers[i];
        }
        return ints;
    }

    private void readNumbers(long[] values, int count) {
        int bits = readCount();
        long folded = readUnsigned();
        long base = folded >>> 1 ^ -(folded & 1);
        if (bits == 0) {
            Arrays.fill(values, 0, count, base);
        } else {
            unpack(values, count, base, readUnsigned(), bits);
        }
    }

    private void unpack(long[] values, int count, long base, long divisor, int bits) {
        byte[] source = page;
        long mask = -1L >>> (Long.SIZE - bits);
        long bit = at * 8L;
        for (int i = 0; i < count; i++) {
            values[i] = base + divisor * (Memory.getLong(source, (int) (bit >>> 3)) >>> (bit & 7) & mask);
            bit += bits;
        }
        at = (int) ((bit + 7) >>> 3);
    }

    private int readCount() {
        return Math.toIntExact(readUnsigned());
    }

    private long readUnsigned() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte part = page[at++];
            value |= (part & 0x7FL) << shift;
            if (part >= 0) {
                return value;
            }
        }
    }
}
