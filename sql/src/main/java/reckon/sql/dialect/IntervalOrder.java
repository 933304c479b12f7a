package reckon.sql.dialect;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.database.Session;
import reckon.sql.database.Types;
import reckon.sql.script.HidingMacros;
import reckon.sql.text.Fragment;
import tools.jackson.databind.JsonNode;

/**
 * Some functions of DuckDB compare intervals by months, then days, then the time, so that 72 hours are less than a day.
 * Their kin, which take the whole length, stand in for them. The others have none, and are refused.
 *
 * <pre>
 * least(a, b)  =>  list_min(list_value(a, b))
 * max(x, n)    =>  arg_max(x, x, n)
 * </pre>
 *
 * @param isMacro whether the pipeline has a macro of this name
 */
record IntervalOrder(Session session, Predicate<String> isMacro) implements Mend {
    private static final Set<String> SCALARS = Set.of(
            "least",
            "greatest",
            "list_distinct",
            "array_distinct",
            "list_unique",
            "array_unique",
            "list_intersect",
            "array_intersect");

    /** These are right for a plain interval. */
    private static final Set<String> QUANTILES = Set.of("median", "quantile", "quantile_disc");

    private static final Set<String> LOOKUPS = Set.of("map_extract", "map_extract_value", "element_at", "map_contains");

    private static final Set<String> OF_LISTS =
            Set.of("list_aggr", "list_aggregate", "array_aggr", "array_aggregate", "aggregate");

    @Override
    public boolean isFaulty(JsonNode node) {
        String function = Nodes.function(node);
        if (function.equals("min") || function.equals("max")) {
            return node.path("children").size() == 2 && depthOfInterval(node, 0) == 0;
        }
        if (OF_LISTS.contains(function)) {
            return depthOfInterval(node, 0) > 1
                    && Nodes.all(Nodes.child(node, 1)).stream()
                            .anyMatch(name ->
                                    QUANTILES.contains(Nodes.text(name, "value").toLowerCase(Locale.ROOT)));
        }
        return ((SCALARS.contains(function) || function.equals("approx_top_k")) && depthOfInterval(node, 0) >= 0)
                || (QUANTILES.contains(function) && depthOfInterval(node, 0) > 0)
                || (LOOKUPS.contains(function) && depthOfInterval(node, 1) > 0);
    }

    /** How many types come before the first interval in that of the argument, or -1 if it holds none. */
    private static int depthOfInterval(JsonNode call, int argument) {
        return Types.idsIn(Nodes.child(call, argument)).indexOf("INTERVAL");
    }

    /** Binds the query once more, while macros that cannot be computed hide the functions. */
    @Override
    public boolean hidesIn(Mends.Query query) {
        Map<String, Set<Integer>> arities = new TreeMap<>();
        for (Fragment sql : query.texts()) {
            for (int call = 0; call < sql.size(); call++) {
                if (SCALARS.contains(sql.callAt(call)) && !isMacro.test(sql.callAt(call))) {
                    int given = sql.items(call + 1).size();
                    // After a dot, a call has one more.
                    arities.computeIfAbsent(sql.callAt(call), _ -> new TreeSet<>())
                            .addAll(List.of(Math.max(1, given), sql.at(call - 1).is(".") ? given + 1 : given));
                }
            }
        }
        if (arities.isEmpty()) {
            return false;
        }
        try {
            arities.forEach((name, counts) -> session.execute("CREATE TEMP MACRO " + Sql.identifier(name)
                    + Sql.commas(List.copyOf(counts), count -> uncomputable(name, count))));
            return query.planWith(query.statement().body().text())
                    .map(plan -> Nodes.all(plan).stream().anyMatch(this::isFaulty))
                    .orElse(true);
        } catch (Refusal _) {
            return true;
        } finally {
            arities.keySet().forEach(name -> session.execute("DROP MACRO IF EXISTS temp.main." + Sql.identifier(name)));
        }
    }

    private static String uncomputable(String function, int arity) {
        String parameters = IntStream.range(0, arity).mapToObj(i -> "p" + i).collect(Collectors.joining(", "));
        return "(%s) AS CASE WHEN CAST('never' AS BOOLEAN) THEN system.main.%s(%s) END"
                .formatted(parameters, Sql.identifier(function), parameters);
    }

    @Override
    public String rewritten(Fragment sql) {
        List<Fragment.Edit> edits = new ArrayList<>();
        for (int call = 0; call < sql.size(); call++) {
            String function = sql.callAt(call);
            if (!function.matches("least|greatest|min|max")
                    || isMacro.test(function)
                    || HidingMacros.namesTable(sql, call)) {
                continue;
            }
            int close = sql.closing(call + 1);
            List<Fragment> arguments = sql.items(call + 1);
            boolean followsDot = sql.at(call - 1).is(".");
            if (SCALARS.contains(function)) {
                String pick = function.equals("least") ? "list_min" : "list_max";
                edits.add(new Fragment.Edit(call, call, followsDot ? "list_value" : pick + "(list_value"));
                edits.add(new Fragment.Edit(close, close, followsDot ? ")." + pick + "()" : "))"));
            } else if (!followsDot
                    && sql.items(call + 2, sql.next(call + 2, "order")).size() == 2
                    && arguments.getFirst().isRepeatable()) {
                Fragment first = arguments.getFirst();
                int comma = call + 2 + first.size();
                Fragment value =
                        first.slice(first.at(0).is("distinct") || first.at(0).is("all") ? 1 : 0, first.size());
                edits.add(new Fragment.Edit(call, call, "arg_" + function));
                edits.add(new Fragment.Edit(comma, comma, ", " + rewritten(value) + ","));
            }
        }
        return sql.text(edits);
    }

    @Override
    public String refusal() {
        return "DuckDB would not compare these intervals by their whole length, as in list_distinct, list_unique,"
                + " list_intersect, approx_top_k, or a quantile or map key that nests them; give the function their epoch() instead";
    }
}
