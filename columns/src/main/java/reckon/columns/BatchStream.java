package reckon.columns;

import org.jspecify.annotations.Nullable;

/** Rows that are read once, by one thread. A batch stays valid after the next one is read. */
public interface BatchStream extends AutoCloseable {
    /** The next batch, which has at least one row, or null at the end. A failure is thrown, never taken for the end. */
    @Nullable
    Batch next();

    @Override
    default void close() {}
}
