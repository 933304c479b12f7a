package reckon.columns;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.columns.Concatenation.Piece;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Longs;
import reckon.plan.Edge;
import reckon.plan.Edge.Routing;
import reckon.plan.TaskPorts;
import reckon.plan.TaskReport;
import reckon.plan.Type;

/**
 * Sends one task's rows along one edge. It holds the batches as they came until its budget is full, then orders them
 * by partition and cuts pages. So nothing is kept for each partition, and thousands of them cost no more memory than
 * one.
 */
public final class Router {
    private static final int PAGE_BYTES = 1 << 20;

    /** Numbers shrink to a quarter in a page and long texts do not, so a byte of those counts for so many more. */
    private static final int TEXT_WEIGHT = 3;

    private static final int LEAST_ORDERED_ROWS = 256;
    private static final int MANY_PARTITIONS = 128;
    private static final int LARGE_PAGE_ROWS = 512;

    private final Edge edge;
    private final int task;
    private final TaskPorts ports;
    private final boolean scatters;
    private final long flushBytes;
    private final long budgetBytes;
    private final Canonical keys;
    private final Canonical wholeRows;
    private final BatchBuffer buffer = new BatchBuffer();
    private final List<int[]> partitions = new ArrayList<>();
    private final Loan loan = new Loan();
    private long rows;
    private long bytes;
    private long digest;

    /** Rows are digested while they are in the cache: as they come, or, if they are still packed then, as they are encoded. */
    private boolean digestsLate;

    /** @param task the sender's index in its stage */
    public Router(Edge edge, int task, TaskPorts ports, long budgetBytes) {
        this.edge = edge;
        this.task = task;
        this.ports = ports;
        this.keys = new Canonical(edge.routing().columns(), edge.columns());
        this.wholeRows = new Canonical(edge.columns(), edge.columns());
        this.scatters = edge.routing() instanceof Routing.Direct
                || (edge.routing() instanceof Routing.Hash && edge.partitions() > 1);
        // Once every partition can fill most of a page, holding more only pushes the rows out of the cache.
        this.flushBytes = (scatters ? edge.partitions() : 1) * (PAGE_BYTES / 2L);
        this.budgetBytes = budgetBytes;
    }

    /** @param batch has the edge's columns */
    public void add(Batch batch) {
        if (batch.rows() == 0) {
            return;
        }
        rows += batch.rows();
        boolean isWide = scatters && hasLongTexts(batch);
        if (buffer.rows() == 0) {
            digestsLate = batch.vectors() instanceof Deferred && !isWide;
        }
        Batch held = batch;
        try (Scratch scratch = Scratch.open()) {
            Batch view = scratch.view(batch);
            if (scatters) {
                Batch key = keys.of(view);
                partitions.add(edge.routing() instanceof Routing.Direct ? named(key) : hashed(key, scratch));
            }
            if (isWide) {
                held = byPartition(batch, scratch);
                view = held;
            }
            digest += digestsLate ? 0 : Hashes.digest(wholeRows.of(view));
        }
        buffer.add(held);
        long heldBytes = buffer.bytes() + (long) Scatter.BYTES_PER_ROW * buffer.rows();
        if (heldBytes >= budgetBytes
                || heldBytes + (scatters ? TEXT_WEIGHT * buffer.longTextBytes() : 0) >= flushBytes) {
            flush();
        }
    }

    private static boolean hasLongTexts(Batch batch) {
        return IntStream.range(0, batch.vectors().size()).anyMatch(column -> isLongText(batch, column));
    }

    private static boolean isLongText(Batch batch, int column) {
        return batch.rows() >= LEAST_ORDERED_ROWS && TextRefs.pay(Deferred.plainTextBytes(batch, column), batch.rows());
    }

    /**
     * Orders the last batch and its partitions while its texts are in the cache. A page then copies them in a few runs, and
     * they wait in lent arrays.
     */
    private Batch byPartition(Batch batch, Scratch scratch) {
        int count = batch.rows();
        int[] own = partitions.removeLast();
        int[] order = new Scatter(List.of(own), count, edge.partitions(), scratch).sources(scratch);
        partitions.add(Vectors.gather(own, order, count, new int[count]));
        List<Vector> vectors = new ArrayList<>();
        for (int column = 0; column < batch.vectors().size(); column++) {
            if (isLongText(batch, column)) {
                var texts = new TextRefs(count);
                Deferred.refer(batch, column, texts);
                vectors.add(texts.gather(order, 0, count, loan::bytes));
            } else {
                vectors.add(Vectors.gather(scratch.read(batch, column), order, count));
            }
        }
        return new Batch(count, vectors);
    }

    public TaskReport.Sent finish() {
        flush();
        return new TaskReport.Sent(edge.id(), rows, bytes, digest);
    }

    private void flush() {
        int count = buffer.rows();
        if (count == 0) {
            return;
        }
        int pageRows = Math.clamp((long) PAGE_BYTES * count / Math.max(1, buffer.bytes()), 1, count);
        try (loan;
                Scratch scratch = Scratch.open()) {
            Scatter order = scatters ? new Scatter(partitions, count, edge.partitions(), scratch) : null;
            partitions.clear();
            int[] starts = order == null ? new int[] {0, count} : order.starts();
            long textBytes = buffer.longTextBytes();
            int[] sources = order == null || textBytes == 0 ? null : order.sources(scratch);
            PageWriter writer = new PageWriter(pageBounds(starts, pageRows), buffer.bytes() - textBytes, scratch);
            long[] hashes = Hashes.begin(digestsLate ? count : 0, scratch);
            for (int column = 0; column < edge.columns().size(); column++) {
                // Each column is encoded while it is in the cache, and the next takes its place there.
                try (Scratch brief = Scratch.open()) {
                    if (!refer(column, sources, writer, hashes, brief)) {
                        encode(column, order, writer, hashes, brief);
                    }
                }
                buffer.drop(column);
            }
            buffer.clear();
            if (order != null) {
                writer.reorderPlanes(order);
            }
            digest += digestsLate ? Hashes.digest(hashes, count) : 0;
            sendAll(writer, starts, edge.routing() instanceof Routing.Forward ? task : 0);
        }
    }

    /** Returns false unless the column has long texts that pages hold as they are. */
    private boolean refer(int column, int @Nullable [] sources, PageWriter writer, long[] hashes, Scratch scratch) {
        TextRefs texts = buffer.longTextBytes(column) == 0 ? null : buffer.texts(column);
        if (texts == null || !writer.addTexts(texts, sources)) {
            return false;
        }
        if (digestsLate) {
            Hashes.fold(hashes, buffer.rows(), texts.summary(scratch));
        }
        return true;
    }

    private void encode(int column, @Nullable Scatter order, PageWriter writer, long[] hashes, Scratch scratch) {
        if (order != null && !digestsLate && buffer.isMade()) {
            List<Piece> pieces = buffer.apart(column);
            if (pieces.stream().allMatch(piece -> piece.vector() instanceof Bytes)) {
                writer.addColumn(order.strings(pieces, scratch));
                return;
            }
            if (!savesBytesFirst() && writer.addPiecesToPlane(pieces)) {
                return;
            }
        }
        Type type = edge.columns().get(column).type();
        if (order != null && savesBytesFirst()) {
            Longs numbers = buffer.numbers(column, order, scratch, (piece, at) -> {
                if (digestsLate) {
                    Hashes.foldAt(hashes, at, piece.rows(), Canonical.of(type, piece.vector(), piece.rows()));
                }
            });
            if (numbers != null) {
                writer.addColumn(numbers);
                return;
            }
        }
        Vector values = buffer.column(column, scratch);
        if (digestsLate) {
            Hashes.fold(hashes, buffer.rows(), Canonical.of(type, values, buffer.rows()));
        }
        if (order == null) {
            writer.addColumn(values);
        } else if (savesBytesFirst() || !writer.addToPlane(values)) {
            writer.addColumn(order.ordered(values, scratch));
        }
    }

    /**
     * A page's own ranges are narrower than those of all rows, and a large page finds them at little cost. That pays where
     * the rows cross a network, as those of so many partitions do.
     */
    private boolean savesBytesFirst() {
        return edge.partitions() >= MANY_PARTITIONS && buffer.rows() / edge.partitions() >= LARGE_PAGE_ROWS;
    }

    private int[] hashed(Batch key, Scratch scratch) {
        long[] hashes = Hashes.ofRows(key, scratch);
        int[] own = new int[key.rows()];
        int partitionCount = edge.partitions();
        for (int i = 0; i < own.length; i++) {
            own[i] = Hashes.partition(hashes[i], partitionCount);
        }
        return own;
    }

    private int[] named(Batch key) {
        Longs names = (Longs) key.vector(0);
        int[] own = new int[key.rows()];
        for (int i = 0; i < own.length; i++) {
            long name = names.values()[i];
            if (names.isNull(i) || name < 0 || name >= edge.partitions()) {
                throw new IllegalArgumentException(
                        "Edge " + edge.id() + " has no partition " + (names.isNull(i) ? "NULL" : name));
            }
            own[i] = (int) name;
        }
        return own;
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
            PageWriter parts = new PageWriter(pageBounds(new int[] {0, pageRows}, partRows), 0, Scratch.NONE);
            Pages.decode(page).vectors().forEach(parts::addColumn);
            if (parts.sizeInBytes() < page.length * 5L / 4) {
                sendAll(parts, new int[] {0, pageRows}, partition);
                return;
            }
        }
        bytes += page.length;
        ports.send(edge.id(), partition, page, pageRows);
    }
}
