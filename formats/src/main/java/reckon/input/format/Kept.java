package reckon.input.format;

import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** What the filter above a scan will keep of the current window. Each answer takes a query, and can be had after the window has passed. */
public interface Kept {
    /** @param rows ascending */
    Supplier<int[]> among(int... rows);

    default BooleanSupplier row(int row) {
        Supplier<int[]> kept = among(row);
        return () -> kept.get().length > 0;
    }
}
