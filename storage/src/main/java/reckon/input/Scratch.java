package reckon.input;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.LoggerFactory;
import reckon.plan.ReckonException;

/** This process's private folder for samples, and for copies of objects that DuckDB has to read. */
final class Scratch {
    static final Path FOLDER = createFolder();

    private static final AtomicLong FILES = new AtomicLong();

    private Scratch() {}

    private static Path createFolder() {
        try {
            Path folder = Files.createTempDirectory("reckon-input-").toRealPath();
            folder.toFile().deleteOnExit();
            return folder;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot create a temporary folder", e);
        }
    }

    /** A name that nothing else has. The caller deletes the file. */
    static Path newPath(String suffix) {
        try {
            // A cleaner of temporary folders may have removed it while the process was idle.
            return Files.createDirectories(FOLDER).resolve(FILES.incrementAndGet() + suffix);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Path write(Path path, byte[] content) {
        try {
            return Files.write(path, content);
        } catch (IOException e) {
            throw ReckonException.of("write " + path, e);
        }
    }

    static void delete(Path file) {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            LoggerFactory.getLogger(Scratch.class).warn("Cannot delete {}", file, e);
        }
    }
}
