package reckon.sql.builtin;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static reckon.sql.NativeCalls.MEMORY;

import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandles;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Casts a TIMESTAMPTZ to a BLOB with its text in UTC, which JSON shows as that text. Only a cast reaches into any struct or
 * list, and the one to JSON cannot be replaced.
 */
public final class InstantsToBytes {
    /** Opens a call of the macro that casts each instant of a value, at any depth. */
    public static final String CALL = "\"in utc\"(";

    static final String MACRO =
            "CREATE MACRO " + CALL + "x) AS system.main.replace_type(x, NULL::TIMESTAMPTZ, NULL::BLOB)";

    private static final DateTimeFormatter TEXT = new DateTimeFormatterBuilder()
            .appendValue(ChronoField.YEAR_OF_ERA, 4, 6, SignStyle.NOT_NEGATIVE)
            .appendPattern("-MM-dd")
            .appendText(ChronoField.ERA, Map.of(0L, " (BC) ", 1L, " "))
            .appendPattern("HH:mm:ss")
            .appendFraction(ChronoField.MICRO_OF_SECOND, 0, 6, true)
            .appendLiteral("+00")
            .toFormatter(Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    private static final long CALLBACK = CastApi.callback(MethodHandles.lookup());

    private InstantsToBytes() {}

    /** @param connection of DuckDB's C API */
    public static void register(long connection) {
        CastApi.replace(connection, List.of(new CastApi.Cast("TIMESTAMPTZ", "BLOB", CastApi.EXPLICIT)), CALLBACK);
    }

    @SuppressWarnings("unused") // DuckDB calls it.
    private static boolean execute(long call, long rows, long input, long output) {
        return CastApi.reportingFailure(call, () -> {
            long values = CastApi.VECTOR_GET_DATA.call(input);
            long validity = CastApi.copyValidity(rows, input, output);
            try (Arena arena = Arena.ofConfined()) {
                for (long row = 0; row < rows; row++) {
                    if ((byte) CastApi.VALIDITY_ROW_IS_VALID.call(validity, row) != 0) {
                        String text = textOf(MEMORY.get(JAVA_LONG, values + row * Long.BYTES));
                        CastApi.VECTOR_ASSIGN_STRING_ELEMENT.call(
                                output, row, arena.allocateFrom(text).address());
                    }
                }
            }
            return true;
        });
    }

    private static String textOf(long micros) {
        if (micros == Long.MAX_VALUE || micros == -Long.MAX_VALUE) {
            return micros > 0 ? "infinity" : "-infinity";
        }
        return TEXT.format(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
    }
}
