package reckon.columns;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the numbers, flags and letters that {@link PageOutput} writes. */
sealed class PageInput permits PageReader {
    /** For more than one in so many rows, it is quicker to unpack all. */
    private static final int SPARSE_ROWS = 8;

    final byte[] page;
    int at;

    /**
     * The rows {@code positions[from]} to {@code positions[to - 1]}, counted so that the page begins with {@code firstRow}.
     *
     * @param positions null for all of the page's rows
     */
    record Chosen(int @Nullable [] positions, int from, int to, int firstRow) {
        int rowAt(int place) {
            return (positions == null ? place : positions[place]) - firstRow;
        }
    }

    PageInput(byte[] page, int at) {
        this.at = at;
        this.page = page;
    }

    final boolean[] readFlags(int count) {
        boolean[] flags = new boolean[count];
        for (int i = 0; i < count; i++) {
            flags[i] = (page[at + (i >>> 3)] >> (i & 7) & 1) != 0;
        }
        at += (count + 7) / 8;
        return flags;
    }

    /** Returns how many are not set. */
    final int skipFlags(int count) {
        int present = count;
        for (int end = at + (count + 7) / 8; at < end; at++) {
            present -= Integer.bitCount(page[at] & 0xFF);
        }
        return present;
    }

    final int[] readOffsets(int count) {
        int[] offsets = readInts(count, 1);
        for (int i = 0; i < count; i++) {
            offsets[i + 1] += offsets[i];
        }
        return offsets;
    }

    final int[] readInts(int count, int leadingZeros) {
        int[] ints = new int[leadingZeros + count];
        try (Scratch scratch = Scratch.open()) {
            long[] numbers = scratch.longs(count);
            readNumbers(numbers, 0, count);
            for (int i = 0; i < count; i++) {
                ints[leadingZeros + i] = (int) numbers[i];
            }
        }
        return ints;
    }

    final void readNumbers(long[] values, int first, int count) {
        int bits = readCount();
        if (bits == Pages.RUNS) {
            readRuns(values, first);
        } else if (bits == Pages.DIFFERENCES) {
            readDifferences(values, first, count);
        } else if (bits == 0) {
            Arrays.fill(values, first, first + count, readSigned());
        } else if (count >= Lanes.LEAST_COUNT) {
            long base = readSigned();
            long divisor = readUnsigned();
            Lanes.unpack(page, at, count, base, divisor, bits, values, first);
            at += (int) Lanes.sizeInBytes(count, bits);
        } else {
            unpack(values, first, first + count, readSigned(), readUnsigned(), bits);
        }
    }

    final void readChosenNumbers(int count, Chosen chosen, long[] values) {
        int[] positions = chosen.positions();
        boolean inLanes = count >= Lanes.LEAST_COUNT;
        if (positions == null) {
            readNumbers(values, chosen.from(), count);
        } else if (page[at] == 0) {
            readNumbers(values, chosen.from(), chosen.to() - chosen.from());
        } else if (page[at] > Long.SIZE || (inLanes && chosen.to() - chosen.from() > count / SPARSE_ROWS)) {
            try (Scratch scratch = Scratch.open()) {
                long[] all = scratch.longs(count);
                readNumbers(all, 0, count);
                pick(all, positions, chosen.from(), chosen.to(), chosen.firstRow(), values);
            }
        } else {
            int bits = readCount();
            long base = readSigned();
            long divisor = readUnsigned();
            if (inLanes) {
                Lanes.unpackFew(page, at, count, base, divisor, bits, chosen, values);
            } else {
                long firstBit = at * 8L - (long) chosen.firstRow() * bits;
                unpackChosen(positions, chosen.from(), chosen.to(), firstBit, values, base, divisor, bits);
            }
        }
    }

    private static void pick(long[] all, int[] positions, int from, int to, int firstRow, long[] values) {
        for (int i = from; i < to; i++) {
            values[i] = all[positions[i] - firstRow];
        }
    }

    private void unpackChosen(
            int[] positions, int from, int to, long firstBit, long[] values, long base, long divisor, int bits) {
        byte[] source = page;
        long mask = -1L >>> (Long.SIZE - bits);
        for (int i = from; i < to; i++) {
            values[i] = base + divisor * (bitsAt(source, firstBit + (long) positions[i] * bits) & mask);
        }
    }

    final void skipNumbers(int count) {
        int bits = readCount();
        long baseOrRuns = readUnsigned();
        if (bits == Pages.RUNS) {
            skipNumbers((int) baseOrRuns);
            skipNumbers((int) baseOrRuns);
        } else if (bits == Pages.DIFFERENCES) {
            skipNumbers(count - 1);
        } else if (bits > 0) {
            readUnsigned();
            at += (int) (count >= Lanes.LEAST_COUNT ? Lanes.sizeInBytes(count, bits) : ((long) bits * count + 7) >>> 3);
        }
    }

    private void readDifferences(long[] values, int first, int count) {
        long value = readSigned();
        values[first] = value;
        readNumbers(values, first + 1, count - 1);
        for (int i = first + 1; i < first + count; i++) {
            value += values[i];
            values[i] = value;
        }
    }

    private void readRuns(long[] values, int first) {
        int count = readCount();
        long[] runs = new long[2 * count];
        readNumbers(runs, 0, count);
        readNumbers(runs, count, count);
        for (int run = 0, row = first; run < count; row += (int) runs[count + run++]) {
            Arrays.fill(values, row, row + (int) runs[count + run], runs[run]);
        }
    }

    private void unpack(long[] values, int from, int to, long base, long divisor, int bits) {
        byte[] source = page;
        long mask = -1L >>> (Long.SIZE - bits);
        long bit = at * 8L;
        for (int i = from; i < to; i++) {
            values[i] = base + divisor * (bitsAt(source, bit) & mask);
            bit += bits;
        }
        at = (int) ((bit + 7) >>> 3);
    }

    private static long bitsAt(byte[] source, long bit) {
        return Memory.getLong(source, (int) (bit >>> 3)) >>> (bit & 7);
    }

    /** Some of {@code all} bytes, whose alphabet stands here and whose halves follow it. An odd last byte stands for itself. */
    final void unpackLetters(int letters, int all, int from, int length, byte[] target, int to) {
        byte[] source = page;
        int alphabet = at;
        int halves = at + letters;
        int end = Math.min(from + length, all & -2);
        int i = from;
        if (i % 2 == 1 && i < end) {
            target[to] = source[alphabet + (source[halves + i++ / 2] & 15)];
        }
        for (int form = 0; letters == Pages.MAX_ALPHABET && form < Hexadecimal.BOTH.size(); form++) {
            if (i < end && Hexadecimal.BOTH.get(form).standsAt(source, alphabet)) {
                int whole = (end - i) & -Long.BYTES;
                Hexadecimal.BOTH.get(form).unpack(source, halves + i / 2, whole, target, to + i - from);
                i += whole;
            }
        }
        for (; i + 1 < end; i += 2) {
            int pair = source[halves + (i >>> 1)];
            target[to + i - from] = source[alphabet + (pair >> 4 & 15)];
            target[to + i - from + 1] = source[alphabet + (pair & 15)];
        }
        if (i < from + length) {
            int pair = source[halves + i / 2];
            target[to + i - from] = i < end ? source[alphabet + (pair >> 4 & 15)] : (byte) pair;
        }
    }

    final long readSigned() {
        long folded = readUnsigned();
        return folded >>> 1 ^ -(folded & 1);
    }

    final int readCount() {
        return Math.toIntExact(readUnsigned());
    }

    final long readUnsigned() {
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
