package reckon.sql.dialect;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import reckon.plan.Lists;
import reckon.sql.Nodes;
import reckon.sql.Sql;
import reckon.sql.database.Types;
import reckon.sql.text.Fragment;
import reckon.sql.text.Operand;
import tools.jackson.databind.JsonNode;

/**
 * DuckDB's {@code //} drops the rest only of integers. With a DECIMAL it is a quotient like that of {@code /}, and a
 * rounded one is spelt so that a {@link Formula} sees that: {@code a / 1 // b}.
 *
 * <p>To learn the type, the statement is bound with a factor before each {@code //}. That factor holds a key, and is drawn,
 * so that DuckDB cannot compute the division as it binds.
 */
final class TrueDivisions {
    private static final String MARK = "division ";

    private final Mends.Query query;
    private final Fragment sql;
    private final FormulaKeys keys;

    private TrueDivisions(Mends.Query query, Fragment sql) {
        this.query = query;
        this.sql = sql;
        this.keys = new FormulaKeys(sql);
    }

    static Fragment speltIn(Mends.Query query, Fragment sql) {
        return new TrueDivisions(query, sql).spelt();
    }

    private Fragment spelt() {
        SortedMap<Integer, String> divisions = divisions();
        if (divisions.isEmpty()) {
            return sql;
        }
        List<String> all = Lists.distinct(List.copyOf(divisions.values()));
        // One that is a key of GROUP BY does not bind with its factor, and stays.
        List<JsonNode> plans = probed(divisions, all)
                .map(List::of)
                .orElseGet(() -> all.stream()
                        .flatMap(key -> probed(divisions, List.of(key)).stream())
                        .toList());
        Set<String> quotients = new HashSet<>();
        Set<String> others = new HashSet<>();
        for (JsonNode node :
                plans.stream().flatMap(plan -> Nodes.all(plan).stream()).toList()) {
            keyOf(node)
                    .ifPresent(key ->
                            (Nodes.text(Types.declared(node), "id").equals("DOUBLE") ? quotients : others).add(key));
        }
        Set<String> both = new HashSet<>(quotients);
        both.retainAll(others);
        if (keys.split(both)) {
            return spelt();
        }
        quotients.removeAll(others);
        return Fragment.of(withFactors(divisions, List.copyOf(quotients), _ -> "/ 1"));
    }

    /** By its first token, the key of each: the innermost rounding around it, and which of that one's it is. */
    private SortedMap<Integer, String> divisions() {
        SortedMap<Integer, String> divisions = new TreeMap<>();
        for (int first = 0; first < sql.size(); first++) {
            for (Operand rounding : Lists.filter(Operand.startingAt(sql, first), ExactCalls::rounds)) {
                int count = 0;
                for (int index = first; index < first + rounding.sql().size(); index++) {
                    if (sql.at(index).is("/") && sql.at(index + 1).is("/")) {
                        divisions.put(index, keys.of(rounding.sql(), ++count));
                    }
                }
            }
        }
        return divisions;
    }

    private Optional<JsonNode> probed(SortedMap<Integer, String> divisions, List<String> chosen) {
        return query.planWith(withFactors(
                divisions, chosen, key -> "* CAST(" + Sql.literal(MARK + key) + " || random() AS TINYINT)"));
    }

    private String withFactors(
            SortedMap<Integer, String> divisions, List<String> chosen, Function<String, String> factor) {
        List<Fragment.Edit> edits = new ArrayList<>();
        divisions.forEach((index, key) -> {
            if (chosen.contains(key)) {
                edits.add(new Fragment.Edit(index, index + 1, " " + factor.apply(key) + " // "));
            }
        });
        return sql.text(edits);
    }

    private static Optional<String> keyOf(JsonNode node) {
        if (!Nodes.function(node).equals("//")) {
            return Optional.empty();
        }
        JsonNode product = Nodes.child(node, 0);
        while (Nodes.type(product).equals("OPERATOR_CAST")) {
            product = Nodes.child(product, 0);
        }
        return Nodes.all(Nodes.child(product, 1)).stream()
                .map(part -> Nodes.text(part, "value"))
                .filter(text -> text.startsWith(MARK))
                .map(text -> text.substring(MARK.length()))
                .findFirst();
    }
}
