package reckon.task;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Deferred;
import reckon.output.ParquetWriter;

/** A task's rows of one table, which it deals into a few files. None of several is tiny. */
final class FileParts implements BatchStream {
    /** The last takes all that is left. */
    static final int MOST_FILES = 4;

    /** A rest of less than such a part of a file's rows goes into that file. */
    private static final int LEAST_REST = 3;

    private final Queue<Batch> ahead = new ArrayDeque<>();
    private final BatchStream rows;
    private final long fileBytes;
    private int files;
    private boolean ended;

    FileParts(Batch first, BatchStream rest, long fileBytes) {
        ahead.add(first);
        this.rows = rest;
        this.fileBytes = fileBytes;
    }

    /** Before the first file, and after each. */
    boolean hasMore() {
        return !ahead.isEmpty();
    }

    @Override
    public @Nullable Batch next() {
        return ahead.isEmpty() ? read() : ahead.remove();
    }

    private @Nullable Batch read() {
        Batch batch = ended ? null : rows.next();
        ended = batch == null;
        return batch;
    }

    /** @param roomBytes for the rows that are read ahead */
    void fill(ParquetWriter file, long roomBytes) throws IOException {
        boolean mayEnd = ++files < MOST_FILES;
        long added = 0;
        for (Batch batch = next(); batch != null; batch = next()) {
            file.add(batch);
            added += batch.rows();
            if (mayEnd && file.writtenBytes() >= fileBytes && goOnFor(added / LEAST_REST, roomBytes)) {
                return;
            }
        }
    }

    private boolean goOnFor(long leastRows, long roomBytes) {
        long count = ahead.stream().mapToLong(Batch::rows).sum();
        long bytes = ahead.stream().mapToLong(Deferred::heldBytes).sum();
        while (!ended && (count == 0 || (count < leastRows && bytes < roomBytes))) {
            Batch batch = read();
            if (batch != null) {
                Batch held = Deferred.toHold(batch);
                ahead.add(held);
                count += held.rows();
                bytes += Deferred.heldBytes(held);
            }
        }
        return !ended;
    }
}
