package reckon.input.csv;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import reckon.columns.Queries;
import reckon.columns.Vector;
import reckon.input.FileRows;
import reckon.input.StoredColumn;
import reckon.input.csv.CsvDialect.Rejects;
import reckon.parquet.ByteRange;
import reckon.plan.ReckonException;
import reckon.plan.Type;

/** The good rows of a range of a CSV file. A bad one fails the scan with its line, or is left out as a reject. */
final class CsvRows implements FileRows {
    /** A line of a long note may have as many delimiters as a record. */
    private static final int MOST_RECORDS_IN_A_REJECT = 2;

    private final CsvFile file;
    private final CsvDialect dialect;
    private final CsvFile.Text text;
    private final Records records;
    private final Consumer<BadRecord> bad;
    private final List<StoredColumn> wanted;
    private final List<ColumnReader> readers = new ArrayList<>();
    /** By position, the columns that must fit even if nothing reads them. */
    private final SortedMap<Integer, ColumnReader> checked = new TreeMap<>();
    /** Those that were read, or checked, in this window. */
    private final BitSet converted = new BitSet();

    private final boolean endsFile;
    private final EndLines ends;
    private final Subtotals subtotals;
    /** What comes before the range counts as one. */
    private long windowsWithRows;

    /** @param rejected is told of each reject once */
    CsvRows(
            CsvFile file,
            ByteRange range,
            CsvDialect dialect,
            List<StoredColumn> wanted,
            Queries queries,
            Consumer<BadRecord> rejected) {
        this.file = file;
        this.dialect = dialect;
        this.wanted = wanted;
        bad = storesRejects() ? record -> reject(record, rejected) : this::fail;
        endsFile = range.end() == file.size();
        text = file.text(range);
        long start = range.start() == 0 ? text.skip(dialect.firstRecord()) : range.start();
        records = new Records(
                dialect, new TextBuffer(text, start, file.isPlain() ? range.length() : Integer.MAX_VALUE), bad);
        ends = new EndLines(file, dialect, records);
        subtotals = new Subtotals(file, dialect, records);
        windowsWithRows = range.start() == 0 ? 0 : 1;
        List<CsvColumn> columns = dialect.columns();
        wanted.forEach(column -> readers.add(
                new ColumnReader(records, columns.get(column.position()), column.position(), column.type(), queries)));
        for (int position = 0; position < columns.size(); position++) {
            CsvColumn column = columns.get(position);
            Type type = column.type();
            // A line of totals has its label in the first column.
            if (type != null
                    && (storesRejects() || column.declared() || (position == 0 && !type.equals(Type.VARCHAR)))) {
                checked.put(position, new ColumnReader(records, column, position, type, queries));
            }
        }
    }

    /** A bad line that casts doubt on others is no mere reject. */
    private void reject(BadRecord record, Consumer<BadRecord> rejected) {
        if (record.cause().equals(Records.OTHER_ORDER)) {
            fail(record);
        }
        if (dialect.startsWithWords() && record.offset() == dialect.firstRecord()) {
            fail(new BadRecord(
                    record.offset(),
                    record.column(),
                    record.text(),
                    record.cause() + ". It may be a header with none of the declared columns"));
        }
        long recordsInside = record.text()
                .lines()
                .skip(1)
                .filter(line -> line.split(Pattern.quote(dialect.syntax().delimiter()), -1).length
                        == dialect.columns().size())
                .count();
        if (recordsInside > MOST_RECORDS_IN_A_REJECT) {
            fail(new BadRecord(
                    record.offset(),
                    record.column(),
                    record.text(),
                    record.cause() + ". It takes in " + recordsInside + " lines that may be records"));
        }
        rejected.accept(record);
    }

    private boolean storesRejects() {
        return dialect.rules().rejects() != Rejects.FAIL;
    }

    @Override
    public int advance(int maxRows) {
        while (nextWindow()) {
            if (records.rows() > 0) {
                windowsWithRows++;
                ends.moveOn();
                return records.rows();
            }
        }
        ends.report(this::fail);
        return 0;
    }

    /** Returns whether there was more text. All of a window's rows may be rejects. */
    boolean nextWindow() {
        converted.clear();
        boolean more = records.advance(Records.WINDOW_FIELDS);
        if (storesRejects()) {
            BitSet rejects = new BitSet();
            convertRest(IntStream.range(0, records.rows()).toArray(), records.rows(), (row, record) -> {
                if (!rejects.get(row)) {
                    rejects.set(row);
                    bad.accept(record);
                }
            });
            records.remove(rejects);
        }
        return more;
    }

    @Override
    public Vector read(int column, int[] rows, int count) {
        converted.set(wanted.get(column).position());
        return readers.get(column).read(rows, count, (_, record) -> fail(record));
    }

    @Override
    public void check(int[] rows, int count) {
        convertRest(rows, count, (_, record) -> fail(record));
        subtotals.among(rows, count).ifPresent(this::fail);
        if (windowsWithRows == 1) {
            ends.seeFirst(rows, count);
        }
        if (endsFile) {
            ends.seeLast(rows, count);
        }
    }

    private void convertRest(int[] rows, int count, ColumnReader.Misfits misfits) {
        checked.forEach((position, reader) -> {
            if (!converted.get(position)) {
                converted.set(position);
                reader.read(rows, count, misfits);
            }
        });
    }

    private void fail(BadRecord record) {
        try (CsvFile.Lines lines = file.lines(dialect.syntax())) {
            throw new ReckonException(DATA, "line " + lines.at(record.offset()) + ": " + record.cause() + ".");
        }
    }

    @Override
    public void close() {
        text.close();
    }
}
