package reckon.task;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import reckon.input.Parallel;
import reckon.plan.Partitioning;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport;
import reckon.warehouse.Staging;

/**
 * An attempt that has sent its blocks and written its files, and needs no slot any more. The files are not yet durable.
 *
 * @param report without the files
 */
public record Computed(TaskReport report, List<Written> files) implements AutoCloseable {
    /** Only a partitioned table gives a task more, and those are small, so that their time is the store's delay. */
    private static final int FILES_IN_TURN = 16;

    private static final int MOST_AT_ONCE = 16;

    /** @param checksum the CRC32C of the bytes on their way to the disk */
    public record Written(Staging.File file, long rows, int checksum, List<Partitioning.Value> partition) {
        TaskReport.OutputFile store(BooleanSupplier mayRepeat) {
            TaskReport.OutputFile stored = file.finish(rows, mayRepeat);
            if (!Objects.equals(stored.checksum(), checksum)) {
                throw new ReckonException(
                        ReckonException.Kind.TRANSIENT,
                        file.path() + " does not hold what was written to it. Check that disk.");
            }
            return stored.in(partition);
        }
    }

    /**
     * Syncs or uploads the files, and returns the whole report. It blocks, and any thread may call it.
     *
     * @param mayRepeat whether the store has room for a second copy of an upload that is late
     * @param streams of the worker. Each of a few files takes one, so a stage's last tasks use those that others have left.
     */
    public TaskReport store(BooleanSupplier mayRepeat, Semaphore streams) {
        try (this) {
            if (files.size() > FILES_IN_TURN) {
                int atOnce = Math.min(MOST_AT_ONCE, Math.ceilDiv(files.size(), FILES_IN_TURN));
                return report.withFiles(Parallel.map(files, atOnce, written -> written.store(mayRepeat)));
            }
            return report.withFiles(Parallel.map(files, FileParts.MOST_FILES, written -> {
                streams.acquireUninterruptibly();
                try {
                    return written.store(mayRepeat);
                } finally {
                    streams.release();
                }
            }));
        }
    }

    /** Of the files, until they are stored. */
    public long bytes() {
        return files.stream()
                .mapToLong(written -> written.file().path().toFile().length())
                .sum();
    }

    public TaskReport store() {
        return store(() -> false, new Semaphore(1));
    }

    /** Deletes the files that were not stored. */
    @Override
    public void close() {
        files.forEach(written -> written.file().close());
    }
}
