package reckon.sql.script;

import reckon.sql.Refusal;

/** How large a pipeline may be. Past these, DuckDB's recursion or ours could overflow a worker's stack. */
public final class Limits {
    public static final int CHARACTERS = 1_000_000;
    public static final int STATEMENTS = 2_000;
    static final int BRACKET_DEPTH = 100;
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

    /** Of a statement with its macros and aliases written out, beyond its own length. Any more would pass {@link #PLAN_BYTES}. */
    static final int TERMS = 250_000;

    /** A path or an option is any constant expression, and the coordinator computes it. */
    public static final int CONSTANT_SECONDS = 30;

    private Limits() {}

    public static Refusal tooLarge(int line) {
        return new Refusal(
                line,
                "the statement grows too large when its macros and aliases are written out; compute a part of it in an earlier view");
    }
}
