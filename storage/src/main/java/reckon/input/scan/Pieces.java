package reckon.input.scan;

import java.nio.file.Path;
import java.util.List;
import reckon.columns.Queries;
import reckon.input.pin.Pin;
import reckon.input.store.OpenFile;
import reckon.parquet.Workspace;
import reckon.plan.Split;

/** An open file whose fingerprint has been checked, read in its format. */
sealed interface Pieces permits ParquetPieces, CsvPieces {
    static Pieces of(Pin pin, OpenFile file) {
        return pin.format().isText() ? new CsvPieces(pin, file) : new ParquetPieces(pin, file);
    }

    FileRows rows(Split split, List<StoredColumn> wanted, PieceTest test, Workspace workspace, Queries queries);

    /**
     * For samples: a table for DuckDB with the file's columns, and about so many rows or more from a piece on.
     *
     * @param wanted the positions of the only columns that will be read
     * @param spare a scratch file that it may write
     */
    String firstRows(int piece, int rows, List<Integer> wanted, Path spare);
}
