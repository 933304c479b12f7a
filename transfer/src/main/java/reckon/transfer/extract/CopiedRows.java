package reckon.transfer.extract;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.SQLException;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyOut;

/** Gives DuckDB the rows of a COPY in PostgreSQL's text format, as the texts {@code c0}, {@code c1} and so on. */
final class CopiedRows implements DuckDBTableFunction<CopiedRows, CopiedRows, CopiedRows> {
    private static final int BATCH_BYTES = 4 << 20;

    private final CopyOut copy;
    private final int columns;
    private final LongConsumer onRows;
    private long rows;
    private @Nullable SQLException failure;

    CopiedRows(CopyOut copy, int columns, LongConsumer onRows) {
        this.copy = copy;
        this.columns = columns;
        this.onRows = onRows;
    }

    /** The rows end early if PostgreSQL fails, since its error would reach the caller only as DuckDB's text. */
    void requireWhole() throws SQLException {
        if (failure != null) {
            throw failure;
        }
    }

    @Override
    public CopiedRows bind(DuckDBTableFunctionBindInfo info) {
        for (int column = 0; column < columns; column++) {
            info.addResultColumn("c" + column, String.class);
        }
        return this;
    }

    @Override
    public CopiedRows init(DuckDBTableFunctionInitInfo info) {
        info.setMaxThreads(1);
        return this;
    }

    @Override
    public long apply(DuckDBTableFunctionCallInfo info, DuckDBDataChunkWriter batch) {
        DuckDBWritableVector[] vectors =
                IntStream.range(0, columns).mapToObj(batch::vector).toArray(DuckDBWritableVector[]::new);
        long count = 0;
        long bytes = 0;
        for (byte[] row; count < batch.capacity() && bytes < BATCH_BYTES && (row = next()) != null; count++) {
            write(row, vectors, count);
            bytes += row.length;
        }
        rows += count;
        onRows.accept(rows);
        return count;
    }

    private byte @Nullable [] next() {
        try {
            return failure == null && copy.isActive() ? copy.readFromCopy() : null;
        } catch (SQLException e) {
            failure = e;
            return null;
        }
    }

    /** Each message is one row. Its values are unescaped in place. */
    private static void write(byte[] row, DuckDBWritableVector[] vectors, long index) {
        int at = 0;
        for (DuckDBWritableVector vector : vectors) {
            if (row[at] == '\\' && row[at + 1] == 'N') {
                vector.setNull(index);
                at += 3;
                continue;
            }
            int start = at;
            int end = at;
            for (byte next; (next = row[at++]) != '\t' && next != '\n'; ) {
                row[end++] = next == '\\' ? unescaped(row[at++]) : next;
            }
            vector.setString(index, new String(row, start, end - start, UTF_8));
        }
    }

    private static byte unescaped(byte letter) {
        int known = "bfnrtv".indexOf(letter);
        return known < 0 ? letter : (byte) "\b\f\n\r\t\013".charAt(known);
    }
}
