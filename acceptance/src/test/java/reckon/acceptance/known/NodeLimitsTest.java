package reckon.acceptance.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.cluster.RunningCluster;
import reckon.local.LocalCluster;
import reckon.task.MemorySplit;

/** What a node takes on beyond its limits. */
@Timeout(600)
class NodeLimitsTest {
    @TempDir
    Path folder;

    private RunningCluster cluster() {
        return new RunningCluster(folder, "--workers", 1, "--slots", 1, "--worker-memory", "600m");
    }

    @Test
    void aPipelineThatSwellsIsRefusedAndLeavesNoProcess() throws Exception {
        List<ProcessHandle> binders;
        try (RunningCluster cluster = cluster()) {
            assertThat(cluster.run("large", "CREATE TABLE t AS FROM range(3) LIMIT len(range(100000000))")
                            .expect(2)
                            .json()
                            .path("error")
                            .asString())
                    .contains("grows too large");
            assertThat(RunningCluster.table(
                            cluster.run("next", "CREATE TABLE t AS SELECT 3")
                                    .expect(0)
                                    .json(),
                            "t"))
                    .containsExactly("3");
            binders = new LocalCluster(cluster.dir())
                    .coordinators().stream()
                            .flatMap(node -> ProcessHandle.of(node.lastPid().orElseThrow())
                                    .orElseThrow()
                                    .children())
                            .toList();
        }
        assertThat(binders).isNotEmpty();
        // One that has ended has no command, though nobody may have collected its status.
        while (binders.stream().anyMatch(binder -> binder.info().command().isPresent())) {
            Thread.sleep(50);
        }
    }

    @Test
    void theProcessOfAWholeStatementSharesItsWorkersHeapLimit() throws Exception {
        try (RunningCluster cluster = cluster()) {
            String sql = """
                    CREATE TABLE t AS WITH RECURSIVE r(i) AS (SELECT 1::BIGINT UNION ALL SELECT i + 1 FROM r WHERE i < 1e12)
                    SELECT sum(i) OVER (ORDER BY i) AS s FROM r""";
            ProcessHandle worker = ProcessHandle.of(new LocalCluster(cluster.dir())
                            .workers()
                            .getFirst()
                            .lastPid()
                            .orElseThrow())
                    .orElseThrow();
            var run = CompletableFuture.supplyAsync(() -> cluster.run("whole", sql), Thread::startVirtualThread);
            Optional<Long> childsHeap = Optional.empty();
            while (childsHeap.isEmpty()) {
                assertThat(run).isNotDone();
                Thread.sleep(50);
                childsHeap =
                        worker.children().flatMap(child -> heapOf(child, "")).findFirst();
            }
            long bothHeaps = childsHeap.get() + (heapOf(worker, "m").findFirst().orElseThrow() << 20);
            cluster.call("cancel", "whole").expect(0);
            run.join().expect(1);

            ExpectedToFail.because(
                    "it has a heap of its own",
                    () -> assertThat(bothHeaps)
                            .isLessThanOrEqualTo(MemorySplit.of(600 << 20, 1).heapBytes()));
        }
    }

    @Test
    void longTextsThatAFormulaMakesComeInSmallBatches() throws Exception {
        try (RunningCluster cluster = cluster()) {
            cluster.writeInput("t.parquet", "SELECT md5(range::VARCHAR) AS name FROM range(40000)");
            var run = cluster.run("long", """
                    CREATE TABLE t AS SELECT md5(text) AS digest, count(*) AS n
                    FROM (SELECT repeat(name, 600) AS text FROM 't.parquet') GROUP BY text""").json();
            String error = run.path("error").asString("");
            assertThat(error).matches("|.*ran out of memory.*");

            ExpectedToFail.because(
                    "a batch keeps its number of rows", () -> assertThat(error).isEmpty());
        }
    }

    private static Stream<Long> heapOf(ProcessHandle process, String unit) {
        return process.info().commandLine().stream()
                .flatMap(line -> Stream.of(line.split(" ", -1)))
                .filter(word -> word.matches("-Xmx\\d+" + unit))
                .map(word -> Long.parseLong(word.replaceAll("\\D", "")));
    }
}
