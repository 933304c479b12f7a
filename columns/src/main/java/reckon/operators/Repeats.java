package reckon.operators;

import java.util.Arrays;
import java.util.List;
import reckon.columns.Scratch;
import reckon.plan.Lists;

/**
 * Tells which of some hashes may occur twice. It misses none, and wrongly names under one in a hundred. Many hashes are
 * ordered by their top bits, so that a Bloom filter of each part fits the processor's cache. Those that it has seen before
 * make the filter that is kept.
 */
public final class Repeats {
    /** While it is built. */
    public static final int BYTES_PER_ROW = 2 * Integer.BYTES;

    private static final int HASHES_PER_WORD = 2;
    private static final int PART_ROWS = 1 << 15;

    /** The filter of so many fits the cache whole, at half the size. */
    private static final int MOST_UNORDERED_ROWS = 1 << 19;

    private final long[] words;

    public Repeats(List<int[]> hashes) {
        long rows = 0;
        for (int[] chunk : hashes) {
            rows += chunk.length;
        }
        try (Scratch scratch = Scratch.open()) {
            int[] all = scratch.ints(Math.toIntExact(rows + 1));
            int repeated = rows <= MOST_UNORDERED_ROWS
                    ? findAtOnce(hashes, (int) rows, all, scratch)
                    : findInParts(hashes, (int) rows, all, scratch);
            words = new long[1 + repeated / HASHES_PER_WORD];
            for (int i = 0; i < repeated; i++) {
                words[placeOf(all[i], words.length)] |= bitsOf(all[i]);
            }
        }
    }

    /**
     * How many of some hashes may repeat. Only those of the others are counted that resemble one of them.
     *
     * @param all these too
     */
    static int countOf(int[] some, List<int[]> all) {
        Repeats own = new Repeats(List.of(some, some));
        return new Repeats(Lists.map(all, own::keep)).among(some).length;
    }

    private int[] keep(int[] hashes) {
        int[] kept = among(hashes);
        for (int i = 0; i < kept.length; i++) {
            kept[i] = hashes[kept[i]];
        }
        return kept;
    }

    private static int findAtOnce(List<int[]> hashes, int rows, int[] repeated, Scratch scratch) {
        int size = 1 + rows / (2 * HASHES_PER_WORD);
        long[] seen = scratch.longs(size);
        Arrays.fill(seen, 0, size, 0);
        int count = 0;
        for (int[] chunk : hashes) {
            count = keepRepeated(chunk, 0, chunk.length, repeated, count, 0, seen, size);
        }
        return count;
    }

    private static int findInParts(List<int[]> hashes, int rows, int[] all, Scratch scratch) {
        int partBits = Integer.SIZE - Integer.numberOfLeadingZeros(rows / PART_ROWS);
        int[] next = new int[(1 << partBits) + 1];
        hashes.forEach(chunk -> count(chunk, partBits, next));
        for (int part = 1; part < next.length; part++) {
            next[part] += next[part - 1];
        }
        hashes.forEach(chunk -> scatter(chunk, partBits, next, all));
        int size = PART_ROWS / HASHES_PER_WORD;
        long[] seen = scratch.longs(size);
        int count = 0;
        for (int part = 0; part < 1 << partBits; part++) {
            Arrays.fill(seen, 0, size, 0);
            count = keepRepeated(all, part == 0 ? 0 : next[part - 1], next[part], all, count, partBits, seen, size);
        }
        return count;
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

    /** Puts them behind those that are kept already, and returns the new count. No branch waits for the filter. */
    private static int keepRepeated(
            int[] hashes, int from, int to, int[] repeated, int kept, int partBits, long[] seen, int size) {
        int count = kept;
        for (int i = from; i < to; i++) {
            int hash = hashes[i];
            int place = placeOf(hash << partBits, size);
            long bits = bitsOf(hash);
            long word = seen[place];
            seen[place] = word | bits;
            repeated[count] = hash;
            count += holds(word, bits);
        }
        return count;
    }

    /** The positions of the hashes that may repeat. */
    public int[] among(int[] hashes) {
        try (Scratch scratch = Scratch.open()) {
            int[] repeated = scratch.ints(hashes.length);
            return Arrays.copyOf(repeated, among(hashes, repeated));
        }
    }

    private int among(int[] hashes, int[] repeated) {
        long[] filter = words;
        int count = 0;
        for (int row = 0; row < hashes.length; row++) {
            repeated[count] = row;
            count += holds(filter[placeOf(hashes[row], filter.length)], bitsOf(hashes[row]));
        }
        return count;
    }

    private static int holds(long word, long bits) {
        return Long.numberOfTrailingZeros(bits & ~word) >>> 6;
    }

    private static int partOf(int hash, int partBits) {
        return (int) (Integer.toUnsignedLong(hash) << partBits >>> Integer.SIZE);
    }

    static int placeOf(int hash, int size) {
        return (int) ((Integer.toUnsignedLong(hash) * size) >>> Integer.SIZE);
    }

    private static long bitsOf(int hash) {
        int mixed = hash * 0x9E3779B9;
        return 1L << (mixed >>> 26) | 1L << (mixed >>> 20) | 1L << (mixed >>> 14);
    }
}
