package reckon.columns;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of one column, never changed once made. Arrays may be longer than the batch, which knows the row count.
 * The value at a NULL is zero or empty, and its code in a dictionary is valid.
 */
public sealed interface Vector {
    /** Which rows are NULL, or null when none is. */
    boolean @Nullable [] nulls();

    /**
     * Every type of up to 64 bits, with the value that DuckDB stores: 0 or 1, an integer extended by its sign (by zeros
     * if unsigned), unscaled decimals of up to 18 digits, days, and ticks. FLOAT and DOUBLE are the bits of a double.
     */
    record Longs(long[] values, boolean @Nullable [] nulls) implements Vector {}

    /** The two halves of the 16 bytes that DuckDB stores for a HUGEINT, UHUGEINT, UUID, INTERVAL or wider DECIMAL. */
    record Wides(long[] low, long[] high, boolean @Nullable [] nulls) implements Vector {}

    /** VARCHAR as UTF-8, and BLOB. Row {@code i} runs from {@code offsets[i]} to {@code offsets[i + 1]}. */
    record Bytes(byte[] data, int[] offsets, boolean @Nullable [] nulls) implements Vector {}

    /** VARCHAR or BLOB as indexes into {@code size} words, at least one, which hold no NULL and may repeat. */
    record Dictionary(int[] codes, Bytes words, int size, boolean @Nullable [] nulls) implements Vector {}

    /** LIST and ARRAY, and MAP as a list of key and value structs. Offsets are as in {@link Bytes}. */
    record Lists(int[] offsets, Vector elements, boolean @Nullable [] nulls) implements Vector {}

    record Structs(List<Vector> fields, boolean @Nullable [] nulls) implements Vector {}

    default boolean isNull(int row) {
        boolean[] nulls = nulls();
        return nulls != null && nulls[row];
    }
}
