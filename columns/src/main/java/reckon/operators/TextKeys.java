package reckon.operators;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Hashes;
import reckon.columns.Vector;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Dictionary;
import reckon.columns.Vector.Longs;
import reckon.columns.Vectors;
import reckon.columns.WordTable;

/**
 * A key column of strings. Each group names a word of one store, which has no index: a row finds its group by the hash of
 * its whole key. Where rows come with a dictionary, each of its words is hashed, stored and compared once.
 */
final class TextKeys implements HeldKeys {
    /** The empty word, which is also what a NULL holds. */
    private static final int EMPTY = 0;

    private static final int UNKNOWN = -1;

    private static final int MOST_FIRST_WORDS = 1 << 10;

    private final WordTable firstWords = new WordTable();
    private int[] wordOfFirst = new int[16];
    /** One object for all results, so that their readers learn its words once. */
    private @Nullable Bytes stored;

    private final WordStore words = new WordStore();
    private int[] wordOfGroup = {};

    private Bytes met = new Bytes(new byte[0], new int[1], null);
    /** Null if the rows are {@link #met} themselves. */
    private int @Nullable [] codes;

    private boolean @Nullable [] nulls;

    private @Nullable Bytes dictionary;
    private long rowsOfDictionary;
    private long[] hashOfCode = {};
    private int[] wordOfCode = {};

    TextKeys() {
        var _ = words.add(met.data(), 0, 0);
    }

    @Override
    public Vector meet(Vector vector, int rows) {
        nulls = vector.nulls();
        if (vector instanceof Dictionary coded && isWorthLearning(coded, rows)) {
            met = coded.words();
            codes = coded.codes();
            return new Longs(((Longs) Vectors.gather(new Longs(hashOfCode, null), codes, rows)).values(), nulls);
        }
        met = Vectors.plain(vector, rows);
        codes = null;
        return met;
    }

    /** A large dictionary must first show that it lasts for enough rows. */
    @SuppressWarnings("ReferenceEquality") // Batches of one source share the very same words.
    private boolean isWorthLearning(Dictionary coded, int rows) {
        if (coded.words() != dictionary) {
            dictionary = coded.words();
            rowsOfDictionary = 0;
            wordOfCode = new int[0];
        }
        rowsOfDictionary += rows;
        if (wordOfCode.length < coded.size() && 2 * rowsOfDictionary >= coded.size()) {
            hashOfCode = ((Longs) Hashes.summary(coded.words(), coded.size())).values();
            wordOfCode = new int[coded.size()];
            Arrays.fill(wordOfCode, UNKNOWN);
        }
        return wordOfCode.length >= coded.size();
    }

    @Override
    public void reserve(int capacity) {
        wordOfGroup = Arrays.copyOf(wordOfGroup, capacity);
    }

    @Override
    public void hold(int[] rows, int count, int first) {
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            if (nulls != null && nulls[row]) {
                wordOfGroup[first + i] = EMPTY;
            } else if (codes == null) {
                wordOfGroup[first + i] = store(row);
            } else {
                int code = codes[row];
                wordOfCode[code] = wordOfCode[code] == UNKNOWN ? storeOnce(code) : wordOfCode[code];
                wordOfGroup[first + i] = wordOfCode[code];
            }
        }
    }

    /** Each page of an exchange brings the same few words in a dictionary of its own. */
    private int storeOnce(int code) {
        int known = firstWords.size();
        int first = known < MOST_FIRST_WORDS ? firstWords.codeOf(met, code) : firstWords.find(met, code);
        if (first < 0) {
            return store(code);
        }
        if (first == known) {
            wordOfFirst = first == wordOfFirst.length ? Arrays.copyOf(wordOfFirst, 2 * first) : wordOfFirst;
            wordOfFirst[first] = store(code);
        }
        return wordOfFirst[first];
    }

    private int store(int position) {
        stored = null;
        int from = met.offsets()[position];
        return words.add(met.data(), from, met.offsets()[position + 1] - from);
    }

    @Override
    public int firstWrong(int[] groups, int from, int to) {
        return codes == null ? firstWrongText(groups, from, to) : firstWrongCode(codes, groups, from, to);
    }

    private int firstWrongText(int[] groups, int from, int to) {
        for (int row = from; row < to; row++) {
            if (groups[row] >= 0 && !isSame(wordOfGroup[groups[row]], row)) {
                return row;
            }
        }
        return to;
    }

    /** The store may have a word twice. A group that names another copy than the dictionary knows is given that one. */
    private int firstWrongCode(int[] ofRows, int[] groups, int from, int to) {
        for (int row = from; row < to; row++) {
            int group = groups[row];
            int code = ofRows[row];
            if (group >= 0 && wordOfGroup[group] != wordOfCode[code] && (nulls == null || !nulls[row])) {
                if (!isSame(wordOfGroup[group], code)) {
                    return row;
                }
                wordOfCode[code] = wordOfCode[code] == UNKNOWN ? wordOfGroup[group] : wordOfCode[code];
                wordOfGroup[group] = wordOfCode[code];
            }
        }
        return to;
    }

    private boolean isSame(int word, int position) {
        int from = met.offsets()[position];
        return words.isSame(word, met.data(), from, met.offsets()[position + 1] - from);
    }

    @Override
    public Vector values(int from, int to, boolean @Nullable [] ofGroups) {
        int[] own = Arrays.copyOfRange(wordOfGroup, from, to);
        if (words.size() > own.length / 2) {
            return words.gather(own, ofGroups);
        }
        stored = stored == null ? words.gather(IntStream.range(0, words.size()).toArray(), null) : stored;
        return new Dictionary(own, stored, words.size(), ofGroups);
    }

    @Override
    public long textBytes() {
        return words.textBytes();
    }

    @Override
    public long sizeInBytes() {
        return words.sizeInBytes()
                + firstWords.sizeInBytes()
                + (long) Integer.BYTES * ((long) wordOfGroup.length + wordOfCode.length)
                + (long) Long.BYTES * hashOfCode.length;
    }
}
