package reckon.output;

import java.util.Arrays;
import java.util.stream.IntStream;
import reckon.columns.ByteOutput;
import reckon.columns.Hashes;
import reckon.columns.Memory;
import reckon.columns.TextRefs;
import reckon.columns.Vector;
import reckon.columns.WordTable;

/** Writes long texts from where they lie, without joining them first. */
final class LongTexts {
    private static final int LEAST_ROWS = 1024;

    /** A page is compressed while it is in the cache, and zstd's quick level looks no further back anyway. */
    private static final int PAGE_BYTES = 1 << 19;

    /** Among the rows that are tried, a column that deserves a dictionary has about so many repeats, or more. */
    private static final int EXPECTED_REPEATS = 32;

    private LongTexts() {}

    /** Whether rows that are drawn at random repeat too seldom for a dictionary. A wrong answer costs only bytes or time. */
    static boolean areManyWords(TextRefs texts, int rows) {
        int[] present = present(texts, rows);
        if (present.length < LEAST_ROWS) {
            return false;
        }
        int draws = (int) Math.sqrt(2.0 * EXPECTED_REPEATS * present.length / ChunkWriter.LEAST_ROWS_A_WORD);
        int[] tried = IntStream.rangeClosed(1, draws)
                .map(draw -> present[Hashes.partition(Hashes.mix(draw), present.length)])
                .distinct()
                .toArray();
        var words = new WordTable();
        var _ = words.codesOf(texts.gather(tried, 0, tried.length), tried.length);
        return tried.length - words.size() < EXPECTED_REPEATS / 3;
    }

    static int[] present(TextRefs texts, int rows) {
        boolean[] nulls = texts.nulls();
        int[] present = new int[rows];
        int count = 0;
        for (int row = 0; row < rows; row++) {
            present[count] = row;
            count += nulls != null && nulls[row] ? 0 : 1;
        }
        return count == rows ? present : Arrays.copyOf(present, count);
    }

    static int endOfPage(TextRefs texts, int from, int rows) {
        int to = from;
        for (long bytes = 0; to < rows && bytes < PAGE_BYTES; to++) {
            bytes += Integer.BYTES + texts.length(to);
        }
        return to;
    }

    /** As {@link Encodings#strings}. */
    static void write(TextRefs texts, int from, int to, ByteOutput out) {
        boolean[] nulls = texts.nulls();
        for (int row = from; row < to; row++) {
            if (nulls == null || !nulls[row]) {
                out.fixed(texts.length(row), Integer.BYTES)
                        .append(texts.array(row), texts.start(row), texts.length(row));
            }
        }
    }

    /** The lowest, then the highest. Most rows differ from both within eight bytes. */
    static Vector.Bytes extremes(TextRefs texts, int[] rows) {
        int lowest = rows[0];
        int highest = lowest;
        long lowestStart = start(texts, lowest);
        long highestStart = lowestStart;
        for (int row : rows) {
            long start = start(texts, row);
            if (start <= lowestStart && compare(texts, row, lowest) < 0) {
                lowest = row;
                lowestStart = start;
            } else if (start >= highestStart && compare(texts, row, highest) > 0) {
                highest = row;
                highestStart = start;
            }
        }
        return texts.gather(new int[] {lowest, highest}, 0, 2);
    }

    private static long start(TextRefs texts, int row) {
        long first = texts.length(row) < Long.BYTES
                ? Memory.getPartialLong(texts.array(row), texts.start(row), texts.length(row))
                : Memory.getLong(texts.array(row), texts.start(row));
        return Long.reverseBytes(first) ^ Long.MIN_VALUE;
    }

    private static int compare(TextRefs texts, int left, int right) {
        int from = texts.start(left);
        int other = texts.start(right);
        return Arrays.compareUnsigned(
                texts.array(left),
                from,
                from + texts.length(left),
                texts.array(right),
                other,
                other + texts.length(right));
    }
}
