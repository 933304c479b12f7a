package reckon.sql.builtin;

import java.util.List;

/** Macros that stand in for the functions which differ from those of DuckDB 1.5 only for rare arguments. */
public final class ArgumentMacros {
    /** A DOUBLE if the part differs from row to row, as the result of 2.0 then is, and else a BIGINT. */
    private static final String PROBE = "system.main.date_part(if(part IS NULL, 'day', 'year'), DATE '2000-01-01')";

    private static final String SPLIT = "CASE WHEN t = '' AND separator = '' THEN [''] ELSE system.main.%s END";

    static final List<String> MACROS = List.of(
            """
            CREATE MACRO "released date_part"(part, x) AS system.main.replace_type(system.main.date_part(\
            CASE WHEN typeof(%1$s) = 'DOUBLE' AND system.main.lower(part::VARCHAR) IN ('epoch', 'julian', 'jd') \
            THEN system.main.cast_to_type('(a part with a fraction must be a constant) ' || part::VARCHAR, part) \
            ELSE part END, x), %1$s, NULL::BIGINT)""".formatted(PROBE),
            "CREATE MACRO \"released string_split\"(t, separator) AS " + SPLIT.formatted("string_split(t, separator)"),
            "CREATE MACRO \"released string_split_regex\"(t, separator) AS %s, (t, separator, options) AS %s"
                    .formatted(
                            SPLIT.formatted("string_split_regex(t, separator)"),
                            SPLIT.formatted("string_split_regex(t, separator, options)")),
            "CREATE MACRO \"released regexp_split_to_table\"(t, separator) AS unnest(%s)"
                    .formatted(SPLIT.formatted("string_split_regex(t, separator)")),
            """
            CREATE MACRO "released substring_grapheme"(t, place) AS system.main.substring_grapheme(t, place), \
            (t, place, n) AS system.main.substring_grapheme(t, CASE WHEN place BETWEEN -4294967296 AND -%1$s \
            THEN least(-%1$s, -1) ELSE place END, n)""".formatted("system.main.length_grapheme(t)"));

    private ArgumentMacros() {}
}
