package reckon.sql.bind;

import reckon.sql.script.Definition;
import reckon.sql.script.Fragment;
import reckon.sql.script.Lexer;

/** Sees to it that no check passes in silence, on the engine and in the reference run alike. */
public final class Checks {
    /** Every database has this, since DuckDB's own function does nothing when its message is NULL. */
    public static final String ERROR =
            "CREATE MACRO error(message) AS system.main.error(coalesce(CAST(message AS VARCHAR),"
                    + " 'error() was called with a message that is NULL; build it with concat, since || gives NULL if a part is'))";

    private static final int SHOWN_CHARACTERS = 1_000;

    private Checks() {}

    /**
     * For a check whose rows are {@link Findings}.
     *
     * @param callsError whether its author may have meant it to fail only there
     */
    public static Definition failingOnRows(Definition check, boolean callsError) {
        String advice = callsError ? ". To fail only where error() is reached, select nothing but that call" : "";
        return Definition.check(onLine(check.line(), """
                SELECT error(concat('The check at line %d found ', count(*), \
                CASE WHEN count(*) = 1 THEN ' row: ' ELSE ' rows, such as ' END, min("found row"), '%s')) \
                FROM (SELECT left(CAST(struct_pack(*COLUMNS(*)) AS VARCHAR), %d) AS "found row" FROM (%s)) \
                HAVING count(*) > 0""".formatted(
                        check.line(), advice, SHOWN_CHARACTERS, check.body().text())));
    }

    private static Fragment onLine(int line, String query) {
        String text = "\n".repeat(line - 1) + query;
        return new Fragment(text, Lexer.tokens(text));
    }
}
