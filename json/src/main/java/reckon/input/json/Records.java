package reckon.input.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reckon.plan.ReckonException.Kind.DATA;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.input.lines.BadRecord;
import reckon.input.lines.TextBuffer;
import reckon.input.lines.TextFile;
import reckon.input.text.UsualValues;
import reckon.plan.ReckonException;

/** The lines of a text, a window at a time, with the place of each column's value. */
final class Records {
    static final int MAX_LINE_BYTES = 16 << 20;

    private static final int WINDOW_VALUES = 1 << 15;
    private static final int WINDOW_ROWS = 2048;
    private static final int SHOWN_BYTES = 24;

    private final TextBuffer buffer;
    private final Members members;
    private final Spans[] columns;
    private final int[] starts;
    private final List<BadRecord> malformed = new ArrayList<>();
    /** Where the buffer's last whole line ends. */
    private int limit;

    private int rows;

    Records(TextBuffer buffer, List<String> names) {
        this.buffer = buffer;
        members = new Members(names);
        starts = new int[Math.clamp(WINDOW_VALUES / names.size(), 1, WINDOW_ROWS)];
        columns = members.newSpans(starts.length);
        findLimit();
    }

    byte[] text() {
        return buffer.bytes;
    }

    int rows() {
        return rows;
    }

    Spans column(int position) {
        return columns[position];
    }

    /** The lines of this window that are no rows. */
    List<BadRecord> malformed() {
        return malformed;
    }

    private void findLimit() {
        limit = buffer.filled;
        while (limit > buffer.position && buffer.bytes[limit - 1] != '\n') {
            limit--;
        }
    }

    /** Returns whether there was more text. */
    boolean advance() {
        for (Spans column : columns) {
            column.clear(rows);
        }
        rows = 0;
        malformed.clear();
        while (buffer.position >= limit) {
            if (buffer.filled - buffer.position > MAX_LINE_BYTES) {
                throw tooLong();
            }
            if (!buffer.refill()) {
                return false;
            }
            findLimit();
        }
        int at = buffer.position;
        while (at < limit && rows + malformed.size() < starts.length) {
            int start = at;
            at = line(buffer.bytes, start) + 1;
            if (at - 1 - start > MAX_LINE_BYTES) {
                throw tooLong();
            }
        }
        buffer.position = at;
        return true;
    }

    private static ReckonException tooLong() {
        return new ReckonException(DATA, "it has a line of over 16 MiB. Each record must have a line of its own.");
    }

    /** Returns where its line feed is. */
    private int line(byte[] text, int start) {
        int first = text[start] != '{' && TextFile.isMarked(text, start) ? start + TextFile.MARK_BYTES : start;
        int at = Grammar.spaces(text, first);
        try {
            if (text[at] == '{') {
                at = Grammar.spaces(text, members.read(text, at, columns, rows));
                if (text[at] != '\n') {
                    throw new Grammar.Malformed(at, "more follows its record, which must have the line to itself");
                }
                starts[rows++] = first;
            } else if (text[at] != '\n') {
                throw new Grammar.Malformed(at, "it is no JSON object");
            }
            return at;
        } catch (Grammar.Malformed fault) {
            for (Spans column : columns) {
                column.set(rows, 0, 0);
            }
            int end = endOfLine(first);
            String rest = new String(text, fault.at, Math.min(SHOWN_BYTES, end - fault.at), UTF_8).strip();
            malformed.add(described(
                    first, null, fault.getMessage() + (rest.isEmpty() ? "" : ", at " + TextFile.shown(rest))));
            return end;
        }
    }

    private int endOfLine(int start) {
        return UsualValues.indexOf(buffer.bytes, start, limit, (byte) '\n');
    }

    /** The row that has this byte of the {@link #text}. */
    int rowAt(int at) {
        int found = Arrays.binarySearch(starts, 0, rows, at);
        return found >= 0 ? found : -found - 2;
    }

    BadRecord describe(int row, String column, String cause) {
        return described(starts[row], column, cause);
    }

    private BadRecord described(int start, @Nullable String column, String cause) {
        String line = new String(buffer.bytes, start, endOfLine(start) - start, UTF_8).stripTrailing();
        return new BadRecord(buffer.offset + start, column, line, cause);
    }
}
