package reckon.input.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.stream.IntStream;
import reckon.columns.Queries;
import reckon.input.format.FileRows;
import reckon.input.format.StoredColumn;
import reckon.input.lines.RejectRows;
import reckon.input.lines.TextFile;
import reckon.input.store.OpenFile;
import reckon.input.text.Exact;
import reckon.input.text.TextType;
import reckon.input.text.UsualValues;
import reckon.parquet.ByteRange;
import reckon.plan.Source.PinnedFile;
import reckon.plan.Split;
import reckon.plan.Type;

/** Reads the pieces of one pinned CSV file. */
public final class CsvReader {
    private static final int MAX_SAMPLE_BYTES = 8 << 20;

    private final PinnedFile pinned;
    private final CsvDialect dialect;
    private final OpenFile stored;
    private final TextFile file;
    private final Boundaries boundaries;

    public CsvReader(PinnedFile pinned, OpenFile stored, CsvDialect dialect) {
        this.pinned = pinned;
        this.dialect = dialect;
        this.stored = stored;
        file = new TextFile(stored, dialect.rules().encoding());
        boundaries = new Boundaries(stored, dialect);
    }

    public FileRows rows(Split split, List<StoredColumn> wanted, Queries queries) {
        foreseeStarts(split.firstPiece(), split.endPiece());
        ByteRange range = new ByteRange(startOf(split.firstPiece()), startOf(split.endPiece()));
        return listsRejects()
                ? new RejectRows(
                        pinned.path(),
                        file.lines(dialect.syntax().lineEnd()),
                        wanted,
                        rejected -> new CsvRows(file, range, dialect, List.of(), queries, rejected))
                : new CsvRows(file, range, dialect, wanted, queries, _ -> {});
    }

    private boolean listsRejects() {
        return dialect.rules().rejects() == CsvDialect.Rejects.LIST;
    }

    private void foreseeStarts(int... pieces) {
        stored.foresee(List.of(boundaries.searchedFor(IntStream.of(pieces), pinned.pieces())));
    }

    private long startOf(int piece) {
        return boundaries.startOf(piece, pinned.pieces());
    }

    /**
     * About so many rows from a piece on, as CSV with commas and no header. A value is spelt as {@link
     * Exact#text}; NULL, and whatever does not fit, is an empty field.
     */
    public byte[] sample(int piece, int rows) {
        if (listsRejects()) {
            return new byte[0];
        }
        double textBytes = pinned.bytes() * (file.isPlain() ? 1.2 : 10.0);
        int bytes = (int) Math.min(MAX_SAMPLE_BYTES, dialect.firstRecord() + 4096 + textBytes * rows / pinned.rows());
        foreseeStarts(piece);
        long start = startOf(piece);
        HeadRecords records = new HeadRecords(file.head(start, bytes), dialect, start == 0 ? dialect.firstRecord() : 0);
        List<TextType> types = dialect.columns().stream()
                .map(column -> TextType.of(
                        column.type() == null ? Type.VARCHAR : column.type(), column.spelling(), column.declared()))
                .toList();
        ByteArrayOutputStream sample = new ByteArrayOutputStream();
        for (int row = 0; row < Math.min(rows, records.rows()); row++) {
            for (int column = 0; column < types.size(); column++) {
                Field field = records.field(row, column);
                if (field != null) {
                    write(field, types.get(column), dialect.columns().get(column), sample);
                }
                sample.write(column + 1 < types.size() ? ',' : '\n');
            }
        }
        return sample.toByteArray();
    }

    private static void write(Field field, TextType type, CsvColumn column, ByteArrayOutputStream sample) {
        if (column.spelling().point() == '.' && field.usual(type) != UsualValues.UNUSUAL) {
            sample.write(field.text, field.start, field.end - field.start);
        } else {
            type.read(field.toString())
                    .ifPresent(value ->
                            sample.writeBytes(('"' + value.text().replace("\"", "\"\"") + '"').getBytes(UTF_8)));
        }
    }
}
