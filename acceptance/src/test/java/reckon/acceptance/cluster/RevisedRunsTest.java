package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.acceptance.faults.Wait;
import reckon.local.LocalCluster;
import reckon.local.NodeProcess;
import reckon.s3.FaultyProxy;
import reckon.s3.FaultyProxy.Fault;
import reckon.s3.LocalS3;
import reckon.s3.S3Address;
import reckon.s3.S3Store;
import tools.jackson.databind.JsonNode;

/** Real processes run a pipeline whose filter the sample misjudges. {@code -Dreckon.seeds=N} kills at N times as many moments. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("RevisedRunsTest")
class RevisedRunsTest {
    private static final Object[] SIZE = {"--workers", 3, "--slots", 1, "--worker-memory", "700m"};
    private static final int ROWS = 3_000_000;
    private static final String SQL = """
            CREATE TABLE t AS
            SELECT next_number('%s', row_number() OVER (ORDER BY ref, id)) AS no, id, region
            FROM 'events/*.parquet' JOIN 'shops.parquet' USING (shop) WHERE label = 'late';
            """;

    /** The leader's log marks three moments. */
    private static final String BEFORE = "starts execution 0";

    private static final String DURING = "Found a better plan";
    private static final String AFTER = "starts execution 1";

    private static final String HELD_FILE = "/events/9.parquet";

    @TempDir
    Path folder;

    /** Takes the first line of a request to the store. */
    private volatile Predicate<String> isHeld = _ -> false;

    @Test
    void aRevisionIsShown() throws Exception {
        try (RunningCluster cluster = new RunningCluster(folder, SIZE)) {
            writeInput(cluster);
            JsonNode fixed = cluster.run("fixed", SQL.formatted("fixed"), "--again", "--without", "revise-plans")
                    .expect(0)
                    .json();
            JsonNode calm = cluster.run("calm", SQL.formatted("calm"), "--again")
                    .expect(0)
                    .json();

            assertThat(fixed.path("rounds").asInt()).isEqualTo(1);
            assertThat(calm.path("rounds").asInt()).isEqualTo(2);
            assertThat(digestOf(calm)).isEqualTo(digestOf(fixed));
            checkAnalysis(cluster);
            checkMultiplyingJoin(cluster);
        }
    }

    /** A leader rightly keeps a plan that is nearly done. So the store holds back one file until the plan is revised. */
    @Test
    void aRevisionSurvivesKills() throws Exception {
        LocalS3 s3 = LocalS3.shared();
        S3Address bucket = s3.newBucket();
        try (var gate = new FaultyProxy("127.0.0.1", s3.endpoint(), (_, line) -> afterHolding(line));
                var cluster = RunningCluster.withEnvironment(s3.environment(gate.endpoint()), folder, SIZE)) {
            writeInput(cluster);
            upload(cluster.input(), s3.store(), bucket);
            JsonNode fixed = cluster.run("fixed", SQL.formatted("fixed"), "--again", "--without", "revise-plans")
                    .expect(0)
                    .json();

            int run = 0;
            for (int delayMillis = 0; delayMillis < 7 * Integer.getInteger("reckon.seeds", 1); delayMillis += 7) {
                for (String moment : List.of(BEFORE, DURING, AFTER)) {
                    for (boolean killsLeader : List.of(true, false)) {
                        JsonNode killed =
                                runAndKill(cluster, bucket, "killed" + run++, moment, delayMillis, killsLeader);
                        assertThat(digestOf(killed)).as(moment).isEqualTo(digestOf(fixed));
                    }
                }
            }
        }
    }

    private Fault afterHolding(String request) {
        Wait.until(request + " may pass", () -> !isHeld.test(request));
        return Fault.NONE;
    }

    private static void writeInput(RunningCluster cluster) throws IOException {
        for (int file = 0; file < 30; file++) {
            cluster.writeInput("events/" + file + ".parquet", """
                        SELECT i AS id, i * 7919 %% 1000003 AS ref, i %% 1000 AS shop,
                               CASE WHEN i %% 100000 < 3000 THEN 'early' ELSE 'late' END AS label
                        FROM range(%d, %d) t(i)""".formatted(file * ROWS / 30, (file + 1) * ROWS / 30));
        }
        cluster.writeInput("shops.parquet", "SELECT i AS shop, i % 7 AS region FROM range(1000) t(i)");
    }

    private static void upload(Path input, S3Store store, S3Address bucket) throws IOException {
        try (Stream<Path> files = Files.walk(input)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                String name = input.relativize(file).toString();
                store.call(
                        "write " + name,
                        client -> client.putObject(
                                it -> it.bucket(bucket.bucket()).key(name), file));
            }
        }
    }

    private static void checkAnalysis(RunningCluster cluster) {
        JsonNode analysis =
                cluster.call("explain", "--analyze", "calm").expect(0).json();
        assertThat(analysis.path("decisions").path(0).path("revised").asBoolean())
                .isTrue();
        assertThat(analysis.path("operators")
                        .valueStream()
                        .map(line -> line.path("rows").asLong()))
                .contains(ROWS - 30 * 3000L, 1000L);
        assertThat(Reckon.call("explain", "--analyze", "calm", "--cluster", cluster.dir())
                        .out())
                .contains("Decisions during the run", "Planned again", "spilled");
        assertThat(cluster.call("explain", "--analyze", "fixed").json().path("decisions"))
                .isEmpty();
        assertThat(cluster.call("explain", "--analyze", "unknown").expect(1).err())
                .contains("no run has the key unknown");
    }

    /** The keys are too costly to sample, so the join is taken to keep 3,000 rows. It makes nine million. */
    private static void checkMultiplyingJoin(RunningCluster cluster) throws IOException {
        cluster.writeInput("words.parquet", "SELECT i AS id, 'abc' AS word FROM range(3000) t(i)");
        JsonNode run = cluster.run("pairs", """
                CREATE TABLE t AS SELECT count(DISTINCT 'k' || (a.id * 10000 + b.id) // 2) AS n
                FROM 'words.parquet' a JOIN 'words.parquet' b ON levenshtein(a.word, 'x') = levenshtein(b.word, 'y');
                """).expect(0).json();

        assertThat(RunningCluster.table(run, "t")).containsExactly("4500000");
        assertThat(cluster.call("explain", "--analyze", "pairs")
                        .json()
                        .path("decisions")
                        .path(0)
                        .path("cause")
                        .asString())
                .containsAnyOf("within one task", "out of memory");
    }

    private JsonNode runAndKill(
            RunningCluster cluster, S3Address input, String key, String moment, int delayMillis, boolean killsLeader)
            throws IOException, InterruptedException {
        var local = new LocalCluster(cluster.dir());
        String leaderId = cluster.status()
                .path("nodes")
                .valueStream()
                .filter(node -> node.path("leader").asBoolean())
                .findFirst()
                .orElseThrow()
                .path("id")
                .asString();
        NodeProcess leader = local.coordinators().stream()
                .filter(node -> node.id().equals(leaderId))
                .findFirst()
                .orElseThrow();
        ProcessHandle victim =
                (killsLeader ? leader : local.workers().getFirst()).process().orElseThrow();
        Predicate<String> lastFile = request -> request.contains(HELD_FILE) && hasLogged(leader, key, BEFORE);
        isHeld = moment.equals(BEFORE) ? _ -> hasLogged(leader, key, BEFORE) : lastFile;
        var run = CompletableFuture.supplyAsync(
                () -> cluster.call(
                        "run", cluster.pipeline(SQL.formatted(key)), "--input", input, "--key", key, "--again"),
                Thread::startVirtualThread);
        Wait.until(key + " logs '" + moment + "'", () -> hasLogged(leader, key, moment) || run.isDone());
        assertThat(run).as("the run, at '%s'", moment).isNotDone();
        Thread.sleep(delayMillis);
        victim.destroyForcibly();
        isHeld = lastFile;
        Wait.until(
                key + " is revised",
                () -> run.isDone() || local.coordinators().stream().anyMatch(node -> hasLogged(node, key, AFTER)));
        isHeld = _ -> false;
        JsonNode published = run.join().expect(0).json();
        assertThat(published.path("rounds").asInt())
                .as("%s, leader killed: %s", moment, killsLeader)
                .isGreaterThan(1);
        cluster.start(SIZE);
        return published;
    }

    private static boolean hasLogged(NodeProcess node, String key, String moment) {
        return Uncheck.get(() -> Files.readAllLines(node.log(), StandardCharsets.ISO_8859_1)).stream()
                .dropWhile(line -> !line.contains("Run " + key + " ("))
                .anyMatch(line -> line.contains(moment));
    }

    private static List<String> digestOf(JsonNode run) {
        return RunningCluster.rows("SELECT count(*), sum(hash(no, id, region)) FROM '%s/t/*.parquet'"
                .formatted(run.path("output").asString()));
    }
}
