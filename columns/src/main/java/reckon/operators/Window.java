package reckon.operators;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import reckon.columns.Batch;
import reckon.columns.BatchBuffer;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Scratch;
import reckon.columns.Values;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.WindowCall;

/** The window functions that are a {@link Ranking} or a {@link FrameFunction}. Rows come out sorted by the keys and the order. */
public final class Window implements BlockingOperator {
    private static final int BATCH_ROWS = 16_384;
    private static final Set<String> BLIND_TO_PEERS = Set.of("row_number", "ntile", "lag", "lead");

    private final Rel.Window rel;
    private final Ordering ordering;
    private final List<FrameFunction.Plan> overFrames;
    private final BatchBuffer buffer = new BatchBuffer();

    public Window(Rel.Window rel) {
        if (!supports(rel)) {
            throw new IllegalArgumentException("Only DuckDB has one of   " + rel.calls());
        }
        this.rel = rel;
        overFrames = rel.calls().stream()
                .flatMap(call -> FrameFunction.of(call, rel).stream())
                .toList();
        ordering = orderingOf(rel);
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

    /** One column at a time is copied; half of the rows' size allows for a wide one. Frames keep a copy of their arguments. */
    @Override
    public long neededBytes() {
        long bytesPerRow = Sorter.BYTES_PER_ROW
                + overFrames.stream().mapToLong(FrameFunction.Plan::bytesPerRow).sum();
        return buffer.bytes() * (overFrames.isEmpty() ? 3 : 4) / 2 + bytesPerRow * buffer.rows();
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
        Sorted sorted = sort();
        List<Batch> batches = isInPlace(sorted.order()) ? new ArrayList<>(buffer.takeParts()) : take(sorted.order());
        BatchStream rows = new SortedRows(
                        column -> whole(batches, column), sorted.startsPartition(), sorted.startsPeers())
                .withResults(rel, call -> FrameFunction.of(call, rel), Batches.stream(batches));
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

    private List<Batch> take(int[] order) {
        List<int[]> parts = new ArrayList<>();
        for (int from = 0; from < order.length; from += BATCH_ROWS) {
            parts.add(Arrays.copyOfRange(order, from, Math.min(order.length, from + BATCH_ROWS)));
        }
        List<Batch> batches = parts.stream()
                .map(part -> new Batch(part.length, new ArrayList<>()))
                .collect(Collectors.toCollection(ArrayList::new));
        // A column at a time: its random reads then stay within the cache, and it is let go once it is copied.
        for (int column = 0; column < rel.input().columns().size(); column++) {
            try (Scratch scratch = Scratch.open()) {
                Vector whole = buffer.column(column, scratch);
                buffer.drop(column);
                for (int i = 0; i < parts.size(); i++) {
                    batches.get(i).vectors().add(Vectors.gather(whole, parts.get(i), parts.get(i).length));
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

    private Sorted sort() {
        try (Scratch scratch = Scratch.open()) {
            return sort(buffer.view(scratch));
        }
    }

    private Sorted sort(Batch all) {
        Keys keys = new Keys(ordering, all);
        int[] order = Sorter.sort(ordering, keys, all.rows());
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
