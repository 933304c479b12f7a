package reckon.sql.builtin;

import java.util.List;

/** Macros that cut and subtract instants by their local times. They stand in for DuckDB's functions where an offset can change. */
public final class ZonedMacros {
    /** They stand around a value of any type. */
    public static final String BEFORE = " system.main.replace_type(system.main.replace_type(";

    public static final String AFTER =
            ", NULL::TIMESTAMP_NS, NULL::TIMESTAMP), NULL::TIMESTAMPTZ_NS, NULL::TIMESTAMPTZ)";

    /** Tells the length of a part by any of its names. */
    private static final String IS_SHORT =
            "system.main.date_trunc(part, TIMESTAMP '2001-02-03 04:05:06') > TIMESTAMP '2001-02-03 00:00:00'";

    /** Without any change of offset in between, the start of the part in which {@code t} lies. */
    private static final String AT_SAME_OFFSET = """
            (t - to_microseconds(epoch_us(t::TIMESTAMP) - epoch_us(%s)))""".formatted(local("t"));

    /** An hour whose start the clocks skipped begins where DuckDB puts that time, unless this is after {@code t}. */
    private static final String START = """
            CREATE MACRO "start of"(part, t) AS CASE WHEN NOT isfinite(t) THEN t \
            WHEN NOT %1$s THEN %2$s::TIMESTAMPTZ \
            WHEN %3$s::TIMESTAMP = %2$s OR %2$s::TIMESTAMPTZ > t THEN %3$s ELSE %2$s::TIMESTAMPTZ END""".formatted(IS_SHORT, local("t"), AT_SAME_OFFSET);

    private static final String PLAIN_TRUNC = "date_trunc(part, x)";

    private static final String PLAIN_BUCKET = "time_bucket(width, x, z)";

    /** Each branch must bind for a value of any type. The lambda keeps a random instant to one draw. */
    private static final String TRUNC = """
            CREATE MACRO "zoned date_trunc"(part, x) AS CASE WHEN %1$s THEN cast_to_type(\
            list_transform([%2$s], lambda "an instant": "start of"(part, "an instant"))[1], %3$s) ELSE %3$s END""".formatted(isZoned("x"), instant("x"), PLAIN_TRUNC);

    private static final String DIFF = """
            CREATE MACRO "zoned date_diff"(part, a, b) AS CASE WHEN NOT (%s OR %s) THEN system.main.date_diff(part, a, b) \
            WHEN %s THEN system.main.date_sub(part, "zoned date_trunc"(part, %s), "zoned date_trunc"(part, %s)) \
            ELSE system.main.date_sub(part, %s, %s) END""".formatted(
            isZoned("a"), isZoned("b"), IS_SHORT, instant("a"), instant("b"), local(instant("a")), local(instant("b")));

    /** DuckDB borrows a whole day if the earlier instant has the later local time. */
    private static final String AGE = """
            CREATE MACRO "zoned age"(a, b) AS CASE WHEN %s OR %s THEN system.main.age(%s::TIMESTAMP, %s::TIMESTAMP) \
            ELSE system.main.age(a, b) END""".formatted(isZoned("a"), isZoned("b"), instant("a"), instant("b"));

    /** The third argument may also be an origin or an offset, with which DuckDB counts in UTC. */
    private static final String BUCKET = """
            CREATE MACRO "zoned time_bucket"(width, x, z) AS CASE WHEN %1$s AND typeof(z) = 'VARCHAR' \
            AND year(width::INTERVAL) + month(width::INTERVAL) + day(width::INTERVAL) > 0 \
            THEN cast_to_type(timezone(z::VARCHAR, time_bucket(width, timezone(z::VARCHAR, %2$s))), %3$s) \
            ELSE %3$s END""".formatted(isZoned(PLAIN_BUCKET), instant("x"), PLAIN_BUCKET);

    static final List<String> MACROS = List.of(START, TRUNC, DIFF, AGE, BUCKET);

    private ZonedMacros() {}

    private static String isZoned(String value) {
        return "typeof(%s) IN ('TIMESTAMP WITH TIME ZONE', 'TIMESTAMPTZ_NS')".formatted(value);
    }

    private static String instant(String value) {
        return "CAST(%s%s%s AS TIMESTAMPTZ)".formatted(BEFORE, value, AFTER);
    }

    /** What the clocks showed at the start of the instant's part. */
    private static String local(String instant) {
        return "system.main.date_trunc(part, %s::TIMESTAMP)".formatted(instant);
    }
}
