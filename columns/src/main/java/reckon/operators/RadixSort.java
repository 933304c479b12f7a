package reckon.operators;

import java.util.Arrays;

/** Sorts numbers that are not negative by some of their bits, lowest digit first. */
final class RadixSort {
    private static final int MIN_ROWS = 128;
    private static final int MAX_DIGIT_BITS = 11;

    /** So many numbers and their copies fit the processor's second cache. More are first dealt by their highest digit. */
    private static final int MOST_CACHED_ROWS = 1 << 15;

    private static final int FIRST_DIGIT_BITS = 8;

    private RadixSort() {}

    /** The bits below {@code lowBit} must ascend already, and those above the key must be equal. */
    static void sort(long[] values, long[] scratch, int from, int to, int lowBit, int keyBits) {
        if (ascend(values, from, to)) {
            return;
        }
        if (to - from < MIN_ROWS) {
            Arrays.sort(values, from, to);
            return;
        }
        if (to - from > MOST_CACHED_ROWS && keyBits > MAX_DIGIT_BITS) {
            sortInParts(values, scratch, from, to, lowBit, keyBits - FIRST_DIGIT_BITS);
            return;
        }
        int widestDigit = Math.min(MAX_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(to - from));
        int passes = Math.ceilDiv(keyBits, widestDigit);
        long[] source = values;
        long[] target = scratch;
        for (int pass = 0; pass < passes; pass++) {
            int digitBits = Math.ceilDiv(keyBits, passes);
            int shift = lowBit + pass * digitBits;
            scatter(source, target, from, to, shift, starts(source, from, to, shift, 1 << digitBits));
            long[] filled = target;
            target = source;
            source = filled;
        }
        if (passes % 2 == 1) {
            System.arraycopy(scratch, from, values, from, to - from);
        }
    }

    private static void sortInParts(long[] values, long[] scratch, int from, int to, int lowBit, int restBits) {
        int[] ends = starts(values, from, to, lowBit + restBits, 1 << FIRST_DIGIT_BITS);
        scatter(values, scratch, from, to, lowBit + restBits, ends);
        int start = from;
        for (int end : ends) {
            sort(scratch, values, start, end, lowBit, restBits);
            System.arraycopy(scratch, start, values, start, end - start);
            start = end;
        }
    }

    /** As they do for a window that follows another with the same keys. */
    private static boolean ascend(long[] values, int from, int to) {
        for (int i = from + 1; i < to; i++) {
            if (values[i] < values[i - 1]) {
                return false;
            }
        }
        return true;
    }

    private static int[] starts(long[] values, int from, int to, int shift, int buckets) {
        int[] starts = new int[buckets];
        for (int i = from; i < to; i++) {
            starts[(int) (values[i] >>> shift) & (starts.length - 1)]++;
        }
        int start = from;
        for (int bucket = 0; bucket < buckets; bucket++) {
            int count = starts[bucket];
            starts[bucket] = start;
            start += count;
        }
        return starts;
    }

    private static void scatter(long[] source, long[] target, int from, int to, int shift, int[] next) {
        for (int i = from; i < to; i++) {
            long value = source[i];
            target[next[(int) (value >>> shift) & (next.length - 1)]++] = value;
        }
    }
}
