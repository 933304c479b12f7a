package reckon.sql.builtin;

import java.util.List;
import java.util.stream.Stream;

/** All that a new database gets: casts and functions in Java, and macros. */
public final class Replacements {
    /** DuckDB's own function does nothing when its message is NULL. */
    private static final String ERROR =
            "CREATE MACRO error(message) AS system.main.error(coalesce(CAST(message AS VARCHAR),"
                    + " 'error() was called with a message that is NULL; build it with concat, since || gives NULL if a part is'))";

    /** In the order in which they must be created. */
    public static final List<String> MACROS = Stream.of(
                    List.of(ERROR, WholeText.MACRO, LostDigits.MACRO),
                    TimeGuards.MACROS,
                    ReleasedFunctions.MACROS,
                    QuantileMacros.MACROS)
            .flatMap(List::stream)
            .toList();

    private Replacements() {}

    /** @param connection of DuckDB's C API, to a database that has just been opened */
    public static void register(long connection) {
        NanosecondCasts.register(connection);
        CastsToNanoseconds.register(connection);
        InstantsToBytes.register(connection);
        RoundedCasts.register(connection);
        ReleasedNumbers.register(connection);
        ExactFunctions.register(connection);
        ShiftedNanoseconds.register(connection);
    }
}
