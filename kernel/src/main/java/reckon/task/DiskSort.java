package reckon.task;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.RowSizes;
import reckon.operators.MergedRuns;
import reckon.operators.Window;
import reckon.plan.Rel;

/** Puts rows that do not fit into a window's order. It sorts as many as fit at a time, writes them to disk, and merges those runs. */
record DiskSort(Task task, Rel.Window rel) {
    private static final int RUNS_AT_ONCE = 16;

    /** A merge holds a batch and a half of each run, and copies them twice. */
    private static final int BATCHES_PER_BUDGET = 8 * RUNS_AT_ONCE;

    private static final long LEAST_BATCH_BYTES = 16 << 10;
    private static final long MOST_BATCH_BYTES = 1 << 20;

    HeldRows sort(BatchStream rows) {
        Queue<HeldRows> runs = new ArrayDeque<>();
        runs.add(written(lastRun(rows, runs)));
        return merged(runs);
    }

    /** For one reader, and rows that may fit after all. */
    BatchStream sortOnce(BatchStream rows) {
        Queue<HeldRows> runs = new ArrayDeque<>();
        BatchStream last = lastRun(rows, runs);
        if (runs.isEmpty()) {
            return last;
        }
        runs.add(written(last));
        return merged(runs).take();
    }

    private HeldRows merged(Queue<HeldRows> runs) {
        while (runs.size() > 1) {
            List<BatchStream> some = new ArrayList<>();
            // The last merge should be a full one, so that fewer rows are written again before it.
            for (int count = (runs.size() - 2) % (RUNS_AT_ONCE - 1) + 2; count > 0; count--) {
                some.add(runs.remove().take());
            }
            runs.add(written(new MergedRuns(rel, some)));
        }
        return runs.remove();
    }

    /** Adds all runs but the last, which is still in memory. */
    private BatchStream lastRun(BatchStream rows, Queue<HeldRows> runs) {

        Rel.Window onlySorts = new Rel.Window(rel.input(), rel.keys(), rel.orderBy(), rel.ties(), List.of());
        MemoryBudget.Share share = task.budget().share();
        Window sorter = new Window(onlySorts);
        BatchStream unsorted = cut(rows);
        for (Batch batch = unsorted.next(); batch != null; batch = unsorted.next()) {
            sorter.add(batch);
            if (!share.demand(sorter.neededBytes())) {
                runs.add(written(sorter.finish()));
                sorter = new Window(onlySorts);
            }
        }
        return Streams.atEnd(sorter.finish(), share::release);
    }

    private HeldRows written(BatchStream rows) {
        HeldRows run = task.hold();
        Streams.forEach(cut(rows), run::addOnDisk);
        return run;
    }

    private BatchStream cut(BatchStream rows) {
        long batchBytes =
                Math.clamp(task.budget().limitBytes() / BATCHES_PER_BUDGET, LEAST_BATCH_BYTES, MOST_BATCH_BYTES);
        return RowSizes.cut(task.whileWanted(rows), batchBytes);
    }
}
