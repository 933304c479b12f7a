package reckon.sql.bind;

import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.plan.Format;
import reckon.sql.Limits;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.cast.CutConstants;
import reckon.sql.database.Types;
import reckon.sql.lower.Clock;
import reckon.sql.lower.ZonedTimes;
import reckon.sql.script.Variables;
import reckon.sql.text.Calls;
import reckon.sql.text.Fragment;
import reckon.sql.text.Token;
import tools.jackson.databind.JsonNode;

/** Keeps a pipeline a function of its input, its variables and its admission. */
public final class Restrictions {

    private static final Set<String> TABLE_FUNCTIONS =
            Set.of("seq_scan", "range", "generate_series", "unnest", "repeat", "repeat_row", "json_each", "json_tree");
    /** These act while they are bound, or leave no trace in the plan. */
    private static final Pattern REFUSED_AS_WRITTEN = Pattern.compile(
            "read_(n?d?json.*|text|blob|duckdb|single_.*|xlsx)|parquet_(.*metadata|schema|bloom_probe)|sniff_csv"
                    + "|current_setting|txid_current|getenv|query|json_execute_serialized_sql|json_serialize_plan"
                    + "|(en|dis)able_(logging|profiling)|arrow_scan.*|.*_external_resource(_type)?");

    private static final Pattern ENVIRONMENT =
            Pattern.compile("current_(connection_id|query|query_id|transaction_id)|(next|curr|set)val|setseed|sleep_ms"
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
                    && Format.readBy(function).isEmpty()
                    && !(function.equals("query") && Calls.hasColumnList(text, index))) {
                throw new Refusal(line, refused(function));
            }
            if (function.equals("getvariable")) {
                Token name = text.at(index + 2);
                if (name.kind() != Token.Kind.STRING || !text.at(index + 3).is(")")) {
                    throw new Refusal(line, "getvariable takes a plain name in quotes, as in getvariable('day')");
                }
                if (Variables.variable(variables, name.text()).isEmpty()) {
                    throw new Refusal(
                            line, "the variable " + name.text() + " is not set; give --set " + name.text() + "=...");
                }
            }
        }
    }

    static void checkPlan(JsonNode plan) {
        CutConstants.check(plan);
        for (JsonNode node : Nodes.all(plan)) {
            if (Nodes.type(node).equals("LOGICAL_POSITIONAL_JOIN")) {
                throw new Refusal("POSITIONAL JOIN is not supported: rows have no position; join on row_number()");
            }

            ZonedTimes.refuseShift(node);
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
            if (Calls.CHOICES.contains(function) || Clock.isRead(node)) {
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
                    : Limits.tooDeep();
        }
        return cause.startsWith("Cannot access file")
                ? new Refusal(
                        refused(cause.split(" - ", 2)[0].replace("Cannot access file", "reading") + " in this way"))
                : refusal;
    }

    private static String refused(String function) {
        return function + " is not supported: a pipeline sees only its variables and the run's input,"
                + " through read_parquet, read_csv, read_json and read_avro";
    }
}
