package reckon.sql.builtin;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import reckon.plan.Lists;
import reckon.sql.Sql;

/** Macros that give a quantile of DECIMALs the result of DuckDB 1.5, from quantiles of their units. */
public final class QuantileMacros {
    private static final String NARROW = "regexp_matches(typeof(%s), '^DECIMAL.(\\d|1[0-8]),\\d+.%s$')";

    private static final String WIDE = "regexp_matches(typeof(%s), '^DECIMAL.(19|[23]\\d),(\\d|1[0-8])\\)%s$')";

    private static final String SCALE = "coalesce(TRY_CAST(regexp_extract(typeof(%s), ',(\\d+)', 1) AS INTEGER), 0)";

    private static final String OR_LIST = "(\\[\\])?";

    /** Each branch must bind for a value of any type. */
    private static final List<String> OF_UNITS = List.of(
            "CREATE MACRO \"released text\"(x) AS CAST(x AS VARCHAR)",
            """
            CREATE MACRO "exact units"(x) AS CASE WHEN %s THEN CAST(CAST(x AS DECIMAL(38, 18)) \
            * CAST('1' || repeat('0', %s) AS DECIMAL(19, 0))  AS DECIMAL(38, 0)) END""".formatted(NARROW.formatted("x", ""), SCALE.formatted("x")),
            """
            CREATE MACRO "rough units"(x) AS CASE WHEN %s THEN round(CAST(x AS DOUBLE) * power(10, %s)) END""".formatted(WIDE.formatted("x", ""), SCALE.formatted("x")),
            """
            CREATE MACRO "whole part"(rough) AS CASE WHEN abs(rough) < 1e12 THEN CAST(trunc(rough * (1 + 1e-15)) AS HUGEINT) END""",
            """
            CREATE MACRO "of units"(units, plain) AS \
            CAST(units AS DECIMAL(20, 0)) * CAST(CAST(power(10, -%s) AS VARCHAR) AS DECIMAL(19, 18))""".formatted(SCALE.formatted("plain")),
            """
            CREATE MACRO "released quantile"(plain, exact, rough) AS CASE \
            WHEN %s THEN cast_to_type("of units"(exact, plain), plain) \
            WHEN %s THEN coalesce(cast_to_type("of units"("whole part"(CAST(rough AS DOUBLE)), plain), plain), plain) \
            WHEN %s THEN coalesce(cast_to_type(list_transform(CAST(exact AS DECIMAL(38, 0)[]), \
            lambda v: "of units"(v, plain)), plain), plain) \
            WHEN %s THEN CASE WHEN list_max(list_transform(CAST(rough AS DOUBLE[]), lambda v: abs(v))) < 1e12 \
            THEN cast_to_type(list_transform(CAST(rough AS DOUBLE[]), lambda v: "of units"("whole part"(v), plain)), plain) \
            ELSE plain END ELSE plain END""".formatted(
                            NARROW.formatted("plain", ""),
                            WIDE.formatted("plain", ""),
                            NARROW.formatted("plain", OR_LIST),
                            WIDE.formatted("plain", OR_LIST)));

    /** What is called instead after a dot, where the start of the value is hard to tell. */
    private static final List<String> AFTER_A_DOT = List.of(
            asMacro("median", "(x)", "median(%s)"),
            asMacro("mad", "(x)", "mad(%s)"),
            asMacro("quantile_cont", "(x, q)", "quantile_cont(%s, q)"),
            asMacro("list_median", "(x)", "list_median(%s)"),
            asMacro("list_mad", "(x)", "list_mad(%s)"),
            asMacro("list_quantile_cont", "(x, q)", "list_aggr(%s, 'quantile_cont', q)"));

    static final List<String> MACROS = Lists.join(OF_UNITS, AFTER_A_DOT);

    private QuantileMacros() {}

    public static String macroFor(String function) {
        return Sql.identifier("released " + function + " of");
    }

    /** @param call writes the function's call with another value */
    public static String formula(String function, String value, UnaryOperator<String> call) {
        List<String> calls = new ArrayList<>();
        for (String units : List.of("", "\"exact units\"", "\"rough units\"")) {
            calls.add(call.apply(
                    function.startsWith("list_")
                            ? "list_transform(" + value + ", lambda element: " + units + "(element))"
                            : units + "(" + value + ")"));
        }
        if (function.endsWith("mad")) {
            // Its inner median would not be cut.
            calls.set(2, "NULL");
        }
        return "\"released quantile\"(" + String.join(", ", calls) + ")";
    }

    private static String asMacro(String function, String parameters, String call) {
        return "CREATE MACRO " + macroFor(function) + parameters + " AS " + formula(function, "x", call::formatted);
    }
}
