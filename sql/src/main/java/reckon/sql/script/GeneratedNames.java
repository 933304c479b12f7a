package reckon.sql.script;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Format;
import reckon.plan.SourceSpec;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.database.BuiltIns;
import reckon.sql.database.Session;
import reckon.sql.text.Fragment;
import reckon.sql.text.Lexer;
import reckon.sql.text.MacroBody;
import reckon.sql.text.Token;
import tools.jackson.databind.JsonNode;

/**
 * DuckDB names a column without an alias after its formula, so a rewrite would rename it. An outer query can see that name,
 * as in {@code UNPIVOT}, {@code UNION BY NAME} or {@code to_json}. So it becomes an alias first. Only DuckDB can name a formula with a macro's
 * parameter or {@code *COLUMNS}, so such a column is refused if it is rewritten.
 *
 * <pre>FROM (SELECT stddev(x) FROM t)  =>  FROM (SELECT stddev(x) AS "stddev(x)" FROM t)</pre>
 */
public final class GeneratedNames {
    private static final String[] AFTER_COLUMNS =
            "from where group having window qualify using order limit offset fetch union except intersect".split(" ");
    private static final String SELECT = "SELECT ";
    private static final String[] BEFORE_TABLES = "as materialized union except intersect name )".split(" ");

    /** Each function that a rewrite calls has a space in its name. These are made of the user's macros. */
    private static final Pattern COPY_OF_A_MACRO = Pattern.compile("own .*|.* as released|.* in order \\d+");

    private final Fragment sql;
    private final Session session;

    /** DuckDB names a column with one of these after the argument of each call. */
    private final Set<String> parameters;

    /** The others are left as they are. */
    private final Predicate<Fragment> chosen;

    private final List<Fragment.Edit> edits = new ArrayList<>();

    /** The tokens of columns that DuckDB names only as it binds them. An alias in one would show in that name. */
    private final BitSet untouched = new BitSet();

    /** The first tokens of those among them whose names spell their formulas. */
    private final List<Integer> unnamed = new ArrayList<>();

    private GeneratedNames(Fragment sql, Session session, Set<String> parameters, Predicate<Fragment> chosen) {
        this.sql = sql;
        this.session = session;
        this.parameters = parameters;
        this.chosen = chosen;
    }

    /** Names all columns of a macro, and those of a statement that read a file, for which a table will stand in. */
    public static Definition beforeBinding(Definition written, Session session) {
        if (written.kind() != Definition.Kind.MACRO) {
            return written.withEdits(
                    new GeneratedNames(written.body(), session, Set.of(), GeneratedNames::mayReadFiles).aliases());
        }
        Fragment macro = Fragment.of(written.body().text());
        List<Fragment.Edit> edits = new ArrayList<>();
        for (MacroBody body : MacroBody.allIn(macro, 0)) {
            int first = firstOf(macro, body);
            inMacro(macro, body, session, _ -> true)
                    .aliases()
                    .forEach(edit -> edits.add(
                            new Fragment.Edit(first + edit.first(), first + edit.last(), edit.replacement())));
        }
        return written.withEdits(edits);
    }

    private static int firstOf(Fragment macro, MacroBody body) {
        return macro.closing(body.parameters()) + (body.isTable() ? 3 : 2);
    }

    private static GeneratedNames inMacro(Fragment macro, MacroBody body, Session session, Predicate<Fragment> chosen) {
        Set<String> parameters = macro.items(body.parameters()).stream()
                .map(parameter -> parameter.at(0).name())
                .collect(Collectors.toSet());
        int end = (int) macro.tokens().stream()
                .filter(token -> token.start() < body.end())
                .count();
        return new GeneratedNames(macro.slice(firstOf(macro, body), end), session, parameters, chosen);
    }

    public static String asAliases(Fragment sql, Session session) {
        return sql.text(new GeneratedNames(sql, session, Set.of(), _ -> true).aliases());
    }

    /** @param macros all that the statement calls, and like it after the last rewrite */
    public static void refuseLost(Definition statement, List<Definition> macros, Session session) {
        Fragment query = statement.body();
        GeneratedNames own = new GeneratedNames(query, session, Set.of(), GeneratedNames::isRewritten);
        // A rewritten statement has a list of its columns' names, which comes too late for UNION BY NAME.
        boolean isListed = !statement.columns().isEmpty()
                && !query.at(query.next(0, "name")).is("name");
        own.refuseUnnamed(column -> own.opening(column) < 0 ? isListed : own.isValue(column, false), "the statement");
        for (Definition macro : macros) {
            Fragment text = Fragment.of(macro.body().text());
            for (MacroBody body : MacroBody.allIn(text, 0)) {
                GeneratedNames names = inMacro(text, body, session, GeneratedNames::isRewritten);
                names.refuseUnnamed(
                        column -> names.isValue(column, !body.isTable()), "the macro at line " + macro.line());
            }
        }
    }

    private void refuseUnnamed(IntPredicate needsNoName, String place) {
        var _ = aliases();
        if (!unnamed.stream().allMatch(needsNoName::test)) {
            throw new Refusal("Reckon rewrites the formula of a column of " + place
                    + ", and cannot keep its name since it has a parameter or *COLUMNS; give that column an alias");
        }
    }

    private static boolean isRewritten(Fragment column) {
        return mayReadFiles(column)
                || IntStream.range(0, column.size())
                        .mapToObj(column::callAt)
                        .anyMatch(function -> function.contains(" ")
                                && (COPY_OF_A_MACRO.matcher(function).matches() || BuiltIns.givesValue(function)));
    }

    /**
     * Whether this token's query is a subquery inside a formula, whose columns' names nothing sees.
     *
     * @param isFormula whether the whole text is one
     */
    private boolean isValue(int token, boolean isFormula) {
        int bracket = opening(token);
        while (bracket > 0 && sql.at(bracket - 1).is("(")) {
            bracket--;
        }
        return bracket <= 0
                ? isFormula
                : !HidingMacros.startsTable(sql, bracket)
                        && Stream.of(BEFORE_TABLES).noneMatch(sql.at(bracket - 1)::is);
    }

    /** The bracket around this token, or -1. */
    private int opening(int token) {
        int index = token - 1;
        for (int depth = 0; index >= 0; index--) {
            depth += sql.at(index).nesting();
            if (depth > 0) {
                break;
            }
        }
        return index;
    }

    private List<Fragment.Edit> aliases() {
        for (int index = 0; index < sql.size(); index = untouched.nextClearBit(index + 1)) {
            if (sql.at(index).is("select") && givesNames(index)) {
                inSelect(index);
            } else if (sql.at(index).is("pivot") && givesNames(index)) {
                inPivot(index);
            }
        }
        return edits;
    }

    private boolean givesNames(int keyword) {
        return Stream.of("union", "except", "intersect", "all", "distinct", "as", ".")
                .noneMatch(sql.at(keyword - 1)::is);
    }

    /** What the SELECT at this token selects. */
    public static List<Fragment> columnsOf(Fragment sql, int select) {
        int first = firstColumn(sql, select);
        return sql.items(first, endOfColumns(sql, first));
    }

    private static int firstColumn(Fragment sql, int select) {
        int first = select
                + (sql.at(select + 1).is("distinct") || sql.at(select + 1).is("all") ? 2 : 1);
        return sql.at(first).is("on") ? sql.closing(first + 1) + 1 : first;
    }

    private static int endOfColumns(Fragment sql, int first) {
        int end = sql.next(first, AFTER_COLUMNS);
        while (end > first
                && (sql.at(end - 1).is("distinct")
                        || (sql.at(end - 1).is("within") && sql.at(end + 1).is("(")))) {
            end = sql.next(end + 1, AFTER_COLUMNS);
        }
        return end;
    }

    private void inSelect(int select) {
        int first = firstColumn(sql, select);
        int end = endOfColumns(sql, first);
        int window = sql.next(end, "window", "select");
        addAliases(
                first,
                end,
                sql.at(window).is("window")
                        ? sql.slice(window, sql.next(window + 1, AFTER_COLUMNS)).text()
                        : "");
    }

    /** Its aggregates show in its names only if there are several. */
    private void inPivot(int pivot) {
        boolean isStandard =
                sql.at(pivot + 1).is("(") && sql.at(sql.next(pivot + 2, "for")).is("for");
        int before = isStandard ? pivot + 1 : sql.next(sql.next(pivot + 1, "on"), "using");
        int end = isStandard ? sql.next(before + 1, "for") : sql.next(before + 1, AFTER_COLUMNS);
        if ((isStandard || sql.at(before).is("using"))
                && sql.items(before + 1, end).size() > 1) {
            addAliases(before + 1, end, "");
        }
    }

    private void addAliases(int first, int end, String windows) {
        int start = first;
        for (Fragment column : sql.items(first, end)) {
            boolean hasCallOrCast = column.tokens().stream().anyMatch(token -> token.is("(") || token.is(":"));
            try {
                if (hasCallOrCast && !column.at(column.size() - 2).is("as") && chosen.test(column)) {
                    addAlias(SELECT + column.text() + " " + windows, start, start + column.size() - 1);
                }
            } catch (Refusal _) {
                // Binding the statement has the better message.
            }
            start += column.size() + 1;
        }
    }

    private void addAlias(String query, int first, int last) {
        JsonNode formula = session.syntaxTree(query, 0).at("/statements/0/node/select_list/0");
        if (!Nodes.text(formula, "alias").isEmpty()
                || Nodes.text(formula, "class").matches("COLUMN_REF|POSITIONAL_REFERENCE")) {
            return;
        }
        if (hasOwnStar(formula) || Lexer.tokens(query).stream().map(Token::name).anyMatch(parameters::contains)) {
            untouched.set(first, last);
            if (!hasOwnStar(formula)
                    || Nodes.all(formula).stream()
                            .anyMatch(node -> Nodes.type(node).equals("OPERATOR_UNPACK"))) {
                unnamed.add(first);
            }
            return;
        }
        String spelt = session.evaluate(
                "system.main.json_deserialize_sql(system.main.json_serialize_sql(" + Sql.literal(query) + "))");
        String name = HidingMacros.asWritten(String.valueOf(spelt).substring(SELECT.length()));
        edits.add(new Fragment.Edit(last, last, sql.slice(last, last + 1).text() + " AS " + Sql.identifier(name)));
    }

    /** One outside its subqueries. */
    private static boolean hasOwnStar(JsonNode node) {
        return switch (Nodes.text(node, "class")) {
            case "STAR" -> true;
            case "SUBQUERY" -> hasOwnStar(node.path("child"));
            default -> node.valueStream().anyMatch(GeneratedNames::hasOwnStar);
        };
    }

    /** Without the parser, a file's name can be a mere text. */
    private static boolean mayReadFiles(Fragment sql) {
        return sql.tokens().stream().anyMatch(token -> token.is("from"))
                && sql.tokens().stream()
                        .anyMatch(token -> token.name().equals(SourceSpec.Table.FUNCTION)
                                || Format.readBy(token.name()).isPresent()
                                || Format.ofTableNamed(token.text()).isPresent());
    }
}
