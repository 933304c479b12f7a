package reckon.input.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reckon.plan.ReckonException.Kind.DATA;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reckon.input.lines.BadRecord;
import reckon.input.lines.TextBuffer;
import reckon.input.lines.TextFile;
import reckon.plan.Plural;
import reckon.plan.ReckonException;

/** The records of some text, a window at a time. Each has exactly the dialect's fields. */
final class Records {
    static final int WINDOW_FIELDS = 1 << 17;
    static final String OTHER_ORDER = "it repeats the header in another order";
    static final int MAX_HEAD_FIELDS = 1 << 22;

    /** In fields. Describing each line of a head that has only bad ones would take a gigabyte. */
    private static final int WORK_OF_A_BAD_LINE = 1 << 8;

    private final CsvDialect dialect;
    private final TextBuffer text;
    private final Consumer<BadRecord> bad;
    private final FieldEnds ends;
    private final int delimiterBytes;
    private final Field field;
    private final int columns;
    private final RepeatedHeader header;
    private final byte[][] nullTexts;
    private final int longestNull;
    private final BrokenQuotes brokenQuotes;
    private int rows;
    private boolean hasBackslash;

    /** The offsets of the rows that have a blank line above them. */
    private final List<Long> belowBlank = new ArrayList<>();

    private boolean lastWasBlank;

    /** By row, where it starts and how many fields it has. The fields are found only when they are asked for. */
    private int[] starts = new int[64];

    private int[] widths = new int[starts.length];
    /** The rows and the column that were last located, and where those fields start and end. */
    private int[] locatedRows = {};

    private int locatedColumn;
    private int[] fieldStarts = {};
    private int[] fieldEnds = {};

    /** @param bad is told of each line that is neither a record nor blank, and may throw */
    Records(CsvDialect dialect, TextBuffer text, Consumer<BadRecord> bad) {
        this.dialect = dialect;
        this.text = text;
        this.bad = bad;
        brokenQuotes = new BrokenQuotes(dialect.syntax());
        ends = new FieldEnds(dialect.syntax(), text);
        ends.search();
        delimiterBytes = dialect.syntax().delimiter().getBytes(UTF_8).length;
        field = new Field(dialect.syntax());
        columns = dialect.columns().size();
        header = new RepeatedHeader(dialect);
        nullTexts = dialect.rules().nulls().stream()
                .map(word -> word.getBytes(UTF_8))
                .toArray(byte[][]::new);
        longestNull =
                Arrays.stream(nullTexts).mapToInt(word -> word.length).max().orElse(0);
    }

    /** Moves on, and returns whether there was more text. A window may have no rows. */
    boolean advance(int maxFields) {
        rows = 0;
        belowBlank.clear();
        locatedColumn = columns;
        int start = text.position;
        while (true) {
            split(maxFields);
            if (text.position > start) {
                hasBackslash = ends.mayHaveBackslash(start, text.position);
                return true;
            }
            if (!text.refill()) {
                return false;
            }
            ends.search();
            start = text.position;
        }
    }

    int rows() {
        return rows;
    }

    /** Anywhere in the window, or near it. */
    boolean hasBackslash() {
        return hasBackslash;
    }

    /** The rows of the window that have a blank line above them. */
    int[] belowBlank() {
        return belowBlank.stream()
                .mapToInt(offset -> Arrays.binarySearch(starts, 0, rows, (int) (offset - text.offset)))
                .filter(row -> row >= 0)
                .toArray();
    }

    private void split(int maxFields) {
        byte[] bytes = text.bytes;
        field.text = bytes;
        for (int work = 0; text.position < text.filled && work < maxFields; ) {
            int from = text.position;
            // Files that were joined end to end may each have brought a byte-order mark.
            if (bytes[from] < 0 && from + TextFile.MARK_BYTES < text.filled && TextFile.isMarked(bytes, from)) {
                from += TextFile.MARK_BYTES;
            }
            int next = ends.split(from);
            if (next == Splitter.INCOMPLETE) {
                if (text.filled - from > dialect.syntax().maxLineBytes()) {
                    // Nothing shows where to go on, so not even store_rejects can.
                    bad.accept(describe(from, text.filled, null, String.valueOf(ends.fault())));
                    throw new ReckonException(DATA, "one of its lines is longer than max_line_size.");
                }
                return;
            }
            text.position = next;
            String fault = ends.fault();
            if (fault == null && !isSurelyRecord(begin(from))) {
                if (isBlank()) {
                    lastWasBlank = true;
                    continue;
                }
                fault = faultOfFields(from);
            }
            work += columns + 1;
            if (fault != null || brokenQuotes.isOpen()) {
                brokenQuotes.see(describe(from, next, null, ""), fault == null).ifPresent(bad);
            }
            if (fault == null) {
                if (lastWasBlank) {
                    belowBlank.add(text.offset + from);
                }
                lastWasBlank = false;
                rows++;
            } else {
                work += WORK_OF_A_BAD_LINE;
                bad.accept(describe(from, next, null, fault));
            }
        }
    }

    /** Makes a line the next row, which does not count yet, and returns its first field. */
    private Field begin(int from) {
        if (rows == starts.length) {
            starts = Arrays.copyOf(starts, 2 * rows);
            widths = Arrays.copyOf(widths, 2 * rows);
        }
        starts[rows] = from;
        widths[rows] = ends.fields();
        return field.at(from, ends.end(from, 0));
    }

    private boolean isSurelyRecord(Field first) {
        return ends.fields() == columns && !first.isBlank() && !header.mayStartWith(first);
    }

    /** A lone {@code ""} is how a file of one column writes NULL. */
    private boolean isBlank() {
        for (int column = 0, start = starts[rows]; column < ends.fields(); column++) {
            int end = ends.end(start, 0);
            if (!field.at(start, end).isBlank()) {
                return false;
            }
            start = end + delimiterBytes;
        }
        return columns > 1 || !field.quoted;
    }

    private @Nullable String faultOfFields(int from) {
        int fields = ends.fields();
        if (fields > columns || (fields < columns && !dialect.rules().nullPadding())) {
            boolean atTop = text.offset + from <= dialect.firstRecord() + 2;
            return "expected " + Plural.of(columns, "field") + ", but found " + fields + " in "
                    + TextFile.shown(line(from, text.position))
                    + (atTop ? ". If the table starts further down, give skip" : "");
        }
        if (!header.mayStartWith(at(rows, 0))) {
            return null;
        }
        if (!header.is(column -> at(rows, column))) {
            return header.isRearranged(column -> at(rows, column)) ? OTHER_ORDER : null;
        }
        return header.hasItsOrder(column -> at(rows, column)) ? "it repeats the header" : OTHER_ORDER;
    }

    private Field at(int row, int column) {
        if (column >= widths[row]) {
            return field.at(1, 0);
        }
        int start = startAfter(starts[row], column);
        return field.at(start, ends.end(start, 0));
    }

    private int startAfter(int start, int fields) {
        return fields == 0 ? start : ends.end(start, fields - 1) + delimiterBytes;
    }

    /** A field of the window, until the next call; null if it stands for NULL. */
    @Nullable
    Field field(int row, int column, boolean neverNull) {
        return unlessNull(at(row, column), neverNull);
    }

    /** Finds one column in many rows, for {@link #located}. It goes on from the last call's, if that stands before. */
    void locate(int[] wanted, int count, int column) {
        if (column <= locatedColumn || !Arrays.equals(wanted, 0, count, locatedRows, 0, locatedRows.length)) {
            locatedRows = Arrays.copyOf(wanted, count);
            locatedColumn = -1;
            fieldStarts = new int[count];
            fieldEnds = new int[count];
            for (int i = 0; i < count; i++) {
                fieldEnds[i] = starts[wanted[i]] - delimiterBytes;
            }
        }
        int between = column - locatedColumn - 1;
        boolean padded = dialect.rules().nullPadding();
        for (int i = 0; i < count; i++) {
            boolean missing = padded && column >= widths[wanted[i]];
            int start = missing ? 1 : startAfter(fieldEnds[i] + delimiterBytes, between);
            fieldStarts[i] = start;
            fieldEnds[i] = missing ? 0 : ends.end(start, 0);
        }
        locatedColumn = column;
    }

    /** As {@link #field}, by the index among the rows that were located. */
    @Nullable
    Field located(int index, boolean neverNull) {
        return unlessNull(field.at(fieldStarts[index], fieldEnds[index]), neverNull);
    }

    /** With its quotes and padding. */
    Field asWritten(int index) {
        field.start = fieldStarts[index];
        field.end = fieldEnds[index];
        return field;
    }

    private @Nullable Field unlessNull(Field found, boolean neverNull) {
        return found.end - found.start <= longestNull && (found.isMissing() || (!neverNull && isNull())) ? null : found;
    }

    private boolean isNull() {
        for (byte[] word : nullTexts) {
            if (field.is(word)) {
                return !field.quoted || dialect.rules().quotedNulls();
            }
        }
        return false;
    }

    /** A row as it is written, until the next call. */
    Field lineOf(int row) {
        field.start = starts[row];
        field.end = row + 1 < rows ? starts[row + 1] : text.position;
        return field;
    }

    long offsetOf(int row) {
        return text.offset + starts[row];
    }

    BadRecord describe(int row, String column, String cause) {
        return describe(starts[row], ends.end(starts[row], widths[row] - 1), column, cause);
    }

    private BadRecord describe(int from, int to, @Nullable String column, String cause) {
        return new BadRecord(text.offset + from, column, line(from, to), cause);
    }

    private String line(int from, int to) {
        return withoutLineBreak(new String(text.bytes, from, to - from, UTF_8));
    }

    private static String withoutLineBreak(String line) {
        int end = line.length();
        while (end > 0 && (line.charAt(end - 1) == '\n' || line.charAt(end - 1) == '\r')) {
            end--;
        }
        return line.substring(0, end);
    }

    /** Takes rows out of the window. */
    void remove(BitSet removed) {
        int kept = 0;
        for (int row = removed.nextClearBit(0); row < rows; row = removed.nextClearBit(row + 1)) {
            starts[kept] = starts[row];
            widths[kept++] = widths[row];
        }
        rows = kept;
        locatedColumn = columns;
    }
}
