package reckon.task;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;

/** Makes and deletes the folders in which tasks run. {@link FileUtils} opens each file, and so waits for ever at a {@link NamedPipe}. */
public final class Folders {
    private Folders() {}

    /** It need not exist. */
    public static void delete(Path folder) throws IOException {
        if (Files.exists(folder)) {
            var _ = PathUtils.deleteDirectory(folder);
        }
    }

    public static void deleteIfPossible(Path folder) {
        try {
            delete(folder);
        } catch (IOException inUse) {
            // What is left only takes room.
        }
    }

    static Path made(Path folder) {
        try {
            return Files.createDirectories(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
