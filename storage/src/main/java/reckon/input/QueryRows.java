package reckon.input;

import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Vector;
import reckon.columns.Vectors;

/** Rows that DuckDB reads. The query starts with the first window. */
final class QueryRows implements FileRows {
    private final Supplier<BatchStream> query;
    private @Nullable BatchStream stream;
    private @Nullable Batch window;

    QueryRows(Supplier<BatchStream> query) {
        this.query = query;
    }

    @Override
    public int advance(int maxRows) {
        if (stream == null) {
            stream = query.get();
        }
        window = stream.next();
        return window == null ? 0 : window.rows();
    }

    @Override
    public Vector read(int column, int[] rows, int count) {
        Batch batch = Objects.requireNonNull(window);
        return count == batch.rows() ? batch.vector(column) : Vectors.gather(batch.vector(column), rows, count);
    }

    @Override
    public void close() {
        if (stream != null) {
            stream.close();
        }
    }
}
