package reckon.columns;

import java.util.Arrays;

/**
 * Packs many numbers so that the compiler can use vector instructions, which it cannot where each begins at another bit than its
 * neighbour. The first numbers take the low bits of one word each, the next ones the bits above, and so on. No number crosses
 * words, so a width that would leave much of a word unused is cut into parts, such as 17 bits into 16 and 1.
 */
final class Lanes {
    /** With fewer numbers, the loops are too short to gain. */
    static final int LEAST_COUNT = 512;

    private Lanes() {}

    static long sizeInBytes(int count, int bits) {
        long bytes = 0;
        for (int done = 0; done < bits; done += widthOf(bits - done)) {
            bytes += (long) Long.BYTES * wordsOf(count, widthOf(bits - done));
        }
        return bytes;
    }

    /** The next part: all bits if that wastes at most one for each number, or else the widest that fills its words. */
    private static int widthOf(int bits) {
        int inWord = Long.SIZE / bits;
        return Long.SIZE - inWord * bits <= inWord ? bits : Long.SIZE / (inWord + 1);
    }

    private static int wordsOf(int count, int width) {
        return Math.ceilDiv(count, Long.SIZE / width);
    }

    /** Each value less the base, divided. */
    static void pack(long[] values, int from, int count, long base, Divisor divisor, int bits, byte[] target, int at) {
        Arrays.fill(target, at, at + (int) sizeInBytes(count, bits), (byte) 0);
        for (int done = 0, start = at; done < bits; ) {
            int width = widthOf(bits - done);
            int words = wordsOf(count, width);
            long mask = -1L >>> (Long.SIZE - width);
            for (int first = 0, shift = 0; first < count; first += words, shift += width) {
                int length = Math.min(words, count - first);
                put(values, from + first, length, base, divisor, shift - done, mask << shift, target, start);
            }
            done += width;
            start += Long.BYTES * words;
        }
    }

    private static void put(
            long[] values,
            int from,
            int count,
            long base,
            Divisor divisor,
            int turn,
            long mask,
            byte[] target,
            int at) {
        int twos = divisor.shift();
        long inverse = divisor.inverse();
        int left = turn & (Long.SIZE - 1);
        for (int i = 0; i < count; i++) {
            long part = Long.rotateLeft(((values[from + i] - base) >>> twos) * inverse, left) & mask;
            Memory.putLong(target, at + Long.BYTES * i, Memory.getLong(target, at + Long.BYTES * i) | part);
        }
    }

    static void unpack(byte[] source, int at, int count, long base, long divisor, int bits, long[] values, int from) {

        for (int done = 0, start = at; done < bits; ) {
            int width = widthOf(bits - done);
            int words = wordsOf(count, width);
            long mask = -1L >>> (Long.SIZE - width);
            for (int first = 0, shift = 0; first < count; first += words, shift += width) {
                int length = Math.min(words, count - first);
                if (done == 0) {
                    set(source, start, length, shift, mask, base, divisor, values, from + first);
                } else {
                    add(source, start, length, shift, mask, divisor << done, values, from + first);
                }
            }
            done += width;
            start += Long.BYTES * words;
        }
    }

    private static void set(
            byte[] source, int at, int count, int shift, long mask, long base, long factor, long[] values, int from) {
        for (int i = 0; i < count; i++) {
            values[from + i] = base + factor * (Memory.getLong(source, at + Long.BYTES * i) >>> shift & mask);
        }
    }

    private static void add(
            byte[] source, int at, int count, int shift, long mask, long factor, long[] values, int from) {
        for (int i = 0; i < count; i++) {
            values[from + i] += factor * (Memory.getLong(source, at + Long.BYTES * i) >>> shift & mask);
        }
    }

    /** For a reader that wants few of them. */
    static void unpackFew(
            byte[] source,
            int at,
            int count,
            long base,
            long divisor,
            int bits,
            PageInput.Chosen chosen,
            long[] values) {
        Arrays.fill(values, chosen.from(), chosen.to(), base);
        for (int done = 0, start = at; done < bits; ) {
            int width = widthOf(bits - done);
            int words = wordsOf(count, width);
            long mask = -1L >>> (Long.SIZE - width);
            for (int i = chosen.from(), first = 0, shift = 0; i < chosen.to(); i++) {
                int row = chosen.rowAt(i);
                for (; row >= first + words; first += words) {
                    shift += width;
                }
                values[i] += (divisor << done)
                        * (Memory.getLong(source, start + Long.BYTES * (row - first)) >>> shift & mask);
            }
            done += width;
            start += Long.BYTES * words;
        }
    }
}
