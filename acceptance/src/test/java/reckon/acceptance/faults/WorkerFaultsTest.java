package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.sql.Sql;
import tools.jackson.databind.JsonNode;

@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("WorkerFaultsTest")
class WorkerFaultsTest extends SharedTrial {
    @ParameterizedTest
    @ValueSource(strings = {"stream", "keep", "durable"})
    void rowsRoutedByRandomAppearOnceWithOneValue(String edges) {
        assertRepeatsWorkOfDestroyedWorker(
                Job.of("draws-" + edges, Pipeline.DRAWS).planned("auto", edges), 0.6);
    }

    @Test
    void drawsThatAreLostWithEveryCopyAreNotMixedWithNewOnes() {
        Caught run = Caught.afterWriting(trial, Job.of("redrawn", Pipeline.DRAWS));
        faults.wipe(cluster.workers);
        faults.revive(cluster.workers);
        var _ = run.published();
    }

    @ParameterizedTest
    @CsvSource({"auto, stream", "naive, keep"})
    void everyLineKeepsItsInvoiceWhenTheNumberingIsLost(String plan, String edges) {
        Caught run = Caught.afterWriting(
                trial, Job.of("ids-" + plan, Pipeline.BILLING).planned(plan, edges));
        // Whichever of them numbered the invoices, nothing that they held is left.
        faults.wipe(cluster.workers);
        long wipedAtMillis = System.currentTimeMillis();
        faults.revive(cluster.workers);
        // A leader without workers hands over, and its successor counts attempts from nothing.
        assertThat(LiveFiles.under(Path.of(run.published().path("output").asString(), "lines")))
                .as("lines were written from a second numbering")
                .anyMatch(file -> file.toFile().lastModified() > wipedAtMillis);
    }

    @Test
    void everyLineKeepsItsInvoiceWhenOnlyTheWriterIsLost() {
        destroyOneWorker(
                Caught.whileWriting(trial, Job.of("writer", Pipeline.BILLING).planned("auto", "stream")));
    }

    @Test
    void aJoinWithAHotKeyLosesAPiece() {
        destroyOneWorker(Caught.whileWriting(trial, Job.of("skewed", Pipeline.SKEWED)));
    }

    @Test
    void aMachineOfSeveralWorkersIsDestroyed() {
        JsonNode result = assertRepeatsWorkOfLostWorker(
                Job.of("machine", Pipeline.SETTLEMENT),
                0.4,
                victim -> faults.wipe(Stream.concat(cluster.workers.stream().limit(2), Stream.of(victim))
                        .toList()));
        assertThat(result.path("attempts").asInt())
                .as("one wave of recovery")
                .isLessThan(3 * result.path("tasks").asInt());
    }

    @Test
    void aZombieWriterChangesNothing() {
        Caught run = Caught.whileWriting(trial, Job.of("zombie", Pipeline.BILLING));
        Node zombie = run.busy();
        assertWorkWasRepeated(run.publishedWithout(List.of(zombie)));
        assertThat(zombie.writesUnder(cluster.staging())).isTrue();
        faults.calm();
        Wait.until("the zombie has closed its file", () -> !zombie.writesUnder(cluster.staging()));
    }

    @Test
    void halfWrittenFilesAreNeverVisible() {
        Caught run = Caught.whileWriting(trial, Job.of("partial", Pipeline.REPORT));
        List<Node> writers = cluster.workers.stream()
                .filter(worker -> worker.writesUnder(cluster.staging()))
                .toList();
        assertThat(writers).contains(run.busy());
        faults.kill(writers);
        assertThat(LiveFiles.under(cluster.staging().resolve(run.runId()))).isNotEmpty();
        faults.revive(writers);
        assertWorkWasRepeated(run.published());
    }

    @Test
    void aRunThatDiesAfterNumberingLeavesNoGap() {
        var _ = trial.submit(Job.of("thousand", Pipeline.RECEIPTS).numbering(1000))
                .published();
        Caught dying =
                Caught.afterWriting(trial, Job.of("dying", Pipeline.RECEIPTS).numbering(700));
        assertThat(trial.clients.cancel(dying.job().key()).map(Event.Run::state))
                .contains("failed");
        dying.goOnWithout(List.of());
        Stream.of("left", "right")
                .map(key -> trial.submit(Job.of(key, Pipeline.RECEIPTS).numbering(500)))
                .toList()
                .forEach(Clients.Submission::published);
        assertThat(RunningCluster.rows("SELECT no FROM read_parquet("
                        + Sql.literal(cluster.warehouse() + "/*/receipts/*.parquet") + ") ORDER BY no"))
                .isEqualTo(
                        LongStream.rangeClosed(1, 2000).mapToObj(Long::toString).toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {"added", "rewritten", "deleted"})
    void aFileThatChangesMidRunIsLeftOutOrNamed(String change, @TempDir Path input) throws IOException {
        FileUtils.copyDirectory(
                trial.input.resolve("orders").toFile(), input.resolve("orders").toFile());
        Caught run = Caught.atProgress(trial, Job.of(change, Pipeline.BILLING).planned("auto", "stream"), input, 0.1);
        faults.wipe(cluster.workers);
        if (change.equals("deleted")) {
            Files.delete(Input.orders(input, 7));
        } else {
            Input.writeOrders(Input.orders(input, change.equals("added") ? Input.ORDER_FILES : 7), 5_000_000);
        }
        faults.revive(cluster.workers);
        if (change.equals("added")) {
            assertThat(run.published().path("input_files").asInt()).isEqualTo(Input.ORDER_FILES);
        } else {
            assertThat(run.submission().failure()).contains("orders/7.parquet");
        }
    }

    @Test
    void oneWorkerCannotReachAnother() {
        assumeCuts();
        faults.cutOneWay(List.of(cluster.workers.get(2)), List.of(cluster.workers.get(3)));
        var _ = trial.submit(Job.of("one-way", Pipeline.BILLING).planned("naive", "auto"))
                .published();
        assertThat(faults.heal()).as("dropped packets").isPositive();
    }

    @Test
    void aWorkerThatLacksLinksSitsOutUntilTheyAreMended() {
        assumeCuts();
        Node faulty = cluster.workers.getLast();
        faults.cutOneWay(cluster.workers.subList(0, 3), List.of(faulty));
        var _ = trial.submit(Job.of("links", Pipeline.BILLING)).published();
        Wait.until("only it is excluded", () -> excluded().equals(List.of(faulty.id)));
        assertThat(faults.heal()).as("dropped packets").isPositive();
        Wait.until("it is taken back", () -> excluded().isEmpty());
    }

    private List<String> excluded() {
        return cluster.status()
                .path("workers")
                .valueStream()
                .filter(worker -> worker.path("waiting_for").asString("").startsWith("excluded, since it cannot reach"))
                .map(worker -> worker.path("id").asString())
                .toList();
    }

    @Test
    void aWorkerThatGetsSigtermMidRunExitsWithZero() {
        Caught run = Caught.atProgress(trial, Job.of("drained", Pipeline.DRAWS), 0.4);
        run.goOnWithout(List.of(run.busy()));
        faults.drain(run.busy());
        var _ = run.published();
        assertThat(run.busy().log).content().contains("Drained");
        assertThat(run.busy().folder.resolve("scratch/blocks")).doesNotExist();
    }

    @Test
    void aWorkerIsFiveTimesSlower() {
        Caught run = Caught.atProgress(trial, Job.of("slow", Pipeline.BILLING), 0.1);
        slowDown(run, List.of(run.busy()));
        var _ = run.published();
    }

    private void destroyOneWorker(Caught run) {
        faults.wipe(List.of(run.busy()));
        assertWorkWasRepeated(run.published());
    }
}
