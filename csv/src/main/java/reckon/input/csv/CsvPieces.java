package reckon.input.csv;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import reckon.columns.Queries;
import reckon.input.Scratch;
import reckon.input.format.FileRows;
import reckon.input.format.NoRows;
import reckon.input.format.PieceTest;
import reckon.input.format.Pieces;
import reckon.input.format.Pin;
import reckon.input.format.StoredColumn;
import reckon.input.store.Fingerprint;
import reckon.input.store.Glob;
import reckon.input.store.OpenFile;
import reckon.parquet.Workspace;
import reckon.plan.Split;
import reckon.sql.Sql;

/** The pieces of a pinned CSV file. */
final class CsvPieces implements Pieces {
    private final Pin pin;
    private final CsvReader reader;

    CsvPieces(Pin pin, OpenFile file) {
        this.pin = pin;
        if (!file.isVersioned()) {
            pin.requireVersion(file, Fingerprint.ofText(file));
        }
        reader = new CsvReader(pin.file(), file, CsvDialect.of(pin.layout()));
    }

    @Override
    public FileRows rows(Split split, List<StoredColumn> wanted, PieceTest test, Workspace workspace, Queries queries) {
        return pin.file().rows() == 0 ? new NoRows() : reader.rows(split, wanted, queries);
    }

    @Override
    public String firstRows(int piece, int rows, List<Integer> wanted, Path spare) {
        Scratch.write(spare, reader.sample(piece, rows));
        List<Integer> positions =
                IntStream.range(0, pin.layout().fields().size()).boxed().toList();
        return "read_csv(" + Sql.literal(Glob.escape(spare.toString()))
                + ", auto_detect = false, header = false, hive_partitioning = false, quote = '\"', escape = '\"',"
                + " allow_quoted_nulls = false, strict_mode = false, ignore_errors = true, columns = {"
                + Sql.commas(positions, position -> "c" + position + ": 'VARCHAR'") + "})";
    }
}
