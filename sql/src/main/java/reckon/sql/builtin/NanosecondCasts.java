package reckon.sql.builtin;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static reckon.sql.NativeCalls.MEMORY;

import java.lang.invoke.MethodHandles;
import java.util.List;
import reckon.plan.Lists;

/**
 * Replaces DuckDB's casts of nanoseconds, which round 23:59:59.9999999 into the next day, with casts that cut. Every
 * database has them, so they also serve nested values, constants, and the casts that {@code year} and its kin imply.
 */
public enum NanosecondCasts {
    /** The only one that DuckDB applies unasked, at this cost among a function's overloads. */
    TIMESTAMP("TIMESTAMP_NS", "TIMESTAMP", 1_000, 120),
    MILLISECONDS("TIMESTAMP_NS", "TIMESTAMP_MS", 1_000_000, CastApi.EXPLICIT),
    SECONDS("TIMESTAMP_NS", "TIMESTAMP_S", 1_000_000_000, CastApi.EXPLICIT),
    DATE("TIMESTAMP_NS", "DATE", 86_400_000_000_000L, CastApi.EXPLICIT),
    TIME_OF_DAY("TIMESTAMP_NS", "TIME", 1_000, CastApi.EXPLICIT),
    TIME("TIME_NS", "TIME", 1_000, CastApi.EXPLICIT),
    INSTANT("TIMESTAMPTZ_NS", "TIMESTAMPTZ", 1_000, CastApi.EXPLICIT);

    private static final long CALLBACK = CastApi.callback(MethodHandles.lookup());

    private final String from;
    private final String to;
    private final long unitNanos;
    private final long cost;

    NanosecondCasts(String from, String to, long unitNanos, long cost) {
        this.from = from;
        this.to = to;
        this.unitNanos = unitNanos;
        this.cost = cost;
    }

    /** @param connection of DuckDB's C API */
    public static void register(long connection) {
        CastApi.replace(
                connection,
                Lists.map(List.of(values()), cast -> new CastApi.Cast(cast.from, cast.to, cast.cost)),
                CALLBACK);
    }

    @SuppressWarnings("unused") // DuckDB calls it.
    private static boolean execute(long call, long rows, long input, long output) {
        return CastApi.reportingFailure(
                call, () -> values()[CastApi.indexOf(call)].castRows(call, rows, input, output));
    }

    private boolean castRows(long call, long rows, long input, long output) {
        long nanos = CastApi.VECTOR_GET_DATA.call(input);
        long values = CastApi.VECTOR_GET_DATA.call(output);
        long validity = CastApi.copyValidity(rows, input, output);
        boolean allFit = true;
        for (long row = 0; row < rows; row++) {
            long value = MEMORY.get(JAVA_LONG, nanos + row * Long.BYTES);
            boolean isInfinite = value == Long.MAX_VALUE || value == -Long.MAX_VALUE;
            long cut = Math.floorDiv(this == TIME_OF_DAY ? Math.floorMod(value, DATE.unitNanos) : value, unitNanos);
            if (this == DATE) {
                int day = isInfinite ? Long.signum(value) * Integer.MAX_VALUE : (int) cut;
                MEMORY.set(JAVA_INT, values + row * Integer.BYTES, day);
            } else {
                MEMORY.set(JAVA_LONG, values + row * Long.BYTES, isInfinite ? value : cut);
            }
            if (isInfinite && this == TIME_OF_DAY && (byte) CastApi.VALIDITY_ROW_IS_VALID.call(validity, row) != 0) {
                CastApi.failRow(call, "an infinite TIMESTAMP_NS has no time of day", row, output);
                allFit = false;
            }
        }
        return allFit;
    }
}
