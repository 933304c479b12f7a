package reckon.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import reckon.task.Folders;

/** A local cluster that is stopped and deleted after use, also on Ctrl-C. */
public final class TemporaryCluster implements AutoCloseable {
    private final LocalCluster cluster;
    private final Thread onExit = new Thread(this::remove);

    public TemporaryCluster(Path parent) throws IOException {
        cluster = new LocalCluster(Files.createTempDirectory(parent, "reckon-"));
        Runtime.getRuntime().addShutdownHook(onExit);
    }

    public static Path usualParent() {
        return Path.of(System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir")));
    }

    public Path folder() {
        return cluster.folder();
    }

    public LocalCluster start(Layout.Size size, List<String> wrapper) throws IOException {
        return LocalCluster.start(folder(), size, wrapper);
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(onExit);
        remove();
    }

    private void remove() {
        if (cluster.storedLayout().isPresent()) {
            cluster.stop();
        }
        Folders.deleteIfPossible(folder());
    }
}
