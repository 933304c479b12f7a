package reckon.input.format;

import java.nio.file.Path;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import reckon.columns.Queries;
import reckon.parquet.ByteRange;
import reckon.parquet.Workspace;
import reckon.plan.Split;
import reckon.plan.Type;

/** An open file whose fingerprint has been checked, read in its format. */
public interface Pieces {
    /**
     * @param wanted the stored columns to give, in this order
     * @param test may rule out pieces by their bounds
     */
    FileRows rows(Split split, List<StoredColumn> wanted, PieceTest test, Workspace workspace, Queries queries);

    /**
     * For samples: a table for DuckDB with the file's columns, and about so many rows or more from a piece on.
     *
     * @param wanted the positions of the only columns that will be read
     * @param spare a scratch file that it may write
     */
    String firstRows(int piece, int rows, List<Integer> wanted, Path spare);

    /**
     * A split's part of the file's bytes, if a scan does not read all of that by itself. Those of all splits leave none out, so
     * that a run's record has a hash of the whole file.
     */
    default Optional<ByteRange> shareOf(Split split) {
        return Optional.empty();
    }

    /** The ends of a column of whole numbers, dates or times, if the file says them. They serve only estimates. */
    default Optional<LongSummaryStatistics> boundsOf(int position, Type type) {
        return Optional.empty();
    }
}
