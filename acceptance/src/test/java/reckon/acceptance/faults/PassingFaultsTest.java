package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;
import reckon.client.Client;
import reckon.local.LocalCluster;

/** A submission with time to spare outlasts what may pass. */
@Timeout(600)
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("PassingFaultsTest")
class PassingFaultsTest {
    private static final String ONE_ROW = "CREATE TABLE t AS SELECT 1 AS id";

    @TempDir
    Path folder;

    private RunningCluster cluster(int workers) {
        return new RunningCluster(folder, "--workers", workers, "--slots", 1, "--worker-memory", "600m");
    }

    @Test
    void aNewLeaderWaitsForAnInputMachineThatLeftBeforeItsElection() throws Exception {
        try (RunningCluster cluster = cluster(2)) {
            cluster.writeInput("a.parquet", "SELECT 1 AS id");
            cluster.run("first", ONE_ROW).expect(0);
            new LocalCluster(cluster.dir()).stop();
            cluster.start("--workers", 1);

            var night = held(
                    cluster,
                    "expected 2 input files",
                    "CREATE TABLE t AS FROM '*.parquet'",
                    "--input-on-workers",
                    "--expect-files",
                    2,
                    "--deadline",
                    "5m");
            cluster.writeInput("later/b.parquet", "SELECT 2 AS id");
            Files.move(
                    cluster.input().resolve("later/b.parquet"), cluster.input().resolve("b.parquet"));

            assertThat(RunningCluster.table(night.join().expect(0).json(), "t")).hasSize(2);
        }
    }

    @Test
    void aSubmissionWithADeadlineWaitsForAWarehouseThatIsNotMounted() throws Exception {
        try (RunningCluster cluster = cluster(1)) {
            cluster.run("first", ONE_ROW).expect(0);
            Files.move(cluster.warehouse(), folder.resolve("away"));

            var night = held(cluster, "warehouse", "CREATE TABLE t AS SELECT 2 AS id", "--deadline", "3m");
            Files.move(folder.resolve("away"), cluster.warehouse());

            night.join().expect(0);
        }
    }

    @Test
    void aSubmissionWithoutADeadlineWaitsForTheStoreOfItsWarehouse() throws Exception {
        Bucket bucket =
                new Bucket(folder.resolve("store"), new Network.Loopback("127.251.49."), folder.resolve("copies"));
        bucket.server.start();
        try (Outpost cluster = new Outpost(folder, Bucket.WAREHOUSE, List.of(), bucket.environment)) {
            bucket.create();
            cluster.startWorker("w0", List.of(), bucket.environment);
            cluster.awaitWorker("w0", worker -> worker.path("alive").asBoolean(false));
            cluster.bill("monday", "INV");
            bucket.server.kill();

            var night = new FutureTask<>(() -> cluster.bill("tuesday", "INV"));
            Thread.startVirtualThread(night);
            while (!night.isDone()
                    && cluster.client()
                            .get("/v1/runs/tuesday/admission")
                            .filter(answer ->
                                    answer.path("waiting_for").asString("").contains("another try"))
                            .isEmpty()) {
                Thread.sleep(100);
            }
            bucket.server.start();
            assertThat(night.get()).isEqualTo(3);
        } finally {
            bucket.server.destroy();
        }
    }

    /** Returns once the submission is seen to wait for that, and has done so for longer than any single check lasts. */
    private static CompletableFuture<Reckon.Result> held(
            RunningCluster cluster, String cause, String sql, Object... options) throws Exception {
        var night = CompletableFuture.supplyAsync(() -> cluster.run("night", sql, options), Thread::startVirtualThread);
        Client client = new LocalCluster(cluster.dir()).client(Duration.ofMinutes(1));
        while (client.get("/v1/runs/night/admission")
                .filter(answer -> answer.path("waiting_for").asString("").contains(cause))
                .isEmpty()) {
            assertThat(night).isNotDone();
            Thread.sleep(100);
        }
        assertThat(night).failsWithin(Duration.ofSeconds(30)).withThrowableOfType(TimeoutException.class);
        return night;
    }
}
