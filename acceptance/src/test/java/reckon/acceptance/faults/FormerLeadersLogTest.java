package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.client.Client;
import reckon.client.NoMajorityException;
import tools.jackson.databind.JsonNode;

/** Two copies of one coordinator's folder stand for a leader that is cut off as it commits, and for its successor. */
@Execution(ExecutionMode.CONCURRENT)
class FormerLeadersLogTest {
    /** Its series could have any name, so every other run that numbers waits for it. */
    private static final String ENDLESS =
            "CREATE TABLE t AS SELECT next_number(max(hash(range))::VARCHAR, 1) AS no FROM range(1000000000000000);";

    private static final String CANCEL = "/v1/runs/night/cancel";
    private static final String UNRECORDED = "the warehouse to record its commit";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void aRunThatTheLostMajorityCancelledIsNotPublished() throws IOException {
        try (Outpost cluster = Outpost.on(folder, warehouse())) {
            commitAndCancel(cluster, true);
            assertThatThrownBy(() -> cluster.client().post("/v1/coordinators/catch-up", Map.of()))
                    .hasMessageContainingAll("cancelled since", "--discard 'night'");
            assertThat(cluster.call("coordinator", "recover", "--publish", "night")
                            .expect(1)
                            .err())
                    .contains("cancelled since");

            cluster.call("coordinator", "recover", "--discard", "night").expect(0);
            assertThat(cluster.status().path("series").path("INV").asLong()).isEqualTo(2);
            assertThat(cluster.bill("next", "INV")).isEqualTo(3);
            assertThat(warehouse().resolve("night")).doesNotExist();
        }
    }

    /** Every member is there, so the old disk looks like a power loss just after the commit, and nobody is asked. */
    @Test
    void aFailureThatTheWarehouseLacksIsToldToNobodyAndItsRunCanStillBePublished() throws IOException {
        try (Outpost cluster = Outpost.on(folder, warehouse())) {
            commitAndCancel(cluster, false);

            assertThat(Outpost.firstOf(cluster.awaitEnd("night"), "INV")).isEqualTo(3);
            assertThat(cluster.bill("next", "INV")).isEqualTo(5);
        }
    }

    @Test
    void aCommitThatTheOperatorPublishesLeavesNoGap() throws IOException {
        try (Trial trial = new Trial("unrecorded-published")) {
            Cluster cluster = trial.cluster;
            trial.start(1, 1);
            JsonNode monday = trial.submit(Job.of("monday", Pipeline.RECEIPTS)).published();
            Path entry = blockSecondCommit(cluster);
            Clients.Submission submission = trial.submit(Job.of("night", Pipeline.RECEIPTS));
            Wait.until("the run is committed", () -> submission.state().equals("running") && submission.isWithheld());
            String committed = submission.runId();
            List<Node> followers = cluster.followersOf(cluster.leader());
            new Operator(trial).recoverAfter(() -> {
                trial.faults.kill(cluster.coordinators);
                trial.faults.wipe(followers);
                Uncheck.run(() -> Files.delete(entry));
            });

            JsonNode night = submission.published();
            JsonNode next = trial.submit(Job.of("next", Pipeline.RECEIPTS)).published();
            assertThat(night.path("run_id").asString()).isEqualTo(committed);
            assertThat(Outpost.firstOf(night, "REC")).isEqualTo(lastOf(monday) + 1);
            assertThat(Outpost.firstOf(next, "REC")).isEqualTo(lastOf(night) + 1);
            assertThat(History.only(Event.Fault.class, trial.check()))
                    .anyMatch(command -> command.toString().contains("recover, --publish=night]"));
        }
    }

    /** Nothing is left that could tell whether the lost majority cancelled it. */
    @Test
    void theOperatorDecidesIfTheWarehouseTookNoWrites() throws IOException {
        try (Trial trial = new Trial("unrecorded")) {
            Cluster cluster = trial.cluster;
            trial.start(1, 1);
            JsonNode monday = trial.submit(Job.of("monday", Pipeline.RECEIPTS)).published();
            Path entry = blockSecondCommit(cluster);
            Client client = cluster.client(Wait.LIMIT);
            client.post("/v1/runs", Job.of("night", Pipeline.RECEIPTS).request(trial.input));
            Wait.until(
                    "the run is committed",
                    () -> client.get("/v1/runs/night")
                            .orElseThrow()
                            .path("waiting_for")
                            .asString("")
                            .startsWith(UNRECORDED));
            assertThat(stateOfNight(client)).isEqualTo("running");
            List<Node> followers = cluster.followersOf(cluster.leader());
            trial.faults.kill(cluster.coordinators);
            trial.faults.wipe(followers);
            Files.delete(entry);
            trial.faults.revive(cluster.coordinators);

            assertThat(cluster.call("coordinator", "recover").expect(1).err()).contains("'night'", "--discard");
            assertThat(cluster.warehouse().resolve("night")).doesNotExist();
            cluster.call("coordinator", "recover", "--discard", "night").expect(0);
            assertThat(stateOfNight(client)).isEqualTo("failed");
            JsonNode next = trial.submit(Job.of("next", Pipeline.RECEIPTS)).published();
            assertThat(Outpost.firstOf(next, "REC")).isEqualTo(lastOf(monday) + 1);
            assertThat(cluster.warehouse().resolve("night")).doesNotExist();
        }
    }

    private Path blockSecondCommit(Cluster cluster) throws IOException {
        String id = cluster.status().path("warehouse").path("id").asString();
        return Files.createSymbolicLink(
                cluster.warehouse().resolve(".reckon/log-" + id + "-0000000004.json"), folder.resolve("nothing"));
    }

    private static long lastOf(JsonNode run) {
        return run.path("series").path("REC").path("last").asLong();
    }

    private static String stateOfNight(Client client) {
        return client.get("/v1/runs/night").orElseThrow().path("state").asString();
    }

    /** Leaves the former leader running. */
    private void commitAndCancel(Outpost cluster, boolean takesWrites) throws IOException {
        cluster.bill("monday", "INV");
        cluster.submit("endless", ENDLESS, Map.of());
        String night = cluster.submit("night", "INV").path("run_id").asString();
        String id = cluster.status().path("warehouse").path("id").asString();
        cluster.coordinator.kill();
        FileUtils.copyDirectory(disk().toFile(), folder.resolve("successor").toFile());

        cluster.coordinator.start();
        // This waits until the leader has read the logbook.
        cluster.submit("night", "INV");
        Path entry = block("log-" + id + "-0000000004.json");
        String endless = cluster.client()
                .post("/v1/runs/endless/cancel", Map.of())
                .path("run_id")
                .asString();
        cluster.awaitRun("night", "waiting_for", UNRECORDED);
        cluster.coordinator.kill();
        Files.delete(entry);
        // A real successor would know of that cancellation.
        Files.deleteIfExists(warehouse().resolve(".reckon/failed-" + endless));

        Files.move(disk(), folder.resolve("former"));
        Files.move(folder.resolve("successor"), disk());
        cluster.coordinator.start();
        cluster.submit("night", "INV");
        if (takesWrites) {
            assertThat(cluster.client().post(CANCEL, Map.of()).path("state").asString())
                    .isEqualTo("failed");
            cluster.coordinator.kill();
        } else {
            cancelWithoutARecord(cluster, night);
        }

        Files.move(disk(), folder.resolve("lost"));
        Files.move(folder.resolve("former"), disk());
        cluster.coordinator.start();
    }

    private void cancelWithoutARecord(Outpost cluster, String runId) throws IOException {
        Path staging = folder.resolve("warehouse.staging");
        FileUtils.copyDirectory(
                staging.resolve(runId).toFile(), folder.resolve("staged").toFile());
        cluster.refuseWrites(staging);
        Client impatient = cluster.client(Duration.ofSeconds(1));
        assertThat(cluster.tryOnce(CANCEL, Map.of()).path("error").asString()).contains("final only once");

        JsonNode shown = cluster.awaitRun("night", "waiting_for", "the warehouse to record its end (Cancelled)");
        assertThat(shown.path("state").asString()).isEqualTo("running");
        assertThat(shown.hasNonNull("error")).isFalse();
        assertThatThrownBy(() -> impatient.get("/v1/runs/night?id=" + runId)).isInstanceOf(NoMajorityException.class);
        cluster.coordinator.kill();
        Files.delete(staging);
        Files.move(folder.resolve("staged"), Files.createDirectories(staging).resolve(runId));
    }

    /** A link to nothing keeps a record out of the warehouse. */
    private Path block(String record) throws IOException {
        return Files.createSymbolicLink(warehouse().resolve(".reckon/" + record), folder.resolve("nothing"));
    }

    private Path warehouse() {
        return folder.resolve("warehouse");
    }

    private Path disk() {
        return folder.resolve("nodes/c1");
    }
}
