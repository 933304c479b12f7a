package reckon.task;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Deferred;
import reckon.operators.Repeats;
import reckon.operators.Sample;
import reckon.plan.Rel;

/**
 * Samples within the task's budget. A sample counts the copies of every row. Once its table is full, the rows that it
 * has not met wait for a new one, so all copies of a row meet in one table and the same rows are taken.
 */
final class Samples {
    /** With less, a task whose budget is spent would make a pass for every batch. */
    private static final long FREE_BYTES = 4 << 20;

    private static final long BYTES_PER_TAG = Integer.BYTES + Repeats.BYTES_PER_ROW;
    private static final int LEAST_BATCH_ROWS = 1024;

    private final Task task;
    private final Sample sample;
    private final MemoryBudget.Share share;
    private final HeldRows later;
    private boolean started;
    private boolean full;

    private Samples(Task task, Rel.Sample rel) {
        this.task = task;
        sample = new Sample(rel);
        share = task.budget().share();
        later = task.hold();
    }

    static BatchStream of(Task task, Rel.Sample rel, BatchStream rows) {
        return counted(task, rel, Batches.coalesce(candidates(task, new Sample(rel), rows), LEAST_BATCH_ROWS));
    }

    /** All rows, unless they fit in memory. Then few are left, and the table stays small. */
    private static BatchStream candidates(Task task, Sample sample, BatchStream rows) {
        MemoryBudget.Share share = task.budget().share();
        Queue<Batch> held = new ArrayDeque<>();
        Queue<int[]> tags = new ArrayDeque<>();
        BatchStream again = Streams.atEnd(held::poll, share::release);
        for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
            Batch kept = Deferred.toHold(batch);
            held.add(kept);
            long bytes = share.bytes() + Deferred.heldBytes(kept) + BYTES_PER_TAG * batch.rows();
            if (bytes > task.budget().limitBytes() / 4 || !share.resize(bytes)) {
                return Streams.followedBy(again, rows);
            }
            tags.add(sample.tagsOf(kept));
        }
        Repeats repeats = new Repeats(List.copyOf(tags));
        return Streams.map(again, batch -> sample.candidates(batch, tags.remove(), repeats));
    }

    private static BatchStream counted(Task task, Rel.Sample rel, BatchStream rows) {
        Samples pass = new Samples(task, rel);
        // The second part must not keep this pass's table alive.
        HeldRows later = pass.later;
        return Streams.concatenate(List.of(
                () -> Streams.atEnd(Streams.map(rows, pass::take), pass.share::release),
                () -> later.rows() == 0 ? () -> null : counted(task, rel, task.whileWanted(later.take()))));
    }

    private Batch take(Batch batch) {
        long bytes = sample.bytesAfter(batch.rows()) - FREE_BYTES;
        boolean fits = !full && bytes <= task.budget().limitBytes() / 4 && share.resize(Math.max(0, bytes));
        full = started && !fits;
        started = true;
        return full ? sample.applyToKnown(batch, later::addOnDisk) : sample.apply(batch);
    }
}
