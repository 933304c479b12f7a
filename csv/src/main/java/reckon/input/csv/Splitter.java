package reckon.input.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds where the fields of one record end, a byte at a time. It alone says what a record is. */
final class Splitter {
    static final int INCOMPLETE = -1;

    private static final String ZERO_BYTE =
            "it has a byte that is no text. If the file is not damaged, give its encoding, as in encoding = 'utf-16'";

    private final Syntax syntax;
    private final byte[] delimiter;
    private final int quote;
    private final int comment;
    /** The offset of a delimiter that would stand before the record, then the offset at which each field ends. */
    private int[] marks = new int[32];

    private int fields;
    private @Nullable String fault;

    Splitter(Syntax syntax) {
        this.syntax = syntax;
        delimiter = syntax.delimiter().getBytes(UTF_8);
        quote = syntax.quote();
        comment = syntax.comment();
    }

    private int start(int field) {
        return marks[field] + delimiter.length;
    }

    int end(int field) {
        return marks[field + 1];
    }

    /** The contents of the last record's fields. */
    List<String> texts(byte[] text) {
        Field field = new Field(syntax);
        field.text = text;
        return IntStream.range(0, fields)
                .mapToObj(i -> field.at(start(i), end(i)).toString())
                .toList();
    }

    /** How many the last record has. */
    int fields() {
        return fields;
    }

    /** Why the last line is no record, or null if it is one. */
    @Nullable
    String fault() {
        return fault;
    }

    /**
     * Marks one record, and returns where the next starts. After a {@link #fault} that is the next line.
     *
     * @param last whether no text follows {@code to}. Then it ends in a line feed.
     */
    int split(byte[] text, int from, int to, boolean last) {
        fault = null;
        int next = record(text, from, to);
        if (fault == null && (next == INCOMPLETE ? to : next) - from > syntax.maxLineBytes()) {
            fault = "a quote is never closed, or the record is longer than max_line_size, " + syntax.maxLineBytes()
                    + " bytes";
        } else if (fault == null && next == INCOMPLETE && last) {
            fault = "a quote is never closed";
        }
        return fault == null ? next : nextLine(text, from, to, syntax);
    }

    private int record(byte[] text, int from, int to) {
        marks[0] = from - delimiter.length;
        fields = 0;
        byte first = delimiter[0];
        for (int at = from; at < to; ) {
            byte letter = text[at];
            if (letter == first && isDelimiter(text, at, to)) {
                endField(at);
                at += delimiter.length;
            } else if (letter == '\n' || letter == '\r' || letter == comment) {
                endField(at);
                return letter == '\n'
                        ? at + 1
                        : letter == '\r' ? afterReturn(text, at, to) : nextLine(text, at, to, syntax);
            } else if (letter == quote && afterSpaces(text, start(fields), at) == at) {
                at = afterQuoted(text, at + 1, to);
            } else if (letter == 0) {
                return fail(ZERO_BYTE, to);
            } else {
                at++;
            }
        }
        return INCOMPLETE;
    }

    private void endField(int at) {
        if (++fields == marks.length) {
            marks = Arrays.copyOf(marks, 2 * fields);
        }
        marks[fields] = at;
    }

    private boolean isDelimiter(byte[] text, int at, int to) {
        return Arrays.equals(text, at, Math.min(to, at + delimiter.length), delimiter, 0, delimiter.length);
    }

    static int afterSpaces(byte[] text, int from, int to) {
        int at = from;
        while (at < to && text[at] == ' ') {
            at++;
        }
        return at;
    }

    /** Whether the byte within quotes only says that the next one is text. */
    static boolean isEscape(byte[] text, int at, Syntax syntax) {
        return text[at] == syntax.escape() && (text[at + 1] == syntax.quote() || text[at + 1] == syntax.escape());
    }

    /** Where the field ends, or {@code to} if it does not. */
    private int afterQuoted(byte[] text, int from, int to) {
        int escape = syntax.escape();
        int at = from;
        for (; at + 1 < to; at++) {
            if (text[at] == escape && isEscape(text, at, syntax)) {
                at++;
            } else if (text[at] == quote) {
                break;
            } else if (text[at] == 0) {
                fault = ZERO_BYTE;
                return to;
            }
        }
        int next = delimiter[0] == ' ' ? at + 1 : afterSpaces(text, at + 1, to);
        if (next >= to || text[next] == '\n' || text[next] == '\r' || text[next] == comment) {
            return Math.min(next, to);
        }
        if (isDelimiter(text, next, to)) {
            return next;
        }
        // A delimiter of several bytes may go on in the next buffer.
        if (next + delimiter.length <= to) {
            fault = "text follows a closing quote. A quote inside quotes must be doubled, unless escape is given";
        }
        return to;
    }

    /** A program that writes CRLF in text mode on Windows leaves two. */
    private int afterReturn(byte[] text, int from, int to) {
        int at = from;
        while (at < to && text[at] == '\r') {
            at++;
        }
        if (at == to) {
            return INCOMPLETE;
        }
        if (text[at] == '\n') {
            return at + 1;
        }
        return syntax.carriageReturns()
                ? at
                : fail("it has a lone carriage return. Give all lines the same ending", to);
    }

    static int nextLine(byte[] text, int from, int to, Syntax syntax) {
        for (int at = from; at < to; at++) {
            if (text[at] == '\n' || text[at] == syntax.lineEnd()) {
                return at + 1;
            }
        }
        return INCOMPLETE;
    }

    private int fail(String cause, int to) {
        fault = cause;
        return to;
    }
}
