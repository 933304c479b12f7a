package reckon.plan;

import java.util.Set;
import reckon.plan.WindowCall.BoundKind;

/** Which calls give another result when their rows arrive in another order. A function not listed here does. */
public final class OrderSensitivity {
    private static final Set<String> IN_ANY_ORDER = Set.of(
            "count",
            "count_star",
            "count_if",
            "countif",
            "regr_count",
            "approx_count_distinct",
            "min",
            "max",
            "bool_and",
            "bool_or",
            "bit_and",
            "bit_or",
            "bit_xor",
            "bitstring_agg",
            "histogram",
            "histogram_exact",
            "median",
            "quantile",
            "quantile_cont",
            "quantile_disc",
            "mad");
    /** Exact on integers and decimals, but rounded at each step on floating point. */
    private static final Set<String> SUMS = Set.of("sum", "sum_no_overflow", "avg", "mean");

    private static final Set<String> IN_A_TREE =
            Set.of("entropy", "approx_quantile", "approx_top_k", "reservoir_quantile");

    private OrderSensitivity() {}

    public static boolean dependsOnOrder(AggregateCall call) {
        if (onlyRounds(call)) {
            return call.arguments().getFirst().type().isFloatingPoint();
        }
        // DuckDB would take the constant of mode(20 ORDER BY x) for a percentile.
        if (call.function().equals("mode")
                && call.arguments().getFirst().reads().isEmpty()) {
            return false;
        }
        return !IN_ANY_ORDER.contains(call.function()) && !takesNoTies(call) && !Statistic.isExact(call);
    }

    /** Whether a further sort key would change its meaning. {@code fill} interpolates over its only one. */
    public static boolean takesNoTies(AggregateCall call) {
        return WindowCall.BY_PEERS.contains(call.function()) || call.function().equals("fill");
    }

    /**
     * Whether order matters only to rounding. Other calls show the order itself, and must agree on it: {@code first(a)}
     * and {@code first(b)} come from one row.
     */
    public static boolean onlyRounds(AggregateCall call) {
        return SUMS.contains(call.function());
    }

    /** Whether peers can get different results, so that it matters which of them stands where. */
    public static boolean tellsPeersApart(WindowCall call) {
        WindowCall.Frame frame = call.frame();
        boolean whole = frame.start().kind() == BoundKind.UNBOUNDED_PRECEDING
                && frame.end().kind() == BoundKind.UNBOUNDED_FOLLOWING;
        return WindowCall.BY_POSITION.contains(call.function()) || (frame.unit() == WindowCall.Unit.ROWS && !whole);
    }

    /** Whether DuckDB rounds or estimates a call in a tree over all rows that it is given, so that those must be one whole partition. */
    public static boolean needsPartitionsAlone(Rel.Window window) {
        return window.calls().stream()
                .anyMatch(call -> call.call().orderBy().isEmpty() && IN_A_TREE.contains(call.function()));
    }

    /** Whether the call raises on no input. */
    public static boolean onlyRanks(WindowCall call) {
        return WindowCall.BY_PEERS.contains(call.function()) || call.function().equals("row_number");
    }
}
