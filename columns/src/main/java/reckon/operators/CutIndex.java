package reckon.operators;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Counts the sorted numbers that come before a value. The value's top bits name a bucket, so that only the distinct numbers of
 * one bucket are left to search.
 */
final class CutIndex {
    private static final int BUCKET_BITS = 12;

    /** All ones for a descending order, which then ascends. */
    private final long flip;

    /** They ascend, and enough of the greatest long follow for any search to stay inside. */
    private final long[] distinct;

    /** For each distinct number and for the end, how many numbers come before. */
    private final int[] counts;

    private final int[] firstInBucket = new int[(1 << BUCKET_BITS) + 1];
    private final long least;
    private final long greatest;
    private final int shift;
    private final int firstStep;

    CutIndex(long[] sorted, int count, boolean descending) {
        flip = descending ? -1 : 0;
        counts = IntStream.rangeClosed(0, count)
                .filter(cut -> cut == 0 || cut == count || sorted[cut] != sorted[cut - 1])
                .toArray();
        least = sorted[0] ^ flip;
        greatest = sorted[count - 1] ^ flip;
        shift = Math.max(0, Long.SIZE - BUCKET_BITS - Long.numberOfLeadingZeros(greatest - least));
        distinct = new long[3 * counts.length];
        Arrays.fill(distinct, Long.MAX_VALUE);
        for (int i = 0; i < counts.length - 1; i++) {
            distinct[i] = sorted[counts[i]] ^ flip;
            firstInBucket[bucketOf(distinct[i]) + 1]++;
        }
        firstStep = Integer.highestOneBit(Arrays.stream(firstInBucket).max().orElseThrow());
        for (int bucket = 1; bucket < firstInBucket.length; bucket++) {
            firstInBucket[bucket] += firstInBucket[bucket - 1];
        }
    }

    int[] cutsBefore(long[] values, int rows, int[] before) {
        for (int row = 0; row < rows; row++) {
            before[row] = firstInBucket[bucketOf(values[row] ^ flip)];
        }
        for (int step = firstStep; step > 0; step >>>= 1) {
            narrow(values, rows, step, before);
        }
        for (int row = 0; row < rows; row++) {
            before[row] = counts[before[row]];
        }
        return before;
    }

    private int bucketOf(long value) {
        return (int) ((Math.max(least, Math.min(greatest, value)) - least) >>> shift);
    }

    /** One step of a binary search for all rows. It has no branch, and no row waits for another. */
    private void narrow(long[] values, int rows, int step, int[] before) {
        for (int row = 0; row < rows; row++) {
            before[row] += step & below(distinct[before[row] + step - 1], values[row] ^ flip);
        }
    }

    /** All ones if the first is less, else zero: the sign of the difference, mended where that overflows. */
    static int below(long first, long second) {
        long difference = first - second;
        return (int) ((difference ^ ((first ^ second) & (difference ^ first))) >> 63);
    }
}
