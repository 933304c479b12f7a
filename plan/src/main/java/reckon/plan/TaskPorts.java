package reckon.plan;

import java.util.Iterator;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * How a running task meets the exchange. A page is an encoded batch that the exchange never looks into, and nobody
 * changes once it is handed over. Called on the task's thread; both reading and writing may block on the disk.
 */
public interface TaskPorts {
    /** Every page of this task's partition of an edge, in the order of their producers. It can be called again. */
    Iterator<byte[]> receive(int edge);

    /** The same for a reader that holds them. A page may come at the end of one of these arrays, marked as moved there. */
    default Iterator<byte[]> receive(int edge, IntFunction<byte[]> arrays) {
        return receive(edge);
    }

    /** The same pages, which a task that has begun early may look at before its turn. */
    default Iterator<byte[]> preview(int edge) {
        return receive(edge);
    }

    /** @param rest by edge, the pages that are not in the state */
    record Ahead(Fold.State state, IntFunction<Iterator<byte[]>> rest) {}

    /** What was folded for this attempt before it began, by the place of the fold in {@link Fold#of}. */
    default Map<Integer, Ahead> folded() {
        return Map.of();
    }

    /** Adds a page to this attempt's block for a partition. */
    void send(int edge, int partition, byte[] page, int rows);

    /** One of its joins or unnests has made {@link reckon.plan.revise.Made#MULTIPLIED_ROWS} rows, and is not done. */
    default void multiplied() {}

    /** It has written so many bytes to disk for lack of memory, or if negative, deleted them. Any thread may call. */
    default void spilled(long bytes) {}

    /** False if its scan is neither to read stored rows nor to store any. */
    default boolean reuses() {
        return true;
    }

    /** Whether the attempt runs in the worker's lane, beside the slots. */
    default boolean passes() {
        return false;
    }

    /** Whether its run is small, so that it may run in the lane. */
    default boolean mayPass() {
        return false;
    }

    /** Whether it has begun before it has a slot. It may then ask a store for its bytes, and do no more. */
    default boolean isEarly() {
        return false;
    }

    /** Returns once it has a slot, as do the methods that move pages. It throws if the attempt is cancelled first. */
    default void awaitTurn() {}

    /** Whether the attempt is no longer wanted. Any thread may ask. */
    boolean isCancelled();
}
