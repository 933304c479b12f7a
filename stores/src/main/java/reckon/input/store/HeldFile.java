package reckon.input.store;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.ref.Cleaner;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import reckon.input.Failures;
import reckon.input.Scratch;
import reckon.input.store.ReadAhead.Calls;
import reckon.plan.ReckonException;

/**
 * Names one file until it is closed, whatever is put in its place meanwhile. That takes Linux; elsewhere its names are the
 * plain path. The JDK cannot say what it has opened.
 */
final class HeldFile implements AutoCloseable {
    /** O_PATH, which takes hold of a file without opening it, and O_CLOEXEC. */
    private static final int HOLD = 0x200000 | Calls.READ_ONLY_CLOSE_ON_EXEC;

    private static final Cleaner CLEANER = Cleaner.create();

    private final Path plain;
    private final Path held;
    private final Cleaner.@Nullable Cleanable release;
    private @Nullable Path link;

    HeldFile(Path path) throws IOException {
        plain = path;
        if (ReadAhead.AVAILABLE) {
            int descriptor = hold(path);
            held = Path.of("/proc/self/fd/" + descriptor);
            release = CLEANER.register(this, () -> release(descriptor));
        } else {
            held = path;
            release = null;
        }
    }

    private static int hold(Path path) throws IOException {
        int descriptor;
        try (Arena arena = Arena.ofConfined()) {
            descriptor = (int) Calls.OPEN.invokeExact(arena.allocateFrom(path.toString()), HOLD);
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
        if (descriptor < 0) {
            // This throws the cause.
            FileChannel.open(path).close();
            throw new IOException("it came and went");
        }
        return descriptor;
    }

    private static void release(int descriptor) {
        try {
            int _ = (int) Calls.CLOSE.invokeExact(descriptor);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    /** For a path that had no links when it was checked. */
    void requireNoLinks() throws IOException {
        if (release != null && !Files.readSymbolicLink(held).toString().equals(plain.toString())) {
            throw new Failures.Changed("it was moved, or a link was put in its way");
        }
    }

    Path path() {
        return held;
    }

    /** A name in a folder that DuckDB may read. */
    Path pathForDuckDb() {
        if (release == null) {
            return plain;
        }
        if (link == null) {
            Path name = Scratch.newPath(".link");
            try {
                link = Files.createSymbolicLink(name, held);
            } catch (IOException e) {
                throw ReckonException.of("create " + name, e);
            }
        }
        return link;
    }

    @Override
    public void close() {
        if (link != null) {
            Scratch.delete(link);
        }
        if (release != null) {
            release.clean();
        }
    }
}
