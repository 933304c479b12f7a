package reckon.columns;

import java.util.Arrays;

/** Reads the numbers, flags and letters that {@link PageOutput} writes. */
sealed class PageInput permits PageReader {
    final byte[] page;
    int at;

    /** The rows {@code positions[from]} to {@code positions[to - 1]}, counted so that the page begins with {@code firstRow}. */
    record Chosen(int[] positions, int from, int to, int firstRow) {}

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
        long[] numbers = new long[count];
        readNumbers(numbers, 0, count);
        int[] ints = new int[leadingZeros + count];
        for (int i = 0; i < count; i++) {
            ints[leadingZeros + i] = (int) numbers[i];
        }
        return ints;
    }

    final void readNumbers(long[] values, int first, int count) {
        int bits = readCount();
        if (bits == Pages.RUNS) {
            readRuns(values, first);
        } else if (bits == 0) {
            Arrays.fill(values, first, first + count, readSigned());
        } else {
            unpack(values, first, first + count, readSigned(), readUnsigned(), bits);
        }
    }

    final void readChosenNumbers(int count, Chosen chosen, long[] values) {
        if (page[at] == Pages.RUNS) {
            long[] all = new long[count];
            readNumbers(all, 0, count);
            for (int i = chosen.from(); i < chosen.to(); i++) {
                values[i] = all[chosen.positions()[i] - chosen.firstRow()];
            }
            return;
        }
        int bits = readCount();
        long base = readSigned();
        if (bits == 0) {
            Arrays.fill(values, chosen.from(), chosen.to(), base);
            return;
        }
        long divisor = readUnsigned();
        byte[] source = page;
        int[] positions = chosen.positions();
        long mask = -1L >>> (Long.SIZE - bits);
        long firstBit = at * 8L - (long) chosen.firstRow() * bits;
        for (int i = chosen.from(), to = chosen.to(); i < to; i++) {
            values[i] = base + divisor * (bitsAt(source, firstBit + (long) positions[i] * bits) & mask);
        }
    }

    final void skipNumbers(int count) {
        int bits = readCount();
        long baseOrRuns = readUnsigned();
        if (bits == Pages.RUNS) {
            skipNumbers((int) baseOrRuns);
            skipNumbers((int) baseOrRuns);
        } else if (bits > 0) {
            readUnsigned();
            at += (int) (((long) bits * count + 7) >>> 3);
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

    private long readSigned() {
        long folded = readUnsigned();
        return folded >>> 1 ^ -(folded & 1);
    }

    final int readCount() {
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
