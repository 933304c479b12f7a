package reckon.sql;

import java.util.regex.Pattern;
import reckon.plan.ReckonException;

/** How large a pipeline may be. Past these, DuckDB's recursion or ours could overflow a worker's stack. */
public final class Limits {
    public static final int CHARACTERS = 1_000_000;
    public static final int STATEMENTS = 2_000;
    public static final int BRACKET_DEPTH = 100;
    public static final int EXPRESSION_DEPTH = 200;
    public static final int OPERATOR_DEPTH = 200;
    public static final int CTES = 1_000;

    /** Each is planned as an aggregation of its own. A CUBE of ten columns has so many. */
    public static final int GROUPING_SETS = 1_024;

    /** DuckDB counts each CTE of a statement as a level of its expressions. */
    public static final int DUCKDB_DEPTH = CTES + EXPRESSION_DEPTH + BRACKET_DEPTH;

    /** Of DuckDB's description of a statement, which doubles with each macro or alias that uses the last one twice. */
    public static final long PLAN_BYTES = 32L << 20;

    public static final long PLAN_BYTES_PER_CHARACTER = 500;

    /** That the optimiser would add to a statement. */
    public static final int COPIED_TERMS = 250_000;

    /** By how much the process that binds a pipeline may grow for one statement. */
    public static final long BINDING_BYTES = 3L << 30;

    public static final long BINDING_BYTES_PER_CHARACTER = 4_096;

    /** Of that process's processor time, for each statement. A long pipeline gets more of both. */
    public static final int BINDING_SECONDS = 30;

    public static final int CHARACTERS_PER_BINDING_SECOND = 1_000;

    /** Of a bound pipeline as it is sent. Planning it takes a multiple. */
    public static final long BOUND_BYTES = 128L << 20;

    public static final long BOUND_BYTES_PER_CHARACTER = 100;

    /** A path or an option is any constant expression, and the coordinator computes it. */
    public static final int CONSTANT_SECONDS = 30;

    /** Is in each refusal for what binding takes. */
    private static final Pattern EXCESS =
            Pattern.compile("grows too large when its macros|computing a constant takes more than \\d+ s");

    private Limits() {}

    public static boolean areExceededBy(ReckonException refusal) {
        return EXCESS.matcher(refusal.getMessage()).find();
    }

    public static Refusal tooLarge(int line) {
        return new Refusal(
                line,
                "the statement grows too large when its macros and aliases are written out; compute a part of it in an earlier view");
    }

    public static Refusal tooDeep() {
        return new Refusal("an expression is nested more than " + EXPRESSION_DEPTH
                + " deep; compute a part of it in an earlier view");
    }
}
