package reckon.work;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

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

    /** Bytes that have arrived. Closing is optional, and lets their buffers be used again. */
    interface Held extends AutoCloseable {
        byte[] copy(int offset, int length);

        @Override
        default void close() {}
    }

    /** As {@link #read}, for bytes that may wait for seconds. New arrays would outlive the young generation. */
    default Held hold(String path, long offset, int length) throws IOException {
        byte[] all = read(path, offset, length);
        return (from, count) -> count == all.length ? all : Arrays.copyOfRange(all, from, from + count);
    }

    void write(String path, byte[] bytes) throws IOException;

    void write(String path, Path file) throws IOException;

    /** @param scratch a local folder, for bytes on their way */
    default void write(String path, InputStream content, Path scratch) throws IOException {
        Path file = scratch.resolve("bundle-" + UUID.randomUUID());
        try {
            Files.copy(content, file);
            write(path, file);
        } finally {
            Files.deleteIfExists(file);
        }
    }

    void delete(String path) throws IOException;
}
