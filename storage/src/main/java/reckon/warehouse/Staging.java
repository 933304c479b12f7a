package reckon.warehouse;

import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import reckon.plan.RunSettings;
import reckon.plan.TaskReport.OutputFile;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/** Where one run's attempts put their output files, outside the warehouse. Any thread may call; calls block on I/O. */
public interface Staging {
    /** One private file. Closing it without {@link #finish} deletes what was written. */
    interface File extends AutoCloseable {
        /** A local path that does not exist yet, in a folder that does. */
        Path path();

        /**
         * Makes the written and closed file durable, by syncing or uploading it.
         *
         * @param mayRepeat whether the store has room for a second copy of an upload that is late
         */
        OutputFile finish(long rows, BooleanSupplier mayRepeat);

        /** For a file that is too small to load the store. */
        default OutputFile finish(long rows) {
            return finish(rows, () -> true);
        }

        @Override
        void close();
    }

    /** @param scratch a local folder, for files on their way to an object store */
    static Staging open(RunSettings settings, Path scratch) {
        return S3Address.matches(settings.warehouse())
                ? new S3Staging(S3Store.shared(), S3Layout.of(settings.warehouse()), settings.runId(), scratch)
                : new FolderStaging(new FolderLayout(Path.of(settings.warehouse())), settings.runId());
    }

    /** The size at which a task should go on in another file. */
    default long fileBytes() {
        return Long.MAX_VALUE;
    }

    /**
     * A new file at each call, whatever the arguments.
     *
     * @param task spreads a stage's files evenly over a store's gateways. By chance the busiest would get a quarter more.
     */
    File create(String table, String attempt, int task);
}
