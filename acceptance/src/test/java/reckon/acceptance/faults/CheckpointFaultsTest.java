package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.client.Client;
import reckon.task.Folders;
import reckon.warehouse.Warehouse;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Each night is held at its first output file until its scan is stored. The trial then compares all rows with DuckDB's. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("CheckpointFaultsTest")
class CheckpointFaultsTest extends SharedTrial {
    @Override
    Setup setup() {
        return new Setup(List.of(1, 2), "auto", false, Setup.Store.FOLDER, 0);
    }

    /** Without reuse it still has its own. */
    @Test
    void newWorkersAndANewLeaderGoOnFromThem() {
        Job job = Job.of("lost", Pipeline.COSTLY);
        Clients.Submission run = stored(job, () -> trial.clients.submitAfresh(job, trial.input));
        loseAll();
        faults.calm();
        assertThat(run.published().path("run_id").asString()).isEqualTo(run.runId());
        assertThat(reusedScans(job)).isEqualTo(scan(job).path("tasks").asInt());
    }

    @Test
    void damagedOnesAreComputedAgain() throws IOException {
        Job job = Job.of("damaged", Pipeline.COSTLY);
        Clients.Submission run = stored(job, () -> trial.submit(job));
        loseAll();
        for (Path bundle : LiveFiles.under(shelf()).toList()) {
            byte[] bytes = Files.readAllBytes(bundle);
            bytes[0] ^= 1;
            Files.write(bundle, bytes);
        }
        faults.calm();
        var _ = run.published();
        assertThat(reusedScans(job)).isLessThan(scan(job).path("tasks").asInt());
    }

    @Test
    void soAreDeletedOnes() throws IOException {
        Job job = Job.of("deleted", Pipeline.COSTLY);
        Clients.Submission run = stored(job, () -> trial.submit(job));
        faults.wipe(cluster.workers);
        Folders.delete(shelf());
        faults.calm();
        assertWorkWasRepeated(run.published());
    }

    /** With half of the slots it would get other tasks, but for its notes. */
    @Test
    void anEditedPipelineGoesOnFromThoseOfTheRunThatFailed() {
        Job first = Job.of("edited", Pipeline.COSTLY);
        Clients.Submission failed = stored(first, () -> trial.submit(first));
        assertThat(trial.clients.cancel(first.key()).map(Event.Run::state)).contains("failed");
        assertThat(failed.failure()).isEqualTo("Cancelled");
        faults.wipe(cluster.workers);
        faults.revive(List.of(cluster.workers.getFirst()));
        cluster.awaitReady();

        Job edited = Job.of(first.key(), Pipeline.COSTLY_EDITED);
        var _ = trial.submit(edited).published();
        assertThat(reusedScans(edited)).isPositive();
    }

    /** The workers are paused when it returns. */
    private Clients.Submission stored(Job job, Supplier<Clients.Submission> submit) {
        try (Trap trap = new Trap(cluster.workers, Trap.Place.BEFORE_THE_FOOTER)) {
            Clients.Submission run = submit.get();
            var _ = trap.await(_ -> scan(job).path("times").path("end_millis").asLong(-1) >= 0, run::isDone);
            Wait.until("its scan is stored", () -> {
                JsonNode scan = scan(job);
                return scan.path("stored").path("tasks").asInt()
                        >= scan.path("tasks").asInt(1);
            });
            faults.pause(cluster.workers);
            return run;
        }
    }

    private void loseAll() {
        Node leader = cluster.leader();
        faults.kill(List.of(leader));
        faults.wipe(cluster.workers);
    }

    private int reusedScans(Job job) {
        return scan(job).path("stored").path("reused_tasks").asInt();
    }

    /** As {@code explain --analyze} shows it. */
    private JsonNode scan(Job job) {
        return cluster.client(Wait.LIMIT).get(Client.runPath(job.key()) + "/detail").stream()
                .flatMap(detail -> detail.path("analysis").path("stages").valueStream())
                .filter(stage -> stage.path("name").asString().contains("scan"))
                .findFirst()
                .orElse(MissingNode.getInstance());
    }

    private Path shelf() {
        return Path.of(Warehouse.shelfOf(cluster.warehouse().toString()));
    }
}
