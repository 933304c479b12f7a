package reckon.input.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import reckon.columns.Memory;
import reckon.input.text.TextType;
import reckon.input.text.UsualValues;

/** Where the content of one field lies, without its quotes and padding. It is moved from field to field. */
final class Field {
    private final Syntax syntax;
    private final int quote;
    private final boolean trims;

    byte[] text = {};
    int start;
    int end;
    boolean quoted;

    Field(Syntax syntax) {
        this.syntax = syntax;
        quote = syntax.quote();
        trims = syntax.trims();
    }

    /** Moves to a field of {@link #text}. */
    Field at(int from, int to) {
        start = from;
        end = to;
        quoted = false;
        if (from < to && (text[from] == quote || text[from] == ' ' || trims)) {
            unwrap();
        }
        return this;
    }

    private void unwrap() {
        int first = Splitter.afterSpaces(text, start, end);
        quoted = first < end && text[first] == quote;
        if (quoted || trims) {
            while (end > first && text[end - 1] == ' ') {
                end--;
            }
            start = quoted ? first + 1 : first;
            end -= quoted ? 1 : 0;
        }
    }

    /** Whether its record has too few fields to have it. */
    boolean isMissing() {
        return end < start;
    }

    boolean isBlank() {
        return start == end || (!quoted && text[start] <= ' ' && toString().isBlank());
    }

    long usual(TextType type) {
        return type.usual(text, start, end);
    }

    boolean has(byte letter) {
        return UsualValues.indexOf(text, start, end, letter) < end;
    }

    boolean is(byte[] word) {
        return word.length == end - start && (start == end || Arrays.equals(text, start, end, word, 0, word.length));
    }

    /** Copies the content without its escapes, and returns where it ends. The target needs room for {@link Memory#append}. */
    int copy(byte[] target, int offset) {
        if (!quoted || UsualValues.indexOf(text, start, end, (byte) syntax.escape()) == end) {
            Memory.append(text, start, target, offset, end - start);
            return offset + end - start;
        }
        int written = offset;
        for (int at = start; at < end; at++) {
            at += Splitter.isEscape(text, at, syntax) ? 1 : 0;
            target[written++] = text[at];
        }
        return written;
    }

    @Override
    public String toString() {
        if (!quoted) {
            return new String(text, start, end - start, UTF_8);
        }
        byte[] content = new byte[end - start + Memory.SHORT_COPY_BYTES];
        return new String(content, 0, copy(content, 0), UTF_8);
    }
}
