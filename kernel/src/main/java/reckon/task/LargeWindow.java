package reckon.task;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.RowSizes;
import reckon.operators.FrameFunction;
import reckon.operators.SlidingDistincts;
import reckon.operators.SlidingPicks;
import reckon.operators.Window;
import reckon.operators.WindowOverSorted;
import reckon.plan.AggregateCall;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.WindowCall;

/**
 * Runs a window on rows that do not fit and cannot be split by key. They are sorted on disk, and only what the calls read
 * of them must then fit. If it does not, the calls that can do so hold one frame at a time.
 */
record LargeWindow(Task task, SqlOperators sql, Rel.Window rel) {
    /** The value of a call with an order may be as large as its frame, and a picked one far larger than its own row. */
    private static final long BYTES_BESIDE_LARGE_VALUES = 4 << 10;

    /** Whether it has calls that only DuckDB has, and can give DuckDB the frames of all those as groups. */
    static boolean takesFramesAsGroups(Rel.Window rel) {
        return !Window.supports(rel)
                && rel.calls().stream().allMatch(call -> Window.supports(call, rel) || FramesAsGroups.suits(call, rel));
    }

    /** @param otherwise gets the rows if not even the calls' arguments fit */
    BatchStream run(BatchStream rows, UnaryOperator<BatchStream> otherwise) {
        HeldRows sorted = new DiskSort(task, rel).sort(rows);
        Predicate<WindowCall> asGroups = call -> FramesAsGroups.suits(call, rel);
        Predicate<WindowCall> slides = call -> SlidingDistincts.suits(call, rel) || SlidingPicks.suits(call, rel);
        return over(sorted, asGroups)
                .or(() -> rel.calls().stream().anyMatch(slides) ? over(sorted, asGroups.or(slides)) : Optional.empty())
                .orElseGet(() -> Streams.lazy(() -> otherwise.apply(sorted.take())));
    }

    /** @param streams the calls that read their frames from disk */
    private Optional<BatchStream> over(HeldRows sorted, Predicate<WindowCall> streams) {
        MemoryBudget.Share share = task.budget().share();
        List<MemoryBudget.Share> shares = new ArrayList<>(List.of(share));
        Map<WindowCall, FrameFunction> streamed = new HashMap<>();
        for (WindowCall call : Lists.filter(rel.calls(), streams)) {
            shares.add(task.budget().share());
            streamed.put(call, streamed(call, sorted, shares.getLast()));
        }
        WindowOverSorted window = new WindowOverSorted(rel, streamed);
        BatchStream first = task.whileWanted(sorted.read());
        for (Batch batch = first.next(); batch != null; batch = first.next()) {
            window.add(batch);
            if (!share.demand(window.neededBytes())) {
                share.release();
                return Optional.empty();
            }
        }
        boolean areSmall = streamed.keySet().stream().allMatch(call -> SlidingDistincts.suits(call, rel));
        BatchStream again = areSmall ? sorted.read() : RowSizes.cut(sorted.read(), BYTES_BESIDE_LARGE_VALUES);
        return Optional.of(Streams.atEnd(window.finish(again), () -> {
            sorted.close();
            shares.forEach(MemoryBudget.Share::release);
        }));
    }

    private FrameFunction streamed(WindowCall windowCall, HeldRows sorted, MemoryBudget.Share share) {
        AggregateCall call = windowCall.call();
        int[] positions = Batches.positions(call.reads(), rel.input().columns());
        Supplier<BatchStream> rows = () -> task.whileWanted(sorted.read(false, positions));
        if (SlidingPicks.suits(windowCall, rel)) {
            return new SlidingPicks(windowCall, rows);
        }
        LongConsumer room = bytes -> {
            if (!share.demand(bytes)) {
                throw Failures.shortage("one frame of " + call.function() + "() does not fit", "use smaller frames");
            }
        };
        return call.orderBy().isEmpty()
                ? new SlidingDistincts(call, rows, room)
                : new FramesAsGroups(task, sql, call, rows.get(), room);
    }
}
