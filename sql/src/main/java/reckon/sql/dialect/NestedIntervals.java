package reckon.sql.dialect;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.sql.Nodes;
import reckon.sql.Refusal;
import reckon.sql.Session;
import reckon.sql.script.Fragment;
import reckon.sql.script.Token;
import tools.jackson.databind.JsonNode;

/**
 * Inside a constant list, struct or map, DuckDB takes one month for 30 days. It then computes one of two aggregates, windows
 * or groups that differ only so, and no switch or other spelling keeps them apart. So the statement is refused.
 *
 * <pre>max(day + [INTERVAL 1 MONTH][n]), max(day + [INTERVAL 30 DAY][n])</pre>
 */
final class NestedIntervals {
    private static final Set<String> MAKERS =
            Set.of("list_value", "list_pack", "array_value", "struct_pack", "row", "map");

    private NestedIntervals() {}

    /** @param texts of a statement, and of the macros that it calls */
    static void refuseTwins(List<Fragment> texts, List<JsonNode> plan, Session session) {
        List<String> constants = texts.stream()
                .flatMap(NestedIntervals::nestedValuesIn)
                .filter(part -> part.tokens().stream()
                        .anyMatch(token -> token.is("interval") || token.name().startsWith("to_")))
                .map(Fragment::text)
                .distinct()
                .toList();
        if (constants.size() < 2
                || plan.stream()
                        .noneMatch(node -> Nodes.type(node).matches("LOGICAL_(AGGREGATE_AND_GROUP_BY|WINDOW)"))) {
            return;
        }
        Map<String, String> byMeaning = new HashMap<>();
        for (Value value : constants.stream()
                .flatMap(text -> valueOf(text, session).stream())
                .toList()) {
            String earlier = byMeaning.computeIfAbsent(value.meaning(), _ -> value.text());
            if (!earlier.equals(value.text())) {
                throw new Refusal("in a statement with aggregates or windows, DuckDB would take " + value.text()
                        + " for " + earlier + "; choose between the intervals with CASE");
            }
        }
    }

    private static Stream<Fragment> nestedValuesIn(Fragment sql) {
        return IntStream.range(0, sql.size())
                .filter(index -> sql.at(index).nesting() > 0 && (!sql.at(index).is("(") || isMaker(sql.at(index - 1))))
                .mapToObj(index -> sql.slice(isMaker(sql.at(index - 1)) ? index - 1 : index, sql.closing(index) + 1));
    }

    private static boolean isMaker(Token token) {
        return MAKERS.contains(token.name());
    }

    /** @param meaning the same for values that compare as equal */
    private record Value(String meaning, String text) {}

    /** Empty if it is no constant. */
    private static Optional<Value> valueOf(String formula, Session session) {
        try {
            return Optional.of(new Value(
                    String.valueOf(session.evaluate("typeof(%1$s) || hash(%1$s)".formatted(formula))),
                    String.valueOf(session.evaluate(formula))));
        } catch (Refusal _) {
            return Optional.empty();
        }
    }
}
