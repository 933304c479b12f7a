package reckon.sql.builtin;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import reckon.plan.Type;
import reckon.sql.Sql;

/**
 * The texts that a cast to a date, time or interval reads to their end. DuckDB skips a word after the seconds, such as PM
 * or a zone, drops an offset, and takes 04/01/27 for the year 4. Any other text gets a prefix on which DuckDB's own cast
 * fails, so that CAST, TRY_CAST and TRY each do what they always do. The patterns let through much that DuckDB refuses.
 */
public enum WholeText {
    DATE("{word}|{date}([T\\s]+{time}({utc}|{offset}|\\s+([a-z]+(/[-+\\w]+)+|[CEMW]ET))?)?", "####-??-??"),
    TIME("({date}[T\\s]+)?{time}{utc}?", "??:??:##"),
    TIMETZ("({date}[T\\s]+)?{time}({utc}|{offset})?", "??:??:##+##"),
    TIMESTAMP("{word}|{date}([T\\s]+{time}{utc}?)?", "####-??-?????:??:##"),
    /** A short name stands for several zones: DuckDB takes BST for Bangladesh. It drops the minutes of UTC+5:30. */
    TIMESTAMPTZ(
            "{word}|{date}([^U]*[^a-z\\s]|.*UTC[-+]\\d\\d?(:?00)?|"
                    + ".*\\d\\s*(Z|UTC|GMT|[CEMW]ET|UCT|[HJ]ST|[CE]AT|PRC|RO[CK]|GB|NZ|Cuba|Iran|(GB-)?Eire|Zulu|W-SU|NZ-CHAT)"
                    + "|.*/.*|.*[a-z]{5}|.*[a-z]\\d[a-z]{3})?",
            "####-*#"),
    /** DuckDB 2.0 takes a number without a unit for seconds. */
    INTERVAL("[^:]*([a-z]|{time})", "??:??:##");

    /** For SQL that runs as the user wrote it, where the operand can be of any type. Every database has it. */
    public static final String MACRO = """
            CREATE MACRO "whole text"(x, pattern, complaint) AS \
            CASE WHEN typeof(x) IN ('VARCHAR', 'JSON') AND NOT regexp_full_match(trim(CAST(x AS VARCHAR), '"'), pattern) \
            THEN cast_to_type(CAST(to_json(complaint || CAST(x AS VARCHAR)) AS VARCHAR), coalesce(x, '')) ELSE x END""";

    public static final String COMPLAINT = "(not wholly of the type ";

    private final String pattern;
    private final Pattern compiled;
    private final String usualForm;

    /** @param usualForm for GLOB, with # for a digit; it takes a third of the pattern's time */
    WholeText(String forms, String usualForm) {
        this.pattern = "(?is)\\s*("
                + forms.replace("{word}", "-?[a-z]+")
                        .replace("{date}", "-?\\d{4,}[-/\\\\ ]\\d+[-/\\\\ ]\\d+( \\(BC\\))?")
                        .replace("{time}", "\\d+:\\d+(:\\d*(\\.\\d*)?)?")
                        .replace("{utc}", "(\\s*(Z|UTC|GMT|[-+]00(:?00)*))")
                        .replace("{offset}", "\\s*[-+]\\d+(:\\d+)*")
                + ")\\s*";
        this.compiled = Pattern.compile(pattern);
        this.usualForm = usualForm.replace("#", "[0-9]");
    }

    /** @param typeName as DuckDB prints it */
    public static Optional<WholeText> of(String typeName) {
        return Optional.ofNullable(
                switch (typeName.toUpperCase(Locale.ROOT)) {
                    case "DATE" -> DATE;
                    case "TIME", "TIME_NS" -> TIME;
                    case "TIMETZ", "TIME_TZ", "TIME WITH TIME ZONE" -> TIMETZ;
                    case "TIMESTAMP", "DATETIME", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_US", "TIMESTAMP_NS" ->
                        TIMESTAMP;
                    case "TIMESTAMPTZ",
                            "TIMESTAMP_TZ",
                            "TIMESTAMPTZ_NS",
                            "TIMESTAMP_TZ_NS",
                            "TIMESTAMP WITH TIME ZONE" -> TIMESTAMPTZ;
                    case "INTERVAL" -> INTERVAL;
                    default -> null;
                });
    }

    public static Optional<WholeText> of(Type type) {
        return of(type.kind().name());
    }

    public String pattern() {
        return pattern;
    }

    public boolean matches(String text) {
        return compiled.matcher(text).matches();
    }

    public String complaint() {
        return COMPLAINT + name() + "; use "
                + (this == INTERVAL
                        ? "a unit or "
                        : this == TIMESTAMPTZ ? "a zone such as Europe/London or " : "strptime, TIMESTAMPTZ or ")
                + "a part of it) ";
    }

    /** @param text a VARCHAR that is cheap to repeat */
    public String guard(String text) {
        String usual = Sql.literal(usualForm) + (this == TIMESTAMPTZ ? " AND NOT contains(" + text + ", 'UTC')" : "");
        return "CASE WHEN %1$s GLOB %2$s THEN %1$s WHEN regexp_full_match(%1$s, %3$s) THEN %1$s ELSE %4$s || %1$s END"
                .formatted(text, usual, Sql.literal(pattern), Sql.literal(complaint()));
    }

    /** What follows the operand in a call of {@link #MACRO}. */
    public String macroArguments() {
        return ", " + Sql.literal(pattern) + ", " + Sql.literal(complaint()) + ")";
    }
}
