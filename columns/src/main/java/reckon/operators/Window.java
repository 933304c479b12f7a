package reckon.operators;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reckon.columns.Batch;
import reckon.columns.BatchBuffer;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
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
        Sorted sorted = sort(wide);
        boolean stays = isInPlace(sorted.order());
        List<Batch> batches = stays ? new ArrayList<>(buffer.takeParts()) : take(sorted.order(), wide);
        BatchStream inOrder = stays ? Batches.stream(batches) : wide.filledIn(Batches.stream(batches), sorted.order());
        BatchStream rows = new SortedRows(
                        column -> whole(batches, column), sorted.startsPartition(), sorted.startsPeers())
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
                Vector whole = wide.has(column) ? null : buffer.column(column, scratch);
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

    private record Sorted(int[] order, boolean[] startsPartition, boolean[] startsPeers) {}

    private Sorted sort(WideRows wide) {
        try (Scratch scratch = Scratch.open()) {
            return sort(buffer.view(scratch), wide);
        }
    }

    private Sorted sort(Batch all, WideRows wide) {
        Keys keys = new Keys(ordering, all);
        int[] order = wide.sort(ordering, keys, all);
        int keyCount = rel.keys().size();
        boolean[] startsPartition = new boolean[all.rows()];
        for (int column = 0; column < keyCount; column++) {
            markChanges(keys.get(column), order, startsPartition);
        }
        boolean[] startsPeers = startsPartition.clone();
        if (!rel.calls().stream().allMatch(call -> BLIND_TO_PEERS.contains(call.function()))) {
            for (int column = 0; column < rel.orderBy().size(); column++) {
                markChanges(keys.get(keyCount + column), order, startsPeers);
            }
        }
        return new Sorted(order, startsPartition, startsPeers);
    }

    private static void markChanges(Vector key, int[] order, boolean[] changes) {
        if (key instanceof Vector.Longs longs && longs.nulls() == null) {
            long[] values = longs.values();
            for (int i = 1; i < order.length; i++) {
                changes[i] |= values[order[i]] != values[order[i - 1]];
            }
        } else {
            for (int i = 1; i < order.length; i++) {
                changes[i] = changes[i] || Values.compare(key, order[i], key, order[i - 1]) != 0;
            }
        }
    }
}
