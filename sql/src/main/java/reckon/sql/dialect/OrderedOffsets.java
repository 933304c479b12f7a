package reckon.sql.dialect;

import java.util.List;
import java.util.stream.IntStream;
import reckon.sql.Nodes;
import reckon.sql.text.Fragment;
import tools.jackson.databind.JsonNode;

/**
 * DuckDB counts the NULLs that {@code lag} or {@code lead} should ignore if the call has an order of its own. Where the
 * frame is the whole partition, that order can be the window's.
 *
 * <pre>
 * lag(x ORDER BY a IGNORE NULLS) OVER (PARTITION BY k)  =>  lag(x IGNORE NULLS) OVER (PARTITION BY k ORDER BY a)
 * </pre>
 */
record OrderedOffsets() implements Mend {
    private static final Fragment WHOLE = Fragment.of("BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING");

    @Override
    public boolean isFaulty(JsonNode node) {
        return Nodes.flag(node, "ignore_nulls")
                && !node.path("arg_orders").isEmpty()
                && Nodes.type(node).matches("WINDOW_(LAG|LEAD)");
    }

    @Override
    public String rewritten(Fragment sql) {
        return sql.text(IntStream.range(0, sql.size())
                .filter(call -> sql.callAt(call).matches("lag|lead"))
                .boxed()
                .flatMap(call -> ofCall(sql, call).stream())
                .toList());
    }

    private static List<Fragment.Edit> ofCall(Fragment sql, int call) {
        int own = sql.next(call + 2, "order");
        int ignore = sql.closing(call + 1) - 2;
        int open = ignore + 4;
        if (own > ignore || !sql.at(ignore).is("ignore") || !sql.at(open).is("(")) {
            return List.of();
        }
        int close = sql.closing(open);
        int order = sql.next(open + 1, "order");
        int whole = Math.max(open, close - WHOLE.size());
        boolean hasWholeFrame = sql.slice(whole, close).isSpeltAs(WHOLE);
        int frame = hasWholeFrame ? whole - 1 : close;
        boolean extendsAnother = !sql.at(open + 1).is("partition") && open + 1 < Math.min(order, frame);
        if (extendsAnother || (!hasWholeFrame && sql.next(open + 1, "order", "rows", "range", "groups") < close)) {
            return List.of();
        }
        String keys = sql.slice(own, ignore).text()
                + (order < close ? ", " + sql.slice(order + 2, frame).text() : "");
        return List.of(
                new Fragment.Edit(own, ignore - 1, ""),
                new Fragment.Edit(Math.min(order, frame), close, " " + keys + ")"));
    }

    @Override
    public String refusal() {
        return "DuckDB gets lag and lead wrong with both an ORDER BY of their own and IGNORE NULLS; move that order into"
                + " the window, as in lag(x IGNORE NULLS) OVER (ORDER BY y)";
    }
}
