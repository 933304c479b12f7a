package reckon.sql.index.clock;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import reckon.plan.Lists;
import reckon.sql.Nodes;
import reckon.sql.index.clock.Form.Kind;
import tools.jackson.databind.JsonNode;

/** Takes from a column the forms of the clock that a filter drops: after {@code stop < now()}, stop is not now(). */
record Filters(Expressions expressions, Calls calls) {
    List<Value> passing(List<JsonNode> conditions, List<Value> input) {
        return IntStream.range(0, input.size())
                .mapToObj(i -> new Value(path -> Lists.filter(
                        input.get(i).at(path),
                        form -> !path.isEmpty()
                                || form.kind() != Kind.EXACT
                                || !isDropped(form, i, conditions, input))))
                .toList();
    }

    private boolean isDropped(Form form, int position, List<JsonNode> conditions, List<Value> input) {
        List<Value> row = new ArrayList<>(input);
        row.set(position, Value.of(form));
        return conditions.stream().anyMatch(condition -> isNeverTrue(condition, row));
    }

    private boolean isNeverTrue(JsonNode condition, List<Value> row) {
        List<JsonNode> operands = Nodes.list(condition, "children");
        return switch (Nodes.type(condition)) {
            case "CONJUNCTION_AND" -> operands.stream().anyMatch(each -> isNeverTrue(each, row));
            case "COMPARE_LESSTHAN" -> isNeverTrue(condition, operands.getLast(), row);
            case "COMPARE_GREATERTHAN" -> isNeverTrue(condition, operands.getFirst(), row);
            default -> expressions.read(condition, row).whole().stream().allMatch(calls.pace()::isNeverTrue);
        };
    }

    /** Even if the greater side is as great as it can be. */
    private boolean isNeverTrue(JsonNode comparison, JsonNode greater, List<Value> row) {
        List<Value> sides = Lists.map(
                Nodes.list(comparison, "children"),
                side -> new Value(_ -> Lists.map(
                        expressions.read(side, row).whole(),
                        form -> side.equals(greater) && form.kind() == Kind.AT_MOST ? form.as(Kind.EXACT) : form)));
        return calls.of(comparison, sides).stream().allMatch(calls.pace()::isNeverTrue);
    }
}
