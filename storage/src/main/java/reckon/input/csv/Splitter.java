package reckon.input.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds where the fields of a record end, and looks into none of them. */
final class Splitter {
    /** It looks at many bytes at once, so the buffer must be longer than the text by this much. */
    static final int PADDING = Long.SIZE;

    static final int INCOMPLETE = -1;

    private static final int MARKS_AT_ONCE = 12;
    private static final String ZERO_BYTE =
            "it has a byte that is no text. If the file is not damaged, give its encoding, as in encoding = 'utf-16'";

    private final Syntax syntax;
    private final byte[] delimiter;
    private final int quote;
    private final int comment;
    private final ByteMasks masks;
    /** For each record the offset of a delimiter that would stand before it, then the offset at which each field ends. */
    private int[] marks = new int[1024];

    private int fields;
    private @Nullable String fault;

    Splitter(Syntax syntax) {
        this.syntax = syntax;
        delimiter = syntax.delimiter().getBytes(UTF_8);
        quote = syntax.quote();
        comment = syntax.comment();
        masks = new ByteMasks(delimiter[0], syntax);
    }

    /** To be called when the text that it has seen has changed. */
    void forgetText() {
        masks.forget();
    }

    /** Where the field starts that follows a mark. */
    int start(int mark) {
        return marks[mark] + delimiter.length;
    }

    /** Where it ends: before its start, if the record lacks it. */
    int end(int mark) {
        return marks[mark + 1];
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

    /** Marks the fields that the last record lacks. */
    void pad(int firstMark, int columns) {
        Arrays.fill(
                room(firstMark + columns + 1), firstMark + fields, firstMark + columns + 1, marks[firstMark + fields]);
    }

    void move(int fromMark, int toMark, int count) {
        System.arraycopy(marks, fromMark, marks, toMark, count);
    }

    /**
     * Marks one record, and returns where the next starts. After a {@link #fault} that is the next line.
     *
     * @param last whether no text follows {@code to}. Then it ends in a line feed.
     */
    int split(byte[] text, int from, int to, boolean last, int firstMark) {
        fault = null;
        int next = record(text, from, to, firstMark);
        if (fault == null && (next == INCOMPLETE ? to : next) - from > syntax.maxLineBytes()) {
            fault = "a quote is never closed, or the record is longer than max_line_size, " + syntax.maxLineBytes()
                    + " bytes";
        } else if (fault == null && next == INCOMPLETE && last) {
            fault = "a quote is never closed";
        }
        return fault == null ? next : nextLine(text, from, to, syntax);
    }

    private int record(byte[] text, int from, int to, int firstMark) {
        int width = delimiter.length;
        room(firstMark + 1)[firstMark] = from - width;
        int last = firstMark;
        int block = from;
        while (block < to) {
            int[] found = room(last + Long.SIZE + 2);
            masks.cover(text, block);
            long inText = to - block < ByteMasks.WIDTH ? (1L << (to - block)) - 1 : -1;
            long starts = masks.delimiters(block) & inText;
            long plain = width == 1 ? starts : 0;
            long others = ((masks.others(block) & inText) | starts) & ~plain;
            last = markAll(plain & (others - 1) & ~others, block, found, last);
            if (others == 0) {
                block += ByteMasks.WIDTH;
                continue;
            }
            int at = block + Long.numberOfTrailingZeros(others);
            byte letter = text[at];
            block = at + 1;
            if (letter == delimiter[0] && isDelimiter(text, at, to)) {
                found[++last] = at;
                block = at + width;
            } else if (letter == '\n' || letter == '\r' || letter == comment) {
                found[++last] = at;
                fields = last - firstMark;
                return letter == '\n'
                        ? at + 1
                        : letter == '\r' ? afterReturn(text, at, to) : nextLine(text, at, to, syntax);
            } else if (letter == quote && afterSpaces(text, found[last] + width, at) == at) {
                block = afterQuoted(text, at + 1, to);
            } else if (letter == 0) {
                return fail(ZERO_BYTE, to);
            }
        }
        return INCOMPLETE;
    }

    /** Returns the last mark. It writes a few beyond, which costs less than a branch for each. */
    private static int markAll(long mask, int block, int[] found, int last) {
        long bits = mask;
        int next = last + 1;
        do {
            for (int i = 0; i < MARKS_AT_ONCE; i++) {
                found[next + i] = block + Long.numberOfTrailingZeros(bits);
                bits &= bits - 1;
            }
            next += MARKS_AT_ONCE;
        } while (bits != 0);
        return last + Long.bitCount(mask);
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

    private int[] room(int size) {
        if (marks.length < size) {
            marks = Arrays.copyOf(marks, size * 2);
        }
        return marks;
    }
}
