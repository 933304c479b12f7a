package reckon.task;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import reckon.plan.AggregateCall;
import reckon.plan.Rel;
import reckon.plan.WindowCall;

/**
 * For each aggregate over frames, DuckDB builds a tree of states that cannot spill. If it finds no room for the tree of a
 * function whose states have a destructor, it ends the process. So those are built first, and held against the memory
 * beforehand.
 */
final class FrameTrees {
    static final double ROWS_PER_STATE = 15;

    /** What a tree has for each state of the functions with a destructor, with its pointer. */
    private static final Map<String, Integer> DESTROYED_BYTES = Map.of(
            "histogram",
            16,
            "histogram_exact",
            24,
            "bitstring_agg",
            40,
            "approx_top_k",
            16,
            "entropy",
            168,
            "approx_quantile",
            24,
            "reservoir_quantile",
            40);

    /** With a count, as in {@code max(x, 3)}, these have one too. */
    private static final Pattern RANKING = Pattern.compile("(arg_?)?(min|max)(_by|_null|_nulls_last)?");

    private static final int RANKING_BYTES = 40;

    /** The rest is for the rows that are being read. */
    private static final double MOST_SHARE = 0.75;

    /** Any window but the one by which the binder numbers a statement's rows. */
    private static final Pattern WINDOW = Pattern.compile("(?i)(?<!row_number\\(\\) )\\bover\\b");

    private FrameTrees() {}

    /** The rows that such a statement's windows meet cannot be counted beforehand. */
    static boolean mayBeIn(Rel.Opaque statement) {
        return WINDOW.matcher(statement.sql()).find();
    }

    static boolean canEndTheProcess(Rel rel) {
        return destroyedBytes(rel) > 0;
    }

    /** DuckDB builds the trees in the order of the calls. */
    static Rel withDestroyedFirst(Rel rel) {
        if (!(rel instanceof Rel.Window window) || !canEndTheProcess(rel)) {
            return rel;
        }
        List<WindowCall> calls = window.calls().stream()
                .sorted(Comparator.comparing(call -> destroyedBytes(call.call()) == 0))
                .toList();
        return new Rel.Window(window.input(), window.keys(), window.orderBy(), window.ties(), calls);
    }

    /** @param rows that DuckDB takes at once */
    static boolean areSafe(Rel rel, long rows, long duckBytes) {
        return rows / ROWS_PER_STATE * destroyedBytes(rel) <= MOST_SHARE * duckBytes;
    }

    static boolean isOfWholePartition(WindowCall call, Rel.Window window) {
        return call.frame().equals(WindowCall.Frame.WHOLE)
                || (call.frame().equals(WindowCall.Frame.DEFAULT)
                        && window.orderBy().isEmpty());
    }

    /** A call with an order of its own has no tree, and goes through each frame anew. */
    private static int destroyedBytes(Rel rel) {
        return rel instanceof Rel.Window window
                ? window.calls().stream()
                        .filter(call -> !isOfWholePartition(call, window)
                                && call.call().orderBy().isEmpty())
                        .mapToInt(call -> destroyedBytes(call.call()))
                        .sum()
                : 0;
    }

    private static int destroyedBytes(AggregateCall call) {
        int plainArguments = call.function().matches("min|max") ? 1 : 2;
        return RANKING.matcher(call.function()).matches() && call.arguments().size() > plainArguments
                ? RANKING_BYTES
                : DESTROYED_BYTES.getOrDefault(call.function(), 0);
    }
}
