package reckon.work;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The objects of a shelf, by paths of the form {@code group/bundle}. Calls may also fail by a {@link reckon.plan.ReckonException}. */
interface ShelfObjects {
    /** Whether a request takes tens of milliseconds. */
    default boolean isFar() {
        return false;
    }

    default void later(Runnable storing) {
        Thread.ofPlatform().name("shelf-later").daemon().start(storing);
    }

    /**
     * @param group empty for all
     * @param start of the bundles' names, within one group
     */
    List<String> list(String group, String start) throws IOException;

    /** Fails unless the object has all of these bytes. */
    byte[] read(String path, long offset, int length) throws IOException;

    void write(String path, byte[] bytes) throws IOException;

    void write(String path, Path file) throws IOException;

    void delete(String path) throws IOException;
}
