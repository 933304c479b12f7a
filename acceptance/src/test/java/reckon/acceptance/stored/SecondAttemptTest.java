package reckon.acceptance.stored;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.planner.InProcess;
import reckon.plan.Lists;
import reckon.plan.RunSettings;
import reckon.plan.Scanned;
import reckon.plan.ShelfHints;
import reckon.plan.StagePlan;
import reckon.plan.TaskPorts;
import reckon.plan.TaskReport;
import reckon.planner.driver.Planner;
import reckon.task.Kernel;
import reckon.task.MemorySplit;

/** A run's plan knows nothing of the rows that the run itself has stored. */
class SecondAttemptTest {
    private record Nowhere(boolean reuses) implements TaskPorts {
        @Override
        public Iterator<byte[]> receive(int edge) {
            return Collections.emptyIterator();
        }

        @Override
        public void send(int edge, int partition, byte[] page, int rows) {}

        @Override
        public boolean isCancelled() {
            return false;
        }
    }

    @Test
    void aLostScanIsMadeAgainFromTheRowsThatItsFirstAttemptStored(@TempDir Path folder) {
        try (InProcess engine = new InProcess(folder);
                Kernel kernel = new Kernel(folder.resolve("worker"), 1, MemorySplit.of(1L << 30, 1))) {
            engine.write("events", 4, "SELECT i % 100 AS kind, md5(i::VARCHAR) AS note FROM range(1000000) t(i)");
            StagePlan plan = engine.bound(
                    "CREATE TABLE notes AS SELECT DISTINCT note FROM read_parquet('events/*.parquet') WHERE kind = 7;",
                    (pipeline, statistics) -> Planner.plan(
                                    pipeline.withSources(
                                            Lists.map(pipeline.sources(), source -> source.withHints(ShelfHints.NONE))),
                                    statistics,
                                    InProcess.OPTIONS.withRowsPerTask(500_000))
                            .plan());
            Depots.awaitTick();
            RunSettings run = new RunSettings(
                    "night",
                    engine.input().toString(),
                    folder.resolve("warehouse").toString(),
                    "UTC",
                    new TreeMap<>(),
                    0);

            List<TaskReport> attempts = Lists.map(
                    List.of("first", "second"),
                    attempt -> kernel.run(plan, run, 0, 0, attempt, new Nowhere(true))
                            .store());

            Scanned first = attempts.getFirst().scans().getFirst();
            Scanned second = attempts.getLast().scans().getFirst();
            assertThat(first.isShelved()).isTrue();
            assertThat(second.reusedFiles()).hasSameSizeAs(first.reads());
            assertThat(second.fetchedBytes()).isLessThan(first.fetchedBytes() / 10);
            assertThat(Lists.map(attempts.getLast().sent(), TaskReport.Sent::digest))
                    .isNotEmpty()
                    .isEqualTo(Lists.map(attempts.getFirst().sent(), TaskReport.Sent::digest));

            TaskReport without =
                    kernel.run(plan, run, 0, 0, "third", new Nowhere(false)).store();
            assertThat(without.scans().getFirst().reusedFiles()).isEmpty();
            assertThat(Lists.map(without.sent(), TaskReport.Sent::digest))
                    .isEqualTo(Lists.map(attempts.getFirst().sent(), TaskReport.Sent::digest));
        }
    }
}
