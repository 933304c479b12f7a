package reckon.sql.dialect;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import reckon.plan.Lists;
import reckon.sql.Nodes;
import reckon.sql.text.Calls;
import reckon.sql.text.Fragment;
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

    @Override
    public boolean isAmong(List<JsonNode> nodes) {
        for (JsonNode aggregate : Lists.filter(nodes, this::isFaulty)) {
            for (int key = 1; key < aggregate.path("groups").size(); key++) {
                for (int other = 0; other < key; other++) {
                    if (areOne(nodes, aggregate, other, key)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** Equal keys are two if each is a selected column of its own, as with two aliases of one column. */
    private static boolean areOne(List<JsonNode> nodes, JsonNode aggregate, int key, int other) {
        List<JsonNode> keys = Nodes.list(aggregate, "groups");
        return repeats(List.of(keys.get(key), keys.get(other)))
                && nodes.stream().noneMatch(node -> selects(node, aggregate, key) && selects(node, aggregate, other));
    }

    private static boolean selects(JsonNode node, JsonNode aggregate, int key) {
        JsonNode input = Nodes.child(node, 0);
        while (Nodes.type(input).matches("LOGICAL_(FILTER|WINDOW|UNNEST|CROSS_PRODUCT|.*_JOIN)")) {
            input = Nodes.child(input, 0);
        }
        return Nodes.type(node).equals("LOGICAL_PROJECTION")
                && input.equals(aggregate)
                && Nodes.list(node, "expressions").stream()
                        .anyMatch(column -> Nodes.type(column).equals("BOUND_REF")
                                && column.path("index").asInt(0) == key);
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
                .filter(_ -> parts.stream().noneMatch(part -> Calls.CHOICES.contains(Nodes.function(part))));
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
        List<JsonNode> nodes = query.planWith(query.statement().body().text(List.of(new Fragment.Edit(by, by, keys))))
                .map(Nodes::all)
                .orElse(List.of());
        return nodes.stream()
                .filter(node -> Nodes.text(node.at("/groups/0/children/0/value"), "value")
                        .equals(MARK))
                .anyMatch(aggregate -> areOne(nodes, aggregate, 1, 3));
    }

    @Override
    public String refusal() {
        return "DuckDB loses a key that grouping sets spell in two ways; spell it the same in every set,"
                + " and group by no column of an outer query";
    }
}
