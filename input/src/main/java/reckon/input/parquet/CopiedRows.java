package reckon.input.parquet;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.input.store.SparseCopy;

/**
 * Rows that DuckDB reads from a file. If that is a copy, it is checked once they end or fail, so that this machine's disk
 * neither changes a value nor has the input called damaged.
 */
final class CopiedRows implements BatchStream {
    private final @Nullable SparseCopy copy;
    private final Supplier<BatchStream> query;
    private @Nullable BatchStream rows;

    CopiedRows(@Nullable SparseCopy copy, Supplier<BatchStream> query) {
        this.copy = copy;
        this.query = query;
    }

    @Override
    public @Nullable Batch next() {
        Batch batch = null;
        try {
            if (rows == null) {
                rows = query.get();
            }
            batch = rows.next();
            return batch;
        } finally {
            if (batch == null && copy != null) {
                copy.check();
            }
        }
    }

    @Override
    public void close() {
        if (rows != null) {
            rows.close();
        }
    }
}
