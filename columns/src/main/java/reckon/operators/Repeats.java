package reckon.operators;

import java.util.Arrays;
import java.util.List;

/**
 * Tells which of some hashes may occur twice. It misses none, and wrongly names under one in a hundred. The hashes are
 * ordered by their top bits, so that a Bloom filter of each part fits the processor's cache. Those that it has seen before
 * make the filter that is kept.
 */
final class Repeats {
    /** While it is built. */
    static final int BYTES_PER_ROW = 2 * Integer.BYTES;

    private static final int HASHES_PER_WORD = 2;
    private static final int PART_ROWS = 1 << 15;

    private final long[] words;

    Repeats(List<int[]> hashes) {
        int[] all = new int
                [Math.toIntExact(
                        hashes.stream().mapToLong(chunk -> chunk.length).sum())];
        int partBits = Integer.SIZE - Integer.numberOfLeadingZeros(all.length / PART_ROWS);
        int[] next = new int[(1 << partBits) + 1];
        hashes.forEach(chunk -> count(chunk, partBits, next));
        for (int part = 1; part < next.length; part++) {
            next[part] += next[part - 1];
        }
        hashes.forEach(chunk -> scatter(chunk, partBits, next, all));
        long[] seen = new long[1 + Math.min(all.length, PART_ROWS) / HASHES_PER_WORD];
        int repeated = 0;
        for (int part = 0; part < 1 << partBits; part++) {
            Arrays.fill(seen, 0);
            repeated = keepRepeated(all, part == 0 ? 0 : next[part - 1], next[part], repeated, partBits, seen);
        }
        words = new long[1 + repeated / HASHES_PER_WORD];
        for (int i = 0; i < repeated; i++) {
            words[placeOf(all[i], words)] |= bitsOf(all[i]);
        }
    }

    private static void count(int[] hashes, int partBits, int[] counts) {
        for (int hash : hashes) {
            counts[partOf(hash, partBits) + 1]++;
        }
    }

    private static void scatter(int[] hashes, int partBits, int[] next, int[] target) {
        for (int hash : hashes) {
            target[next[partOf(hash, partBits)]++] = hash;
        }
    }

    /** Moves them behind those that are kept already, and returns the new count. */
    private static int keepRepeated(int[] hashes, int from, int to, int kept, int partBits, long[] seen) {
        int count = kept;
        for (int i = from; i < to; i++) {
            int hash = hashes[i];
            int place = placeOf(hash << partBits, seen);
            long bits = bitsOf(hash);
            if ((bits & ~seen[place]) == 0) {
                hashes[count++] = hash;
            }
            seen[place] |= bits;
        }
        return count;
    }

    /** The positions of the hashes that may repeat. */
    int[] among(int[] hashes) {
        int[] repeated = new int[hashes.length];
        int count = 0;
        for (int row = 0; row < hashes.length; row++) {
            if ((bitsOf(hashes[row]) & ~words[placeOf(hashes[row], words)]) == 0) {
                repeated[count++] = row;
            }
        }
        return Arrays.copyOf(repeated, count);
    }

    private static int partOf(int hash, int partBits) {
        return (int) (Integer.toUnsignedLong(hash) << partBits >>> Integer.SIZE);
    }

    private static int placeOf(int hash, long[] filter) {
        return (int) ((Integer.toUnsignedLong(hash) * filter.length) >>> Integer.SIZE);
    }

    private static long bitsOf(int hash) {
        int mixed = hash * 0x9E3779B9;
        return 1L << (mixed >>> 26) | 1L << (mixed >>> 20) | 1L << (mixed >>> 14);
    }
}
