package reckon.input;

import java.nio.file.Path;
import java.util.List;
import reckon.columns.Queries;
import reckon.parquet.Workspace;
import reckon.plan.Split;
import reckon.plan.Type;

/** An open file whose fingerprint has been checked, read in its format. */
sealed interface Pieces permits ParquetPieces, CsvPieces {
    static Pieces of(Pin pin, OpenFile file) {
        return switch (pin.format()) {
            case PARQUET -> new ParquetPieces(pin, file);
            case CSV -> new CsvPieces(pin, file);
        };
    }

    FileRows rows(Split split, List<StoredColumn> wanted, PieceTest test, Workspace workspace, Queries queries);

    /**
     * For samples: a table for DuckDB with the file's columns, and about so many rows or more from a piece on.
     *
     * @param spare a scratch file that it may write
     */
    String firstRows(int piece, int rows, Path spare);

    /** For samples: a column of that table as a type, with NULL for a value that does not fit. */
    String convert(String column, String name, Type type);
}
