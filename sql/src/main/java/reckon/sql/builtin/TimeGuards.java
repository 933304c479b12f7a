package reckon.sql.builtin;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.text.Fragment;
import reckon.sql.text.Lexer;
import reckon.sql.text.Token;

/**
 * Macros that keep DuckDB's functions of time from misreading an argument. Every database has them, so they hold in
 * plans, in constants that are computed during binding, and in SQL that runs as it is written. Like {@link WholeText}, they
 * give a bad argument a prefix on which the function itself fails. No parameter that takes a column has a type,
 * since DuckDB then cannot bind it in a lateral item.
 */
public final class TimeGuards {
    /** The functions that macros hide. A plan has their guards already. */
    public static final Set<String> HIDDEN = Set.of("strptime", "try_strptime", "timezone", "make_timestamptz");

    public static final String LONG_UNITS =
            "((minute|hour|day|week|month|quarter|year|decade)s?|centur(y|ies)|millenni(um|a))\\b";

    /** Each means other zones to other people, or has a summer time that its name denies. */
    private static final String SHORT_ZONES = "(?i)(^|[^a-z/_])(ACT|AET|AGT|ART|AST|BET|BST|CNT|CST|CTT|ECT|EST|IET|IST"
            + "|MIT|MST|NET|NST|PLT|PNT|PRT|PST|SST|VST)($|[^a-z/_0-9])";

    /** DuckDB keeps only the hours of {@code UTC+5:30}. */
    private static final String MINUTES_FROM_UTC = "UTC[-+]\\d\\d?(:\\d*[1-9]|([1-9]\\d|0[1-9])\\b)";

    private static final Pattern MISREAD_ZONES = Pattern.compile(SHORT_ZONES + "|" + MINUTES_FROM_UTC);
    private static final String IS_BAD_ZONE = "system.main.regexp_matches(t::VARCHAR, '" + MISREAD_ZONES + "')";
    private static final String BAD_ZONE = "'(a zone that would be misread; use one such as Europe/London) ' || t";
    private static final String ZONE =
            "CASE WHEN " + IS_BAD_ZONE + " THEN system.main.cast_to_type(" + BAD_ZONE + ", coalesce(t, '')) ELSE t END";
    private static final String YEAR = "system.main.year(system.main.try_strptime(t, f)::DATE)";
    private static final String IS_SHORT_YEAR =
            "%1$s <= 100 AND NOT system.main.contains(t, system.main.printf('%%04d', %1$s))".formatted(YEAR);
    private static final String HAS_BAD_ZONE = "system.main.contains(CAST(f AS VARCHAR), '%Z') AND " + IS_BAD_ZONE;
    private static final String TEXT = "CASE WHEN " + HAS_BAD_ZONE + " THEN " + BAD_ZONE + " WHEN " + IS_SHORT_YEAR
            + " THEN '(no year of four digits; use %y) ' || t ELSE t END";
    /** Those without a year of four digits. A format must be constant, which a lambda inside the user's lambda is not. */
    private static final String OTHER_FORMATS = """
            system.main.regexp_extract_all(\
            system.main.chr(30) || system.main.list_aggr("as list"(f), 'string_agg', system.main.chr(31) || system.main.chr(30)) \
            || system.main.chr(31), '\\x1e((?:[^%\\x1f]|%[^YGxc])*)\\x1f', 1)""";

    /** These would go to TIMESTAMPTZ_NS, which is compared as if the run's zone were UTC. A bare NULL is ambiguous. */
    private static final String IN_MICROSECONDS = Stream.of("DATE", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS")
            .reduce(
                    "system.main.replace_type(system.main.replace_type(v, NULL, NULL::TIMETZ), NULL::TIMESTAMPTZ_NS, NULL::TIMESTAMPTZ)",
                    "system.main.replace_type(%s, NULL::%s, NULL::TIMESTAMP)"::formatted);

    public static final List<String> MACROS = List.of(
            "CREATE MACRO \"as list\"(f VARCHAR) AS [f], (f) AS f",
            parser("strptime"),
            parser("try_strptime"),
            "CREATE MACRO timezone(v) AS system.main.timezone(v), (t, v) AS system.main.timezone(" + ZONE + ", "
                    + IN_MICROSECONDS + ")",
            """
            CREATE MACRO make_timestamptz(micros) AS system.main.make_timestamptz(micros), \
            (%1$s) AS system.main.make_timestamptz(%1$s), \
            (%1$s, t) AS system.main.make_timestamptz(%1$s, %2$s)""".formatted("y, mo, d, h, mi, s", ZONE),
            // Each mention of a random n is a draw of its own, so the condition has only one.
            """
            CREATE MACRO "whole units"(n) AS \
            CASE WHEN system.main.abs(n::DOUBLE % 1) > 1e-9 \
            THEN CAST('(INTERVAL would lose its fraction; use trunc, or a smaller unit) ' || n AS DOUBLE) \
            ELSE n::DOUBLE END""");

    private TimeGuards() {}

    /** The zone of a whole run is held to the same rule. */
    public static void checkZone(String zone) {
        if (MISREAD_ZONES.matcher(zone).find()) {
            throw new Refusal(
                    "the time zone " + Sql.literal(zone) + " would be misread; use one such as Europe/London");
        }
    }

    /** DuckDB takes 27 for a year of {@code %Y}. In a list, the other formats then get their turn. */
    private static String parser(String function) {
        return """
                CREATE MACRO %1$s(t, f) AS \
                CASE WHEN system.main.len(%3$s) > 0 AND %4$s AND NOT (%5$s) \
                THEN system.main.%1$s(t, CASE WHEN system.main.len(%3$s) > 0 THEN %3$s ELSE "as list"(f) END) \
                ELSE system.main.%1$s(%2$s, f) END""".formatted(function, TEXT, OTHER_FORMATS, IS_SHORT_YEAR, HAS_BAD_ZONE);
    }

    /** The SQL with a guard in each {@code INTERVAL (n) HOUR}. The parser itself cuts that number, so no macro can step in later. */
    public static String withWholeUnits(String text) {
        Fragment sql = new Fragment(text, Lexer.tokens(text));
        List<Fragment.Edit> edits = new ArrayList<>();
        for (int open = 1; open < sql.size(); open++) {
            if (sql.at(open - 1).is("interval") && sql.at(open).is("(")) {
                int close = sql.closing(open);
                Token unit = sql.at(close + 1);
                if (unit.kind() == Token.Kind.WORD
                        && unit.name().matches(LONG_UNITS)
                        && !sql.slice(open, close + 1).text().matches("\\(-?\\d+\\)")) {
                    edits.add(new Fragment.Edit(open, open, "(\"whole units\"(("));
                    edits.add(new Fragment.Edit(close, close, ")))"));
                }
            }
        }
        return edits.isEmpty() ? text : sql.text(edits);
    }
}
