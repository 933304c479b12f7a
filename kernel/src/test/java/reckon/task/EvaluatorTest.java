package reckon.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Deferred;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Assignment;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Type;

class EvaluatorTest {
    private static final int BATCHES = 3000;
    private static final int ROWS = 4096;
    private static final long BUDGET_BYTES = 16 << 20;

    @Test
    void theFewRowsThatPassedAFilterWaitForDuckDbWithoutTheOthers(@TempDir Path folder) {
        List<WeakReference<long[]>> unfiltered = new ArrayList<>();
        BatchStream oneRowOfEach = () -> {
            if (unfiltered.size() == BATCHES) {
                return null;
            }
            long[] values = new long[ROWS];
            unfiltered.add(new WeakReference<>(values));
            return Deferred.select(new Batch(ROWS, List.of(new Vector.Longs(values, null))), new int[] {7}, 1);
        };
        Plans plans = new Plans();
        Column number = plans.column(Type.BIGINT);
        Assignment text = new Assignment(plans.column(Type.VARCHAR), new Expr.Cast(number.ref(), Type.VARCHAR, false));
        Attempt attempt = plans.anyAttempt(folder);
        Slot slot = new Slot(folder, 128 << 20);
        try (Task task =
                new Task(attempt, new Seat(slot), new MemoryBudget(BUDGET_BYTES, _ -> {}), new BroadcastCache(0))) {
            BatchStream computed = Evaluator.open(task, List.of(text), oneRowOfEach, List.of(number));
            assertThat(Vectors.text(computed.next().vector(1), 0)).isEqualTo("0");
            System.gc();
            long kept =
                    unfiltered.stream().filter(values -> !values.refersTo(null)).count();
            assertThat(kept * ROWS * Long.BYTES).isLessThan(BUDGET_BYTES);
            Streams.drain(computed);
        } finally {
            slot.closeDatabases();
        }
    }
}
