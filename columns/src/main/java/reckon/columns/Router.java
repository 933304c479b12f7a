package reckon.columns;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import reckon.columns.Vector.Longs;
import reckon.plan.Edge;
import reckon.plan.Edge.Routing;
import reckon.plan.TaskPorts;
import reckon.plan.TaskReport;

/**
 * Sends one task's rows along one edge. It holds the batches as they came until its budget is full, then orders them
 * by partition and cuts pages. So nothing is kept for each partition, and thousands of them cost no more memory than
 * one.
 */
public final class Router {
    private static final int PAGE_BYTES = 1 << 20;

    private final Edge edge;
    private final int task;
    private final TaskPorts ports;
    private final boolean scatters;
    private final long flushBytes;
    private final Canonical wholeRows;
    private final Canonical keys;
    private final BatchBuffer buffer = new BatchBuffer();
    private final List<int[]> bufferedPartitions = new ArrayList<>();
    private final PageWriter writer = new PageWriter();
    private long rows;
    private long bytes;
    private long digest;

    /** @param task the sender's index in its stage */
    public Router(Edge edge, int task, TaskPorts ports, long budgetBytes) {
        this.edge = edge;
        this.task = task;
        this.ports = ports;
        this.wholeRows = new Canonical(edge.columns(), edge.columns());
        this.keys = new Canonical(
                switch (edge.routing()) {
                    case Routing.Hash hash -> hash.keys();
                    case Routing.Direct direct -> List.of(direct.partition());
                    case Routing.Forward _, Routing.Broadcast _ -> List.of();
                },
                edge.columns());
        this.scatters = edge.routing() instanceof Routing.Direct
                || (edge.routing() instanceof Routing.Hash && edge.partitions() > 1);
        // Once every partition can fill most of a page, holding more only pushes the rows out of the cache.
        this.flushBytes = Math.min(budgetBytes, (scatters ? edge.partitions() : 1) * (PAGE_BYTES / 2L));
    }

    /** @param batch has the edge's columns */
    public void add(Batch batch) {
        rows += batch.rows();
        digest += Hashes.digest(wholeRows.of(batch));
        if (scatters) {
            Batch key = keys.of(batch);
            bufferedPartitions.add(edge.routing() instanceof Routing.Direct ? named(key) : hashed(key));
        }
        buffer.add(batch);
        if (buffer.bytes() + 2L * Integer.BYTES * buffer.rows() >= flushBytes) {
            flush();
        }
    }

    public TaskReport.Sent finish() {
        flush();
        return new TaskReport.Sent(edge.id(), rows, bytes, digest);
    }

    private int[] hashed(Batch key) {
        long[] hashes = Hashes.ofRows(key);
        int[] partitions = new int[hashes.length];
        int partitionCount = edge.partitions();
        for (int i = 0; i < hashes.length; i++) {
            partitions[i] = Hashes.partition(hashes[i], partitionCount);
        }
        return partitions;
    }

    private int[] named(Batch key) {
        Longs names = (Longs) key.vector(0);
        int[] partitions = new int[key.rows()];
        for (int i = 0; i < partitions.length; i++) {
            long name = names.values()[i];
            if (names.isNull(i) || name < 0 || name >= edge.partitions()) {
                throw new IllegalArgumentException(
                        "Edge " + edge.id() + " has no partition " + (names.isNull(i) ? "NULL" : name));
            }
            partitions[i] = (int) name;
        }
        return partitions;
    }

    private void flush() {
        int count = buffer.rows();
        if (count == 0) {
            return;
        }
        int pageRows = Math.clamp((long) PAGE_BYTES * count / Math.max(1, buffer.bytes()), 1, count);
        if (!scatters) {
            send(edge.routing() instanceof Routing.Forward ? task : 0, buffer.take(), 0, count, pageRows);
            return;
        }
        int[] starts = partitionStarts();
        int[] order = orderByPartition(Arrays.copyOf(starts, starts.length), count);
        bufferedPartitions.clear();
        Batch ordered = buffer.take(vector -> Vectors.gather(vector, order, count));
        for (int partition = 0; partition < edge.partitions(); partition++) {
            send(partition, ordered, starts[partition], starts[partition + 1] - starts[partition], pageRows);
        }
    }

    private int[] partitionStarts() {
        int[] starts = new int[edge.partitions() + 1];
        for (int[] partitions : bufferedPartitions) {
            for (int partition : partitions) {
                starts[partition + 1]++;
            }
        }
        for (int partition = 1; partition < starts.length; partition++) {
            starts[partition] += starts[partition - 1];
        }
        return starts;
    }

    private int[] orderByPartition(int[] next, int count) {
        int[] order = new int[count];
        int row = 0;
        for (int[] partitions : bufferedPartitions) {
            for (int partition : partitions) {
                order[next[partition]++] = row++;
            }
        }
        return order;
    }

    /** Cuts the rows into pages of equal size, and cuts again where a few long values made one too large. */
    private void send(int partition, Batch batch, int from, int count, int pageRows) {
        int at = from;
        for (int pagesLeft = Math.ceilDiv(count, pageRows); pagesLeft > 0; pagesLeft--) {
            int taken = (from + count - at) / pagesLeft;
            byte[] page = writer.write(batch, at, taken);
            if (page.length > PAGE_BYTES + PAGE_BYTES / 4 && taken > 1) {
                send(partition, batch, at, taken, Math.ceilDiv(taken, Math.ceilDiv(page.length, PAGE_BYTES)));
            } else {
                bytes += page.length;
                ports.send(edge.id(), partition, page, taken);
            }
            at += taken;
        }
    }
}
