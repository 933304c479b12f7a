package reckon.sql.script;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.bind.Restrictions;
import reckon.sql.dialect.BuiltIns;
import tools.jackson.databind.JsonNode;

/**
 * Renames each macro that has a built-in function's name, with the calls that the user wrote after it. DuckDB would
 * otherwise also expand it in the SQL that Reckon writes, such as the check of an index, and in Reckon's own macros.
 *
 * <pre>CREATE MACRO lower(x) AS ...; SELECT lower(a)  =>  CREATE MACRO "own lower"(x) AS ...; SELECT "own lower"(a)</pre>
 */
public final class HidingMacros {
    /** Reckon finds their calls by name. */
    private static final Set<String> RESERVED =
            Set.of("next_number", "getvariable", "hash", "read_parquet", "read_csv", "read_csv_auto");

    private static final String PREFIX = "own ";

    private static final Pattern RENAMED_CALL = Pattern.compile("\"" + PREFIX + "(\\w+)\"\\(");

    private HidingMacros() {}

    public static List<Definition> renamed(List<Definition> pipeline) {
        Map<String, Definition> hidden = new HashMap<>();
        List<Definition> result = new ArrayList<>();
        for (Definition written : pipeline) {
            Definition statement = written.withEdits(calls(written, hidden));
            if (written.kind() == Definition.Kind.MACRO && hidesFunction(written)) {
                if (hidden.put(written.key(), written) == null) {
                    refuseEarlierCalls(written, result);
                }
                statement = statement.renamed(
                        PREFIX + written.key(), statement.body().text());
            }
            result.add(statement);
        }
        return result;
    }

    /** The statement, with a column list if DuckDB would name a column after a renamed call. */
    public static Definition withWrittenNames(Definition statement, JsonNode plan) {
        boolean showsOne = Nodes.list(plan, "expressions").stream()
                .anyMatch(column ->
                        RENAMED_CALL.matcher(Nodes.text(column, "alias")).find());
        return showsOne ? statement.with(plan, statement.body().text()) : statement;
    }

    /** The name that DuckDB would give the column if no macro had been renamed. */
    static String asWritten(String column) {
        return RENAMED_CALL.matcher(column).replaceAll(call -> BuiltIns.isKeyword(call.group(1)) ? "\"$1\"(" : "$1(");
    }

    /** SQL of Reckon's that is put into the user's text, with each call's function named in full. */
    public static String beyondReach(String text) {
        Fragment sql = Fragment.of(text);
        return sql.text(IntStream.range(0, sql.size())
                .filter(call -> BuiltIns.givesValue(sql.callAt(call)))
                .mapToObj(call -> new Fragment.Edit(call, call, "system.main." + sql.callAt(call)))
                .toList());
    }

    /** DuckDB binds a view or macro anew for each reader, so that its call would mean both functions. */
    private static void refuseEarlierCalls(Definition macro, List<Definition> earlier) {
        for (Definition statement : earlier) {
            boolean bindsLate = statement.kind() == Definition.Kind.MACRO || statement.kind() == Definition.Kind.VIEW;
            if (bindsLate && !calls(statement, Map.of(macro.key(), macro)).isEmpty()) {
                throw new Refusal(
                        macro.line(),
                        "the macro " + macro.name() + " hides a function that line " + statement.line()
                                + " calls; define it before that line, or give it another name");
            }
        }
    }

    private static boolean hidesFunction(Definition macro) {
        boolean hides = isTable(macro) ? BuiltIns.givesTable(macro.key()) : BuiltIns.givesValue(macro.key());
        boolean isOperator = hides && !macro.key().matches("\\w+");
        if (isOperator || RESERVED.contains(macro.key())) {
            throw new Refusal(macro.line(), macro.name() + " is built in, and cannot be defined again");
        }
        return hides;
    }

    private static List<Fragment.Edit> calls(Definition statement, Map<String, Definition> hidden) {
        Fragment sql = statement.body();
        List<Fragment.Edit> edits = new ArrayList<>();
        for (int call = 0; call < sql.size(); call++) {
            Definition macro = hidden.get(sql.callAt(call));
            if (macro != null
                    && (isTable(macro) || !readsTable(sql, call))
                    && !replacesColumns(sql, call)
                    && !isOfSystem(sql, call)
                    && (opensFormula(statement, call) || !Restrictions.hasColumnList(sql, call))) {
                edits.add(new Fragment.Edit(call, call, Sql.identifier(PREFIX + sql.callAt(call))));
            }
        }
        return edits;
    }

    private static boolean isTable(Definition macro) {
        return macro.body().at(macro.body().closing(0) + 2).is("table");
    }

    /** As in {@code FROM range(3)}, which no scalar macro hides. */
    private static boolean readsTable(Fragment sql, int name) {
        return BuiltIns.givesTable(sql.callAt(name))
                && Stream.of("from", "join", "lateral").anyMatch(sql.at(name - 1)::is)
                && !sql.at(name - 2).is("distinct");
    }

    /** As in {@code * REPLACE (2 AS v)}. */
    private static boolean replacesColumns(Fragment sql, int name) {
        return sql.at(name).is("replace") && sql.at(sql.next(name + 2, "as")).is("as");
    }

    /** The one place where a call can follow {@code AS}. */
    private static boolean opensFormula(Definition statement, int name) {
        Fragment sql = statement.body();
        return statement.kind() == Definition.Kind.MACRO
                && MacroBody.allIn(sql, 0).stream()
                        .anyMatch(body -> body.start() == sql.at(name - 1).end());
    }

    private static boolean isOfSystem(Fragment sql, int name) {
        String before = sql.at(name - 1).is(".") ? sql.at(name - 2).name() : "";
        return before.equals("system") || (before.equals("main") && isOfSystem(sql, name - 2));
    }
}
