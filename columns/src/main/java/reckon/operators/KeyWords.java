package reckon.operators;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.columns.Vector;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Dictionary;
import reckon.columns.Vector.Longs;
import reckon.columns.Vectors;
import reckon.columns.WordTable;

/** Numbers the strings of one key column, so that {@link Groups} has only numbers to compare. */
final class KeyWords {
    private final WordTable table = new WordTable();
    private @Nullable Bytes lastWords;
    private int[] lastCodes = {};

    /** Code 0 is the empty string, which is also what a NULL holds. */
    KeyWords() {
        table.codeOf(Vectors.strings(List.of("")), 0);
    }

    /** @param adds whether a new string gets a code; otherwise it gets -1 */
    @SuppressWarnings("ReferenceEquality") // Batches of one source share the very same words.
    long[] codesOf(Vector strings, int rows, boolean adds) {
        long[] codes = new long[rows];
        if (!(strings instanceof Dictionary dictionary)
                || (dictionary.words() != lastWords && dictionary.size() > rows)) {
            int[] found = find(Vectors.plain(strings, rows), rows, adds);
            Arrays.setAll(codes, row -> found[row]);
        } else {
            if (dictionary.words() != lastWords || dictionary.size() > lastCodes.length) {
                lastWords = dictionary.words();
                lastCodes = find(lastWords, dictionary.size(), adds);
            }
            lookUp(lastCodes, dictionary.codes(), codes);
        }
        boolean[] nulls = strings.nulls();
        for (int row = 0; nulls != null && row < rows; row++) {
            codes[row] = nulls[row] ? 0 : codes[row];
        }
        return codes;
    }

    private static void lookUp(int[] ofWords, int[] words, long[] codes) {
        for (int row = 0; row < codes.length; row++) {
            codes[row] = ofWords[words[row]];
        }
    }

    private int[] find(Bytes strings, int count, boolean adds) {
        int[] codes = new int[count];
        for (int row = 0; row < count; row++) {
            codes[row] = adds ? table.codeOf(strings, row) : table.find(strings, row);
        }
        return codes;
    }

    Vector stringsOf(Longs codes) {
        int[] positions =
                Arrays.stream(codes.values()).mapToInt(code -> (int) code).toArray();
        Bytes strings = Vectors.plain(Vectors.gather(table.words(), positions, positions.length), positions.length);
        return new Bytes(strings.data(), strings.offsets(), codes.nulls());
    }

    long sizeInBytes() {
        return table.sizeInBytes();
    }
}
