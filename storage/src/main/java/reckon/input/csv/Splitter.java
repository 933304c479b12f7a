package reckon.input.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds where the fields of a record end, and looks into none of them. */
final class Splitter {
    /** It looks at this many bytes at once, so the buffer must be longer than the text by as much. */
    static final int PADDING = Long.SIZE;

    static final int INCOMPLETE = -1;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101010101010101L;
    private static final String ZERO_BYTE =
            "it has a byte that is no text. If the file is not damaged, give its encoding, as in encoding = 'utf-16'";

    private final Syntax syntax;
    private final byte[] delimiter;
    private final int quote;
    private final int comment;
    private final long quotes;
    private final long separators;
    /** Whether there are comments, or the delimiter is not ASCII. Those are looked for byte by byte. */
    private final boolean hasRareMarks;
    /** For each record the offset of a delimiter that would stand before it, then the offset at which each field ends. */
    private int[] marks = new int[1024];

    private int fields;
    private @Nullable String fault;

    Splitter(Syntax syntax) {
        this.syntax = syntax;
        delimiter = syntax.delimiter().getBytes(UTF_8);
        quote = syntax.quote();
        comment = syntax.comment();
        quotes = ONES * (quote & 0x7f);
        separators = ONES * (delimiter[0] & 0x7f);
        hasRareMarks = comment != Syntax.NONE || delimiter[0] < 0;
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
        byte separator = delimiter[0];
        int width = delimiter.length;
        room(firstMark + 1)[firstMark] = from - width;
        int last = firstMark;
        int block = from;
        while (block < to) {
            int[] found = room(last + Long.SIZE + 2);
            int nextBlock = block + Long.SIZE;
            for (long bits = candidates(text, block, to); bits != 0; bits &= bits - 1) {
                int at = block + Long.numberOfTrailingZeros(bits);
                byte letter = text[at];
                if (letter == separator && (width == 1 || (at >= found[last] + width && isDelimiter(text, at, to)))) {
                    found[++last] = at;
                } else if (letter == '\n' || letter == '\r' || letter == comment) {
                    found[++last] = at;
                    fields = last - firstMark;
                    return letter == '\n'
                            ? at + 1
                            : letter == '\r' ? afterReturn(text, at, to) : nextLine(text, at, to, syntax);
                } else if (letter == quote && afterSpaces(text, found[last] + width, at) == at) {
                    nextBlock = afterQuoted(text, at + 1, to);
                    break;
                } else if (letter == 0) {
                    return fail(ZERO_BYTE, to);
                }
            }
            block = nextBlock;
        }
        return INCOMPLETE;
    }

    /** A bit for each of 64 bytes that may be a delimiter, quote, comment or control character. */
    private long candidates(byte[] text, int from, int to) {
        long bits = 0;
        for (int i = 0; i < Long.SIZE; i += Long.BYTES) {
            long word = (long) LONGS.get(text, from + i);
            long zeros = (word - ONES * ('\r' + 1)) | ((word ^ quotes) - ONES) | ((word ^ separators) - ONES);
            bits |= (((zeros & ~word & (ONES << 7)) * 0x0002040810204081L) >>> 56) << i;
        }
        for (int i = 0; hasRareMarks && i < Long.SIZE; i++) {
            bits |= text[from + i] == comment || text[from + i] == delimiter[0] ? 1L << i : 0;
        }
        return to - from >= Long.SIZE ? bits : bits & ((1L << (to - from)) - 1);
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
