package reckon.warehouse;

import java.io.IOException;
import java.nio.file.Path;
import reckon.plan.ReckonException;
import reckon.plan.Trials;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/** Attempts write to the local disk, and upload each finished file under a name of its own. */
record S3Staging(S3Store store, S3Layout layout, String runId, Path folder) implements Staging {
    /** Each file chooses a gateway anew, so a slow one gets fewer. Smaller ones cost more than that gains. */
    private static final long BYTES_A_CHOICE = 12_000_000;

    @Override
    public long fileBytes() {
        return store.gatewayCount() > 1 ? BYTES_A_CHOICE : Long.MAX_VALUE;
    }

    @Override
    public File create(String table, String attempt, int task) {
        try {
            Disk.PLAIN.createFolders(folder);
        } catch (IOException e) {
            throw ReckonException.of("create " + folder, e);
        }
        String label = Trials.isTrial(runId) ? Trials.LABEL + "-" : "";
        S3Address objects = layout.data(runId).resolve(Names.ofTable(table));
        return new LocalFile(Disk.PLAIN, folder.resolve(Names.newFile(attempt)), (path, rows, mayRepeat) -> {
            S3Store.Listed object =
                    store.uploadAnew(path, () -> objects.resolve(label + Names.newFile(attempt)), task, mayRepeat);
            return Tail.describe(path, table, object.address().toString(), object.version(), rows);
        });
    }
}
