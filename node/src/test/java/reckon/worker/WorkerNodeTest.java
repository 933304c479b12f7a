package reckon.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.coordinator.Keeper;
import reckon.plan.Edge;
import reckon.plan.ReckonException;
import reckon.plan.TaskPorts;
import reckon.plan.TaskReport;
import reckon.protocol.Topology;
import reckon.protocol.Work;
import reckon.task.Computed;

class WorkerNodeTest {
    private static final long PLENTY = 1L << 30;
    private static final PageChain CHAIN = new PageChain(4, 9, 3, 10_000);

    @TempDir
    Path dir;

    /** The chain, with something done at the start of each task. */
    private record Hooked(IntConsumer atStage) implements TaskRunner {
        @Override
        public Computed run(Work work, int stage, int task, String attempt, TaskPorts ports) {
            atStage.accept(stage);
            return CHAIN.run(work, stage, task, attempt, ports);
        }

        @Override
        public void forget(String runId) {}

        @Override
        public void close() {}
    }

    @ParameterizedTest
    @CsvSource({"3, FLAT", "6, GRID"})
    void everyModeDeliversEveryPageInOrder(int workers, Topology topology) throws Exception {
        try (var cluster = new TestCluster(dir, workers, PLENTY, PLENTY, topology, _ -> CHAIN)) {
            for (Edge.Mode mode : Edge.Mode.values()) {
                TestCluster.Finish finish = cluster.run(CHAIN.plan(mode));
                assertThat(hashes(finish)).isEqualTo(CHAIN.expected());
                assertThat(finish.figures().shuffledBytes()).isPositive();
                assertThat(finish.figures().durableBytes())
                        .isEqualTo(mode == Edge.Mode.DURABLE ? 3L * 9 * 9 * 3 * 10_000 : 0);
            }
        }
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aWorkerThatWasKilledWhileItWroteATableStartsAgain() throws Exception {
        Path pipe =
                Files.createDirectories(dir.resolve("w0/scratch/tasks/slot-0")).resolve("table.pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        try (var cluster = new TestCluster(dir, 1, PLENTY, PLENTY, _ -> CHAIN)) {
            assertThat(pipe).doesNotExist();
            assertThat(hashes(cluster.run(CHAIN.plan(Edge.Mode.KEEP)))).isEqualTo(CHAIN.expected());
        }
    }

    /** No task goes on until one for each of the two slots has begun early. The first of those fails before its turn. */
    @Test
    void tasksOfABucketBeginEarlyAndNeverOutnumberTheSlots() throws Exception {
        var early = new AtomicInteger();
        var both = new CompletableFuture<Void>();
        var computing = new Semaphore(2);
        var overbooked = new AtomicBoolean();
        TaskRunner runner = new TaskRunner() {
            @Override
            public Computed run(Work work, int stage, int task, String attempt, TaskPorts ports) {
                int count = ports.isEarly() ? early.incrementAndGet() : 0;
                if (count == 1) {
                    throw new ReckonException(ReckonException.Kind.TRANSIENT, "no luck");
                } else if (count == 2) {
                    both.complete(null);
                }
                ports.awaitTurn();
                overbooked.compareAndSet(false, !computing.tryAcquire());
                both.join();
                Computed computed = CHAIN.run(work, stage, task, attempt, ports);
                computing.release();
                return computed;
            }

            @Override
            public void forget(String runId) {}

            @Override
            public void close() {}
        };
        try (var cluster = new TestCluster(dir, 1, PLENTY, PLENTY, _ -> runner)) {
            cluster.input = "s3://night";
            assertThat(hashes(cluster.run(CHAIN.scanning()))).isEqualTo(CHAIN.expected());
            assertThat(overbooked).isFalse();
        }
    }

    @Test
    void blocksFarBeyondTheBudgetGoThroughTheDiskAndAreCollected() throws Exception {
        var chain = new PageChain(3, 4, 40, 100_000);
        try (var cluster = new TestCluster(dir, 2, 1 << 20, PLENTY, _ -> chain)) {
            assertThat(hashes(cluster.run(chain.plan(Edge.Mode.KEEP)))).isEqualTo(chain.expected());
            Keeper.await(() -> pageFiles("w0").isEmpty() && pageFiles("w1").isEmpty());
        }
    }

    @ParameterizedTest
    @CsvSource({"3, FLAT", "6, GRID"})
    void aWorkerThatStopsMidRunCostsOnlyARetry(int workers, Topology topology) throws Exception {
        var reached = new CompletableFuture<Void>();
        var stopped = new CompletableFuture<Void>();
        var runner = new Hooked(stage -> {
            if (stage == 2) {
                reached.complete(null);
                stopped.join();
            }
        });
        try (var cluster = new TestCluster(
                dir, workers, PLENTY, PLENTY, topology, index -> index == 1 ? new Hooked(_ -> {}) : runner)) {
            WorkerNode victim = cluster.workers.remove(1);
            reached.thenRunAsync(() -> {
                try {
                    victim.close();
                    stopped.complete(null);
                } catch (IOException e) {
                    stopped.completeExceptionally(e);
                }
            });
            TestCluster.Finish finish = cluster.run(CHAIN.plan(Edge.Mode.KEEP));
            assertThat(hashes(finish)).isEqualTo(CHAIN.expected());
            assertThat(finish.figures().attempts())
                    .isGreaterThan(finish.figures().tasks());
        }
    }

    @Test
    void blocksThatRotOnDiskAreMadeAgain() throws Exception {
        var fired = new AtomicBoolean();
        var runner = new Hooked(stage -> {
            if (stage == 1 && !fired.getAndSet(true)) {
                pageFiles("w0").forEach(WorkerNodeTest::overwrite);
            }
        });
        try (var cluster = new TestCluster(dir, 2, 0, PLENTY, index -> index == 0 ? runner : CHAIN)) {
            TestCluster.Finish finish = cluster.run(CHAIN.plan(Edge.Mode.KEEP));
            assertThat(fired).isTrue();
            assertThat(hashes(finish)).isEqualTo(CHAIN.expected());
            assertThat(finish.figures().attempts())
                    .isGreaterThan(finish.figures().tasks());
        }
    }

    @Test
    void whenEveryDiskIsFullTheRunFailsByName() throws Exception {
        try (var cluster = new TestCluster(dir, 2, 0, 50_000, _ -> CHAIN)) {
            assertThatThrownBy(() -> cluster.run(CHAIN.plan(Edge.Mode.KEEP)))
                    .cause()
                    .isInstanceOfSatisfying(
                            ReckonException.class, e -> assertThat(e.kind()).isEqualTo(ReckonException.Kind.DISK_FULL))
                    .hasMessageContaining("No space left");
        }
    }

    @Test
    void scratchOfAnEarlierLifeIsDeletedAtStart() throws Exception {
        Files.writeString(
                Files.createDirectories(dir.resolve("w0/scratch/blocks")).resolve("1.pages"), "left over");
        try (var _ = new TestCluster(dir, 1, PLENTY, PLENTY, _ -> CHAIN)) {
            assertThat(pageFiles("w0")).isEmpty();
        }
    }

    private static List<Long> hashes(TestCluster.Finish finish) {
        return finish.reports().stream().map(TaskReport::inputRows).toList();
    }

    /** Reads only names, since a running worker deletes files and a walk fails on one that is gone. */
    private List<Path> pageFiles(String worker) {
        try (Stream<Path> files = Files.list(dir.resolve(worker).resolve("scratch/blocks"))) {
            return files.toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void overwrite(Path file) {
        try {
            Files.write(file, new byte[(int) Files.size(file)], StandardOpenOption.WRITE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
