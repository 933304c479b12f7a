package reckon.operators;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import reckon.columns.Batch;
import reckon.columns.BatchBuffer;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Values;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Rel;

/** The ranking window functions. Rows come out sorted by the keys and the order. */
public final class Window implements BlockingOperator {
    private static final int BATCH_ROWS = 16_384;
    private static final Set<String> BLIND_TO_PEERS = Set.of("row_number", "ntile");

    private final Rel.Window rel;
    private final Ordering ordering;
    private final BatchBuffer buffer = new BatchBuffer();

    public Window(Rel.Window rel) {
        if (!supports(rel)) {
            throw new IllegalArgumentException("Not only ranking functions: " + rel.calls());
        }
        this.rel = rel;
        ordering =
                Ordering.of(rel.keys(), rel.orderBy(), rel.ties(), rel.input().columns());
    }

    /** Whether all calls are row_number, rank, dense_rank, percent_rank, cume_dist, or ntile of a positive literal. */
    public static boolean supports(Rel.Window rel) {
        return rel.calls().stream().allMatch(call -> Ranking.of(call).isPresent());
    }

    @Override
    public void add(Batch batch) {
        buffer.add(batch);
    }

    /** One column at a time is copied; half of the rows' size allows for a wide one. */
    @Override
    public long neededBytes() {
        long bytesPerRow =
                Sorter.BYTES_PER_ROW + (long) Long.BYTES * rel.calls().size();
        return buffer.bytes() * 3 / 2 + bytesPerRow * buffer.rows();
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
        List<Vector> columns = new ArrayList<>();
        Sorted sorted = sort(columns);
        List<int[]> parts = new ArrayList<>();
        int[] order = sorted.order();
        for (int from = 0; from < order.length; from += BATCH_ROWS) {
            parts.add(Arrays.copyOfRange(order, from, Math.min(order.length, from + BATCH_ROWS)));
        }
        List<Batch> batches = parts.stream()
                .map(part -> new Batch(part.length, new ArrayList<>()))
                .toList();
        // A column at a time: its random reads then stay within the cache, and it is let go once it is copied.
        while (!columns.isEmpty()) {
            Vector column = columns.removeFirst();
            for (int i = 0; i < parts.size(); i++) {
                batches.get(i).vectors().add(Vectors.gather(column, parts.get(i), parts.get(i).length));
            }
        }
        rel.calls().forEach(call -> appendRanks(Ranking.of(call).orElseThrow(), sorted, batches));
        return Batches.stream(batches);
    }

    private record Sorted(int[] order, boolean[] startsPartition, boolean[] startsPeers) {}

    /** Moves the held rows to {@code columns}, unsorted. */
    private Sorted sort(List<Vector> columns) {
        Batch all = buffer.take();
        columns.addAll(all.vectors());
        Vector[] keys = ordering.keysOf(all);
        int[] order = Sorter.sort(ordering, keys, all.rows());
        int keyCount = rel.keys().size();
        boolean[] startsPartition = new boolean[all.rows()];
        for (int column = 0; column < keyCount; column++) {
            markChanges(keys[column], order, startsPartition);
        }
        boolean[] startsPeers = startsPartition.clone();
        if (!rel.calls().stream().allMatch(call -> BLIND_TO_PEERS.contains(call.function()))) {
            for (int column = 0; column < rel.orderBy().size(); column++) {
                markChanges(keys[keyCount + column], order, startsPeers);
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

    private static void appendRanks(Ranking ranking, Sorted sorted, List<Batch> batches) {
        Place place = new Place(sorted.startsPartition(), sorted.startsPeers());
        for (Batch batch : batches) {
            batch.vectors().add(new Vector.Longs(place.rankNext(ranking, batch.rows()), null));
        }
    }
}
