package reckon.task;

import java.util.function.Consumer;
import reckon.columns.Batch;
import reckon.columns.BatchBuffer;
import reckon.operators.BatchSort;
import reckon.plan.Edge;
import reckon.plan.StagePlan;
import reckon.plan.Type;

/** Sorts narrow rows that many workers will get, since a page holds a rising key in about half of the bits. */
final class SortedBroadcast {
    /** Sorting a row once costs about as much as sending its saved bytes to a few of them. */
    private static final int LEAST_READERS = 64;

    private static final int LEAST_ROWS = 8192;
    private static final int MOST_COLUMNS = 4;
    private static final long SORTING_BYTES_A_ROW = 48;
    private static final long MOST_BYTES = 16 << 20;

    private final BatchBuffer buffer = new BatchBuffer();
    private final Edge edge;
    private final Consumer<Batch> sink;
    private final long roomBytes;

    SortedBroadcast(Edge edge, Consumer<Batch> sink, long roomBytes) {
        this.edge = edge;
        this.sink = sink;
        this.roomBytes = Math.min(roomBytes, MOST_BYTES);
    }

    static boolean suits(Edge edge, StagePlan plan) {
        return edge.routing() instanceof Edge.Routing.Broadcast
                && edge.rows() / plan.stages().get(edge.producer()).tasks() >= LEAST_ROWS
                && edge.columns().size() <= MOST_COLUMNS
                && edge.columns().getFirst().type().isCounted()
                && edge.columns().stream()
                        .allMatch(column ->
                                column.type().isCounted() || column.type().equals(Type.BOOLEAN))
                && plan.stages().stream()
                        .anyMatch(stage -> stage.tasks() >= LEAST_READERS
                                && stage.receives().contains(edge.id()));
    }

    void add(Batch batch) {
        buffer.add(batch);
        if (buffer.bytes() + SORTING_BYTES_A_ROW * buffer.rows() >= roomBytes) {
            flush();
        }
    }

    void flush() {
        if (buffer.rows() > 0) {
            sink.accept(BatchSort.of(buffer.take(), edge.columns()));
        }
    }
}
