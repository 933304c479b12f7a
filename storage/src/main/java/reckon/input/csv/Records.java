package reckon.input.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reckon.plan.ReckonException.Kind.DATA;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reckon.plan.ReckonException;

/** The records of some text, a window at a time. Each has exactly the dialect's fields. */
final class Records {
    static final int WINDOW_FIELDS = 1 << 17;
    static final int MAX_HEAD_FIELDS = 1 << 22;

    /** In fields. Describing each line of a head that has only bad ones would take a gigabyte. */
    private static final int WORK_OF_A_BAD_LINE = 1 << 8;

    private final CsvDialect dialect;
    private final TextBuffer text;
    private final Consumer<BadRecord> bad;
    private final Splitter splitter;
    private final Field field;
    private final int columns;
    private final RepeatedHeader header;
    private final byte[][] nullTexts;
    private final int longestNull;
    private int rows;

    /** @param bad is told of each line that is neither a record nor blank, and may throw */
    Records(CsvDialect dialect, TextBuffer text, Consumer<BadRecord> bad) {
        this.dialect = dialect;
        this.text = text;
        this.bad = bad;
        splitter = new Splitter(dialect.syntax());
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
        int start = text.position;
        while (true) {
            split(maxFields);
            if (text.position > start) {
                return true;
            }
            if (!text.refill()) {
                return false;
            }
            start = text.position;
        }
    }

    int rows() {
        return rows;
    }

    private void split(int maxFields) {
        byte[] bytes = text.bytes;
        field.text = bytes;
        splitter.forgetText();
        for (int work = 0; text.position < text.filled && work < maxFields; ) {
            int from = text.position;
            // Files that were joined end to end may each have brought a byte-order mark.
            if (bytes[from] < 0 && from + CsvFile.MARK_BYTES < text.filled && CsvFile.isMarked(bytes, from)) {
                from += CsvFile.MARK_BYTES;
            }
            int mark = rows * (columns + 1);
            int next = splitter.split(bytes, from, text.filled, text.isLast(), mark);
            if (next == Splitter.INCOMPLETE) {
                if (text.filled - from > dialect.syntax().maxLineBytes()) {
                    // Nothing shows where to go on, so not even store_rejects can.
                    bad.accept(describe(from, text.filled, null, String.valueOf(splitter.fault())));
                    throw new ReckonException(DATA, "one of its lines is longer than max_line_size.");
                }
                return;
            }
            text.position = next;
            String fault = splitter.fault();
            if (fault == null && isBlank(bytes, from, mark)) {
                continue;
            }
            work += columns + 1;
            fault = fault == null ? faultOfFields(from, mark) : fault;
            if (fault == null) {
                rows++;
            } else {
                work += WORK_OF_A_BAD_LINE;
                bad.accept(describe(from, next, null, fault));
            }
        }
    }

    /** A lone {@code ""} is how a file of one column writes NULL. */
    private boolean isBlank(byte[] bytes, int from, int mark) {
        if (bytes[from] > '"'
                && splitter.end(mark) > from
                && bytes[from] != dialect.syntax().quote()) {
            return false;
        }
        for (int i = mark; i < mark + splitter.fields(); i++) {
            if (!field.at(splitter.start(i), splitter.end(i)).isBlank()) {
                return false;
            }
        }
        return columns > 1 || !field.quoted;
    }

    private @Nullable String faultOfFields(int from, int mark) {
        int fields = splitter.fields();
        if (fields < columns && dialect.rules().nullPadding()) {
            splitter.pad(mark, columns);
        } else if (fields != columns) {
            boolean atTop = text.offset + from <= dialect.firstRecord() + 2;
            return "expected " + columns + (columns == 1 ? " field" : " fields") + ", but found " + fields + " in "
                    + BadRecord.shown(line(from, text.position))
                    + (atTop ? ". If the table starts further down, give skip" : "");
        }
        boolean isHeader = header.mayStartWith(field.at(splitter.start(mark), splitter.end(mark)))
                && header.is(i -> field.at(splitter.start(mark + i), splitter.end(mark + i)));
        return isHeader ? "it repeats the header" : null;
    }

    /** A field of the window, until the next call; null if it stands for NULL. */
    @Nullable
    Field field(int row, int column, boolean neverNull) {
        int mark = row * (columns + 1) + column;
        field.at(splitter.start(mark), splitter.end(mark));
        if (field.isMissing()) {
            return null;
        }
        return field.end - field.start <= longestNull && !neverNull && isNull() ? null : field;
    }

    private boolean isNull() {
        for (byte[] word : nullTexts) {
            if (field.is(word)) {
                return !field.quoted || dialect.rules().quotedNulls();
            }
        }
        return false;
    }

    /** At least as many bytes as the field's content has. */
    int length(int row, int column) {
        int mark = row * (columns + 1) + column;
        return Math.max(0, splitter.end(mark) - splitter.start(mark));
    }

    long offsetOf(int row) {
        return text.offset + splitter.start(row * (columns + 1));
    }

    BadRecord describe(int row, String column, String cause) {
        int mark = row * (columns + 1);
        return describe(splitter.start(mark), splitter.end(mark + columns - 1), column, cause);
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
            splitter.move(row * (columns + 1), kept++ * (columns + 1), columns + 1);
        }
        rows = kept;
    }
}
