package reckon.input.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;
import org.slf4j.LoggerFactory;
import reckon.plan.ReckonException;

/** This process's private folder for samples, and for copies of objects that DuckDB has to read. */
public final class Scratch {
    /** Made only when a file needs it, so that a worker that is killed leaves nothing behind. */
    public static final Path FOLDER =
            Path.of(System.getProperty("java.io.tmpdir")).toAbsolutePath().resolve("reckon-input-" + UUID.randomUUID());

    private static boolean created;
    private static long files;

    private Scratch() {}

    /** A name that nothing else has. The caller deletes the file. */
    public static synchronized Path newPath(String suffix) {
        try {
            // A cleaner of temporary folders may have removed it while the process was idle.
            if (!created || !Files.isDirectory(FOLDER)) {
                Files.createDirectory(
                        FOLDER, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
                FOLDER.toFile().deleteOnExit();
                created = true;
            }
            return FOLDER.resolve(++files + suffix);
        } catch (IOException e) {
            throw ReckonException.of("create " + FOLDER, e);
        }
    }

    public static Path write(Path path, byte[] content) {
        try {
            return Files.write(path, content);
        } catch (IOException e) {
            throw ReckonException.of("write " + path, e);
        }
    }

    public static void delete(Path file) {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            LoggerFactory.getLogger(Scratch.class).warn("Cannot delete {}", file, e);
        }
    }
}
