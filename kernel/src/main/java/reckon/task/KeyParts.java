package reckon.task;

import java.util.List;
import java.util.stream.Stream;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.columns.Hashes;
import reckon.columns.RowSizes;

/** Splits rows that do not fit in memory into parts on disk, so that equal keys fall into the same part. */
final class KeyParts {
    static final int COUNT = 16;

    /** So that each part's pieces are worth a write. */
    private static final int BATCH_ROWS = 1 << 14;

    /** Scattering takes 64 bytes a row beside a copy of the rows, and a join may bring all that it has read as one batch. */
    private static final long MOST_BATCH_BYTES = 4 << 20;

    private KeyParts() {}

    /** @param salt the exchange and every earlier split have used the same hashes, so each split needs its own */
    static List<HeldRows> split(Task task, BatchStream rows, Canonical keys, int salt) {
        List<HeldRows> parts = Stream.generate(task::hold).limit(COUNT).toList();
        Streams.forEach(
                RowSizes.cut(Batches.coalesce(task.whileWanted(rows), BATCH_ROWS), MOST_BATCH_BYTES),
                batch -> scatter(batch, Hashes.ofRows(keys.of(batch)), salt, parts));
        return parts;
    }

    private static void scatter(Batch batch, long[] hashes, int salt, List<HeldRows> parts) {
        int[][] positions = new int[COUNT][hashes.length];
        int[] counts = new int[COUNT];
        for (int row = 0; row < hashes.length; row++) {
            int part = Hashes.partition(Hashes.mix(hashes[row] + salt), COUNT);
            positions[part][counts[part]++] = row;
        }
        for (int part = 0; part < COUNT; part++) {
            if (counts[part] > 0) {
                parts.get(part).addOnDisk(Batches.keep(batch, positions[part], counts[part]));
            }
        }
    }
}
