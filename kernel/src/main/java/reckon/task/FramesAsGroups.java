package reckon.task;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.operators.FrameFunction;
import reckon.plan.AggregateCall;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.Statistic;
import reckon.plan.Type;
import reckon.plan.WindowCall;

/**
 * An aggregate with an order of its own, over frames. DuckDB's window holds the frames of 2,048 rows at once for it. Here
 * each different frame is a group of an ordinary aggregate, which {@link KeyedQuery} splits until it fits.
 */
final class FramesAsGroups implements FrameFunction {
    private static final Column FRAME = new Column(Integer.MAX_VALUE - 2, "frame", Type.BIGINT);

    private final Task task;
    private final SqlOperators sql;
    private final AggregateCall call;
    private final BatchStream unread;
    private final LongConsumer room;
    /** The rows from {@link #heldFrom} on. */
    private Batch held;

    private int heldFrom;
    private @Nullable Batch ofNoRows;

    /**
     * @param rows what the call reads, in the window's order
     * @param room is told how much it holds
     */
    FramesAsGroups(Task task, SqlOperators sql, AggregateCall call, BatchStream rows, LongConsumer room) {
        this.task = task;
        this.sql = sql;
        this.call = call;
        this.unread = rows;
        this.room = room;
        held = Batches.empty(Streams.types(call.reads()));
    }

    static boolean suits(WindowCall call, Rel.Window window) {
        return !call.call().orderBy().isEmpty()
                && Statistic.of(call.call()).isEmpty()
                && FrameFunction.isAggregateOverKnownFrames(call, window);
    }

    @Override
    public Vector next(int[] starts, int[] ends) {
        List<Supplier<BatchStream>> frames = new ArrayList<>();
        // Frames count from 1, and 0 is an empty one.
        int[] frameOfRow = new int[starts.length];
        for (int row = 0; row < starts.length; row++) {
            int start = starts[row];
            int end = ends[row];
            if (start < end && (row == 0 || start != starts[row - 1] || end != ends[row - 1])) {
                int number = frames.size() + 1;
                frames.add(() -> Batches.stream(List.of(frame(number, start, end))));
            }
            frameOfRow[row] = start < end ? frames.size() : 0;
        }
        Batch found = aggregate(Streams.concatenate(frames));
        int[] rowOfFrame = new int[frames.size() + 1];
        for (int row = 0; row < found.rows(); row++) {
            rowOfFrame[(int) ((Vector.Longs) found.vector(0)).values()[row]] = row + 1;
        }
        Arrays.setAll(frameOfRow, row -> rowOfFrame[frameOfRow[row]]);
        Batch values = Batches.concatenate(List.of(ofNoRows(), Batches.pick(found, new int[] {1})));
        return Vectors.gather(values.vector(0), frameOfRow, frameOfRow.length);
    }

    private Batch frame(int number, int start, int end) {
        if (heldFrom + held.rows() < end) {
            List<Batch> parts = new ArrayList<>();
            for (Batch batch = held; ; batch = Objects.requireNonNull(unread.next())) {
                int passed = Math.clamp((long) start - heldFrom, 0, batch.rows());
                parts.add(Batches.slice(batch, passed, batch.rows() - passed));
                heldFrom += batch.rows();
                room.accept(3 * parts.stream().mapToLong(Batches::sizeInBytes).sum());
                if (heldFrom >= end) {
                    break;
                }
            }
            held = Batches.concatenate(parts);
            heldFrom = start;
        }
        Vector numbers = Vectors.repeat(new Vector.Longs(new long[] {number}, null), 0, end - start);
        return Batches.extend(Batches.slice(held, start - heldFrom, end - start), List.of(numbers));
    }

    private Batch aggregate(BatchStream rows) {
        List<Column> keys = List.of(FRAME);
        Rel groups = new Rel.Aggregate(new Rel.Values(Lists.join(call.reads(), keys), List.of()), keys, List.of(call));
        return Batches.collect(
                new KeyedQuery(task, sql, groups, keys, groups.columns()).run(rows), Streams.types(groups.columns()));
    }

    private Batch ofNoRows() {
        if (ofNoRows == null) {
            Rel total = new Rel.Aggregate(new Rel.Values(call.reads(), List.of()), List.of(), List.of(call));
            ofNoRows = Batches.collect(
                    sql.runAlone(total, List.of(() -> null), total.columns()), Streams.types(total.columns()));
        }
        return ofNoRows;
    }
}
