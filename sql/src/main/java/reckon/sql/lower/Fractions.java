package reckon.sql.lower;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.sql.Nodes;
import tools.jackson.databind.JsonNode;

/**
 * Gives a discrete quantile its DECIMAL fractions back. DuckDB computes with them, but shows the argument as a DOUBLE,
 * with which it would take the 56th of 100 values for 0.55.
 */
final class Fractions {
    private static final Set<String> DISCRETE = Set.of("quantile", "quantile_disc");

    private Fractions() {}

    /** @param call an aggregate, a window function or a scalar function, such as {@code list_aggregate} */
    static List<Expr> restored(JsonNode call, List<Expr> arguments, Constants constants) {
        JsonNode inner = call.path("function_data").path("bind_data").path("aggr_expr");
        JsonNode aggregate = inner.isObject() ? inner : call;
        if (!DISCRETE.contains(Nodes.function(aggregate))) {
            return arguments;
        }
        JsonNode bound = aggregate.path("function_data");
        List<Expr> sizes = Lists.map(Nodes.list(bound, "quantiles"), constants::read);
        if (sizes.isEmpty() || sizes.stream().anyMatch(size -> size.type().kind() != Type.Kind.DECIMAL)) {
            return arguments;
        }
        List<Expr> fractions = Nodes.flag(bound, "desc") ? Lists.map(sizes, Fractions::negated) : sizes;
        List<Expr> restored = new ArrayList<>(arguments);
        boolean isList = !restored.removeLast().type().children().isEmpty();
        restored.add(
                isList
                        ? new Expr.Call(
                                "list_value",
                                fractions,
                                Type.listOf(fractions.getFirst().type()),
                                false)
                        : fractions.getFirst());
        return List.copyOf(restored);
    }

    private static Expr negated(Expr size) {
        return new Expr.Literal(size.type(), "-" + ((Expr.Literal) size).text());
    }
}
