package reckon.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.input.site.InputRoots;
import reckon.plan.Format;
import reckon.plan.Pinning;
import reckon.plan.Rel;
import reckon.plan.RunSettings;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Split;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.plan.TaskPorts;
import reckon.plan.TaskReport;
import reckon.protocol.Work;
import reckon.task.Kernel;
import reckon.task.MemorySplit;

class KernelRunnerTest {
    @Test
    void aTaskDoesNotWaitForTheWarmUp(@TempDir Path dir) {
        var stage = new Stage(0, "nothing", 1, List.of(), List.of(), 0);
        var work = new Work(
                new StagePlan(List.of(), List.of(stage), List.of(), List.of(), List.of()),
                new RunSettings("run", "in", "out", "UTC", new TreeMap<>(), 0));
        var memory = MemorySplit.of(1L << 30, 1);
        var kernel = new Kernel(dir, 1, memory);
        // The warm-up needs the kernel's lock, so it cannot end before this block does.
        synchronized (kernel) {
            try (var runner = new KernelRunner(
                    kernel,
                    new PlayedRuns(dir.resolve("played"), memory),
                    _ -> {},
                    _ -> {},
                    InputRoots.anywhere(),
                    memory)) {
                assertThat(CompletableFuture.supplyAsync(
                                () -> runner.run(work, 0, 0, "a", new NoEdges()).store()))
                        .succeedsWithin(Duration.ofSeconds(30))
                        .isEqualTo(new TaskReport(0, List.of(), List.of(), List.of()));
            }
        }
    }

    /** Other workers may have surveyed the input. */
    @Test
    void aScanReadsOnlyUnderItsOwnWorkersRoots(@TempDir Path dir) {
        var source = new Source(
                new SourceSpec.Files(Format.PARQUET, List.of("a.parquet"), new TreeMap<>()),
                List.of(),
                List.of(new Source.PinnedFile("a.parquet", 1, "", 1, 1, List.of())),
                Pinning.NONE);
        var scan = new Stage.Step("scan", new Rel.Scan(0, List.of()), List.of());
        var stage = new Stage(0, "scan", 1, List.of(List.of(new Split(0, 0, 1))), List.of(scan), 0);
        var work = new Work(
                new StagePlan(List.of(source), List.of(stage), List.of(), List.of(), List.of()),
                new RunSettings("run", dir.resolve("other").toString(), "out", "UTC", new TreeMap<>(), 0));
        var memory = MemorySplit.of(1L << 30, 1);
        var roots = InputRoots.of(List.of(dir.resolve("own").toString()));
        try (var runner = new KernelRunner(
                new Kernel(dir, 1, memory),
                new PlayedRuns(dir.resolve("played"), memory),
                _ -> {},
                _ -> {},
                roots,
                memory)) {
            assertThatThrownBy(() -> runner.run(work, 0, 0, "a", new NoEdges()))
                    .hasMessageContaining("is under no --input-root");
        }
    }

    private record NoEdges() implements TaskPorts {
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
}
