package reckon.warehouse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport.OutputFile;

/** An attempt's file on the local disk. It stays there only if that is where it was made durable. */
final class LocalFile implements Staging.File {
    interface Finisher {
        OutputFile finish(Path path, long rows, BooleanSupplier mayRepeat) throws IOException;
    }

    private final Disk disk;
    private final Path path;
    private final Finisher finisher;
    private boolean stays;

    LocalFile(Disk disk, Path path, Finisher finisher) {
        this.disk = disk;
        this.path = path;
        this.finisher = finisher;
    }

    @Override
    public Path path() {
        return path;
    }

    @Override
    public OutputFile finish(long rows, BooleanSupplier mayRepeat) {
        try {
            OutputFile file = finisher.finish(path, rows, mayRepeat);
            stays = file.location().equals(path.toString());
            return file;
        } catch (IOException e) {
            throw ReckonException.of("store " + path, e);
        }
    }

    @Override
    public void close() {
        try {
            if (!stays) {
                disk.deleteTree(path);
            }
        } catch (IOException e) {
            throw ReckonException.of("delete " + path, e);
        }
    }
}
