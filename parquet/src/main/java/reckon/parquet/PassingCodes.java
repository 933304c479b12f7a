package reckon.parquet;

import static reckon.parquet.ByteCursor.longAt;

import java.util.Arrays;
import java.util.List;
import reckon.columns.Batch;
import reckon.columns.RowFilter;
import reckon.columns.Vector;

/** What a filter says of each word of a dictionary, so that rows are tested on their codes. */
final class PassingCodes {
    static final int MOST_BITS = Runs.MOST_BITS_OF_FOUR;

    /** Up to here two codes are looked up at once, in a table of 4,096 entries. */
    private static final int MOST_BITS_IN_PAIRS = 6;

    private static final char PASSES = 1;
    /** Above the flags of eight codes, however far it is shifted with them. */
    private static final char OUTSIDE = 1 << Byte.SIZE;

    private final char[] ofWords;
    private int bits = -1;
    /** By every code of so many bits. */
    private char[] ofCodes = {};
    /** By two codes that follow each other. */
    private char[] ofPairs = {};

    PassingCodes(Vector words, int size, RowFilter filter) {
        ofWords = new char[size];
        int[] passing = new int[size];
        for (int i = filter.select(new Batch(size, List.of(words)), passing) - 1; i >= 0; i--) {
            ofWords[passing[i]] = PASSES;
        }
    }

    /** Appends the picked rows whose codes pass, and returns the new count. */
    int select(Runs codes, Picks picks, int[] selected, int count) {
        if (codes.bits() != bits) {
            bits = codes.bits();
            ofCodes = Arrays.copyOf(ofWords, 1 << bits);
            Arrays.fill(ofCodes, Math.min(ofWords.length, ofCodes.length), ofCodes.length, OUTSIDE);
            ofPairs = new char[0];
        }
        if (picks.areDense()) {
            return codes.select(picks, this, selected, count);
        }
        codes.gather(picks, selected, count);
        return replaceCodes(picks.rows(), picks.from() - count, selected, count, count + picks.count());
    }

    private int replaceCodes(int[] rows, int offset, int[] selected, int from, int to) {
        char[] table = ofCodes;
        int total = from;
        int all = 0;
        for (int i = from; i < to; i++) {
            int code = selected[i];
            int outcome = code < table.length ? table[code] : OUTSIDE;
            selected[total] = rows[offset + i];
            total += outcome & PASSES;
            all |= outcome;
        }
        checked(all);
        return total;
    }

    boolean passes(int code) {
        return checked(code < ofWords.length ? ofWords[code] : OUTSIDE) == PASSES;
    }

    /** A bit for each of up to 64 codes, which come in groups of eight, and so of whole bytes. */
    long test(byte[] bytes, int start, int groups) {
        return bits <= MOST_BITS_IN_PAIRS ? testInPairs(bytes, start, groups) : testSingly(bytes, start, groups);
    }

    private long testInPairs(byte[] bytes, int start, int groups) {
        char[] table = ofPairs.length > 0 ? ofPairs : listPairs();
        int bits = this.bits;
        int mask = table.length - 1;
        long flags = 0;
        int all = 0;
        for (int group = groups - 1; group >= 0; group--) {
            long codes = longAt(bytes, start + group * bits);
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

    private long testSingly(byte[] bytes, int start, int groups) {
        char[] table = ofCodes;
        int bits = this.bits;
        int mask = table.length - 1;
        long flags = 0;
        int all = 0;
        for (int bit = (8 * groups - 4) * bits; bit >= 0; bit -= 4 * bits) {
            long codes = longAt(bytes, start + (bit >>> 3)) >>> (bit & 7);
            int four = table[(int) codes & mask]
                    + (table[(int) (codes >>> bits) & mask] << 1)
                    + (table[(int) (codes >>> bits >>> bits) & mask] << 2)
                    + (table[(int) (codes >>> bits >>> bits >>> bits) & mask] << 3);
            all |= four;
            flags = (flags << 4) | four;
        }
        checked(all);
        return flags;
    }

    private char[] listPairs() {
        ofPairs = new char[1 << (2 * bits)];
        for (int pair = 0; pair < ofPairs.length; pair++) {
            ofPairs[pair] = (char) (ofCodes[pair & (ofCodes.length - 1)] | (ofCodes[pair >> bits] << 1));
        }
        return ofPairs;
    }

    private static int checked(int flags) {
        if (flags >= OUTSIDE) {
            throw Values.outsideDictionary();
        }
        return flags;
    }
}
