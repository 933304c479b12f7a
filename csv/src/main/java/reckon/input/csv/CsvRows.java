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
import reckon.input.csv.CsvDialect.Rejects;
import reckon.input.format.Kept;
import reckon.input.format.StoredColumn;
import reckon.input.lines.BadRecord;
import reckon.input.lines.RejectRows;
import reckon.input.lines.TextBuffer;
import reckon.input.lines.TextFile;
import reckon.parquet.ByteRange;
import reckon.plan.ReckonException;
import reckon.plan.Type;

/** The good rows of a range of a CSV file. A bad one fails the scan with its line, or is left out as a reject. */
final class CsvRows implements RejectRows.Finder {
    /** A line of a long note may have as many delimiters as a record. */
    private static final int MOST_RECORDS_IN_A_REJECT = 2;

    private final TextFile file;
    private final CsvDialect dialect;
    private final TextFile.Text text;
    private final Records records;
    private final Consumer<BadRecord> bad;
    private final List<StoredColumn> wanted;
    private final List<ColumnReader> readers = new ArrayList<>();
    /** By position, the columns that must fit even if nothing reads them. */
    private final SortedMap<Integer, ColumnReader> checked = new TreeMap<>();

    private final List<ColumnReader> checkedIfDropped = new ArrayList<>();

    /** Those that were read, or checked, in this window. */
    private final BitSet converted = new BitSet();

    /** The rows of this window that have passed the filters. */
    private final BitSet passed = new BitSet();

    private final boolean endsFile;
    private final EndLines ends;
    private final Subtotals subtotals;
    /** What comes before the range counts as one. */
    private long windowsWithRows;

    private boolean hasDoubts;

    /** @param rejected is told of each reject once */
    CsvRows(
            TextFile file,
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
        ends = new EndLines(file, dialect, records, this::doubt);
        subtotals = new Subtotals(file, dialect, records, this::doubt);
        windowsWithRows = range.start() == 0 ? 0 : 1;
        List<CsvColumn> columns = dialect.columns();
        for (StoredColumn each : wanted) {
            CsvColumn column = columns.get(each.position());
            readers.add(new ColumnReader(records, column, each.position(), each.type(), queries));
        }
        for (int position = 0; position < columns.size(); position++) {
            CsvColumn column = columns.get(position);
            Type type = column.type();
            // A line of totals has its label in the first column.
            if (type != null
                    && (storesRejects() || column.declared() || (position == 0 && !type.equals(Type.VARCHAR)))) {
                ColumnReader reader = new ColumnReader(records, column, position, type, queries);
                checked.put(position, reader);
                if (!storesRejects() && column.declared() && !type.equals(Type.VARCHAR)) {
                    checkedIfDropped.add(reader);
                }
            }
        }
    }

    /** A bad line that casts doubt on others is no mere reject. */
    private void reject(BadRecord record, Consumer<BadRecord> rejected) {
        if (record.cause().equals(Records.OTHER_ORDER)
                || record.cause().equals(BrokenQuotes.MAY_GO_ON)
                || mayBeEscaped(record)) {
            fail(record);
        }
        if (dialect.startsWithWords() && record.offset() == dialect.firstRecord()) {
            fail(record.and("It may be a header with none of the declared columns"));
        }
        if (RepeatedHeader.mayBeAnother(record.text(), dialect)) {
            fail(record.and("It may be another header, so the lines below it may have other columns"));
        }
        long recordsInside = record.text()
                .lines()
                .skip(1)
                .filter(line -> line.split(Pattern.quote(dialect.syntax().delimiter()), -1).length
                        == dialect.columns().size())
                .count();
        if (recordsInside > MOST_RECORDS_IN_A_REJECT) {
            fail(record.and("It takes in " + recordsInside + " lines that may be records"));
        }
        rejected.accept(record);
    }

    private boolean storesRejects() {
        return dialect.rules().rejects() != Rejects.FAIL;
    }

    @Override
    public int advance(int maxRows) {
        checkDropped();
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

    /** A damaged record, as one with two fields swapped, is likely to fail a filter and would then vanish. */
    private void checkDropped() {
        if (!checkedIfDropped.isEmpty() && passed.cardinality() < records.rows()) {
            int[] dropped = droppedRows();
            Additions additions = new Additions(
                    records, dialect.columns().size(), passed, windowsWithRows == 1, endsFile, this::doubt);
            checkedIfDropped.forEach(reader -> reader.read(dropped, dropped.length, (row, record) -> {
                if (!additions.has(row)) {
                    fail(
                            record.and(
                                    "If that is right in rows that the filter drops, declare the column as VARCHAR and cast it"));
                }
            }));
        }
        passed.clear();
    }

    private int[] droppedRows() {
        int[] dropped = new int[records.rows() - passed.cardinality()];
        for (int i = 0, row = 0, nextPassed = passed.nextSetBit(0); i < dropped.length; row++) {
            if (row == nextPassed) {
                nextPassed = passed.nextSetBit(row + 1);
            } else {
                dropped[i++] = row;
            }
        }
        return dropped;
    }

    @Override
    public boolean nextWindow() {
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
        int position = wanted.get(column).position();
        converted.set(position);
        if (dialect.rules().escape() == null) {
            SparkEscapes.among(records, position, rows, count).ifPresent(this::fail);
        }
        readers.get(column).otherwisePadded(rows, count).ifPresent(this::fail);
        return readers.get(column).read(rows, count, (_, record) -> fail(record));
    }

    @Override
    public void check(int[] rows, int count, Kept kept) {
        for (int i = 0; i < count; i++) {
            passed.set(rows[i]);
        }
        convertRest(rows, count, (_, record) -> fail(record));
        if (Boolean.TRUE.equals(dialect.rules().onlyRecords())) {
            return;
        }
        subtotals.among(rows, count, kept).ifPresent(this::fail);
        SecondTable.among(records, dialect, rows, count, kept, this::doubt).ifPresent(this::fail);
        if (windowsWithRows == 1) {
            ends.seeFirst(rows, count, kept);
        }
        if (endsFile) {
            ends.seeLast(rows, count, kept);
        }
    }

    /** A line looks like no record, and what becomes of it depends on the filters, or on where the range and its windows begin. */
    private void doubt() {
        hasDoubts = true;
    }

    @Override
    public boolean hasDoubts() {
        return hasDoubts;
    }

    private void convertRest(int[] rows, int count, ColumnReader.Misfits misfits) {
        checked.forEach((position, reader) -> {
            if (!converted.get(position)) {
                converted.set(position);
                reader.read(rows, count, (row, record) -> {
                    if (storesRejects()) {
                        reader.doubtOf(row, record, dialect.rules()).ifPresent(this::fail);
                    }
                    misfits.add(row, record);
                });
            }
        });
    }

    private boolean mayBeEscaped(BadRecord record) {
        return record.column() == null
                && dialect.rules().escape() == null
                && record.text().contains("\\\"");
    }

    private void fail(BadRecord record) {
        try (TextFile.Lines lines = file.lines(dialect.syntax().lineEnd())) {
            throw new ReckonException(
                    DATA,
                    "line " + lines.at(record.offset()) + ": "
                            + (mayBeEscaped(record) ? record.and(SparkEscapes.ADVICE) : record).cause() + ".");
        }
    }

    @Override
    public void close() {
        try (text) {
            subtotals.close();
        }
    }
}
