package reckon.transfer.extract;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyOut;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.plan.Lists;
import reckon.plan.ReckonException;

/** The rows of a COPY in PostgreSQL's binary format. An error of the server fails them, and never looks like their end. */
final class CopiedRows implements BatchStream {
    private static final int BATCH_ROWS = 8192;
    private static final int BATCH_BYTES = 4 << 20;

    /** A signature and flags. The length of an extension follows. */
    private static final int HEADER_BYTES = 15;

    private final CopyOut copy;
    private final List<ExactColumn> columns;
    private final Function<SQLException, ReckonException> failure;
    private final LongConsumer onRows;
    private boolean hasStarted;
    private long rows;

    CopiedRows(
            CopyOut copy,
            List<ExactColumn> columns,
            Function<SQLException, ReckonException> failure,
            LongConsumer onRows) {
        this.copy = copy;
        this.columns = columns;
        this.failure = failure;
        this.onRows = onRows;
    }

    @Override
    public @Nullable Batch next() {
        List<CopiedValues> values = Lists.map(columns, column -> new CopiedValues(column, BATCH_ROWS));
        int count = 0;
        long bytes = 0;
        for (ByteBuffer row; count < BATCH_ROWS && bytes < BATCH_BYTES && (row = nextRow()) != null; count++) {
            bytes += row.remaining();
            for (CopiedValues column : values) {
                column.add(row);
            }
        }
        rows += count;
        onRows.accept(rows);
        return count == 0 ? null : new Batch(count, Lists.map(values, CopiedValues::vector));
    }

    /** Each message is one row, but for the header before the first, and a last one without columns. */
    private @Nullable ByteBuffer nextRow() {
        try {
            for (byte[] message; copy.isActive() && (message = copy.readFromCopy()) != null; ) {
                ByteBuffer row = ByteBuffer.wrap(message);
                if (!hasStarted) {
                    hasStarted = true;
                    row.position(HEADER_BYTES + Integer.BYTES + row.getInt(HEADER_BYTES));
                }
                if (row.hasRemaining() && row.getShort() >= 0) {
                    return row;
                }
            }
            return null;
        } catch (SQLException e) {
            throw failure.apply(e);
        }
    }
}
