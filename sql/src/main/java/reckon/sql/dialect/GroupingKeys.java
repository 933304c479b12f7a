package reckon.sql.dialect;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import reckon.sql.Nodes;
import reckon.sql.bind.Restrictions;
import reckon.sql.script.Fragment;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * DuckDB makes two keys of one that grouping sets spell in two ways, and selects only one of them. Keys are bound in
 * pairs on trial, and each gets the first spelling that means the same.
 *
 * <pre>
 * GROUPING SETS ((o.customer, way), (customer), (1))  =>  GROUPING SETS ((o.customer, way), (o.customer), (o.customer))
 * </pre>
 */
record GroupingKeys() implements Mend {
    private static final String MARK = "reckon tries the next key";

    @Override
    public boolean isFaulty(JsonNode node) {
        return node.path("grouping_sets").size() > 1 && repeats(Nodes.list(node, "groups"));
    }

    private static boolean repeats(List<JsonNode> keys) {
        List<JsonNode> meanings =
                keys.stream().flatMap(key -> meaning(key).stream()).toList();
        return Set.copyOf(meanings).size() < meanings.size() || keys.stream().anyMatch(GroupingKeys::isPlaceholder);
    }

    /** What DuckDB groups by for a selected column that is named a second time, as by its alias and by its position. */
    private static boolean isPlaceholder(JsonNode key) {
        return key.at("/value/value").toString().equals("42")
                && !key.path("query_location").canConvertToInt();
    }

    /** Equal for equal formulas. None for a random one, which is a key of its own each time. */
    private static Optional<JsonNode> meaning(JsonNode key) {
        JsonNode copy = key.deepCopy();
        List<JsonNode> parts = Nodes.all(copy);
        parts.forEach(part -> ((ObjectNode) part).remove(List.of("alias", "query_location", "query_location_length")));
        return Optional.of(copy)
                .filter(_ -> parts.stream().noneMatch(part -> Restrictions.CHOICES.contains(Nodes.function(part))));
    }

    /** A macro's keys cannot be bound by themselves. */
    @Override
    public String rewritten(Fragment sql) {
        return sql.text();
    }

    @Override
    public String rewritten(Mends.Query query) {
        Fragment sql = query.statement().body();
        List<Fragment.Edit> edits = new ArrayList<>();
        for (int by = 1; by < sql.size(); by++) {
            if (sql.at(by - 1).is("group") && sql.at(by).is("by")) {
                int end = Math.min(sql.endOfSelect(by), sql.next(by, "having", "window", "qualify", "using"));
                edits.addAll(respelt(query, by, keysIn(sql.items(by + 1, end))));
                by = end;
            }
        }
        return sql.text(edits);
    }

    private static List<Fragment.Edit> respelt(Mends.Query query, int by, List<Fragment> keys) {
        List<Fragment.Edit> edits = new ArrayList<>();
        Map<String, String> firstSpellings = new LinkedHashMap<>();
        for (Fragment key : keys) {
            List<String> earlier = firstSpellings.values().stream().distinct().toList();
            String spelling = firstSpellings.computeIfAbsent(
                    key.text(),
                    own -> earlier.stream()
                            .filter(other -> areOne(query, by, other, own))
                            .findFirst()
                            .orElse(own));
            int first = query.statement().body().tokens().indexOf(key.at(0));
            edits.add(new Fragment.Edit(first, first + key.size() - 1, spelling));
        }
        return edits;
    }

    private static List<Fragment> keysIn(List<Fragment> items) {
        List<Fragment> keys = new ArrayList<>();
        for (Fragment item : items) {
            int open = item.at(1).is("sets") ? 2 : item.callAt(0).matches("rollup|cube") ? 1 : 0;
            boolean isList = item.at(open).is("(") && item.closing(open) == item.size() - 1;
            keys.addAll(isList ? keysIn(item.items(open)) : List.of(item));
        }
        return keys;
    }

    /** Both must be in one plan, since a plan numbers the columns in the order in which they are named. */
    private static boolean areOne(Mends.Query query, int by, String key, String other) {
        String keys = "BY '%1$s'::BLOB, %2$s, '%1$s 2'::BLOB, %3$s, '%1$s 3'::BLOB, ".formatted(MARK, key, other);
        return query.planWith(query.statement().body().text(List.of(new Fragment.Edit(by, by, keys)))).stream()
                .flatMap(plan -> Nodes.all(plan).stream())
                .map(node -> node.path("groups"))
                .filter(groups ->
                        Nodes.text(groups.at("/0/children/0/value"), "value").equals(MARK))
                .anyMatch(groups -> repeats(List.of(groups.path(1), groups.path(3))));
    }

    @Override
    public String refusal() {
        return "DuckDB loses a key that grouping sets spell in two ways; spell it the same in every set,"
                + " and group by no column of an outer query";
    }
}
