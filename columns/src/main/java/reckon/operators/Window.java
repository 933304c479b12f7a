package reckon.operators;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchBuffer;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Scatter;
import reckon.columns.Scratch;
import reckon.columns.TextRefs;
import reckon.columns.Values;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.WindowCall;
import reckon.plan.cost.Footprint;

/** The window functions that are a {@link Ranking} or a {@link FrameFunction}. Rows come out sorted by the keys and the order. */
public final class Window implements BlockingOperator {
    private static final int BATCH_ROWS = 16_384;

    /** A column of more numbers is beyond the processor's caches, which it shares with other tasks. */
    private static final int MOST_GATHERED_ROWS = 1 << 19;

    private static final long BATCH_BYTES = 2 << 20;
    private static final Set<String> BLIND_TO_PEERS = Set.of("row_number", "ntile", "lag", "lead");

    private static final Vector FILLED_LATER = new Vector.Longs(new long[0], null);

    private final Rel.Window rel;
    private final Ordering ordering;
    private final List<FrameFunction.Plan> overFrames;
    private final BatchBuffer buffer = new BatchBuffer();

    /** The positions of the columns that at most break ties. */
    private final int[] carried;

    public Window(Rel.Window rel) {
        if (!supports(rel)) {
            throw new IllegalArgumentException("Only DuckDB has one of   " + rel.calls());
        }
        this.rel = rel;
        overFrames = rel.calls().stream()
                .flatMap(call -> FrameFunction.of(call, rel).stream())
                .toList();
        ordering = orderingOf(rel);
        Set<Column> read = new HashSet<>(Lists.join(rel.keys(), SortKey.columnsOf(rel.orderBy())));
        rel.calls().forEach(call -> read.addAll(call.call().reads()));
        overFrames.forEach(plan -> read.addAll(plan.shape().reads()));
        List<Column> layout = rel.input().columns();
        Set<Integer> positions = Arrays.stream(Batches.positions(List.copyOf(read), layout))
                .boxed()
                .collect(Collectors.toSet());
        carried = IntStream.range(0, layout.size())
                .filter(column -> !positions.contains(column))
                .toArray();
    }

    static Ordering orderingOf(Rel.Window rel) {
        return Ordering.of(rel.keys(), rel.orderBy(), rel.ties(), rel.input().columns());
    }

    public static boolean supports(Rel.Window rel) {
        return rel.calls().stream().allMatch(call -> supports(call, rel));
    }

    public static boolean supports(WindowCall call, Rel.Window rel) {
        return Ranking.of(call).isPresent() || FrameFunction.of(call, rel).isPresent();
    }

    @Override
    public void add(Batch batch) {
        buffer.add(batch);
    }

    @Override
    public long neededBytes() {
        long rows = buffer.rows();
        int[] wide = wideColumns();
        long wideBytes = Math.min(
                buffer.bytes(),
                Arrays.stream(wide).mapToLong(buffer::longTextBytes).sum());
        long bytesPerRow = (long) TextRefs.BYTES_PER_ROW * wide.length
                + overFrames.stream().mapToLong(FrameFunction.Plan::bytesPerRow).sum();
        return Footprint.ofSort(rows, buffer.bytes() - wideBytes, wideBytes, !overFrames.isEmpty())
                + bytesPerRow * rows;
    }

    private int[] wideColumns() {
        return Arrays.stream(carried)
                .filter(column -> buffer.longTextBytes(column) > 0)
                .toArray();
    }

    @Override
    public BatchStream giveUp() {
        return Batches.stream(buffer.takeParts());
    }

    @Override
    public BatchStream finish() {
        if (buffer.rows() == 0) {
            return Batches.stream(List.of());
        }
        var wide = new WideRows(buffer, wideColumns());
        int[] order = sort(wide);
        boolean stays = isInPlace(order);
        List<Batch> batches = stays ? new ArrayList<>(buffer.takeParts()) : take(order, wide);
        BatchStream inOrder = stays ? Batches.stream(batches) : wide.filledIn(Batches.stream(batches), order);
        int keyCount = rel.keys().size();
        boolean[] startsPartition = markChanges(batches, 0, keyCount, new boolean[order.length]);
        boolean seesPeers = !rel.calls().stream().allMatch(call -> BLIND_TO_PEERS.contains(call.function()));
        boolean[] startsPeers =
                markChanges(batches, keyCount, seesPeers ? rel.orderBy().size() : 0, startsPartition.clone());
        BatchStream rows = new SortedRows(column -> whole(batches, column), startsPartition, startsPeers)
                .withResults(rel, call -> FrameFunction.of(call, rel), inOrder);
        batches.clear();
        return rows;
    }

    private static boolean isInPlace(int[] order) {
        for (int row = 0; row < order.length; row++) {
            if (order[row] != row) {
                return false;
            }
        }
        return true;
    }

    private List<Batch> take(int[] order, WideRows wide) {
        if (order.length <= MOST_GATHERED_ROWS || !wide.isEmpty()) {
            return take(null, order, wide);
        }
        try (Scratch scratch = Scratch.open()) {
            return take(Scatter.towards(order, BATCH_ROWS, scratch), order, wide);
        }
    }

    /** @param order of the rows after they have been scattered, if they are */
    private List<Batch> take(@Nullable Scatter first, int[] order, WideRows wide) {
        int batchRows =
                wide.isEmpty() ? BATCH_ROWS : Math.clamp(BATCH_BYTES * order.length / buffer.bytes(), 1, BATCH_ROWS);
        List<int[]> parts = new ArrayList<>();
        for (int from = 0; from < order.length; from += batchRows) {
            parts.add(Arrays.copyOfRange(order, from, Math.min(order.length, from + batchRows)));
        }
        List<Batch> batches = parts.stream()
                .map(part -> new Batch(part.length, new ArrayList<>()))
                .collect(Collectors.toCollection(ArrayList::new));
        // A column at a time: its random reads then stay within the cache, and it is let go once it is copied.
        for (int column = 0; column < rel.input().columns().size(); column++) {
            try (Scratch scratch = Scratch.open()) {
                Vector whole = wide.has(column)
                        ? null
                        : first == null ? buffer.column(column, scratch) : buffer.column(column, first, scratch);
                buffer.drop(column);
                for (int i = 0; i < parts.size(); i++) {
                    batches.get(i)
                            .vectors()
                            .add(
                                    whole == null
                                            ? FILLED_LATER
                                            : Vectors.gather(whole, parts.get(i), parts.get(i).length));
                }
            }
        }
        buffer.clear();
        return batches;
    }

    private Vector whole(List<Batch> batches, Column column) {
        int[] position = Batches.positions(List.of(column), rel.input().columns());
        return Batches.concatenate(Lists.map(batches, batch -> Batches.pick(batch, position)))
                .vector(0);
    }

    private int[] sort(WideRows wide) {
        try (Scratch scratch = Scratch.open()) {
            Batch all = buffer.view(scratch);
            return wide.sort(ordering, new Keys(ordering, all), all);
        }
    }

    /** Marks the rows that differ from the one before in any of so many columns of the order. */
    private boolean[] markChanges(List<Batch> sorted, int firstColumn, int columns, boolean[] changes) {
        for (int column = firstColumn; column < firstColumn + columns; column++) {
            Vector last = null;
            int at = 0;
            for (Batch batch : sorted) {
                try (Scratch scratch = Scratch.open()) {
                    Vector key = ordering.keyOf(scratch.view(batch), column);
                    changes[at] |= last != null && Values.compare(last, 0, key, 0) != 0;
                    markChanges(key, batch.rows(), changes, at);
                    last = Vectors.gather(key, new int[] {batch.rows() - 1}, 1);
                }
                at += batch.rows();
            }
        }
        return changes;
    }

    private static void markChanges(Vector key, int rows, boolean[] changes, int at) {
        if (key instanceof Vector.Longs longs && longs.nulls() == null) {
            long[] values = longs.values();
            for (int i = 1; i < rows; i++) {
                changes[at + i] |= values[i] != values[i - 1];
            }
        } else {
            for (int i = 1; i < rows; i++) {
                changes[at + i] = changes[at + i] || Values.compare(key, i, key, i - 1) != 0;
            }
        }
    }
}
