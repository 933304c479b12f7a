package reckon.sql.builtin;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static reckon.sql.NativeCalls.MEMORY;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandles;
import java.time.LocalDate;
import java.util.List;
import reckon.sql.NativeCalls;

/**
 * A TIMESTAMP_NS plus or minus an interval is a TIMESTAMP, as in DuckDB 1.5. In 2.0 it stays in nanoseconds, and so cannot be
 * compared with an open end such as 9999-12-31.
 *
 * @param timeAt which of the two arguments is the timestamp
 */
public record ShiftedNanoseconds(String name, int timeAt, long sign) {
    private static final List<ShiftedNanoseconds> OVERLOADS = List.of(
            new ShiftedNanoseconds("+", 0, 1),
            new ShiftedNanoseconds("+", 1, 1),
            new ShiftedNanoseconds("-", 0, -1),
            new ShiftedNanoseconds("add", 0, 1),
            new ShiftedNanoseconds("add", 1, 1),
            new ShiftedNanoseconds("subtract", 0, -1));

    // Values of duckdb_type.
    private static final int TIMESTAMP = 12;
    private static final int INTERVAL = 15;
    private static final int TIMESTAMP_NS = 22;

    private static final long INTERVAL_BYTES = 16;
    private static final long DAY_MICROS = 86_400_000_000L;

    private static final long CALLBACK =
            NativeCalls.callback(MethodHandles.lookup(), FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_LONG));

    /** @param connection of DuckDB's C API */
    public static void register(long connection) {
        for (int index = 0; index < OVERLOADS.size(); index++) {
            ShiftedNanoseconds overload = OVERLOADS.get(index);
            List<Integer> types =
                    overload.timeAt == 0 ? List.of(TIMESTAMP_NS, INTERVAL) : List.of(INTERVAL, TIMESTAMP_NS);
            ScalarApi.replace(connection, overload.name, types, TIMESTAMP, index + 1L, CALLBACK);
        }
    }

    @SuppressWarnings("unused") // DuckDB calls it.
    private static void execute(long call, long chunk, long output) {
        ScalarApi.reportingFailure(call, tag -> OVERLOADS.get(tag - 1).compute(chunk, output));
    }

    private void compute(long chunk, long output) {
        long rows = ScalarApi.DATA_CHUNK_GET_SIZE.call(chunk);
        long times = ScalarApi.DATA_CHUNK_GET_VECTOR.call(chunk, timeAt);
        long intervals = ScalarApi.DATA_CHUNK_GET_VECTOR.call(chunk, 1L - timeAt);
        long timeValues = ScalarApi.VECTOR_GET_DATA.call(times);
        long intervalValues = ScalarApi.VECTOR_GET_DATA.call(intervals);
        long timeValidity = ScalarApi.VECTOR_GET_VALIDITY.call(times);
        long intervalValidity = ScalarApi.VECTOR_GET_VALIDITY.call(intervals);
        ScalarApi.VECTOR_ENSURE_VALIDITY_WRITABLE.call(output);
        long validity = ScalarApi.VECTOR_GET_VALIDITY.call(output);
        long results = ScalarApi.VECTOR_GET_DATA.call(output);
        for (long start = 0; start < rows; start += Long.SIZE) {
            long valid = ScalarApi.validFrom(timeValidity, start) & ScalarApi.validFrom(intervalValidity, start);
            MEMORY.set(JAVA_LONG, validity + start / Byte.SIZE, valid);
            for (long row = start; row < Math.min(rows, start + Long.SIZE); row++) {
                if (((valid >>> (row - start)) & 1) != 0) {
                    long nanos = MEMORY.get(JAVA_LONG, timeValues + row * Long.BYTES);
                    MEMORY.set(
                            JAVA_LONG,
                            results + row * Long.BYTES,
                            shifted(nanos, intervalValues + row * INTERVAL_BYTES));
                }
            }
        }
    }

    /** @param interval the address of its months, days and microseconds */
    private long shifted(long nanos, long interval) {
        if (nanos == Long.MAX_VALUE || nanos == -Long.MAX_VALUE) {
            return nanos;
        }
        long micros = Math.floorDiv(nanos, 1000);
        long day = LocalDate.ofEpochDay(Math.floorDiv(micros, DAY_MICROS))
                .plusMonths(sign * MEMORY.get(JAVA_INT, interval))
                .plusDays(sign * MEMORY.get(JAVA_INT, interval + Integer.BYTES))
                .toEpochDay();
        long time = Math.addExact(
                Math.floorMod(micros, DAY_MICROS),
                Math.multiplyExact(sign, MEMORY.get(JAVA_LONG, interval + Long.BYTES)));
        return Math.addExact(Math.multiplyExact(day, DAY_MICROS), time);
    }
}
