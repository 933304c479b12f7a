package reckon.columns;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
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
    private long rows;
    private long bytes;
    private long digest;

    /** @param task the sender's index in its stage */
    public Router(Edge edge, int task, TaskPorts ports, long budgetBytes) {
        this.edge = edge;
        this.task = task;
        this.ports = ports;
        this.wholeRows = new Canonical(edge.columns(), edge.columns());
        this.keys = new Canonical(edge.routing().columns(), edge.columns());
        this.scatters = edge.routing() instanceof Routing.Direct
                || (edge.routing() instanceof Routing.Hash && edge.partitions() > 1);
        // Once every partition can fill most of a page, holding more only pushes the rows out of the cache.
        this.flushBytes = Math.min(budgetBytes, (scatters ? edge.partitions() : 1) * (PAGE_BYTES / 2L));
    }

    /** @param batch has the edge's columns */
    public void add(Batch batch) {
        rows += batch.rows();
        digest += Hashes.digest(wholeRows.of(batch));
        if (scatters && batch.rows() > 0) {
            Batch key = keys.of(batch);
            bufferedPartitions.add(edge.routing() instanceof Routing.Direct ? named(key) : hashed(key));
        }
        buffer.add(batch);
        if (buffer.bytes() + (long) Scatter.BYTES_PER_ROW * buffer.rows() >= flushBytes) {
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
        if (scatters) {
            Scatter scatter = new Scatter(bufferedPartitions, edge.partitions());
            PageWriter writer = new PageWriter(pageBounds(scatter.starts(), pageRows));
            buffer.drain(pieces -> writer.addColumn(scatter.ordered(pieces)));
            sendAll(writer, scatter.starts(), 0);
            bufferedPartitions.clear();
        } else {
            int partition = edge.routing() instanceof Routing.Forward ? task : 0;
            sendAll(write(buffer.take(), pageRows), new int[] {0, count}, partition);
        }
    }

    private static PageWriter write(Batch batch, int pageRows) {
        PageWriter writer = new PageWriter(pageBounds(new int[] {0, batch.rows()}, pageRows));
        batch.vectors().forEach(writer::addColumn);
        return writer;
    }

    /** Cuts each partition's rows into pages of equal size. */
    private static int[] pageBounds(int[] starts, int pageRows) {
        IntStream.Builder bounds = IntStream.builder().add(0);
        for (int i = 1; i < starts.length; i++) {
            int count = starts[i] - starts[i - 1];
            int pages = Math.ceilDiv(count, pageRows);
            for (int page = 1; page <= pages; page++) {
                bounds.add(starts[i - 1] + (int) ((long) count * page / pages));
            }
        }
        return bounds.build().toArray();
    }

    private void sendAll(PageWriter writer, int[] starts, int firstPartition) {
        int page = 0;
        for (int i = 0; i < starts.length - 1; i++) {
            for (int row = starts[i]; row < starts[i + 1]; row += writer.rows(page++)) {
                sendPage(firstPartition + i, writer.page(page), writer.rows(page));
            }
        }
    }

    /**
     * Pages are cut by the average row, so one with a few long values may have to be cut again. That is no gain when
     * its rows share one long word, which every part would repeat.
     */
    private void sendPage(int partition, byte[] page, int pageRows) {
        if (page.length > PAGE_BYTES + PAGE_BYTES / 4 && pageRows > 1) {
            int partRows = Math.ceilDiv(pageRows, Math.ceilDiv(page.length, PAGE_BYTES));
            PageWriter parts = write(Pages.decode(page), partRows);
            if (parts.sizeInBytes() < page.length * 5L / 4) {
                sendAll(parts, new int[] {0, pageRows}, partition);
                return;
            }
        }
        bytes += page.length;
        ports.send(edge.id(), partition, page, pageRows);
    }
}
