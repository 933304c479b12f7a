package reckon.warehouse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import reckon.plan.ReckonException;

/** Attempts write straight into the run's staging folder, which every machine shares. */
final class FolderStaging implements Staging {
    private final Disk disk;
    private final Path folder;

    FolderStaging(FolderLayout layout, String runId) {
        this(layout, runId, Disk.PLAIN);
    }

    FolderStaging(FolderLayout layout, String runId, Disk disk) {
        this.disk = disk;
        try {
            this.folder = layout.staging(runId);
        } catch (IOException e) {
            throw ReckonException.of("find the warehouse " + layout.warehouse(), e);
        }
    }

    @Override
    public File create(String table, String attempt, int task) {
        try {
            disk.createFolders(folder);
        } catch (IOException e) {
            throw ReckonException.of("create " + folder, e);
        }
        return new LocalFile(disk, folder.resolve(Names.newFile(attempt)), (path, rows, _) -> {
            disk.sync(path);
            // A committed run names this file, so every name on the way to it must outlast a power loss too.
            Path staging = Objects.requireNonNull(folder.getParent());
            disk.sync(folder);
            disk.sync(staging);
            disk.sync(Objects.requireNonNull(staging.getParent()));
            return Tail.describe(path, table, path.toString(), null, rows);
        });
    }
}
