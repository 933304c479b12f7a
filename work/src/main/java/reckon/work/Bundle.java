package reckon.work;

import java.util.List;
import org.slf4j.LoggerFactory;
import reckon.plan.ReckonException;

/** Entries on their way to the shelf, where they appear together or not at all. For one thread at a time. */
public interface Bundle extends AutoCloseable {
    /**
     * It does not fail: trouble with the disk is kept for {@link #finish}.
     *
     * @param count as in {@link Entry}
     */
    void add(Name name, byte[] bytes, long count);

    default void add(Name name, byte[] bytes) {
        add(name, bytes, 0);
    }

    /** Of the entries so far. */
    long bytes();

    /** Stores it, unless it is empty. Fails by a {@link ReckonException}. */
    List<Entry> finish();

    /** For a caller that can do without it. Returns no entries if it was not stored. */
    default List<Entry> finishOrDrop() {
        try {
            return finish();
        } catch (ReckonException e) {
            LoggerFactory.getLogger(Bundle.class).info("Work was not stored: {}", e.getMessage());
            return List.of();
        }
    }

    /** Likewise, but it does not wait for a store that is far away. Nothing else may be called after it, not even {@link #close}. */
    default void finishSoon() {
        var _ = finishOrDrop();
    }

    /** Drops what was not finished. */
    @Override
    void close();
}
