package reckon.sql.bind;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Lists;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Types;
import reckon.sql.cast.CutConstants;
import reckon.sql.dialect.Clock;
import reckon.sql.script.Definition;
import reckon.sql.script.Fragment;
import reckon.sql.script.Limits;
import reckon.sql.script.Token;
import tools.jackson.databind.JsonNode;

/** Keeps a pipeline a function of its input, its variables and its admission. */
public final class Restrictions {
    /** Their results differ from row to row. */
    public static final Set<String> CHOICES = Set.of("random", "uuid", "uuidv4", "uuidv7", "gen_random_uuid");

    private static final Set<String> TABLE_FUNCTIONS =
            Set.of("seq_scan", "range", "generate_series", "unnest", "repeat", "repeat_row", "json_each", "json_tree");
    /** These act while they are bound, or leave no trace in the plan. */
    private static final Pattern REFUSED_AS_WRITTEN = Pattern.compile(
            "read_(n?d?json.*|text|blob|duckdb|single_.*|xlsx)|parquet_(.*metadata|schema|bloom_probe)|sniff_csv"
                    + "|current_setting|getenv|query|json_execute_serialized_sql|json_serialize_plan"
                    + "|(en|dis)able_(logging|profiling)|arrow_scan.*|.*_external_resource(_type)?");

    private static final Pattern ENVIRONMENT = Pattern.compile(
            "current_(connection_id|query|query_id|transaction_id)|txid_current|(next|curr|set)val|setseed|sleep_ms"
                    + "|alias|stats|vector_type|write_log");

    private static final Pattern SORTING = Pattern.compile("(arg_?)?(min|max)(_by|_null|_nulls_last)?|least|greatest"
            + "|median|quantile.*|(list|array)_((reverse_)?sort|grade_up|aggr(egate)?)|grade_up|aggregate");

    private Restrictions() {}

    public static void checkText(Fragment text, Map<String, String> variables) {
        for (int index = 0; index < text.size(); index++) {
            CutConstants.checkInterval(text, index);
            String function = text.callAt(index);
            int line = text.at(index).line();
            if (REFUSED_AS_WRITTEN.matcher(function).matches()
                    && !(function.equals("query") && hasColumnList(text, index))) {
                throw new Refusal(line, refused(function));
            }
            if (function.equals("getvariable")) {
                Token name = text.at(index + 2);
                if (name.kind() != Token.Kind.STRING || !text.at(index + 3).is(")")) {
                    throw new Refusal(line, "getvariable takes a plain name in quotes, as in getvariable('day')");
                }
                if (variable(variables, name.text()).isEmpty()) {
                    throw new Refusal(
                            line, "the variable " + name.text() + " is not set; give --set " + name.text() + "=...");
                }
            }
        }
    }

    /** Whether the name stands where only a CTE's or an alias can. */
    public static boolean hasColumnList(Fragment text, int name) {
        int after = text.closing(name + 1) + 1;
        Token before = text.at(name - 1);
        Token body = text.at(after + 1);
        return before.is("as")
                || (before.is(")") && !endsDistinctOn(text, name - 1))
                || before.kind() == Token.Kind.STRING
                || before.is("with")
                || (before.is("recursive") && text.at(name - 2).is("with"))
                || (text.at(after).is("as") && (body.is("(") || body.is("not")))
                || (body.is("materialized")
                        && text.at(after + 2).is("(")
                        && Stream.of("select", "from", "with").anyMatch(text.at(after + 3)::is));
    }

    private static boolean endsDistinctOn(Fragment text, int close) {
        return IntStream.range(0, close)
                .anyMatch(
                        at -> text.at(at).is("distinct") && text.at(at + 1).is("on") && text.closing(at + 2) == close);
    }

    /** The variables under each spelling that the statements use, since DuckDB ignores the case only of ASCII letters. */
    public static Map<String, String> asSpelled(Map<String, String> variables, List<Definition> definitions) {
        Map<String, String> spelled = new TreeMap<>();
        for (Fragment text : Lists.map(definitions, Definition::body)) {
            IntStream.range(0, text.size())
                    .filter(index -> text.callAt(index).equals("getvariable"))
                    .mapToObj(index -> text.at(index + 2).text())
                    .forEach(name -> variable(variables, name).ifPresent(value -> spelled.put(name, value)));
        }
        return spelled;
    }

    public static Optional<String> variable(Map<String, String> variables, String name) {
        String key = name.toLowerCase(Locale.ROOT);
        var values = variables.entrySet().stream()
                .filter(variable -> variable.getKey().toLowerCase(Locale.ROOT).equals(key))
                .map(Map.Entry::getValue)
                .toList();
        if (values.size() > 1) {
            throw new Refusal("the variable " + name + " is set twice; its name is not case-sensitive");
        }
        return values.stream().findFirst();
    }

    static void checkPlan(JsonNode plan) {
        CutConstants.check(plan);
        for (JsonNode node : Nodes.all(plan)) {
            if (Nodes.type(node).equals("LOGICAL_POSITIONAL_JOIN")) {
                throw new Refusal("POSITIONAL JOIN is not supported: rows have no position; join on row_number()");
            }

            String function = Nodes.function(node);
            if (sortedIn(node, function).anyMatch(Restrictions::hasIntervalInMap)) {
                throw new Refusal("DuckDB sorts the intervals in a MAP wrongly, with 25 hours before 1 day;"
                        + " sort by map_entries(...) of it instead");
            }
            if (function.equals("bitstring_agg")
                    && node.path("children").size() == 1
                    && node.path("function_data").path("min").path("is_null").asBoolean(true)) {
                throw new Refusal(
                        "bitstring_agg needs its bounds, as in bitstring_agg(i, 0, 999): DuckDB would take them from whatever it knows of the files");
            }
            if (Nodes.type(node).equals("LOGICAL_GET")
                    ? !TABLE_FUNCTIONS.contains(function)
                    : !function.isEmpty() && ENVIRONMENT.matcher(function).matches()) {
                throw new Refusal(refused(function));
            }
        }
    }

    private static Stream<JsonNode> sortedIn(JsonNode node, String function) {
        if (node.has("null_order")) {
            return Stream.of(node.path("expression"));
        }
        return sorts(function)
                ? node.path("children").valueStream()
                : node.path("partitions").valueStream();
    }

    static boolean sorts(String function) {
        return !function.isEmpty() && SORTING.matcher(function).matches();
    }

    private static boolean hasIntervalInMap(JsonNode expression) {
        return Nodes.all(Types.declared(expression)).stream()
                .filter(type -> Nodes.text(type, "id").equals("MAP"))
                .flatMap(map -> Nodes.all(map).stream())
                .anyMatch(type -> Nodes.text(type, "id").equals("INTERVAL"));
    }

    /** An argument of read_parquet or read_csv is evaluated before any row exists. */
    public static void checkArgument(JsonNode plan) {
        checkPlan(plan);
        for (JsonNode node : Nodes.all(plan)) {
            String function = Nodes.function(node);
            if (function.equals("seq_scan")) {
                throw new Refusal("it reads a table");
            }
            if (CHOICES.contains(function) || Clock.isRead(node)) {
                throw new Refusal("it calls " + function + "; pass the value with --set");
            }
        }
    }

    /** In the pipeline's terms, where DuckDB's message speaks of its own settings or internals. */
    static Refusal explain(Refusal refusal, String query) {
        String cause = String.valueOf(refusal.getMessage());
        if (cause.contains("statement of type MULTI")) {
            return new Refusal("PIVOT needs its values listed, as in ON kind IN ('a', 'b'), because a table's columns"
                    + " must be known before the run");
        }
        if (cause.startsWith("Max expression depth")) {
            Fragment sql = Fragment.of(query);
            long ctes = IntStream.range(0, sql.size())
                    .filter(index -> sql.at(index).is("as") && sql.at(index + 1).is("("))
                    .count();
            return ctes > Limits.CTES
                    ? new Refusal("the statement has more than " + Limits.CTES + " CTEs; make some of them views")
                    : tooDeep();
        }
        return cause.startsWith("Cannot access file")
                ? new Refusal(
                        refused(cause.split(" - ", 2)[0].replace("Cannot access file", "reading") + " in this way"))
                : refusal;
    }

    public static Refusal tooDeep() {
        return new Refusal("an expression is nested more than " + Limits.EXPRESSION_DEPTH
                + " deep; compute a part of it in an earlier view");
    }

    private static String refused(String function) {
        return function + " is not supported: a pipeline sees only its variables and the run's input,"
                + " through read_parquet and read_csv";
    }
}
