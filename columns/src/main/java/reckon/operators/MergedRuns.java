package reckon.operators;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.plan.Lists;
import reckon.plan.Rel;

/**
 * Merges streams that are each in a window's order. It holds a batch or two of each. All rows up to the least of their last
 * rows come before any that is unread, and are sorted together.
 */
public final class MergedRuns implements BatchStream {
    private final class Run {
        final BatchStream unread;
        Batch rows = new Batch(0, List.of());
        Keys keys = new Keys(ordering, rows);
        int refillRows;

        Run(BatchStream unread) {
            this.unread = unread;
        }

        /** A few rows left of one run would let only a few of all others out. */
        void refill() {
            Batch more = rows.rows() <= refillRows ? unread.next() : null;
            if (more != null) {
                refillRows = more.rows() / 2;
                hold(rows.rows() == 0 ? more : Batches.concatenate(List.of(rows, more)));
            }
        }

        void hold(Batch batch) {
            rows = batch;
            keys = new Keys(ordering, batch);
        }

        Batch takeUpTo(Keys limit, int limitRow) {
            int low = 0;
            for (int high = rows.rows(); low < high; ) {
                int middle = (low + high) >>> 1;
                if (keys.compare(middle, limit, limitRow, 0, ordering.size()) <= 0) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            Batch taken = Batches.slice(rows, 0, low);
            if (low > 0) {
                hold(Batches.slice(rows, low, rows.rows() - low));
            }
            return taken;
        }
    }

    private final Ordering ordering;
    private final List<Run> runs = new ArrayList<>();

    public MergedRuns(Rel.Window window, List<BatchStream> sorted) {
        ordering = Window.orderingOf(window);
        sorted.forEach(stream -> runs.add(new Run(stream)));
    }

    @Override
    public @Nullable Batch next() {
        runs.forEach(Run::refill);
        runs.removeIf(run -> run.rows.rows() == 0);
        if (runs.isEmpty()) {
            return null;
        }
        Run first = Collections.min(
                runs,
                (one, other) ->
                        one.keys.compare(one.rows.rows() - 1, other.keys, other.rows.rows() - 1, 0, ordering.size()));
        Keys limit = first.keys;
        int limitRow = first.rows.rows() - 1;
        Batch all = Batches.concatenate(Lists.map(runs, run -> run.takeUpTo(limit, limitRow)));
        return Batches.gather(all, Sorter.sort(ordering, new Keys(ordering, all), all.rows()), all.rows());
    }
}
