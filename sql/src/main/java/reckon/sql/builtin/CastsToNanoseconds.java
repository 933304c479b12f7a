package reckon.sql.builtin;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static reckon.sql.NativeCalls.MEMORY;

import java.lang.invoke.MethodHandles;
import java.util.List;
import reckon.plan.Lists;

/**
 * Makes a function such as {@code avg} or {@code epoch} take a coarser value as a TIMESTAMP. DuckDB 2.0 prefers nanoseconds, which
 * end in the year 2262. Only a cast that is replaced can be given another cost.
 */
public enum CastsToNanoseconds {
    DATE(86_400_000_000_000L),
    TIMESTAMP_S(1_000_000_000),
    TIMESTAMP_MS(1_000_000);

    /** One more than that of a cast to TIMESTAMP. */
    private static final long COST = 121;

    private static final long CALLBACK = CastApi.callback(MethodHandles.lookup());

    private final long unitNanos;

    CastsToNanoseconds(long unitNanos) {
        this.unitNanos = unitNanos;
    }

    /** @param connection of DuckDB's C API */
    public static void register(long connection) {
        CastApi.replace(
                connection,
                Lists.map(List.of(values()), from -> new CastApi.Cast(from.name(), "TIMESTAMP_NS", COST)),
                CALLBACK);
    }

    @SuppressWarnings("unused") // DuckDB calls it.
    private static boolean execute(long call, long rows, long input, long output) {
        return CastApi.reportingFailure(
                call, () -> values()[CastApi.indexOf(call)].castRows(call, rows, input, output));
    }

    private boolean castRows(long call, long rows, long input, long output) {
        long values = CastApi.VECTOR_GET_DATA.call(input);
        long nanos = CastApi.VECTOR_GET_DATA.call(output);
        long validity = CastApi.copyValidity(rows, input, output);
        long infinity = this == DATE ? Integer.MAX_VALUE : Long.MAX_VALUE;
        long greatest = Long.MAX_VALUE / unitNanos;
        boolean allFit = true;
        for (long row = 0; row < rows; row++) {
            long value = this == DATE
                    ? MEMORY.get(JAVA_INT, values + row * Integer.BYTES)
                    : MEMORY.get(JAVA_LONG, values + row * Long.BYTES);
            boolean isInfinite = value == infinity || value == -infinity;
            MEMORY.set(
                    JAVA_LONG,
                    nanos + row * Long.BYTES,
                    isInfinite ? Long.signum(value) * Long.MAX_VALUE : value * unitNanos);
            if (!isInfinite
                    && (value > greatest || value < -greatest)
                    && (byte) CastApi.VALIDITY_ROW_IS_VALID.call(validity, row) != 0) {
                CastApi.failRow(
                        call, "a TIMESTAMP_NS holds only the years 1677 to 2262; cast it to TIMESTAMP", row, output);
                allFit = false;
            }
        }
        return allFit;
    }
}
