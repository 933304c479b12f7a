package reckon.sql;

import java.util.List;
import java.util.Set;
import reckon.plan.AggregateCall;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.SortKey;

/**
 * Restates {@code arg_max} and its kin as {@code first}. Given an order for their ties, DuckDB holds and sorts the whole
 * group for them, but keeps only one row for {@code first}.
 */
final class FirstRows {
    private static final Set<String> GREATEST = Set.of("arg_max", "argmax", "max_by", "arg_max_null");
    private static final Set<String> LEAST = Set.of("arg_min", "argmin", "min_by", "arg_min_null");

    private FirstRows() {}

    static AggregateCall orAsItIs(AggregateCall call) {
        boolean greatest = GREATEST.contains(call.function());
        if (!(greatest || LEAST.contains(call.function()))
                || call.arguments().size() != 2
                || call.orderBy().isEmpty()) {
            return call;
        }
        Expr compared = call.arguments().getLast();
        List<Expr> needed = call.function().endsWith("_null") ? List.of(compared) : call.arguments();
        Expr filter = Expr.and(Lists.join(
                call.filter().conjuncts(), Lists.map(needed, value -> new Expr.Not(new Expr.IsNull(value)))));
        List<SortKey> best = Lists.map(List.copyOf(compared.reads()), column -> new SortKey(column, greatest, false));
        return new AggregateCall(
                call.result(),
                "first",
                List.of(call.arguments().getFirst()),
                false,
                filter,
                Lists.join(best, call.orderBy()));
    }
}
