package reckon.operators;

import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.Scratch;
import reckon.columns.Vector;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Dictionary;
import reckon.columns.Vector.Longs;
import reckon.columns.Vectors;

/**
 * Remembers the groups of keys whose columns each have few possible values, by a code that is made of
 * those values. Only a key that it has not met is then hashed and compared.
 */
final class KeyCodes {
    private static final int MOST_CODES = 1 << 21;
    private static final long MOST_CODES_PER_GROUP = 32;
    private static final double MOST_HASHED_CODES = 0x1p62;
    private static final int MOST_HASHED_GROUPS = 1 << 17;
    private static final long ROWS_PER_HASHED_GROUP = 4;
    private static final long SPREAD = 0x9E3779B97F4A7C15L;
    private static final int UNKNOWN = 0;
    /** Added to a group's number, which may be {@link HashSlots#FREE}. */
    private static final int KNOWN = 2;

    /** The values that one column's part of the code covers. */
    private static final class Range {
        @Nullable
        Bytes words;

        long least;
        int span;
        boolean hasNulls;

        int codes() {
            return span + (hasNulls ? 1 : 0);
        }
    }

    private final Range[] ranges;
    /** By code or, where the codes are too many for that, by their place in {@link #codeAt}. */
    private int @Nullable [] groupOfCode;
    /** An open hash table of codes, each plus one. */
    private long @Nullable [] codeAt;

    private int learned;
    private boolean isTooWide;
    private long rows;
    /** Since a column last came with other words. */
    private long steadyRows;

    KeyCodes(int columns) {
        ranges = new Range[columns];
        Arrays.setAll(ranges, _ -> new Range());
    }

    /** @param groups how many there are so far */
    int[] find(Batch keys, int groups, Function<Batch, int[]> lookUp) {
        int[] table = isTooWide || keys.rows() == 0 ? null : tableFor(keys, groups);
        rows += keys.rows();
        steadyRows += keys.rows();
        if (table == null) {
            return lookUp.apply(keys);
        }
        try (Scratch scratch = Scratch.open()) {
            int[] places = placesOf(keys, scratch);
            int[] found = new int[keys.rows()];
            if (!read(table, places, found)) {
                learned += learn(table, places, found, keys, lookUp);
                read(table, places, found);
            }
            return found;
        }
    }

    private int[] placesOf(Batch keys, Scratch scratch) {
        int count = keys.rows();
        long[] codes = scratch.longs(count);
        Arrays.fill(codes, 0, count, 0);
        for (int column = 0; column < ranges.length; column++) {
            append(keys.vector(column), ranges[column], codes, count);
        }
        int[] places = scratch.ints(count);
        if (codeAt == null) {
            for (int row = 0; row < count; row++) {
                places[row] = (int) codes[row];
            }
        } else {
            int[] open = scratch.ints(count);
            probe(codeAt, codes, places, open, tryFirst(codeAt, codes, count, places, open));
        }
        return places;
    }

    /** Lists the rows whose code is not at its first place, without a branch, and returns their count. */
    private static int tryFirst(long[] held, long[] codes, int count, int[] places, int[] open) {
        int shift = Long.numberOfLeadingZeros(held.length - 1L);
        for (int row = 0; row < count; row++) {
            int place = (int) ((codes[row] * SPREAD) >>> shift);
            long difference = held[place] ^ (codes[row] + 1);
            places[row] = place;
            open[row] = (int) ((difference | -difference) >>> 63);
        }
        int left = 0;
        for (int row = 0; row < count; row++) {
            int isOpen = open[row];
            open[left] = row;
            left += isOpen;
        }
        return left;
    }

    private static void probe(long[] held, long[] codes, int[] places, int[] open, int count) {
        for (int i = 0; i < count; i++) {
            long entry = codes[open[i]] + 1;
            int place = places[open[i]];
            while (held[place] != entry && held[place] != 0) {
                place = (place + 1) & (held.length - 1);
            }
            held[place] = entry;
            places[open[i]] = place;
        }
    }

    /** Whether all were known. */
    private static boolean read(int[] table, int[] places, int[] found) {
        int signs = 0;
        for (int row = 0; row < found.length; row++) {
            int entry = table[places[row]];
            found[row] = entry - KNOWN;
            signs |= entry - 1;
        }
        return signs >= 0;
    }

    /** Looks up one row of each unknown code, and returns their count. */
    private static int learn(int[] table, int[] places, int[] examples, Batch keys, Function<Batch, int[]> lookUp) {
        int count = 0;
        for (int row = 0; row < examples.length; row++) {
            if (examples[row] == UNKNOWN - KNOWN && table[places[row]] == UNKNOWN) {
                table[places[row]] = KNOWN;
                examples[count++] = row;
            }
        }
        int[] groups = lookUp.apply(Batches.gather(keys, examples, count));
        for (int i = 0; i < count; i++) {
            table[places[examples[i]]] = groups[i] + KNOWN;
        }
        return count;
    }

    /** A large table must first show that keys repeat, and that it would last. */
    private int @Nullable [] tableFor(Batch keys, int groups) {
        double count = 1;
        for (int column = 0; column < ranges.length; column++) {
            if (!cover(ranges[column], keys.vector(column), keys.rows())) {
                return null;
            }
            count *= ranges[column].codes();
            if (ranges[column].span > MOST_CODES || count > MOST_HASHED_CODES) {
                isTooWide = true;
                forget();
                return null;
            }
        }
        if (codeAt != null && 2L * (learned + keys.rows()) > codeAt.length) {
            forget();
        }
        if (groupOfCode != null) {
            return groupOfCode;
        }
        long mostDirect = 5L * groups <= 4 * rows ? Math.min(4 * steadyRows, MOST_CODES_PER_GROUP * groups) : 0;
        if (count <= Math.clamp(Math.max(mostDirect, keys.rows() / 2), 0, MOST_CODES)) {
            groupOfCode = new int[(int) count];
        } else if (groups < MOST_HASHED_GROUPS && steadyRows >= ROWS_PER_HASHED_GROUP * (groups + keys.rows())) {
            groupOfCode = new int[4 * Integer.highestOneBit(3 * (groups + keys.rows()) / 2)];
            codeAt = new long[groupOfCode.length];
        }
        return groupOfCode;
    }

    private void forget() {
        groupOfCode = null;
        codeAt = null;
        learned = 0;
    }

    /** Widens the range to the vector's values, and drops the table if it had to. False if they have no range. */
    @SuppressWarnings("ReferenceEquality") // Batches of one source share the very same words.
    private boolean cover(Range range, Vector vector, int count) {
        boolean changes = vector.nulls() != null && !range.hasNulls;
        if (vector instanceof Dictionary coded) {
            if (coded.words() != range.words || coded.size() > range.span) {
                range.words = coded.words();
                range.span = coded.size();
                steadyRows = 0;
                changes = true;
            }
        } else if (vector instanceof Longs longs) {
            changes |= widen(range, longs.values(), count);
        } else {
            return false;
        }
        range.hasNulls |= vector.nulls() != null;
        if (changes) {
            forget();
        }
        return true;
    }

    /** With a margin, so that keys that rise do so seldom. */
    private static boolean widen(Range range, long[] values, int count) {
        long first = range.least;
        long last = first + range.span - 1;
        long signs = range.span - 1L;
        for (int row = 0; row < count; row++) {
            signs |= (values[row] - first) | (last - values[row]);
        }
        if (signs >= 0) {
            return false;
        }
        LongSummaryStatistics met = Arrays.stream(values, 0, count).summaryStatistics();
        int margin = range.span / 8;
        long least = range.span == 0 || met.getMin() < first ? met.getMin() - margin : first;
        long greatest = range.span == 0 || met.getMax() > last ? met.getMax() + margin : last;
        boolean isNarrow =
                met.getMin() > Long.MIN_VALUE / 4 && met.getMax() < Long.MAX_VALUE / 4 && greatest - least < MOST_CODES;
        range.least = least;
        range.span = isNarrow ? (int) (greatest - least + 1) : MOST_CODES + 1;
        return true;
    }

    private static void append(Vector vector, Range range, long[] codes, int rows) {
        int factor = range.codes();
        int span = range.span;
        long least = range.least;
        boolean[] nulls = vector.nulls();
        if (vector instanceof Dictionary coded) {
            int[] own = coded.codes();
            for (int row = 0; row < rows; row++) {
                codes[row] = codes[row] * factor + own[row];
            }
            for (int row = 0; nulls != null && row < rows; row++) {
                codes[row] += (span - own[row]) & -Vectors.bit(nulls[row]);
            }
        } else {
            long[] own = ((Longs) vector).values();
            for (int row = 0; row < rows; row++) {
                codes[row] = codes[row] * factor + (own[row] - least);
            }
            for (int row = 0; nulls != null && row < rows; row++) {
                codes[row] += (span - (own[row] - least)) & -Vectors.bit(nulls[row]);
            }
        }
    }

    long sizeInBytes() {
        return groupOfCode == null ? 0 : (codeAt == null ? 1L : 3L) * Integer.BYTES * groupOfCode.length;
    }
}
