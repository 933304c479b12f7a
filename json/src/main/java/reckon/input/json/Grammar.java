package reckon.input.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HexFormat;
import reckon.columns.Memory;
import reckon.input.text.UsualValues;
import reckon.plan.Json;

/**
 * Passes over the parts of one line, as RFC 8259 has them. Each method is given where a part starts, and returns where it ends.
 * None passes a line feed, so the text needs no other bound than one of those, and eight more bytes after it.
 */
final class Grammar {
    private static final int MAX_DEPTH = 200;
    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = ONES << 7;
    private static final int ESCAPE_BYTES = 6;

    /** A line is no record. */
    static final class Malformed extends RuntimeException {
        private static final long serialVersionUID = 1;

        final int at;

        Malformed(int at, String fault) {
            super(fault, null, false, false);
            this.at = at;
        }
    }

    private Grammar() {}

    static Malformed expected(String what, byte[] text, int at) {
        return new Malformed(
                at,
                text[at] == '\n' ? "the line ends inside its record" : "it is no valid JSON: " + what + " is expected");
    }

    static int spaces(byte[] text, int from) {
        int at = from;
        while (text[at] <= ' ' && (text[at] == ' ' || text[at] == '\r' || text[at] == '\t')) {
            at++;
        }
        return at;
    }

    static int value(byte[] text, int at, int depth) {
        byte first = text[at];
        return first == '"' ? string(text, at) : first <= '9' ? number(text, at) : other(text, at, depth);
    }

    private static int other(byte[] text, int at, int depth) {
        return switch (text[at]) {
            case '{', '[' -> container(text, at, depth);
            case 'n' -> word(text, at, "null");
            case 't' -> word(text, at, "true");
            case 'f' -> word(text, at, "false");
            // Python writes these two for a float.
            case 'N' -> word(text, at, "NaN");
            case 'I' -> word(text, at, "Infinity");
            default -> throw expected("a value", text, at);
        };
    }

    private static int word(byte[] text, int at, String word) {
        for (int i = 1; i < word.length(); i++) {
            if (text[at + i] != word.charAt(i)) {
                throw expected("a value", text, text[at + i] == '\n' ? at + i : at);
            }
        }
        return at + word.length();
    }

    private static int container(byte[] text, int start, int depth) {
        if (depth > MAX_DEPTH) {
            throw new Malformed(start, "its values are nested more than " + MAX_DEPTH + " deep");
        }
        boolean isObject = text[start] == '{';
        char close = isObject ? '}' : ']';
        int at = spaces(text, start + 1);
        while (text[at] != close) {
            at = next(text, value(text, isObject ? colon(text, key(text, at)) : at, depth + 1), close);
        }
        return at + 1;
    }

    /** From the end of a member or element to the start of the next, or to the closing bracket. */
    static int next(byte[] text, int end, char close) {
        int at = spaces(text, end);
        if (text[at] == ',') {
            at = spaces(text, at + 1);
            if (text[at] == close) {
                throw expected("more after the comma", text, at);
            }
        } else if (text[at] != close) {
            throw expected("a comma or " + close, text, at);
        }
        return at;
    }

    static int key(byte[] text, int at) {
        if (text[at] != '"') {
            throw expected("a key in double quotes", text, at);
        }
        return string(text, at);
    }

    /** From the end of a key to the start of its value. */
    static int colon(byte[] text, int end) {
        int at = spaces(text, end);
        if (text[at] != ':') {
            throw expected("a colon", text, at);
        }
        return spaces(text, at + 1);
    }

    private static int number(byte[] text, int start) {
        int at = text[start] == '-' ? start + 1 : start;
        if (text[at] == 'I') {
            return word(text, at, "Infinity");
        }
        at = text[at] == '0' ? at + 1 : digits(text, at, "a value");
        if (text[at] == '.') {
            at = digits(text, at + 1, "a digit");
        }
        if ((text[at] | ' ') == 'e') {
            at = digits(text, text[at + 1] == '-' || text[at + 1] == '+' ? at + 2 : at + 1, "a digit");
        }
        return at;
    }

    private static int digits(byte[] text, int start, String what) {
        for (int at = start; ; at += Long.BYTES) {
            long digits = Memory.getLong(text, at) ^ (ONES * '0');
            long others = (digits | (digits + ONES * (0x7f - 9))) & HIGH_BITS;
            if (others != 0) {
                int end = at + (Long.numberOfTrailingZeros(others) >>> 3);
                if (end == start) {
                    throw expected(what, text, start);
                }
                return end;
            }
        }
    }

    private static int string(byte[] text, int start) {
        int at = plain(text, start + 1);
        return text[at] == '"' ? at + 1 : restOfString(text, at);
    }

    /** Up to a quote, a backslash, a control code or a byte beyond ASCII. */
    private static int plain(byte[] text, int start) {
        for (int at = start; ; at += Long.BYTES) {
            long word = Memory.getLong(text, at);
            long found = (((word ^ (ONES * '"')) - ONES) | ((word ^ (ONES * '\\')) - ONES) | (word - ONES * ' ') | word)
                    & HIGH_BITS;
            if (found != 0) {
                return at + (Long.numberOfTrailingZeros(found) >>> 3);
            }
        }
    }

    private static int restOfString(byte[] text, int from) {
        int at = from;
        while (text[at] != '"') {
            if (text[at] >= 0 && text[at] < ' ') {
                throw expected(
                        "an escape for this control code",
                        text,
                        text[at] == '\r' && text[at + 1] == '\n' ? at + 1 : at);
            }
            at = plain(text, text[at] == '\\' ? escape(text, at) : letters(text, at));
        }
        return at + 1;
    }

    private static int letters(byte[] text, int start) {
        if (text[start] >= (byte) 0xc2 && text[start] <= (byte) 0xdf && text[start + 1] < (byte) 0xc0) {
            return start + 2;
        }
        int end = start;
        while (text[end] < 0) {
            end++;
        }
        try {
            var _ = UTF_8.newDecoder().decode(ByteBuffer.wrap(text, start, end - start));
            return end;
        } catch (CharacterCodingException e) {
            throw new Malformed(start, "it is not UTF-8, as JSON must be");
        }
    }

    private static int escape(byte[] text, int at) {
        if ("\"\\/bfnrt".indexOf(text[at + 1]) >= 0) {
            return at + 2;
        }
        char unit = unit(text, at);
        int end = at + ESCAPE_BYTES;
        if (!Character.isSurrogate(unit)) {
            return end;
        }
        if (text[end] == '\\' && text[end + 1] == 'u' && Character.isSurrogatePair(unit, unit(text, end))) {
            return end + ESCAPE_BYTES;
        }
        throw new Malformed(at, "it has half of a surrogate pair, which is no character");
    }

    private static char unit(byte[] text, int at) {
        int unit = 0;
        for (int i = at + 2; i < at + ESCAPE_BYTES; i++) {
            if (text[at + 1] != 'u' || !HexFormat.isHexDigit(text[i])) {
                throw expected("an escape such as \\n or \\\\", text, at);
            }
            unit = unit << 4 | HexFormat.fromHexDigit(text[i]);
        }
        return (char) unit;
    }

    static boolean hasEscape(byte[] text, int start, int end) {
        return UsualValues.indexOf(text, start, end, (byte) '\\') < end;
    }

    /** What a sound string says, or any other value as it is written. */
    static String textOf(byte[] text, int start, int end) {
        int quotes = text[start] == '"' ? 1 : 0;
        return quotes > 0 && hasEscape(text, start, end)
                ? Json.TEXT.readValue(text, start, end - start, String.class)
                : new String(text, start + quotes, end - start - 2 * quotes, UTF_8);
    }
}
