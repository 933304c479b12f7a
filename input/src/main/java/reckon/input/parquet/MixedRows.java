package reckon.input.parquet;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.input.format.FileRows;
import reckon.plan.ReckonException;

/** The rows of a Parquet file of which we decode some columns and DuckDB the others, side by side. */
public final class MixedRows implements FileRows {
    private final ParquetRows ours;
    private final Supplier<BatchStream> query;
    private final String names;
    private final int[] places;
    private @Nullable BatchStream stream;
    private Batch theirs = new Batch(0, List.of());
    private int firstRow;
    private int endRow;

    /**
     * @param ours must skip no row group
     * @param query starts with the first window
     * @param names of its columns, for errors
     * @param places each wanted column's among ours, or the complement of its place in the query
     */
    public MixedRows(ParquetRows ours, Supplier<BatchStream> query, String names, int[] places) {
        this.ours = ours;
        this.query = query;
        this.names = names;
        this.places = places;
    }

    @Override
    public int advance(int maxRows) {
        while (endRow == theirs.rows()) {
            Batch next = next();
            if (next == null) {
                requireInStep(ours.advance(1) == 0);
                return 0;
            }
            theirs = next;
            endRow = 0;
        }
        int rows = ours.advance(theirs.rows() - endRow);
        requireInStep(rows > 0);
        firstRow = endRow;
        endRow += rows;
        return rows;
    }

    private @Nullable Batch next() {
        try {
            if (stream == null) {
                stream = query.get();
            }
            return stream.next();
        } catch (ReckonException e) {
            throw e.getMessage().contains("column ")
                    ? e
                    : new ReckonException(e.kind(), "in column " + names + ", " + e.getMessage(), e);
        }
    }

    private static void requireInStep(boolean inStep) {
        if (!inStep) {
            throw new ReckonException(ReckonException.Kind.DATA, "its columns do not have as many rows as it claims.");
        }
    }

    @Override
    public Vector read(int column, int[] rows, int count) {
        if (places[column] >= 0) {
            return ours.read(places[column], rows, count);
        }
        Vector vector = theirs.vector(~places[column]);
        return count == theirs.rows()
                ? vector
                : Vectors.gather(
                        vector,
                        Arrays.stream(rows, 0, count).map(row -> firstRow + row).toArray(),
                        count);
    }

    @Override
    public void close() {
        if (stream != null) {
            stream.close();
        }
    }
}
