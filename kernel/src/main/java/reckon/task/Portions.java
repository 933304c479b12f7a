package reckon.task;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Deferred;

/** For work that is best done on all of a task's rows at once, and is still right on a part of them at a time. */
final class Portions {
    /** The operators before and after it may hold rows too. */
    private static final int PARTS_OF_THE_BUDGET = 3;

    private final BatchStream input;
    private final MemoryBudget.Share share;
    private final long mostBytes;
    private final long workingBytesARow;
    private boolean ended;

    Portions(Task task, BatchStream input, long workingBytesARow) {
        this.input = input;
        this.workingBytesARow = workingBytesARow;
        share = task.budget().share();
        mostBytes = task.budget().limitBytes() / PARTS_OF_THE_BUDGET;
    }

    /** @param work gets at least one row */
    BatchStream through(Function<List<Batch>, BatchStream> work) {
        return Streams.flatten(() -> {
            List<Batch> portion = take();
            return portion.isEmpty() ? null : work.apply(portion);
        });
    }

    private List<Batch> take() {
        share.release();
        List<Batch> portion = new ArrayList<>();
        long bytes = 0;
        while (!ended && bytes <= mostBytes) {
            Batch batch = input.next();
            ended = batch == null;
            if (batch != null && batch.rows() > 0) {
                portion.add(Deferred.toHold(batch));
                bytes += Deferred.heldBytes(portion.getLast()) + workingBytesARow * batch.rows();
                share.occupy(bytes);
            }
        }
        return portion;
    }
}
