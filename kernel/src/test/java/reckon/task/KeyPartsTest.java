package reckon.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.Canonical;
import reckon.columns.Vector;
import reckon.plan.Column;
import reckon.plan.Type;

class KeyPartsTest {
    private static final int ROWS = 2_000_000;

    /** A join whose index does not fit hands over its right side as one batch. */
    @Test
    void oneLargeBatchIsScatteredAPieceAtATime(@TempDir Path folder) {
        Plans plans = new Plans();
        List<Column> key = List.of(plans.column(Type.BIGINT));
        Batch oneKey = new Batch(ROWS, List.of(new Vector.Longs(new long[ROWS], null)));
        Slot slot = new Slot(folder, 128 << 20);
        MemoryBudget budget = new MemoryBudget(16 << 20, _ -> {});
        try (Task task = new Task(plans.anyAttempt(folder), new Seat(slot), budget, new BroadcastCache(0))) {
            List<Integer> sizes = new ArrayList<>();
            for (HeldRows part : KeyParts.split(task, Batches.stream(List.of(oneKey)), new Canonical(key, key), 1)) {
                Streams.forEach(part.take(), batch -> sizes.add(batch.rows()));
            }
            assertThat(sizes.stream().mapToInt(Integer::intValue).sum()).isEqualTo(ROWS);
            assertThat(sizes).allMatch(rows -> rows < ROWS / 3);
        } finally {
            slot.closeDatabases();
        }
    }
}
