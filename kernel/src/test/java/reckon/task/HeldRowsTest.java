package reckon.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.columns.Batch;
import reckon.columns.Vector;

class HeldRowsTest {
    @TempDir
    Path folder;

    @Test
    void rowsOnDiskTakeNoHeap() {
        int batches = 40_000;
        try (HeldRows held = new HeldRows(new MemoryBudget(0, _ -> {}).share(), () -> folder, _ -> {})) {
            long before = liveBytes();
            for (int i = 0; i < batches; i++) {
                held.add(row(i, 32));
            }
            assertThat(liveBytes() - before).isLessThan(20 << 20);

            var rows = held.read(false, new int[] {31});
            for (int i = 0; i < batches; i++) {
                assertThat(valueOf(rows.next())).isEqualTo(i);
            }
            assertThat(rows.next()).isNull();
        }
    }

    @Test
    void aReaderKeepsItsPlaceWhileRowsAreAddedAndSpilled() {
        try (HeldRows held = new HeldRows(new MemoryBudget(1 << 20, _ -> {}).share(), () -> folder, _ -> {})) {
            var rows = held.read();
            for (int i = 0; i < 60; i++) {
                if (i % 5 < 2) {
                    held.add(row(i, 2));
                } else {
                    held.addOnDisk(row(i, 1 + i / 4 % 2));
                }
                if (i % 7 == 0) {
                    held.spill();
                }
                assertThat(valueOf(rows.next())).isEqualTo(i);
                assertThat(rows.next()).isNull();
            }
            var again = held.read();
            for (int i = 0; i < 60; i++) {
                assertThat(valueOf(again.next())).isEqualTo(i);
            }
        }
    }

    private static Batch row(long value, int columns) {
        return new Batch(1, Collections.nCopies(columns, new Vector.Longs(new long[] {value}, null)));
    }

    private static long valueOf(Batch row) {
        return ((Vector.Longs) row.vector(0)).values()[0];
    }

    private static long liveBytes() {
        var memory = ManagementFactory.getMemoryMXBean();
        memory.gc();
        return memory.getHeapMemoryUsage().getUsed();
    }
}
