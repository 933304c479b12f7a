package reckon.sql.bind;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import reckon.plan.Pipeline;
import reckon.plan.ReckonException;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.script.Definition;
import reckon.sql.text.Fragment;
import reckon.sql.text.Lexer;
import tools.jackson.databind.JsonNode;

/** Sees to it that no check passes in silence or hides another, on the engine and in the reference run alike. */
public final class Checks {

    private static final int SHOWN_CHARACTERS = 500;

    /** DuckDB passes on only an error's text, so this opens that of the {@link #verdict}. */
    private static final String MARK = "\2findings\2";

    private static final String RAISED = "Invalid Input Error: ";

    private static final Pattern BARE_LINE = Pattern.compile("(?:The check|rows: \\d+|, \\d+) at line (\\d{1,9})\\b");

    private final List<Definition> reports = new ArrayList<>();

    /** The temporary tables that hold only {@link Verdicts}. A named check reads such a table of its own name. */
    private final Set<String> ofVerdicts = new HashSet<>();

    /**
     * Whether the statement is a check whose rows are findings, which fail the run. They are, unless they hold only
     * {@link Verdicts}. It must be asked of every statement, in order.
     */
    public boolean failsOnRows(Definition statement, JsonNode plan) {
        if (statement.isNamedCheck()) {
            return !ofVerdicts.contains(statement.key());
        }
        boolean isCheck = statement.kind() == Definition.Kind.CHECK;
        boolean hasVerdicts = (isCheck || statement.warns() || statement.kind() == Definition.Kind.TEMP_TABLE)
                && ErrorCalls.anyIn(plan)
                && Verdicts.areAllOf(plan);
        if (hasVerdicts && statement.warns()) {
            throw new Refusal("the check " + statement.name() + " would warn of every row, and fail where error() is"
                    + " reached. Select the rows to warn of with WHERE, or leave WARN out");
        } else if (hasVerdicts) {
            ofVerdicts.add(statement.key());
        } else {
            ofVerdicts.remove(statement.key());
        }
        return isCheck && !hasVerdicts;
    }

    /**
     * For a check that {@link #failsOnRows}: a temporary table with one sentence about them, if there are any.
     *
     * @param callsError whether its author may have meant it to fail only there
     */
    public Definition report(Definition check, boolean callsError) {
        String advice = callsError ? ". To fail only where error() is reached, select nothing but that call" : "";
        int number = reports.size() + 1;
        String label = (check.isNamedCheck() ? check.name() + " " : "") + "at line " + check.line();
        Fragment query = onLine(check.line(), """
                SELECT %d AS "check number", concat(count(*), ' %s') AS "check count", \
                concat('The check %s found ', count(*), \
                CASE WHEN count(*) = 1 THEN ' row: ' ELSE ' rows, such as ' END, min("found row"), \
                CASE WHEN min("found row") < max("found row") THEN ' and ' || max("found row") END, '%s') AS "check report" \
                FROM (SELECT left(CAST(struct_pack(*COLUMNS(*)) AS VARCHAR), %d) AS "found row" FROM (%s)) \
                HAVING count(*) > 0""".formatted(
                        number,
                        (check.isNamedCheck() ? "in " : "") + label,
                        label,
                        advice,
                        SHOWN_CHARACTERS,
                        check.body().text()));
        reports.add(new Definition(
                Definition.Kind.TEMP_TABLE, Pipeline.FINDINGS + number, List.of(), false, query, check.line()));
        return reports.getLast();
    }

    /** The last check, which fails with all of those sentences. The counts come first, since a long error is cut. */
    public Optional<Definition> verdict() {
        String all = reports.stream()
                .map(report -> "FROM " + Sql.identifier(report.name()))
                .collect(Collectors.joining(" UNION ALL "));
        return reports.stream()
                .findFirst()
                .map(first -> new Definition(
                        Definition.Kind.CHECK,
                        "the checks",
                        List.of(),
                        false,
                        onLine(first.line(), """
                SELECT error(concat('%s', CASE WHEN count(*) > 1 THEN concat(count(*), ' checks found rows: ', \
                string_agg("check count", ', ' ORDER BY "check number"), '. ') END, \
                string_agg("check report", '. ' ORDER BY "check number"))) FROM (%s) HAVING count(*) > 0\
                """.formatted(MARK, all)),
                        first.line()));
    }

    /** The report, if the {@link #verdict} has raised this error of DuckDB's. */
    public static Optional<ReckonException> findingsIn(String error) {
        return Optional.of(error)
                .filter(text -> text.startsWith(RAISED + MARK))
                .map(text ->
                        new ReckonException(ReckonException.Kind.FINDINGS, text.substring((RAISED + MARK).length())));
    }

    /** Whether the checks' report says that the one of this name has found rows. */
    public static boolean names(String report, String check) {
        return report.contains("The check " + check + " at line ") || report.contains(" in " + check + " at line ");
    }

    /** The lines of the checks without a name that, by the report, have found rows. */
    public static List<Integer> bareLinesIn(String report) {
        return BARE_LINE
                .matcher(report)
                .results()
                .map(found -> Integer.valueOf(found.group(1)))
                .toList();
    }

    private static Fragment onLine(int line, String query) {
        String text = "\n".repeat(line - 1) + query;
        return new Fragment(text, Lexer.tokens(text));
    }
}
