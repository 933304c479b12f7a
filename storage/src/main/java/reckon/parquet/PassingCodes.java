package reckon.parquet;

import java.util.List;
import reckon.columns.Batch;
import reckon.columns.RowFilter;
import reckon.columns.Vector;

/** What a filter says of each word of a small dictionary, so that rows are tested on their packed codes. */
final class PassingCodes {
    /** The table of pairs then has 4,096 entries. */
    static final int MOST_BITS = 6;

    private static final int PASSES = 1;
    /** Above the flags of eight codes, however far it is shifted with them. */
    private static final int OUTSIDE = 1 << Byte.SIZE;

    private final int[] outcomes;
    /** By two codes that follow each other. */
    private char[] pairs = {};

    PassingCodes(Vector words, int size, RowFilter filter) {
        outcomes = new int[size];
        int[] passing = new int[size];
        for (int i = filter.select(new Batch(size, List.of(words)), passing) - 1; i >= 0; i--) {
            outcomes[passing[i]] = PASSES;
        }
    }

    boolean passes(int code) {
        return checked(outcomeOf(code)) == PASSES;
    }

    /** A bit for each of up to 64 codes, which come in groups of eight, and so of whole bytes. */
    long test(byte[] bytes, int start, int groups, int bits) {
        char[] table = pairs.length == 1 << (2 * bits) ? pairs : pairsOf(bits);
        int mask = table.length - 1;
        long flags = 0;
        int all = 0;
        for (int group = groups - 1; group >= 0; group--) {
            long codes = ByteCursor.longAt(bytes, start + group * bits);
            int eight = table[(int) codes & mask]
                    + (table[(int) (codes >>> (2 * bits)) & mask] << 2)
                    + (table[(int) (codes >>> (4 * bits)) & mask] << 4)
                    + (table[(int) (codes >>> (6 * bits)) & mask] << 6);
            all |= eight;
            flags = (flags << Byte.SIZE) | eight;
        }
        checked(all);
        return flags;
    }

    private char[] pairsOf(int bits) {
        pairs = new char[1 << (2 * bits)];
        for (int pair = 0; pair < pairs.length; pair++) {
            pairs[pair] = (char) (outcomeOf(pair & ((1 << bits) - 1)) | (outcomeOf(pair >> bits) << 1));
        }
        return pairs;
    }

    private int outcomeOf(int code) {
        return code < outcomes.length ? outcomes[code] : OUTSIDE;
    }

    private static int checked(int flags) {
        if (flags >= OUTSIDE) {
            throw Values.outsideDictionary();
        }
        return flags;
    }
}
