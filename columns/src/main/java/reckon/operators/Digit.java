package reckon.operators;

import java.util.ArrayList;
import java.util.List;
import reckon.columns.Memory;
import reckon.columns.Values;
import reckon.columns.Vector;
import reckon.plan.Column;
import reckon.plan.SortKey;
import reckon.plan.Type;

/** One signed number for each row. A column's digits, read in turn, order its rows as its values do. */
sealed interface Digit {
    /** A number holds this many bytes of a string, and then the count of those that are left. */
    int TEXT_BYTES = 7;

    int MAX_TEXT_DIGITS = 16;

    /** Sets {@code values[i]} to the digit of {@code rows[i]}. */
    void load(int[] rows, int from, int to, long[] values);

    record Nulls(boolean[] nulls) implements Digit {
        @Override
        public void load(int[] rows, int from, int to, long[] values) {
            for (int i = from; i < to; i++) {
                values[i] = nulls[rows[i]] ? 1 : 0;
            }
        }
    }

    /** @param flip the sign bit for unsigned numbers, else zero */
    record Numbers(long[] numbers, long flip) implements Digit {
        @Override
        public void load(int[] rows, int from, int to, long[] values) {
            for (int i = from; i < to; i++) {
                values[i] = numbers[rows[i]] ^ flip;
            }
        }
    }

    record Words(int[] codes, int[] ranks) implements Digit {
        @Override
        public void load(int[] rows, int from, int to, long[] values) {
            for (int i = from; i < to; i++) {
                values[i] = ranks[codes[rows[i]]];
            }
        }
    }

    /** The count tells a string that ends from one that goes on with zeros. */
    record Text(byte[] data, int[] offsets, int skippedBytes) implements Digit {
        @Override
        public void load(int[] rows, int from, int to, long[] values) {
            for (int i = from; i < to; i++) {
                int start = offsets[rows[i]];
                int length = Math.clamp((long) offsets[rows[i] + 1] - start - skippedBytes, 0, TEXT_BYTES);
                long bytes = Memory.getPartialLong(data, start + skippedBytes, length);
                values[i] = (Long.reverseBytes(bytes) | length) ^ Long.MIN_VALUE;
            }
        }
    }

    /** @param isWhole false when rows that are equal in all these digits must still be compared */
    record Spelling(List<Digit> digits, boolean isWhole) {}

    /** The digits of the values that are not NULL. */
    static Spelling spell(Vector vector, int rows) {
        return switch (vector) {
            case Vector.Longs v -> new Spelling(List.of(new Numbers(v.values(), 0)), true);
            case Vector.Wides v ->
                new Spelling(List.of(new Numbers(v.high(), 0), new Numbers(v.low(), Long.MIN_VALUE)), true);
            case Vector.Dictionary v -> new Spelling(List.of(new Words(v.codes(), ranks(v.words(), v.size()))), true);
            case Vector.Bytes v -> spellText(v, rows);
            case Vector.Lists _, Vector.Structs _ -> new Spelling(List.of(), false);
        };
    }

    private static Spelling spellText(Vector.Bytes strings, int rows) {
        int longest = 0;
        for (int row = 0; row < rows; row++) {
            longest = Math.max(longest, strings.offsets()[row + 1] - strings.offsets()[row]);
        }
        int needed = Math.ceilDiv(longest, TEXT_BYTES);
        List<Digit> digits = new ArrayList<>();
        for (int i = 0; i < Math.min(needed, MAX_TEXT_DIGITS); i++) {
            digits.add(new Text(strings.data(), strings.offsets(), i * TEXT_BYTES));
        }
        return new Spelling(digits, needed <= MAX_TEXT_DIGITS);
    }

    /** Words that repeat get one rank. */
    private static int[] ranks(Vector.Bytes words, int size) {
        Column word = new Column(0, "word", Type.BLOB);
        Ordering ascending = new Ordering(List.of(SortKey.ascending(word)), List.of(word));
        int[] order = Sorter.sort(ascending, new Vector[] {words}, size);
        int[] ranks = new int[size];
        for (int i = 1; i < size; i++) {
            boolean repeats = Values.compare(words, order[i - 1], words, order[i]) == 0;
            ranks[order[i]] = ranks[order[i - 1]] + (repeats ? 0 : 1);
        }
        return ranks;
    }
}
