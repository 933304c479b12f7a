package reckon.input;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;
import reckon.plan.ReckonException;

/** This process's private folder for samples, and for copies of objects that DuckDB has to read. */
public final class Scratch {
    private static final OwnedFolder OWN =
            new OwnedFolder(Path.of(System.getProperty("java.io.tmpdir")).toAbsolutePath(), "reckon-input-");

    /** Made only when a file needs it. */
    public static final Path FOLDER = OWN.path;

    private static long files;

    private Scratch() {}

    /** A name that nothing else has. The caller deletes the file. */
    public static synchronized Path newPath(String suffix) {
        try {
            OWN.make();
            return FOLDER.resolve(++files + suffix);
        } catch (IOException e) {
            throw ReckonException.of("create " + FOLDER, e);
        }
    }

    /** {@link #FOLDER}, once it exists. */
    public static Path made() {
        return newPath("").resolveSibling("");
    }

    /** Deletes the folders that killed processes have left. */
    public static void sweep() {
        OWN.sweep();
    }

    /** For a process that is about to halt. */
    public static void remove() {
        OWN.remove();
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
