package reckon.operators;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Vector;
import reckon.columns.Vector.Longs;
import reckon.plan.AggregateCall;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.WindowCall;

/** A window's rows in order. The start of a partition is also a start of peers. */
final class SortedRows {
    private final Function<Column, Vector> columns;
    private final boolean[] startsPartition;
    private final boolean[] startsPeers;
    private final Map<Column, Vector> whole = new HashMap<>();

    /** @param columns gives all rows of a column that a call reads */
    SortedRows(Function<Column, Vector> columns, boolean[] startsPartition, boolean[] startsPeers) {
        this.columns = columns;
        this.startsPartition = startsPartition;
        this.startsPeers = startsPeers;
    }

    /** @param batches these same rows */
    BatchStream withResults(
            Rel.Window window, Function<WindowCall, Optional<FrameFunction.Plan>> plans, BatchStream batches) {
        List<IntFunction<Vector>> calls = Lists.map(
                window.calls(),
                call -> plans.apply(call)
                        .map(plan -> plan.open(this))
                        .orElseGet(
                                () -> ranks(Ranking.of(call).orElseThrow(), new Place(startsPartition, startsPeers))));
        return appending(calls, batches);
    }

    private static IntFunction<Vector> ranks(Ranking ranking, Place place) {
        return count -> new Longs(place.rankNext(ranking, count), null);
    }

    private static BatchStream appending(List<IntFunction<Vector>> calls, BatchStream batches) {
        return () -> {
            Batch batch = batches.next();
            return batch == null ? null : Batches.extend(batch, Lists.map(calls, call -> call.apply(batch.rows())));
        };
    }

    /** For each row, how many groups of peers start after the first row and up to it. */
    Longs peerNumbers() {
        long[] numbers = new long[rows()];
        for (int row = 1; row < numbers.length; row++) {
            numbers[row] = numbers[row - 1] + (startsPeers[row] ? 1 : 0);
        }
        return new Longs(numbers, null);
    }

    int rows() {
        return startsPartition.length;
    }

    int partitionEnd(int row) {
        return nextStart(startsPartition, row);
    }

    int peersEnd(int row) {
        return nextStart(startsPeers, row);
    }

    private static int nextStart(boolean[] starts, int row) {
        int next = row + 1;
        while (next < starts.length && !starts[next]) {
            next++;
        }
        return next;
    }

    /** All rows of one column. */
    Vector column(Column column) {
        return whole.computeIfAbsent(column, columns);
    }

    /** @param skipped as {@link Arguments#skipped} */
    record Called(Batch arguments, boolean @Nullable [] skipped) {
        boolean counts(int row) {
            return skipped == null || !skipped[row];
        }
    }

    Called argumentsOf(AggregateCall call) {
        List<Column> layout = call.reads();
        Batch read = new Batch(rows(), Lists.map(layout, this::column));
        Arguments arguments = Arguments.of(call, layout).orElseThrow();
        Batch values = arguments.of(read);
        return new Called(values, arguments.skipped(read, values));
    }
}
