package reckon.sql.builtin;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static reckon.sql.NativeCalls.MEMORY;

import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandles;
import java.util.Locale;
import reckon.sql.exact.Rounding;

/**
 * Replaces the casts of DOUBLE to integers and DECIMALs with those of {@link Rounding}, in every database. As in DuckDB, a
 * tie goes to the even integer, and away from zero in a DECIMAL.
 */
public final class RoundedCasts {
    private static final int DOUBLE = 11;
    private static final long CALLBACK = CastApi.callback(MethodHandles.lookup());

    private RoundedCasts() {}

    /** @param connection of DuckDB's C API */
    public static void register(long connection) {
        try (Arena arena = Arena.ofConfined()) {
            long cast = CastApi.CREATE_CAST_FUNCTION.call();
            long source = CastApi.CREATE_LOGICAL_TYPE.call(DOUBLE);
            CastApi.CAST_FUNCTION_SET_SOURCE_TYPE.call(cast, source);
            CastApi.CAST_FUNCTION_SET_FUNCTION.call(cast, CALLBACK);
            for (int type : WholeNumbers.INTEGERS.keySet()) {
                register(connection, cast, CastApi.CREATE_LOGICAL_TYPE.call(type), arena);
            }
            for (int width = 1; width <= 38; width++) {
                for (int scale = 0; scale <= width; scale++) {
                    register(connection, cast, CastApi.CREATE_DECIMAL_TYPE.call(width, scale), arena);
                }
            }
            CastApi.DESTROY_LOGICAL_TYPE.destroy(source, arena);
            CastApi.DESTROY_CAST_FUNCTION.destroy(cast, arena);
        }
    }

    private static void register(long connection, long cast, long target, Arena arena) {
        CastApi.CAST_FUNCTION_SET_TARGET_TYPE.call(cast, target);
        CastApi.require(CastApi.REGISTER_CAST_FUNCTION.call(connection, cast));
        CastApi.DESTROY_LOGICAL_TYPE.destroy(target, arena);
    }

    @SuppressWarnings("unused") // DuckDB calls it.
    private static boolean execute(long call, long rows, long input, long output) {
        return CastApi.reportingFailure(call, () -> castRows(call, rows, input, output));
    }

    private static boolean castRows(long call, long rows, long input, long output) {
        WholeNumbers results = WholeNumbers.of(output).orElseThrow();
        Rounding rounding = results.width() == 0 ? Rounding.ROUND_EVEN : Rounding.ROUND;
        long values = CastApi.VECTOR_GET_DATA.call(input);
        long validity = CastApi.copyValidity(rows, input, output);
        String failure = "";
        for (long row = 0; row < rows; row++) {
            if (validity == 0 || ((MEMORY.get(JAVA_LONG, validity + row / Long.SIZE * Long.BYTES) >>> row) & 1) != 0) {
                double value = MEMORY.get(JAVA_DOUBLE, values + row * Double.BYTES);
                if (!results.set(row, rounding.units(value, results.scale()))) {
                    failure = failure.isEmpty() ? complaint(value, results) : failure;
                    CastApi.failRow(call, failure, row, output);
                }
            }
        }
        return failure.isEmpty();
    }

    /** In DuckDB's words. */
    private static String complaint(double value, WholeNumbers target) {
        String text = Double.toString(value).toLowerCase(Locale.ROOT).replace("infinity", "inf");
        return target.width() > 0
                ? "Could not cast value %s to DECIMAL(%d,%d)".formatted(text, target.width(), target.scale())
                : "Type DOUBLE with value %s can't be cast because the value is out of range for the destination type %sINT%d"
                        .formatted(text, target.isSigned() ? "" : "U", target.bytes() * Byte.SIZE);
    }
}
