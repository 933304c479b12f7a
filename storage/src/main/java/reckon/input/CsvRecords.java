package reckon.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reckon.plan.ReckonException.Kind.DATA;

import java.util.Arrays;
import java.util.List;
import reckon.columns.Vector;
import reckon.parquet.ByteRange;
import reckon.parquet.Utf8;
import reckon.plan.ReckonException;

/** The records of a range of a plain CSV file. A field is copied out only if its row is asked for. */
final class CsvRecords implements TextRows {
    private static final int BUFFER_BYTES = 512 << 10;
    private static final byte[] BYTE_ORDER_MARK = "\ufeff".getBytes(UTF_8);

    private final CsvFile file;
    private final CsvFile.Text text;
    private final CsvSplitter splitter;
    private final List<StoredColumn> wanted;
    private final byte[][] nullTexts;
    private int linesToSkip;
    private byte[] buffer;
    private long bufferOffset;
    private int position;
    private int filled;
    private boolean ended;

    CsvRecords(CsvFile file, ByteRange range, CsvDialect dialect, int columns, List<StoredColumn> wanted) {
        this.file = file;
        this.wanted = wanted;
        text = file.text(range);
        splitter = new CsvSplitter(dialect, columns);
        nullTexts = dialect.nulls().stream().map(word -> word.getBytes(UTF_8)).toArray(byte[][]::new);
        linesToSkip = range.start() == 0 ? dialect.leadingLines() : 0;
        bufferOffset = range.start();
        long bytes = file.isCompressed() ? BUFFER_BYTES : Math.min(BUFFER_BYTES, range.length() + 2);
        buffer = new byte[(int) bytes + CsvSplitter.PADDING];
    }

    @Override
    public int advance(int maxRows) {
        while (true) {
            while (linesToSkip > 0 && position < filled) {
                linesToSkip -= buffer[position++] == '\n' ? 1 : 0;
            }
            int rows = split();
            if (rows > 0 || (ended && position == filled)) {
                return rows;
            }
            if (ended) {
                throw failure(position, "a quote is never closed");
            }
            refill();
        }
    }

    private int split() {
        try {
            int rows = splitter.split(buffer, position, filled);
            position = splitter.rest();
            return rows;
        } catch (CsvSplitter.BadRecord e) {
            throw failure(e.offset, String.valueOf(e.getMessage()));
        }
    }

    private void refill() {
        boolean first = bufferOffset == 0 && filled == 0;
        int kept = filled - position;
        byte[] target = kept > (buffer.length - CsvSplitter.PADDING) / 2 ? new byte[buffer.length * 2] : buffer;
        System.arraycopy(buffer, position, target, 0, kept);
        buffer = target;
        bufferOffset += position;
        int capacity = buffer.length - CsvSplitter.PADDING;
        filled = text.fill(buffer, kept, capacity);
        ended = filled < capacity;
        if (ended && filled > 0 && buffer[filled - 1] != '\n') {
            buffer[filled++] = '\n';
        }
        int mark = BYTE_ORDER_MARK.length;
        position = first && Arrays.equals(buffer, 0, mark, BYTE_ORDER_MARK, 0, mark) ? mark : 0;
    }

    @Override
    public Vector read(int column, int[] rows, int count) {
        int field = wanted.get(column).position();
        int bytes = 0;
        for (int i = 0; i < count; i++) {
            bytes += splitter.end(rows[i], field) - splitter.start(rows[i], field);
        }
        byte[] data = new byte[bytes];
        int[] offsets = new int[count + 1];
        boolean[] nulls = null;
        for (int i = 0; i < count; i++) {
            int end = copy(splitter.start(rows[i], field), splitter.end(rows[i], field), data, offsets[i]);
            if (isNull(data, offsets[i], end)) {
                nulls = nulls == null ? new boolean[count] : nulls;
                nulls[i] = true;
                end = offsets[i];
            }
            offsets[i + 1] = end;
        }
        int invalid = Utf8.firstInvalid(data, offsets, count);
        if (invalid >= 0) {
            throw failure(
                    splitter.start(rows[invalid], 0),
                    "the column " + wanted.get(column).name()
                            + " is not UTF-8. Give the file's encoding, as in encoding = 'latin-1'");
        }
        return new Vector.Bytes(data, offsets, nulls);
    }

    private int copy(int start, int end, byte[] target, int offset) {
        int at = CsvSplitter.contentStart(buffer, start, end);
        if (at < 0) {
            System.arraycopy(buffer, start, target, offset, end - start);
            return offset + end - start;
        }
        int written = offset;
        while (buffer[at] != '"' || buffer[at + 1] == '"') {
            target[written++] = buffer[at];
            at += buffer[at] == '"' ? 2 : 1;
        }
        return written;
    }

    private boolean isNull(byte[] data, int start, int end) {
        for (byte[] word : nullTexts) {
            if (word.length == end - start && Arrays.equals(data, start, end, word, 0, word.length)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public long lineOf(int row) {
        return file.lineAt(bufferOffset + splitter.start(row, 0));
    }

    private ReckonException failure(int offset, String cause) {
        return new ReckonException(DATA, "line " + file.lineAt(bufferOffset + offset) + ": " + cause + ".");
    }

    @Override
    public void close() {
        text.close();
    }
}
