package reckon.input;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.columns.Batches;
import reckon.columns.Queries;
import reckon.columns.Vector;
import reckon.parquet.ByteRange;
import reckon.parquet.Workspace;
import reckon.plan.Split;
import reckon.plan.Type;
import reckon.sql.Sql;

/** The pieces of a pinned CSV file. We split plain dialects ourselves, and DuckDB splits whole files of any other. */
final class CsvPieces implements Pieces {
    private static final int MAX_SAMPLE_BYTES = 8 << 20;

    private final Pin pin;
    private final OpenFile file;
    private final CsvFile csv;
    private final CsvDialect dialect;

    CsvPieces(Pin pin, OpenFile file) {
        this.pin = pin;
        this.file = file;
        csv = new CsvFile(file);
        dialect = Objects.requireNonNull(pin.layout().csv());
        if (!file.isVersioned()) {
            Fingerprint.ofCsv(file).check(pin);
        }
    }

    @Override
    public FileRows rows(Split split, List<StoredColumn> wanted, PieceTest test, Workspace workspace, Queries queries) {
        if (pin.file().rows() == 0) {
            return new QueryRows(() -> Batches.stream(List.of()));
        }
        TextRows text = dialect.plain()
                ? new CsvRecords(
                        csv,
                        new ByteRange(startOf(split.firstPiece()), startOf(split.endPiece())),
                        dialect,
                        pin.layout().fields().size(),
                        wanted)
                : splitByDuckDb(wanted, queries);
        return new TypedRows(text, wanted, dialect, queries);
    }

    private long startOf(int piece) {
        return new CsvBoundaries(file, dialect).startOf(piece, pin.file().pieces());
    }

    private TextRows splitByDuckDb(List<StoredColumn> wanted, Queries queries) {
        String select = wanted.isEmpty() ? "#1" : Sql.commas(wanted, column -> "#" + (column.position() + 1));
        SortedMap<String, String> options = new TreeMap<>(pin.layout().options());
        options.put("compression", Sql.literal(csv.compression()));
        QueryRows rows = new QueryRows(() -> queries.query(
                "SELECT " + select + " FROM "
                        + reader(
                                file.localPath(List.of(new ByteRange(0, file.size()))),
                                pin.layout().fields(),
                                options),
                Collections.nCopies(Math.max(1, wanted.size()), Type.VARCHAR)));
        return new NumberedRows(rows, dialect.leadingLines());
    }

    /** A call of DuckDB's reader that detects nothing and gives every column as text. */
    static String reader(Path path, List<Layout.Field> fields, SortedMap<String, String> options) {
        return "read_csv(" + Sql.literal(Glob.escape(path.toString())) + Layout.arguments(options)
                + ", auto_detect = false, columns = {"
                + Sql.commas(fields, field -> Sql.identifier(field.name()) + ": 'VARCHAR'") + "})";
    }

    @Override
    public String firstRows(int piece, int rows, Path spare) {
        double textBytes = file.size() * (csv.isCompressed() ? 10.0 : 1.2);
        int bytes = (int)
                Math.min(MAX_SAMPLE_BYTES, 4096 + textBytes * rows / pin.file().rows());
        long start = startOf(piece);
        Scratch.write(spare, csv.head(start, bytes).wholeRecords());
        SortedMap<String, String> options = new TreeMap<>(pin.layout().options());
        options.put("ignore_errors", "true");
        options.put("strict_mode", "false");
        if (start > 0) {
            options.put("header", "false");
            options.put("skip", "0");
        }
        return reader(spare, pin.layout().fields(), options);
    }

    @Override
    public String convert(String column, String name, Type type) {
        return new TextCast(name, type, dialect).sql(column);
    }

    /** Like DuckDB, it counts a record with quoted line breaks as one line. */
    private static final class NumberedRows implements TextRows {
        private final FileRows rows;
        private long linesBefore;
        private int windowRows;

        NumberedRows(FileRows rows, int leadingLines) {
            this.rows = rows;
            linesBefore = leadingLines;
        }

        @Override
        public int advance(int maxRows) {
            linesBefore += windowRows;
            windowRows = rows.advance(maxRows);
            return windowRows;
        }

        @Override
        public Vector read(int column, int[] selected, int count) {
            return rows.read(column, selected, count);
        }

        @Override
        public long lineOf(int row) {
            return linesBefore + row + 1;
        }

        @Override
        public void close() {
            rows.close();
        }
    }
}
