package reckon.duck;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import reckon.columns.BatchStream;
import reckon.plan.Type;

/**
 * Rows that a query reads.
 *
 * @param rows is asked for every scan that DuckDB starts. The query does not close what it gives.
 * @param expectedRows for DuckDB's choice of operators, or 0 to tell it nothing
 */
public record Input(List<String> names, List<Type> types, Supplier<BatchStream> rows, long expectedRows) {
    public Input(List<String> names, List<Type> types, Supplier<BatchStream> rows) {
        this(names, types, rows, 0);
    }

    public Input expecting(long count) {
        return new Input(names, types, rows, count);
    }

    /** What to write after FROM to read a query's input at this position. */
    public static String table(int position) {
        return InputFunction.NAME + "(" + position + ")";
    }

    /** DuckDB may plan two scans of one table. The second would find no rows, so it fails instead. */
    public static Input once(List<String> names, List<Type> types, BatchStream rows) {
        AtomicBoolean taken = new AtomicBoolean();
        return new Input(names, types, () -> {
            if (taken.getAndSet(true)) {
                throw new IllegalStateException("DuckDB scanned rows twice that can be read only once");
            }
            return rows;
        });
    }
}
