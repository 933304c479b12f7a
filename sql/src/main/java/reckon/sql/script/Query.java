package reckon.sql.script;

import java.util.List;
import reckon.sql.Refusal;

/**
 * Writes a SELECT as a pipeline. A table's files have no order and change some types, so its one table has each row's
 * place, then the types of its values, and then the values as text.
 */
public final class Query {
    public static final String TABLE = "query_result";

    /** How many columns come before the values. */
    public static final int OWN_COLUMNS = 2;

    private static final String ROWS = "\"the query\"";

    private static final String RESULT = """
            CREATE TABLE %s AS SELECT row_number() OVER () AS "place in the query", \
            list_value(UNPACK(typeof(COLUMNS(*)))) AS "types of the query", CAST(COLUMNS(*) AS VARCHAR) FROM %s\
            """.formatted(TABLE, ROWS);

    private Query() {}

    /**
     * Each statement keeps its line.
     *
     * @param file its name in a refusal
     */
    public static String asPipeline(String file, String sql) {
        try {
            List<Definition> statements = Script.parse(sql);
            requireOneSelect(statements);
            Definition select = statements.getLast();
            return "%sCREATE TEMP TABLE %s AS %s; %s"
                    .formatted(
                            sql.substring(0, select.place()),
                            ROWS,
                            sql.substring(
                                    select.place(),
                                    select.body().tokens().getLast().end()),
                            HidingMacros.beyondReach(RESULT));
        } catch (Refusal refusal) {
            throw refusal.in(file, 1);
        }
    }

    private static void requireOneSelect(List<Definition> statements) {
        String form =
                "a query is one SELECT, after any CREATE VIEW, CREATE TEMP TABLE and CREATE MACRO. Try a pipeline with `reckon run --dry-run`.";
        if (statements.isEmpty()) {
            throw new Refusal(form);
        }
        for (int i = 0; i < statements.size(); i++) {
            Definition statement = statements.get(i);
            boolean isLast = i == statements.size() - 1;
            boolean fits = switch (statement.kind()) {
                case VIEW, TEMP_TABLE, MACRO -> !isLast;
                case CHECK -> isLast && !statement.isNamedCheck();
                case TABLE, INDEX -> false;
            };
            if (!fits) {
                throw new Refusal(statement.line(), form);
            }
            if (Definition.mentionedIn(List.of(statement)).contains("next_number")) {
                throw new Refusal(
                        statement.line(), "a query draws no numbers. Try next_number with `reckon run --dry-run`.");
            }
        }
    }
}
