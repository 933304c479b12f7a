package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;
import reckon.client.Client;
import reckon.client.NoMajorityException;
import reckon.coordinator.custody.Founding;
import reckon.gate.GateMessage;
import reckon.gate.WorkerGate;
import reckon.plan.WarehouseMark;
import reckon.protocol.Message;
import reckon.testing.Tool;
import reckon.warehouse.Logbook;
import reckon.warehouse.Warehouse;
import reckon.work.Scope;
import tools.jackson.databind.JsonNode;

/** Ledgers and workers that meet a warehouse which is not theirs, or not all there. */
@Execution(ExecutionMode.CONCURRENT)
class WarehouseIdentityTest {
    private static final Message.Invite INVITE = new Message.Invite("leader", 1, 1, null);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void recoveredLedgerKeepsEveryNumberAndTheOldClusterPublishesNothingMore() throws IOException {
        Path warehouse = folder.resolve("warehouse");
        try (Outpost old = Outpost.on(folder.resolve("old"), warehouse)) {
            assertThat(old.bill("monday", "INV")).isEqualTo(1);
            assertThat(old.bill("deleted", "INV")).isEqualTo(3);
            old.client().post("/v1/series/STARTED", Map.of("last", 9000));
            FileUtils.deleteDirectory(warehouse.resolve("deleted").toFile());
            try (Outpost fresh = Outpost.on(folder.resolve("new"), warehouse)) {
                assertThatThrownBy(() -> fresh.submit("early", "INV")).hasMessageContaining("coordinator recover");
                fresh.call("coordinator", "recover").expect(0);

                assertThatThrownBy(() -> old.submit("stale", "INV")).hasMessageContaining("publishes nothing more");
                assertThat(problemOf(old.status())).contains("taken over");
                assertThat(fresh.bill("tuesday", "INV")).isEqualTo(5);
                assertThat(fresh.bill("first-of-its-series", "STARTED")).isEqualTo(9001);
                assertThat(fresh.awaitRun("deleted", "state", "missing")
                                .path("error")
                                .asString())
                        .contains("is gone");
                assertThat(warehouse.toFile().list())
                        .containsExactlyInAnyOrder(".reckon", "monday", "tuesday", "first-of-its-series");
            }
        }
    }

    @Test
    void olderOrEmptyWarehouseIsNamedAndTakesNothingUntilItIsBackOrGivenUp() throws IOException {
        Path warehouse = folder.resolve("warehouse");
        Path backup = folder.resolve("backup");
        Path away = folder.resolve("away");
        try (Outpost cluster = Outpost.on(folder, warehouse)) {
            cluster.bill("monday", "INV");
            FileUtils.copyDirectory(warehouse.toFile(), backup.toFile());
            cluster.bill("tuesday", "INV");

            cluster.coordinator.kill();
            Files.move(warehouse, away);
            Files.createDirectory(warehouse);
            cluster.coordinator.start();
            assertThatThrownBy(() -> cluster.submit("wednesday", "INV"))
                    .hasMessageContainingAll("not mounted", "lacks run");
            assertThat(cluster.call("status").out())
                    .contains("Nothing can be published", "lacks run 'tuesday'", "Runs and series are unknown")
                    .doesNotContain(" published  ");
            assertThat(cluster.call("coordinator", "recover").expect(1).err()).contains("--accept-loss");
            assertThat(warehouse).isEmptyDirectory();

            Files.delete(warehouse);
            Files.move(away, warehouse);
            cluster.awaitStatus("it is back", status -> problemOf(status).isEmpty());
            assertThat(cluster.bill("wednesday", "INV")).isEqualTo(5);

            Wait.until(
                    "the ledger has noted it",
                    () -> LiveFiles.under(folder.resolve("warehouse.staging"))
                            .findAny()
                            .isEmpty());
            Files.move(warehouse, away);
            Files.move(backup, warehouse);
            assertThatThrownBy(() -> cluster.submit("thursday", "INV"))
                    .hasMessageContainingAll("is an older copy", "'wednesday'");
            cluster.call("coordinator", "recover", "--accept-loss").expect(0);
            // The recovery's entry has the number that the former warehouse gave to a night.
            WarehouseMark mark = new Logbook(Warehouse.open(warehouse.toString()))
                    .read(null)
                    .last()
                    .mark();
            CompletableFuture<String> verdict = new CompletableFuture<>();
            WorkerGate stale =
                    new WorkerGate(_ -> verdict.complete("let in"), (_, cause) -> verdict.complete(cause), _ -> true);
            Wait.until("a worker on the former warehouse has looked", () -> {
                stale.onWelcome(new GateMessage.Welcome(away.toString(), mark, INVITE, false, Scope.clustersBuild()));
                return verdict.isDone();
            });
            assertThat(verdict.join()).contains("does not see the cluster's warehouse");
            cluster.call("index", "forget", "billed_items", "--run", "tuesday", "--run", "wednesday")
                    .expect(0);
            assertThat(cluster.bill("thursday", "INV")).isEqualTo(7);
            assertThat(cluster.awaitEnd("tuesday").path("state").asString()).isEqualTo("missing");
        }
    }

    @Test
    void workerWithoutTheSharedFolderIsKeptOutByNameUntilItSeesIt() throws IOException {
        Tool.MOUNTS.require();
        Path shared = Files.createDirectory(folder.resolve("shared"));
        Path empty = Files.createDirectory(folder.resolve("empty"));
        Path disk = Files.createDirectory(folder.resolve("disk"));
        Path warehouse =
                Files.createSymbolicLink(shared.resolve("warehouse"), Files.createDirectory(disk.resolve("warehouse")));
        try (Outpost cluster = new Outpost(folder, warehouse, List.of(), Map.of())) {
            Node good = cluster.startWorker("good", List.of(), Map.of());
            cluster.startWorker("blind", Outpost.withMount(empty, shared), Map.of());
            assertKeptOut(cluster, "blind");
            assertThat(cluster.call("status").out()).containsPattern("blind .*kept out.*not mounted");
            assertThat(cluster.bill("monday", "INV")).isEqualTo(1);
            assertThat(empty).isEmptyDirectory();

            good.kill();
            Files.createSymbolicLink(empty.resolve("warehouse"), disk.resolve("warehouse"));
            cluster.awaitWorker("blind", worker -> worker.path("alive").asBoolean(false));
            assertThat(cluster.bill("tuesday", "INV")).isEqualTo(3);

            Files.delete(empty.resolve("warehouse"));
            cluster.submit("wednesday", "INV");
            assertKeptOut(cluster, "blind");
            good.start();
            assertThat(Outpost.firstOf(cluster.awaitEnd("wednesday"), "INV")).isEqualTo(5);
            assertThat(RunningCluster.rows("SELECT no FROM '" + warehouse + "/*/bills/*.parquet' ORDER BY 1"))
                    .containsExactly("1", "2", "3", "4", "5", "6");
        }
    }

    @Test
    void numbersAreNotShownUntilTheLogbookHasThem() throws IOException {
        Path warehouse = folder.resolve("warehouse");
        try (Outpost cluster = Outpost.on(folder, warehouse)) {
            cluster.bill("monday", "INV");
            String id = cluster.status().path("warehouse").path("id").asString();
            // A link to nothing is no entry, and none can be written in its place.
            Path next = Files.createSymbolicLink(
                    warehouse.resolve(".reckon/log-" + id + "-0000000004.json"), folder.resolve("nothing"));
            cluster.submit("tuesday", "INV");
            JsonNode unrecorded = cluster.awaitRun("tuesday", "waiting_for", "the warehouse to record its commit");
            assertThat(unrecorded.path("series")).isEmpty();
            assertThat(unrecorded.path("state").asString()).isEqualTo("running");
            assertThatThrownBy(() -> cluster.client(Duration.ofSeconds(5)).post("/v1/runs/tuesday/cancel", Map.of()))
                    .isInstanceOf(NoMajorityException.class);
            assertThat(cluster.status().path("series").path("INV").asLong()).isEqualTo(2);
            assertThat(cluster.call("series", "start", "INV", 9).expect(2).err())
                    .contains("'INV' already exists, at 2")
                    .doesNotContain("4");
            cluster.submit("wednesday", "NEW");
            cluster.awaitRun("wednesday", "waiting_for", "'tuesday', with which it shares an index");
            assertThat(cluster.status().path("series").propertyNames()).containsExactly("INV");

            Files.delete(next);
            assertThat(Outpost.firstOf(cluster.awaitEnd("tuesday"), "INV")).isEqualTo(3);
            cluster.awaitEnd("wednesday");
            assertThat(cluster.status().path("series").toString()).isEqualTo("{\"INV\":4,\"NEW\":2}");
        }
    }

    @Test
    void coordinatorsThatAreSetUpAfreshOnAnUnmountedWarehouseDoNotStartAtOne() throws IOException {
        Path mount = folder.resolve("mount");
        Path warehouse = Files.createDirectories(mount.resolve("warehouse"));
        try (Outpost lost = Outpost.on(folder.resolve("lost"), warehouse)) {
            lost.bill("monday", "INV");
        }
        Files.move(mount, folder.resolve("unmounted"));
        Files.createDirectory(mount);

        assertThat(Reckon.call("cluster", "start", "--dir", folder.resolve("local"), "--warehouse", warehouse)
                        .expect(2)
                        .err())
                .contains("may not be mounted");
        try (Outpost fresh = Outpost.on(folder.resolve("fresh"), warehouse)) {
            assertThat(fresh.coordinator.awaitExit()).isEqualTo(2);
            assertThat(folder.resolve("fresh/logs/c1.log")).content().contains("may not be mounted");
            assertThat(mount).isEmptyDirectory();

            Files.delete(mount);
            Files.move(folder.resolve("unmounted"), mount);
            fresh.coordinator.start();
            fresh.client().post("/v1/coordinators/catch-up", Map.of());
            assertThat(fresh.bill("tuesday", "INV")).isEqualTo(3);
        }
    }

    @Test
    void norDoThoseWithNewCredentialsBesideAWarehouseThatWasMovedAway() throws IOException {
        Path warehouse = folder.resolve("warehouse");
        try (Outpost lost = Outpost.on(folder.resolve("lost"), warehouse)) {
            lost.bill("monday", "INV");
        }
        Files.move(warehouse, folder.resolve("away"));
        assertThatThrownBy(() -> Founding.requirePlace(warehouse.toString(), folder.resolve("fresh")))
                .hasMessageContaining("create that folder");
    }

    @Test
    void norDoThoseWhoseCredentialsHaveHadAWarehouseInThatEmptyPlace() throws IOException {
        Path warehouse = folder.resolve("warehouse");
        try (Outpost cluster = Outpost.on(folder, warehouse)) {
            cluster.bill("monday", "INV");
            Wait.until(
                    "the use is noted",
                    () -> LiveFiles.under(folder.resolve("credentials"))
                            .anyMatch(file -> file.toString().contains("/warehouse-")));
            cluster.coordinator.kill();
            FileUtils.deleteDirectory(folder.resolve("nodes/c1").toFile());
            FileUtils.cleanDirectory(warehouse.toFile());

            cluster.initialize();
            cluster.coordinator.start();
            assertThatThrownBy(() -> cluster.submit("tuesday", "INV"))
                    .hasMessageContainingAll("not mounted", "--accept-loss");
            assertThat(warehouse.resolve(".reckon/identity.json")).doesNotExist();

            cluster.call("coordinator", "recover", "--accept-loss").expect(0);
            cluster.call("series", "start", "INV", 2).expect(0);
            assertThat(cluster.bill("tuesday", "INV")).isEqualTo(3);
        }
    }

    @Test
    void aRunIsNoLongerMissingOnceItsManifestIsRestored() throws IOException {
        Path manifest = folder.resolve("warehouse/monday/_run.json");
        try (Outpost cluster = Outpost.on(folder, folder.resolve("warehouse"))) {
            // The regular check waits while a run is open.
            cluster.submit(
                    "endless", "CREATE TABLE t AS SELECT max(hash(range)) AS n FROM range(1000000000000000)", Map.of());
            cluster.bill("monday", "INV");
            Files.move(manifest, folder.resolve("backup"));
            cluster.client().post("/v1/runs/endless/cancel", Map.of());
            cluster.awaitRun("monday", "state", "missing");
            Wait.until(
                    "the regular check has met it",
                    () -> Uncheck.get(() -> Files.readString(folder.resolve("logs/c1.log")))
                            .contains("monday is damaged"));

            Files.move(folder.resolve("backup"), manifest);

            assertThat(Outpost.firstOf(cluster.awaitRun("monday", "state", "published"), "INV"))
                    .isOne();
        }
    }

    @Test
    void aRestoreThatLosesANamespaceIsNoticedAndADamagedOneStopsNoCorrection() throws IOException {
        Path warehouse = folder.resolve("warehouse");
        try (Outpost cluster = Outpost.on(folder, warehouse)) {
            Path sql = Files.writeString(folder.resolve("report.sql"), "CREATE TABLE t AS SELECT 1 AS n");
            cluster.call("run", sql, "--input", cluster.input, "--key", "monday")
                    .expect(0);
            FileUtils.copyDirectory(
                    warehouse.toFile(),
                    folder.resolve("backup").toFile(),
                    file -> !file.getName().startsWith("draft-"));
            cluster.call("namespace", "create", "billing", "*").expect(0);
            cluster.coordinator.kill();
            Files.move(warehouse, folder.resolve("lost"));
            Files.move(folder.resolve("backup"), warehouse);
            cluster.coordinator.start();

            assertThatThrownBy(() -> cluster.submit("tuesday", "INV")).hasMessageContaining("is an older copy");
            assertThat(cluster.call("coordinator", "recover", "--accept-loss")
                            .expect(0)
                            .err())
                    .contains("namespaces");
            cluster.call("namespace", "create", "billing", "*").expect(0);

            Files.writeString(warehouse.resolve(".reckon/namespaces/billing"), "\1damaged");
            cluster.call("run", sql, "--input", cluster.input, "--key", "monday-b", "--replaces", "monday")
                    .expect(0);
        }
    }

    @Test
    void aTrialMovesWithItsWarehouse() throws IOException {
        Path before = Files.createDirectories(folder.resolve("before/warehouse"));
        try (Outpost cluster = Outpost.on(folder, before)) {
            Path sql = Files.writeString(folder.resolve("trial.sql"), "CREATE TABLE t AS SELECT 1 AS n");
            String key = cluster.call("run", sql, "--input", cluster.input, "--dry-run", "--json")
                    .expect(0)
                    .json()
                    .path("key")
                    .asString();
            cluster.coordinator.kill();
            Path after = Files.move(folder.resolve("before"), folder.resolve("after"));
            cluster.coordinator.setOption(
                    "--warehouse", after.resolve("warehouse").toString());
            cluster.coordinator.start();

            assertThat(Path.of(cluster.client()
                            .get(Client.runPath(key))
                            .orElseThrow()
                            .path("output")
                            .asString()))
                    .startsWith(after)
                    .isDirectory();
        }
    }

    @Test
    void bindMountIsRefusedBeforeAnyRun() throws IOException {
        Tool.MOUNTS.require();
        Path warehouse = Files.createDirectory(folder.resolve("warehouse"));
        try (Outpost cluster = new Outpost(folder, warehouse, Outpost.withMount(warehouse, warehouse), Map.of())) {
            assertThatThrownBy(() -> cluster.submit("monday", "INV")).hasMessageContaining("below the mount point");
            assertThat(problemOf(cluster.status())).contains("below the mount point");
        }
    }

    @Test
    void workerOnAnotherStoreIsKeptOutAndNothingCommitsWithoutItsFiles() throws IOException {
        Bucket real = bucket("real");
        Bucket other = bucket("other");
        // It claims to have every object, and keeps none. It passes the probe of conditional writes.
        HttpServer lossy =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", request -> {
                    request.getRequestBody().readAllBytes();
                    request.getResponseHeaders().putAll(Map.of("ETag", List.of("1"), "Content-Length", List.of("0")));
                    boolean isProbe = request.getRequestURI().getPath().contains("/probes/");
                    request.sendResponseHeaders(isProbe ? 412 : 200, -1);
                    request.close();
                });
        lossy.start();
        Map<String, String> onLossy = new HashMap<>(real.environment);
        onLossy.put(
                "AWS_ENDPOINT_URL_S3", "http://127.0.0.1:" + lossy.getAddress().getPort());
        try (Outpost cluster = new Outpost(folder, Bucket.WAREHOUSE, List.of(), real.environment)) {
            cluster.startWorker("astray", List.of(), other.environment);
            Node deceived = cluster.startWorker("deceived", List.of(), onLossy);
            assertKeptOut(cluster, "astray");
            cluster.awaitWorker("deceived", worker -> worker.path("alive").asBoolean(false));
            cluster.submit("monday", "INV");
            assertThat(cluster.awaitEnd("monday").path("error").asString())
                    .contains("files are not in", Bucket.WAREHOUSE);
            assertThat(real.lookAtLast()).isEmpty();

            deceived.kill();
            cluster.startWorker("good", List.of(), real.environment);
            cluster.awaitWorker("good", worker -> worker.path("alive").asBoolean(false));
            assertThat(cluster.bill("monday", "INV")).isEqualTo(1);
            assertThat(real.lookAtLast().get("monday").values()).isNotEmpty().doesNotContain(Shelves.UNREADABLE);
        } finally {
            lossy.stop(0);
            List.of(real.server, other.server).forEach(Node::destroy);
        }
    }

    private Bucket bucket(String name) throws IOException {
        String prefix = "127.%d.%d."
                .formatted(
                        ThreadLocalRandom.current().nextInt(1, 250),
                        ThreadLocalRandom.current().nextInt(250));
        Bucket bucket =
                new Bucket(folder.resolve(name), new Network.Loopback(prefix), folder.resolve(name + "-copies"));
        bucket.server.start();
        return bucket;
    }

    private static void assertKeptOut(Outpost cluster, String id) {
        JsonNode worker = cluster.awaitWorker(
                id, one -> one.path("waiting_for").asString("").contains("does not see the cluster's warehouse"));
        assertThat(worker.path("alive").asBoolean()).isFalse();
    }

    private static String problemOf(JsonNode status) {
        return status.path("warehouse").path("problem").asString("");
    }
}
