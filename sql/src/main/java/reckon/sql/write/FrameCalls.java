package reckon.sql.write;

import java.util.List;
import java.util.Set;
import reckon.plan.AggregateCall;
import reckon.plan.Expr;
import reckon.plan.SortKey;
import reckon.plan.WindowCall;

/**
 * Writes one call of a window. DuckDB goes through each row's frame anew for an aggregate with an order of its own, and
 * for {@code count(*)} with a filter, which takes time in the square of the rows. Common ones are written in other ways.
 */
record FrameCalls(ExprWriter expressions) {
    private static final Set<String> LISTS = Set.of("list", "array_agg");
    private static final Set<String> JOINED_TEXTS = Set.of("string_agg", "group_concat", "listagg");

    /** The order that must stand inside the call's parentheses. */
    static List<SortKey> innerOrder(WindowCall call) {
        return isSortedAfter(call) ? List.of() : call.call().orderBy();
    }

    /** @param over the window clause with a space before it */
    String write(WindowCall windowCall, List<SortKey> inner, String over) {
        AggregateCall call = windowCall.call();
        if (call.function().equals("count_star") && !call.filter().equals(Expr.Literal.TRUE)) {
            return "count(CASE WHEN " + expressions.write(call.filter()) + " THEN true END)" + over;
        }
        String rows = expressions.filter(call) + over;
        return isSortedAfter(windowCall)
                ? sortedAfter(call, rows)
                : expressions.aggregate(call, inner, windowCall.ignoreNulls(), over);
    }

    /** Whether it lists values in their own order. Over a whole partition, DuckDB sorts them only once. */
    private static boolean isSortedAfter(WindowCall windowCall) {
        AggregateCall call = windowCall.call();
        return !call.distinct()
                && !windowCall.frame().equals(WindowCall.Frame.WHOLE)
                && (LISTS.contains(call.function()) || JOINED_TEXTS.contains(call.function()))
                && call.orderBy().size() == 1
                && call.orderBy()
                        .getFirst()
                        .column()
                        .ref()
                        .equals(call.arguments().getFirst());
    }

    private String sortedAfter(AggregateCall call, String rows) {
        SortKey key = call.orderBy().getFirst();
        String sorted = "list_sort(list(%s)%s, '%s', 'NULLS %s')"
                .formatted(
                        expressions.write(key.column().ref()),
                        rows,
                        key.descending() ? "DESC" : "ASC",
                        key.nullsFirst() ? "FIRST" : "LAST");
        if (LISTS.contains(call.function())) {
            return sorted;
        }
        String separator = call.arguments().size() > 1
                ? ", " + expressions.write(call.arguments().getLast())
                : "";
        return "list_aggregate(CAST(" + sorted + " AS VARCHAR[]), 'string_agg'" + separator + ")";
    }
}
