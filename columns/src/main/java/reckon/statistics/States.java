package reckon.statistics;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import reckon.plan.Statistic;

/**
 * The states of one {@link Statistic}, each some words from a position in an array. A state of zeros has no rows. One
 * thread uses it at a time.
 */
public sealed interface States permits Moments, Products {
    static States of(Statistic statistic) {
        return statistic == Statistic.PRODUCT ? new Products() : new Moments(statistic);
    }

    int words();

    /** @param x the second argument, or the only one again */
    void add(long[] states, int at, double y, double x);

    void combine(long[] sources, int from, long[] states, int at);

    @Nullable
    Double result(long[] states, int at);

    /** Room enough for {@link #write}. */
    default int mostBytes() {
        return 10 * words();
    }

    /** Seven bits to a byte, and runs of zeros as their length, since most words are small or unused. Gives the end. */
    default int write(long[] states, int at, byte[] bytes, int start) {
        int end = start;
        for (int word = at, last = at + words(); word < last; ) {
            long rest = (states[word] << 1) ^ (states[word] >> 63);
            for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
                bytes[end++] = (byte) (rest | 0x80);
            }
            bytes[end++] = (byte) rest;
            int first = word++;
            if (states[first] == 0) {
                while (word < last && states[word] == 0) {
                    word++;
                }
                bytes[end++] = (byte) (word - first);
            }
        }
        return end;
    }

    /** Fills the array with the one state that was {@link #write written} there. */
    default void read(byte[] bytes, int start, long[] state) {
        Arrays.fill(state, 0);
        int position = start;
        for (int word = 0; word < state.length; ) {
            long value = 0;
            for (int shift = 0; shift == 0 || bytes[position - 1] < 0; shift += 7) {
                value |= (bytes[position++] & 0x7FL) << shift;
            }
            state[word] = (value >>> 1) ^ -(value & 1);
            word += value == 0 ? bytes[position++] : 1;
        }
    }
}
