package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.join;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.api.ApiJson;
import reckon.client.Endpoint;
import reckon.local.Layout;
import reckon.local.LocalCluster;
import reckon.local.NodeProcess;
import reckon.net.Address;
import reckon.net.Certificates;
import tools.jackson.databind.JsonNode;

/** What a local cluster refuses without any option. It begins with the files that 0.2.0 kept as credentials. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("LocalClusterGuardsTest")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LocalClusterGuardsTest {
    private static final String ONE_ROW = "CREATE TABLE t AS SELECT 1 AS id";

    @TempDir
    static Path folder;

    static LocalCluster cluster;
    static String oldToken;
    static String oldAuthority;

    @BeforeAll
    static void start() throws IOException {
        Path secrets = Certificates.create(folder.resolve("cluster/credentials"), List.of())
                .folder();
        Files.move(secrets.resolve("coordinator.pem"), secrets.resolve("node.pem"));
        Files.move(secrets.resolve("coordinator.key"), secrets.resolve("node.key"));
        for (String name : List.of("ca.key", "worker.pem", "worker.key")) {
            Files.delete(secrets.resolve(name));
        }
        oldToken = Files.readString(secrets.resolve("token"));
        oldAuthority = Files.readString(secrets.resolve("ca.pem"));
        cluster = new LocalCluster(folder.resolve("cluster"));
        // A leader then goes on for seconds without its majority.
        Reckon.call(
                        Map.of("RECKON_JAVA_OPTIONS", "-Dreckon.electionTimeoutMillis=2000"),
                        join(
                                List.of("cluster", "start", "--dir", cluster.folder(), "--workers", 1, "--slots", 1),
                                "--worker-memory=600m",
                                "--warehouse=" + folder.resolve("bills")))
                .expect(0);
    }

    @AfterAll
    static void stop() {
        cluster.stop();
    }

    @Test
    void copyOfTheFolderIsNeitherAnsweredNorStartedWhileTheOriginalRuns() throws IOException {
        Path copy = Files.createDirectory(folder.resolve("copy"));
        Files.copy(cluster.folder().resolve("cluster.json"), copy.resolve("cluster.json"));
        PathUtils.copyDirectory(cluster.credentials().folder(), copy.resolve("credentials"));
        String refusal = "the cluster in " + cluster.folder() + " answers";

        assertThat(Reckon.call("series", "start", "COPY", 5, "--cluster", copy)
                        .expect(2)
                        .err())
                .contains(refusal);
        assertThat(Reckon.call("cluster", "start", "--dir", copy).expect(2).err())
                .contains(refusal);
        assertThat(copy.resolve("pids")).doesNotExist();
    }

    @Test
    void startAppliesANewSizeToRunningWorkers() {
        NodeProcess worker = cluster.workers().getFirst();
        Reckon.call("cluster", "start", "--dir", cluster.folder(), "--worker-memory=640m")
                .expect(0);
        ProcessHandle resized = worker.process().orElseThrow();
        assertThat(resized.info().commandLine().orElseThrow()).contains("--memory 640m");

        Reckon.call("cluster", "start", "--dir", cluster.folder()).expect(0);
        assertThat(worker.process()).contains(resized);
    }

    @Test
    void startRefusesRunningNodesOfAnotherRelease() throws IOException {
        Path old = Files.createDirectories(folder.toRealPath().resolve("old/nodes"))
                .getParent();
        byte[] self = ApiJson.MAPPER.writeValueAsBytes(Map.of("dir", old + "/nodes/coordinator-1"));
        HttpServer coordinator =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", request -> {
                    request.sendResponseHeaders(200, self.length);
                    request.getResponseBody().write(self);
                    request.close();
                });
        coordinator.start();
        try {
            List<String> addresses =
                    List.of("127.0.0.1:" + coordinator.getAddress().getPort());
            ApiJson.MAPPER.writeValue(old.resolve("cluster.json"), new Layout(1, addresses, cluster.size(), null));
            assertThat(Reckon.call("cluster", "start", "--dir", old).expect(2).err())
                    .contains("another release", "cluster stop");
        } finally {
            coordinator.stop(0);
        }
    }

    @Test
    void credentialsOfTheEarlierReleaseAreUpgradedAndKeepTheirToken() throws IOException {
        Path secrets = cluster.credentials().folder();
        assertThat(secrets.resolve("node.key")).doesNotExist();
        assertThat(secrets.resolve("token")).hasContent(oldToken);
        assertThat(Files.readString(secrets.resolve("ca.pem"))).doesNotContain(oldAuthority);
    }

    @Test
    void aRunReadsNoCredentialsStateOrStaging() throws IOException {
        Files.writeString(
                Files.createDirectories(folder.resolve("bills.staging")).resolve("a.csv"), "id\n1\n");
        String closed = "which no run may read";
        assertThat(run("key", cluster.credentials().folder(), copyOf("coordinator.key"))
                        .expect(2)
                        .err())
                .contains(closed);
        for (String path : List.of("cluster/*/tok*", "cluster/nodes/*/worker.lock", "bills.staging/a.csv")) {
            assertThat(run("wide", folder, copyOf(path)).expect(2).err()).contains(closed);
        }
        String token = cluster.credentials().folder().resolve("token").toString();
        assertThat(run("text", folder, "CREATE TABLE t AS FROM read_text('" + token + "')")
                        .expect(2)
                        .err())
                .doesNotContain(oldToken.strip());
    }

    @Test
    void aMachineWithARealClustersCredentialsStartsNoPrivateOne() throws IOException {
        Path data = folder.resolve("data");
        Map<String, String> environment =
                Map.of("XDG_DATA_HOME", data.toString(), "RECKON_CREDENTIALS", "/anywhere", "RECKON_CLUSTER", "");
        assertThat(Reckon.call(environment, "run", pipeline(ONE_ROW), "--input", folder, "--key", "forgotten")
                        .expect(2)
                        .err())
                .contains("Give --cluster or set RECKON_CLUSTER");
        assertThat(data).doesNotExist();
    }

    @Test
    void aDeadlineThatHasJustPassedIsTakenInTheRunsZoneAndSaid() throws IOException {
        ZonedDateTime past =
                ZonedDateTime.now(ZoneId.of("Asia/Tokyo")).minusMinutes(5).truncatedTo(ChronoUnit.MINUTES);
        Reckon.Result result = run(
                        "due", folder, ONE_ROW, "--time-zone", "Asia/Tokyo", "--deadline", past.toLocalTime())
                .expect(0);
        assertThat(result.err()).contains("The deadline is " + past.plusDays(1).toOffsetDateTime());
        assertThat(result.json().path("deadline").asString())
                .isEqualTo(past.plusDays(1).toInstant().toString());
    }

    @Test
    void theWarehouseOfTheFirstStartStays() throws IOException {
        assertThat(run("placed", folder, ONE_ROW)
                        .expect(0)
                        .json()
                        .path("output")
                        .asString())
                .isEqualTo(folder.resolve("bills/placed").toString());
        assertThat(Reckon.call("cluster", "start", "--dir", cluster.folder(), "--warehouse", "s3://other/warehouse")
                        .expect(2)
                        .err())
                .contains("which cannot change");
    }

    /** The last command to leave a user's own cluster stops it if it is idle. */
    @Test
    @Order(Integer.MAX_VALUE - 1)
    void aClusterThatDoesNotAnswerIsNotTakenForIdle() {
        signalCoordinators("STOP");
        try {
            assertThat(cluster.isIdle(Duration.ZERO)).isFalse();
        } finally {
            signalCoordinators("CONT");
        }
        assertThat(cluster.isIdle(Duration.ofMinutes(1))).isTrue();
    }

    private static void signalCoordinators(String signal) {
        for (NodeProcess node : cluster.coordinators()) {
            long pid = node.process().orElseThrow().pid();
            Reckon.call(new ProcessBuilder("bash", "-c", "kill -" + signal + " " + pid))
                    .expect(0);
        }
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void aLeaderWithoutAMajorityAnswersNothingAboutRuns() throws IOException {
        String id =
                run("night", folder, ONE_ROW).expect(0).json().path("run_id").asString();
        JsonNode leader = cluster.client(Duration.ofMinutes(1))
                .get("/v1/status")
                .orElseThrow()
                .path("coordinators")
                .valueStream()
                .filter(coordinator -> coordinator.path("leader").asBoolean())
                .findFirst()
                .orElseThrow();
        Endpoint endpoint = new Endpoint(Address.parse(leader.path("address").asString()), cluster.credentials());
        cluster.coordinators().stream()
                .filter(node -> !node.id().equals(leader.path("id").asString()))
                .forEach(node -> kill(node.process().orElseThrow()));

        Map<String, String> night = Map.of("key", "night", "sql", ONE_ROW, "input", folder.toString());
        List<CompletableFuture<Integer>> statuses = List.of(
                ask(endpoint, "runs/night?id=" + id, null),
                ask(endpoint, "runs/night/detail", null),
                ask(endpoint, "runs/night/output", null),
                ask(endpoint, "runs/night", null),
                ask(endpoint, "runs/unknown/detail", null),
                ask(endpoint, "status", null),
                ask(endpoint, "runs", night),
                ask(endpoint, "explain", night),
                ask(endpoint, "runs/night/cancel", Map.of()),
                ask(endpoint, "runs/night/retire", Map.of()));
        assertThat(statuses).extracting(CompletableFuture::join).containsOnly(503);
        assertThat(cluster.isIdle(Duration.ZERO)).isTrue();
    }

    /** All at once, since the leader steps down while it tries to answer the first. */
    private static CompletableFuture<Integer> ask(Endpoint endpoint, String route, Object body) {
        return CompletableFuture.supplyAsync(
                () -> Uncheck.get(() -> endpoint.call("/v1/" + route, body, Duration.ofMinutes(1))
                        .status()),
                Thread::startVirtualThread);
    }

    private static void kill(ProcessHandle process) {
        process.destroyForcibly();
        process.onExit().join();
    }

    private static String copyOf(String path) {
        return "CREATE TABLE t AS FROM read_csv('" + path + "', header = false)";
    }

    private static Path pipeline(String sql) throws IOException {
        return Files.writeString(Files.createTempFile(folder, "pipeline", ".sql"), sql);
    }

    private static Reckon.Result run(String key, Path input, String sql, Object... options) throws IOException {
        return Reckon.call(join(
                List.of("run", pipeline(sql), "--input", input, "--key", key, "--cluster", cluster.folder(), "--json"),
                options));
    }
}
