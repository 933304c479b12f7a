package reckon.sql.builtin;

import java.util.List;
import java.util.Set;
import reckon.plan.Lists;

/** Macros that give functions the results of DuckDB 1.5, where 2.0 changed them and kept no switch. Every database has them. */
public final class ReleasedFunctions {
    /** The functions that the macros hide. A plan has their formulas already. */
    public static final Set<String> HIDDEN = Set.of("epoch_ms", "date_trunc", "datetrunc", "fmod");

    /** 2.0 rounds, so that a month's last microsecond would fall into the next. */
    private static final String EPOCH_MS = """
            (x) AS CASE WHEN typeof(x) IN ('TIMESTAMP', 'TIMESTAMP_NS') THEN %s \
            WHEN typeof(x) = 'TIMESTAMP WITH TIME ZONE' THEN %s ELSE system.main.epoch_ms(x) END""".formatted(cut("TIMESTAMP"), cut("TIMESTAMPTZ"));

    /** DuckDB turns a comparison of the result into one of the column, and cuts its bound if that column is a DATE. */
    private static final String DATE_TRUNC =
            "(part, x) AS system.main.date_trunc(part, system.main.replace_type(x, NULL::DATE, NULL::TIMESTAMP))";

    /** By the binary value of 0.001, as 2.0 has it, 1 leaves nearly that much over. With floor it could be negative. */
    private static final String FMOD = "(x, y) AS x - y * \"binary floor\"(x / y)";

    public static final List<String> MACROS = Lists.join(
            Lists.join(ArgumentMacros.MACROS, ZonedMacros.MACROS),
            List.of(
                    VarianceGuard.MACRO,
                    ExactFunctions.ROUND_QUOTIENT,
                    InstantsToBytes.MACRO,
                    "CREATE MACRO fmod" + FMOD,
                    "CREATE MACRO epoch_ms" + EPOCH_MS,
                    "CREATE MACRO date_trunc" + DATE_TRUNC,
                    "CREATE MACRO datetrunc" + DATE_TRUNC));

    private ReleasedFunctions() {}

    private static String cut(String type) {
        return "system.main.cast_to_type(system.main.epoch_us(CAST(%sx%s AS %s)) // 1000, system.main.epoch_ms(x))"
                .formatted(ZonedMacros.BEFORE, ZonedMacros.AFTER, type);
    }
}
