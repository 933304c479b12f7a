package reckon.task;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import reckon.columns.Batch;
import reckon.columns.KeyTable;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.columns.WordTable;

/**
 * Numbers rows without hashing or comparing them, where each column has few possible values: a short range of numbers, or a
 * few strings. Each value has a code, and a row's codes are the digits of its place. Code 0 is NULL, and any value that the
 * rows from which this was made lack.
 */
final class Places {
    private static final int MOST_WORDS = 1024;

    private sealed interface Digit {
        /** One more than the highest code. */
        int base();

        record Range(long lowest, int base) implements Digit {}

        record Words(KeyTable words, int base) implements Digit {}
    }

    private final List<Digit> digits;
    private final int count;

    private Places(List<Digit> digits, int count) {
        this.digits = digits;
        this.count = count;
    }

    /** Empty if the rows, of which there must be one, need more places. */
    static Optional<Places> of(Batch rows, long mostPlaces) {
        List<Digit> digits = new ArrayList<>();
        long places = 1;
        for (Vector column : rows.vectors()) {
            Optional<Digit> digit = digitOf(column, rows.rows(), mostPlaces / places);
            if (digit.isEmpty() || places * digit.get().base() > mostPlaces) {
                return Optional.empty();
            }
            places *= digit.get().base();
            digits.add(digit.get());
        }
        return Optional.of(new Places(digits, (int) places));
    }

    private static Optional<Digit> digitOf(Vector column, int rows, long mostCodes) {
        return switch (column) {
            case Vector.Longs longs ->
                rangeOf(JoinTable.Span.of(new Vector.Longs(longs.values(), null), rows), mostCodes);
            case Vector.Bytes _, Vector.Dictionary _ ->
                wordsOf(Vectors.plain(column, rows), rows, Math.min(MOST_WORDS, mostCodes));
            case Vector.Wides _, Vector.Lists _, Vector.Structs _ -> Optional.empty();
        };
    }

    private static Optional<Digit> rangeOf(JoinTable.Span span, long mostCodes) {
        long width = span.greatest() - span.least();
        return Long.compareUnsigned(width, mostCodes) < 0
                ? Optional.of(new Digit.Range(span.least(), (int) width + 2))
                : Optional.empty();
    }

    private static Optional<Digit> wordsOf(Vector.Bytes strings, int rows, long mostWords) {
        WordTable table = new WordTable();
        for (int row = 0; row < rows; row++) {
            if (table.codeOf(strings, row) >= mostWords) {
                return Optional.empty();
            }
        }
        return Optional.of(new Digit.Words(new KeyTable(column(table.words(), table.size())), table.size() + 1));
    }

    int count() {
        return count;
    }

    int[] find(Batch rows) {
        int[] places = null;
        for (int i = 0; i < digits.size(); i++) {
            Vector column = rows.vector(i);
            int[] codes = switch (digits.get(i)) {
                case Digit.Range range -> codesOf(range, ((Vector.Longs) column).values(), rows.rows());
                case Digit.Words words -> codesOf(words.words(), column, rows.rows());
            };
            boolean[] nulls = column.nulls();
            for (int row = 0; nulls != null && row < codes.length; row++) {
                codes[row] &= nulls[row] ? 0 : -1;
            }
            if (places != null) {
                prepend(places, digits.get(i).base(), codes);
            }
            places = codes;
        }
        return places == null ? new int[rows.rows()] : places;
    }

    private static void prepend(int[] places, int base, int[] codes) {
        for (int row = 0; row < codes.length; row++) {
            codes[row] += places[row] * base;
        }
    }

    /** Without a branch: the distance is in the range if neither it nor what it leaves of the range is negative. */
    private static int[] codesOf(Digit.Range range, long[] values, int rows) {
        int[] codes = new int[rows];
        long lowest = range.lowest();
        long last = range.base() - 2L;
        for (int row = 0; row < rows; row++) {
            long distance = values[row] - lowest;
            codes[row] = (int) ((distance + 1) & ~((distance | (last - distance)) >> 63));
        }
        return codes;
    }

    private static int[] codesOf(KeyTable words, Vector strings, int rows) {
        int[] codes;
        if (strings instanceof Vector.Dictionary dictionary && dictionary.size() <= rows) {
            int[] ofWords = codesOf(words, dictionary.words(), dictionary.size());
            codes = new int[rows];
            for (int row = 0; row < rows; row++) {
                codes[row] = ofWords[dictionary.codes()[row]];
            }
        } else {
            codes = words.find(column(strings, rows));
            for (int row = 0; row < rows; row++) {
                codes[row] -= KeyTable.NONE;
            }
        }
        return codes;
    }

    private static Batch column(Vector vector, int rows) {
        return new Batch(rows, List.of(vector));
    }
}
