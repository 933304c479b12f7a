package reckon.operators;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchBuffer;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Deferred;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.WindowCall;

/**
 * A {@link Window} over rows that come in order, and come twice. The first time, it keeps where partitions and peers start,
 * and the columns that the calls read. All other columns never have to fit.
 */
public final class WindowOverSorted {
    private final Rel.Window rel;
    private final Map<WindowCall, FrameFunction> streamed;
    private final Ordering ordering;
    private final List<Column> read;
    private final int[] readPositions;
    private final long bytesPerRow;
    private final BatchBuffer held = new BatchBuffer();
    private final BitSet startsPartition = new BitSet();
    private final BitSet startsPeers = new BitSet();
    private @Nullable Keys before;
    private int rowBefore;

    /** @param streamed the calls that read the rows themselves */
    public WindowOverSorted(Rel.Window rel, Map<WindowCall, FrameFunction> streamed) {
        this.rel = rel;
        this.streamed = streamed;
        ordering = Window.orderingOf(rel);
        List<Column> columns = new ArrayList<>();
        long bytes = 3;
        for (WindowCall call : rel.calls()) {
            FrameFunction.Plan plan = planOf(call).orElse(null);
            if (plan != null) {
                columns.addAll(
                        streamed.containsKey(call) ? List.of() : call.call().reads());
                columns.addAll(plan.shape().reads());
                bytes += plan.bytesPerRow();
            }
        }
        read = Lists.distinct(columns);
        readPositions = Batches.positions(read, rel.input().columns());
        bytesPerRow = bytes;
    }

    private Optional<FrameFunction.Plan> planOf(WindowCall call) {
        FrameFunction own = streamed.get(call);
        Optional<FrameFunction.Plan> usual = FrameFunction.of(call, rel);
        return own == null
                ? usual
                : usual.map(FrameFunction.Plan::shape)
                        .or(() -> Frames.Shape.of(call.frame(), rel))
                        .map(shape -> new FrameFunction.Plan(shape, _ -> own, 0));
    }

    public void add(Batch sorted) {
        Keys keys = new Keys(ordering, sorted);
        int keyCount = rel.keys().size();
        for (int row = 0; row < sorted.rows(); row++) {
            Keys earlier = before;
            if (earlier != null && earlier.compare(rowBefore, keys, row, 0, keyCount) != 0) {
                startsPartition.set(held.rows() + row);
                startsPeers.set(held.rows() + row);
            } else if (earlier != null
                    && earlier.compare(
                                    rowBefore,
                                    keys,
                                    row,
                                    keyCount,
                                    keyCount + rel.orderBy().size())
                            != 0) {
                startsPeers.set(held.rows() + row);
            }
            before = keys;
            rowBefore = row;
        }
        held.add(Deferred.make(Batches.pick(sorted, readPositions)));
    }

    /** The columns are joined one at a time. */
    public long neededBytes() {
        return held.bytes() + held.bytes() / Math.max(1, read.size()) + bytesPerRow * held.rows();
    }

    /** @param sorted the same rows again, of which there is at least one */
    public BatchStream finish(BatchStream sorted) {
        Batch all = held.take();
        return new SortedRows(
                        column -> all.vector(read.indexOf(column)),
                        flags(startsPartition, all.rows()),
                        flags(startsPeers, all.rows()))
                .withResults(rel, this::planOf, sorted);
    }

    private static boolean[] flags(BitSet set, int rows) {
        boolean[] flags = new boolean[rows];
        set.stream().forEach(row -> flags[row] = true);
        return flags;
    }
}
