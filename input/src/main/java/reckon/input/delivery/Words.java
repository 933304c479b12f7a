package reckon.input.delivery;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import reckon.input.store.Glob;

/**
 * The runs of letters, and those of digits, in a path. A night has too many to make a string of each, so they are hashed, and
 * only compared where hashes are equal.
 */
final class Words {
    private static final long BASE = 0x9E3779B97F4A7C15L;

    private enum Symbol {
        LETTER,
        DIGIT,
        OTHER
    }

    private interface Visitor {
        void word(int start, int end, long hash);
    }

    private final String text;

    /** The hash of the first so many words: a polynomial in {@link #BASE}. */
    private long[] starts = new long[8];

    private int count;

    Words(String path) {
        text = Glob.unpacked(path).toLowerCase(Locale.ROOT);
        visit((_, _, hash) -> {
            if (++count == starts.length) {
                starts = Arrays.copyOf(starts, 2 * count);
            }
            starts[count] = starts[count - 1] * BASE + hash;
        });
    }

    int count() {
        return count;
    }

    boolean contains(String letters) {
        return text.contains(letters);
    }

    long hash() {
        return starts[count];
    }

    /** By the place of the first, the {@link #hash} that it would have without so many words in a row. */
    long[] hashesWithout(int words) {
        long[] hashes = new long[count - words + 1];
        long power = 1;
        for (int at = hashes.length - 1; at >= 0; at--, power *= BASE) {
            hashes[at] = hash() + (starts[at] - starts[at + words]) * power;
        }
        return hashes;
    }

    List<String> list() {
        List<String> words = new ArrayList<>();
        visit((start, end, _) -> words.add(text.substring(start, end)));
        return words;
    }

    private void visit(Visitor visitor) {
        for (int start = 0, end = 0; start < text.length(); start = end) {
            Symbol kind = kindOf(text.codePointAt(start));
            long hash = 1;
            while (end < text.length() && kindOf(text.codePointAt(end)) == kind) {
                int symbol = text.codePointAt(end);
                end += Character.charCount(symbol);
                hash = Long.rotateLeft((hash + symbol) * BASE, 29);
            }
            if (kind != Symbol.OTHER) {
                visitor.word(start, end, hash);
            }
        }
    }

    private static Symbol kindOf(int symbol) {
        return switch (Character.getType(symbol)) {
            case Character.LOWERCASE_LETTER,
                    Character.NON_SPACING_MARK,
                    Character.COMBINING_SPACING_MARK,
                    Character.ENCLOSING_MARK -> Symbol.LETTER;
            case Character.DECIMAL_DIGIT_NUMBER, Character.LETTER_NUMBER, Character.OTHER_NUMBER -> Symbol.DIGIT;
            default -> Character.isLetter(symbol) ? Symbol.LETTER : Symbol.OTHER;
        };
    }
}
