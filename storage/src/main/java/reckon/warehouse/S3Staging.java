package reckon.warehouse;

import java.io.IOException;
import java.nio.file.Path;
import reckon.plan.ReckonException;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/** Attempts write to the local disk, and upload each finished file under a name of its own. */
record S3Staging(S3Store store, S3Layout layout, String runId, Path folder) implements Staging {
    @Override
    public File create(String table, String attempt, int task) {
        try {
            Disk.PLAIN.createFolders(folder);
        } catch (IOException e) {
            throw ReckonException.of("create " + folder, e);
        }
        S3Address objects = layout.data(runId).resolve(Names.ofTable(table));
        return new LocalFile(Disk.PLAIN, folder.resolve(Names.newFile(attempt)), (path, rows, mayRepeat) -> {
            S3Address object = store.uploadAnew(path, () -> objects.resolve(Names.newFile(attempt)), task, mayRepeat);
            return Tail.describe(path, table, object.toString(), rows);
        });
    }
}
