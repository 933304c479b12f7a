package reckon.sql.script;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.database.BuiltIns;
import reckon.sql.text.Calls;
import reckon.sql.text.Fragment;
import reckon.sql.text.MacroBody;
import reckon.sql.text.Token;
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

    /** Those that can have commas. */
    private static final List<String> CLAUSES = List.of("select", "from", "by", "values", "pivot", "unpivot");

    private static final String PREFIX = "own ";

    private static final Pattern RENAMED_CALL = Pattern.compile("\"" + PREFIX + "(\\w+)\"\\(");

    /** Functions of tables and of values have their own names, so that {@code range} is one of each. */
    private record Hidden(String name, boolean givesTable) {
        static Hidden by(Definition macro) {
            return new Hidden(macro.key(), isTable(macro));
        }
    }

    private HidingMacros() {}

    public static List<Definition> renamed(List<Definition> pipeline) {
        Set<Hidden> hidden = new HashSet<>();
        List<Definition> result = new ArrayList<>();
        for (Definition written : pipeline) {
            Definition statement = written.withEdits(calls(written, hidden));
            if (written.kind() == Definition.Kind.MACRO && hidesFunction(written)) {
                if (hidden.add(Hidden.by(written))) {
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
            if (bindsLate && !calls(statement, Set.of(Hidden.by(macro))).isEmpty()) {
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

    private static List<Fragment.Edit> calls(Definition statement, Set<Hidden> hidden) {
        Fragment sql = statement.body();
        List<Fragment.Edit> edits = new ArrayList<>();
        for (int call = 0; call < sql.size(); call++) {
            if (isHidden(sql, call, hidden)
                    && !replacesColumns(sql, call)
                    && !isOfSystem(sql, call)
                    && !callsAnother(sql, call)
                    && (opensFormula(statement, call) || !isAlias(sql, call))) {
                requireCommas(sql, call);
                edits.add(new Fragment.Edit(call, call, Sql.identifier(PREFIX + sql.callAt(call))));
            }
        }
        return edits;
    }

    /** To DuckDB these are {@code count_star}, {@code ltrim} and {@code rtrim}. */
    private static boolean callsAnother(Fragment sql, int call) {
        Token first = sql.at(call + 2);
        return switch (sql.callAt(call)) {
            case "count" -> first.is("*") || (first.is(")") && !sql.at(call - 1).is("."));
            case "trim" -> first.is("leading") || first.is("trailing");
            default -> false;
        };
    }

    /** Only a function's own name can be followed by keywords. */
    private static void requireCommas(Fragment sql, int call) {
        String[] keywords = switch (sql.callAt(call)) {
            case "position" -> new String[] {"in"};
            case "trim", "substring", "overlay" -> new String[] {"both", "from", "for"};
            default -> new String[] {};
        };
        int keyword = sql.next(call + 2, keywords);
        if (sql.items(call + 1).size() == 1
                && keyword < sql.closing(call + 1)
                && !sql.at(keyword - 1).is("distinct")) {
            throw new Refusal(
                    sql.at(call).line(),
                    "the macro " + sql.callAt(call) + " hides the function that takes "
                            + sql.at(keyword).text() + "; call it with commas, or give the macro another name");
        }
    }

    private static boolean isTable(Definition macro) {
        return macro.body().at(macro.body().closing(0) + 2).is("table");
    }

    private static boolean isHidden(Fragment sql, int call, Set<Hidden> hidden) {
        String name = sql.callAt(call);
        if (!hidden.contains(new Hidden(name, true)) && !hidden.contains(new Hidden(name, false))) {
            return false;
        }
        boolean givesTable = BuiltIns.givesTable(name) && (!BuiltIns.givesValue(name) || startsTable(sql, call));
        return hidden.contains(new Hidden(name, givesTable));
    }

    /** Whether what looks like a call of a scalar function is that of a table macro, or a table's alias with its columns. */
    public static boolean namesTable(Fragment sql, int call) {
        return isAlias(sql, call) || startsTable(sql, call);
    }

    private static boolean isAlias(Fragment sql, int name) {
        Token before = sql.at(name - 1);
        return Calls.hasColumnList(sql, name)
                || (!before.name().isEmpty()
                        && startsTable(sql, name - 1)
                        && (before.kind() == Token.Kind.QUOTED_NAME || !BuiltIns.isKeyword(before.name())));
    }

    static boolean startsTable(Fragment sql, int first) {
        int before = sql.startOfName(first) - 1;
        if (sql.at(before).is("(")) {
            return !sql.callAt(before - 1).endsWith("pivot") && startsTable(sql, before);
        }
        if (sql.at(before).is(",")) {
            return opensTables(sql, clauseOf(sql, before));
        }
        return opensTables(sql, before)
                || Stream.of("join", "lateral", "pivot", "unpivot").anyMatch(sql.at(before)::is);
    }

    private static boolean opensTables(Fragment sql, int keyword) {
        return sql.at(keyword).is("from")
                && !sql.at(keyword - 1).is("distinct")
                && !sql.callAt(clauseOf(sql, keyword) - 1).matches("extract|substring|trim|overlay");
    }

    /** The keyword or bracket that opens the clause of this token. */
    private static int clauseOf(Fragment sql, int token) {
        int index = token - 1;
        for (int depth = 0; index >= 0; index--) {
            depth += sql.at(index).nesting();
            boolean isKeyword = CLAUSES.stream().anyMatch(sql.at(index)::is)
                    && Stream.of("distinct", "as", ".").noneMatch(sql.at(index - 1)::is);
            if (depth > 0 || (depth == 0 && isKeyword)) {
                break;
            }
        }
        return index;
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
