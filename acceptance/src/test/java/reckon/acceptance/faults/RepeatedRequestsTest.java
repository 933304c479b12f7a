package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import reckon.client.NoMajorityException;
import reckon.plan.ReckonException;
import reckon.testing.Tool;
import tools.jackson.databind.JsonNode;

/** An answer stands at a coordinator that remembers nothing but its disk, or an old copy of that. */
class RepeatedRequestsTest {
    private static final String ENDLESS =
            "CREATE TABLE t AS SELECT max(hash(range)) AS n FROM range(1000000000000000);";
    private static final String ENDLESS_BILLS =
            "CREATE TABLE bills AS SELECT max(hash(range))::VARCHAR AS item FROM range(1000000000000000); CREATE UNIQUE INDEX billed_items ON bills (item);";
    private static final String FORGET = "/v1/indexes/billed_items/forget";
    private static final String DROP = "/v1/namespaces/billing/drop";
    private static final String CATCH_UP = "/v1/coordinators/catch-up";
    private static final String CANCEL = "/v1/runs/endless/cancel";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void aRepeatGetsItsFirstAnswerAndLeavesLaterWorkAlone() throws IOException {
        try (Outpost cluster = Outpost.on(folder, folder.resolve("warehouse"))) {
            cluster.bill("monday", "INV");
            cluster.client().post("/v1/namespaces/billing", Map.of("pattern", "*day"));
            cluster.submit("endless", ENDLESS, Map.of());
            JsonNode cancelled = cluster.post(CANCEL, "one", Map.of());
            JsonNode forgotten = cluster.post(FORGET, "two", Map.of("all", true));
            JsonNode dropped = cluster.post(DROP, "three", Map.of());
            cluster.bill("tuesday", "INV");
            cluster.submit("endless", ENDLESS, Map.of());
            cluster.coordinator.kill();
            cluster.coordinator.start();

            assertThat(cluster.post(FORGET, "two", Map.of("all", true))).isEqualTo(forgotten);
            assertThat(cluster.post(DROP, "three", Map.of())).isEqualTo(dropped);
            assertThat(cluster.post(CANCEL, "one", Map.of()).path("run_id")).isEqualTo(cancelled.path("run_id"));

            assertThat(cluster.client()
                            .get("/v1/runs/endless")
                            .orElseThrow()
                            .path("state")
                            .asString())
                    .isEqualTo("running");
            assertThat(cluster.post(FORGET, "four", Map.of("all", true))
                            .path("forgotten")
                            .toString())
                    .contains("tuesday");
        }
    }

    @Test
    void aRepeatOfARefusalLeavesALaterRunAlone() throws IOException {
        try (Outpost cluster = Outpost.on(folder, folder.resolve("warehouse"))) {
            cluster.bill("monday", "INV");
            Supplier<List<JsonNode>> ask = () -> List.of(
                    cluster.tryOnce("/v1/runs/tuesday/retire?ticket=one", Map.of("forget", true)),
                    cluster.tryOnce(FORGET + "?ticket=two", Map.of("runs", List.of("tuesday"))),
                    cluster.tryOnce("/v1/runs/tuesday/void?ticket=three", Map.of()),
                    cluster.tryOnce("/v1/tokens/later/revoke?ticket=four", Map.of()));
            List<JsonNode> refusals = ask.get();
            assertThat(refusals).allMatch(answer -> answer.has("error"));
            cluster.coordinator.kill();
            cluster.coordinator.start();
            cluster.bill("tuesday", "INV");
            String token = createToken(cluster, "later");

            assertThat(ask.get()).isEqualTo(refusals);
            assertThat(cluster.client().get("/v1/runs/tuesday/output")).isPresent();
            assertThat(cluster.client().get("/v1/indexes").orElseThrow().toString())
                    .doesNotContain("forgotten");
            assertThat(cluster.answerTo(token)).isEqualTo(200);
        }
    }

    @Test
    void aCancellationIsConfirmedOnlyOnceTheWarehouseHasIt() throws IOException {
        try (Outpost cluster = Outpost.on(folder, folder.resolve("warehouse"))) {
            String id =
                    cluster.submit("endless", ENDLESS, Map.of()).path("run_id").asString();

            Path staging = folder.resolve("warehouse.staging");
            cluster.refuseWrites(staging);

            assertThatThrownBy(() -> cluster.client(Duration.ofSeconds(5)).post(CANCEL, Map.of()))
                    .isInstanceOf(NoMajorityException.class);

            Files.delete(staging);
            assertThat(cluster.client().post(CANCEL, Map.of()).path("error").asString())
                    .isEqualTo("Cancelled");
            assertThat(folder.resolve("warehouse/.reckon/failed-" + id)).exists();
        }
    }

    @Test
    void aChangeThatHasActedOrStillMayIsNeverToldAsFailed() throws IOException {
        try (Outpost cluster = Outpost.on(folder, folder.resolve("warehouse"))) {
            cluster.bill("monday", "INV");
            Map<String, Boolean> all = Map.of("all", true);
            Path staging = folder.resolve("warehouse.staging");
            cluster.refuseWrites(staging);
            assertThat(cluster.tryOnce(FORGET + "?ticket=one", all).toString()).contains("may take effect");
            cluster.coordinator.kill();
            Files.delete(staging);
            cluster.coordinator.start();
            cluster.submit("tuesday", ENDLESS_BILLS, Map.of());
            assertThat(cluster.tryOnce(FORGET + "?ticket=two", all).toString()).contains("is using");
            List<String> others = List.of("one", "two", "three");
            others.forEach(key -> cluster.submit(key, ENDLESS, Map.of()));
            cluster.refuseWrites(staging);

            // For all that a leader knows, the first try's entry is under way.
            assertThat(cluster.tryOnce(FORGET + "?ticket=one", all).toString()).contains("may take effect");
            assertThatThrownBy(() ->
                            cluster.client(Duration.ofSeconds(5)).post("/v1/series/INV/advance", Map.of("last", 50)))
                    .isInstanceOf(NoMajorityException.class);
            others.forEach(key -> cluster.tryOnce("/v1/runs/" + key + "/cancel", Map.of()));
            // A wait for each of the three records would take longer.
            JsonNode status = Uncheck.get(() ->
                            cluster.client().endpoints().getFirst().call("/v1/status", null, Duration.ofSeconds(14)))
                    .body();
            assertThat(status.path("series").path("INV").asLong()).isEqualTo(2);

            Files.delete(staging);
            cluster.client().post("/v1/series/INV/advance", Map.of("last", 50));
            assertThat(cluster.status().path("series").path("INV").asLong()).isEqualTo(50);
        }
    }

    @Test
    void aForgettingStandsThoughItsFilesCannotBeDeleted() throws IOException {
        Tool.MOUNTS.require();
        Path warehouse = folder.resolve("warehouse");
        try (Outpost first = Outpost.on(folder.resolve("first"), warehouse)) {
            first.bill("monday", "INV");
        }
        Path claims = LiveFiles.under(warehouse.resolve(".reckon/claims"))
                .filter(file -> file.endsWith("_files"))
                .findFirst()
                .orElseThrow()
                .getParent();
        // A mount point cannot be removed.
        try (Outpost cluster =
                new Outpost(folder.resolve("second"), warehouse, Outpost.withMount(claims, claims), Map.of())) {
            cluster.client().post("/v1/coordinators/catch-up", Map.of());

            assertThat(cluster.call("index", "forget", "billed_items", "--all")
                            .expect(0)
                            .err())
                    .contains("no longer count");
        }
    }

    @Test
    void aDropWhoseLeaderDiedBeforeItsAnswerLeavesALaterNamespaceAlone() throws IOException {
        try (Outpost cluster = new Outpost(folder, folder.resolve("warehouse"), List.of(), Map.of())) {
            cluster.client().post("/v1/namespaces/billing", Map.of("pattern", "old-*"));
            // After a drop the leader reads the other namespaces, and a pipe holds it there.
            Path pipe = folder.resolve("warehouse/.reckon/namespaces/other");
            Shell.run(List.of(), "mkfifo", pipe.toString());
            CompletableFuture<Void> first = Wait.inBackground(() -> cluster.tryOnce(DROP + "?ticket=one", Map.of()));
            Wait.until("it is dropped", () -> !Files.exists(pipe.resolveSibling("billing")));
            cluster.coordinator.kill();
            assertThatThrownBy(() -> Wait.resultOf(first)).hasCauseInstanceOf(UncheckedIOException.class);
            Files.delete(pipe);
            cluster.coordinator.start();
            cluster.client().post("/v1/namespaces/billing", Map.of("pattern", "new-*"));

            assertThat(cluster.post(DROP, "one", Map.of()).path("dropped").asString())
                    .isEqualTo("billing");

            assertThat(cluster.client().poll("/v1/namespaces").orElseThrow().toString())
                    .contains("new-*");
        }
    }

    @Test
    void theRepeatOfATokensCreationGetsTheSameSecret() throws IOException {
        try (Outpost cluster = new Outpost(folder, folder.resolve("warehouse"), List.of(), Map.of())) {
            Map<String, String> reader = Map.of("role", "reader");
            JsonNode created = cluster.post("/v1/tokens/auditor", "one", reader);
            cluster.coordinator.kill();
            cluster.coordinator.start();

            assertThat(cluster.post("/v1/tokens/auditor", "one", reader)).isEqualTo(created);
            assertThat(cluster.answerTo(created.path("token").asString())).isEqualTo(200);
            assertThat(cluster.tryOnce("/v1/tokens/auditor?ticket=two", reader)
                            .path("error")
                            .asString())
                    .contains("has or had that name");
        }
    }

    @Test
    void aRevokedTokenStaysSoOnARestoredDisk() throws IOException {
        try (Outpost cluster = new Outpost(folder, folder.resolve("warehouse"), List.of(), Map.of())) {
            String leaked = createToken(cluster, "leaked");
            String sound = createToken(cluster, "sound");
            cluster.coordinator.kill();
            FileUtils.copyDirectory(
                    folder.resolve("nodes/c1").toFile(),
                    folder.resolve("backup").toFile());
            cluster.coordinator.start();
            cluster.client().post("/v1/tokens/leaked/revoke", Map.of());

            restore(cluster);
            assertThat(cluster.answerTo(leaked)).isEqualTo(401);
            assertThat(cluster.answerTo(sound)).isEqualTo(200);

            cluster.call("series", "start", "INV", 5).expect(0);
            restore(cluster);
            cluster.client().post("/v1/coordinators/catch-up", Map.of());
            assertThat(cluster.answerTo(leaked)).isEqualTo(401);
        }
    }

    @Test
    void aRecoveryRevokesTheTokensOfALedgerThatWasRestoredWithItsWarehouse() throws IOException {
        File warehouse = folder.resolve("warehouse").toFile();
        try (Outpost cluster = new Outpost(folder, warehouse, List.of(), Map.of())) {
            String leaked = createToken(cluster, "leaked");
            cluster.call("series", "start", "INV", 5).expect(0);
            assertThat(cluster.call("coordinator", "recover", "--keep-tokens")
                            .expect(0)
                            .out())
                    .contains("stay valid: leaked");
            assertThat(cluster.answerTo(leaked)).isEqualTo(200);
            cluster.coordinator.kill();
            FileUtils.copyDirectory(
                    folder.resolve("nodes/c1").toFile(),
                    folder.resolve("backup").toFile());
            FileUtils.copyDirectory(warehouse, folder.resolve("copy").toFile());
            cluster.coordinator.start();
            cluster.client().post("/v1/tokens/leaked/revoke", Map.of());

            cluster.coordinator.kill();
            FileUtils.deleteDirectory(warehouse);
            FileUtils.copyDirectory(folder.resolve("copy").toFile(), warehouse);
            FileUtils.deleteDirectory(folder.resolve("nodes/c1").toFile());
            Files.move(folder.resolve("backup"), folder.resolve("nodes/c1"));
            cluster.coordinator.start();
            assertThat(cluster.call("coordinator", "recover").expect(0).out()).contains("are revoked: leaked");
            assertThat(cluster.answerTo(leaked)).isEqualTo(401);
        }
    }

    @Test
    void theRepeatOfARecoveryLeavesLaterTokensAlone() throws IOException {
        try (Outpost cluster = new Outpost(folder, folder.resolve("warehouse"), List.of(), Map.of())) {
            String old = createToken(cluster, "old");
            cluster.call("series", "start", "INV", 5).expect(0);
            JsonNode revoked = cluster.post(CATCH_UP, "one", Map.of()).path("revoked_tokens");
            assertThat(revoked.toString()).isEqualTo("[\"old\"]");
            String later = createToken(cluster, "later");
            cluster.coordinator.kill();
            cluster.coordinator.start();

            assertThat(cluster.post(CATCH_UP, "one", Map.of()).path("revoked_tokens"))
                    .isEqualTo(revoked);
            assertThat(cluster.answerTo(later)).isEqualTo(200);
            assertThat(cluster.answerTo(old)).isEqualTo(401);
        }
    }

    @Test
    void aForgettingThatStandsIsNotRefusedForALaterRun() throws IOException {
        try (Outpost cluster = Outpost.on(folder, folder.resolve("warehouse"))) {
            cluster.bill("monday", "INV");
            Map<String, List<String>> monday = Map.of("runs", List.of("monday"));
            JsonNode forgotten = cluster.post(FORGET, "first", monday);
            cluster.submit("tuesday", ENDLESS_BILLS, Map.of());
            cluster.awaitRun("tuesday", "state", "running");
            // The ledger has no answer for this ticket, as for one whose leader died while it deleted the files.
            assertThat(cluster.post(FORGET, "unanswered", monday)).isEqualTo(forgotten);
        }
    }

    @Test
    void theNextLeaderCancelsAnUnansweredSubmissionOfAKeyThatHasFailed() throws IOException {
        try (Outpost cluster = Outpost.on(folder, folder.resolve("warehouse"))) {
            assertThatThrownBy(() -> cluster.submit("night", "no SQL", Map.of()))
                    .isInstanceOf(ReckonException.class);
            cluster.workers().forEach(Node::kill);
            cluster.coordinator.kill();
            cluster.coordinator.start();
            cluster.awaitRun("night", "state", "failed");
            // Without a worker it cannot be planned.
            Map<String, Object> night =
                    Map.of("key", "night", "sql", "CREATE TABLE t AS SELECT 1 AS n", "input", cluster.input.toString());
            CompletableFuture<Void> scheduler =
                    Wait.inBackground(() -> cluster.tryOnce("/v1/runs?ticket=again", night));
            cluster.awaitRun("night", "state", "queued");
            cluster.coordinator.kill();
            assertThatThrownBy(() -> Wait.resultOf(scheduler)).hasCauseInstanceOf(UncheckedIOException.class);
            cluster.coordinator.start();
            assertThat(cluster.client()
                            .post("/v1/runs/night/cancel", Map.of())
                            .path("error")
                            .asString())
                    .isEqualTo("Cancelled");
            assertThat(cluster.tryOnce("/v1/runs?ticket=again", night)
                            .path("error")
                            .asString())
                    .contains("Cancelled");
        }
    }

    private static String createToken(Outpost cluster, String name) {
        return cluster.client()
                .post("/v1/tokens/" + name, Map.of("role", "reader"))
                .path("token")
                .asString();
    }

    private void restore(Outpost cluster) throws IOException {
        cluster.coordinator.kill();
        FileUtils.deleteDirectory(folder.resolve("nodes/c1").toFile());
        FileUtils.copyDirectory(
                folder.resolve("backup").toFile(), folder.resolve("nodes/c1").toFile());
        cluster.coordinator.start();
    }
}
