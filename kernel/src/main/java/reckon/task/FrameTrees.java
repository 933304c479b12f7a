package reckon.task;

import java.util.Map;
import reckon.plan.AggregateCall;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.WindowCall;

/**
 * For each aggregate over frames, DuckDB builds a tree of states that cannot spill. If it finds no room for the tree of a
 * function whose states have a destructor, it ends the process. So those are held against the memory beforehand.
 */
final class FrameTrees {
    static final double ROWS_PER_STATE = 15;

    /** What a tree has for each state of the functions with a destructor, with its pointer. */
    private static final Map<String, Integer> DESTROYED_BYTES =
            Map.of("histogram", 16, "approx_top_k", 16, "entropy", 24, "approx_quantile", 24, "reservoir_quantile", 40);

    /** With a count, as in {@code max(x, 3)}, these have one too. */
    private static final String RANKING = "(arg_?)?(min|max)(_by|_null|_nulls_last)?";

    private static final int RANKING_BYTES = 40;
    private static final int OTHER_BYTES = 32;

    /** The rest is for the rows that are being read. */
    private static final double MOST_SHARE = 0.75;

    private FrameTrees() {}

    static boolean canEndTheProcess(Rel rel) {
        return rel instanceof Rel.Window window
                && window.calls().stream().anyMatch(call -> hasTree(call, window) && destroyedBytes(call.call()) > 0);
    }

    /** @param rows that DuckDB takes at once */
    static boolean areSafe(Rel rel, long rows, long duckBytes) {
        if (!(rel instanceof Rel.Window window) || !canEndTheProcess(rel)) {
            return true;
        }
        int bytes = Lists.filter(window.calls(), call -> hasTree(call, window)).stream()
                .mapToInt(call -> destroyedBytes(call.call()) > 0 ? destroyedBytes(call.call()) : OTHER_BYTES)
                .sum();
        return rows / ROWS_PER_STATE * bytes <= MOST_SHARE * duckBytes;
    }

    static boolean isOfWholePartition(WindowCall call, Rel.Window window) {
        return call.frame().equals(WindowCall.Frame.WHOLE)
                || (call.frame().equals(WindowCall.Frame.DEFAULT)
                        && window.orderBy().isEmpty());
    }

    /** One with an order of its own goes through each frame anew. */
    private static boolean hasTree(WindowCall call, Rel.Window window) {
        return !isOfWholePartition(call, window)
                && !WindowCall.BY_POSITION.contains(call.function())
                && !call.call().arguments().isEmpty()
                && call.call().orderBy().isEmpty();
    }

    private static int destroyedBytes(AggregateCall call) {
        int plainArguments = call.function().matches("min|max") ? 1 : 2;
        return call.function().matches(RANKING) && call.arguments().size() > plainArguments
                ? RANKING_BYTES
                : DESTROYED_BYTES.getOrDefault(call.function(), 0);
    }
}
