package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.faults.OwnDisks;
import reckon.acceptance.faults.Wait;
import reckon.client.Client;
import reckon.local.Layout;
import reckon.local.LocalCluster;
import reckon.plan.Lists;
import reckon.testing.Tool;
import tools.jackson.databind.JsonNode;

/**
 * One of two machines is down at admission. The other, the holder, spends its only slot on another run for as long as the test
 * wishes, so that it can read nothing too soon.
 */
@Execution(ExecutionMode.CONCURRENT)
class LateMachineTest {
    private static final Layout.Size SIZE = new Layout.Size(2, 1, "400m");
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final int HOLDER = 0;
    private static final int LATE = 1;
    private static final int FILES = 16;
    private static final int STAGE = 0;
    private static final int WORKER = 2;
    private static final int STATE = 6;
    private static final int NOTE = 8;

    private static final String TOTAL = """
            CREATE TABLE total AS SELECT count(*) || ' ' || count(*) FILTER (amount = '51.11')
            FROM read_parquet('events/*.parquet');
            """;

    private static final String BUSY = """
            CREATE TABLE busy AS SELECT max(levenshtein(repeat(i || 'a', 60), repeat('b' || i, 60))) FROM read_parquet('busy.parquet');
            """;

    @TempDir
    Path folder;

    private LocalCluster cluster;
    private Office office;

    @BeforeEach
    void open() throws IOException {
        cluster = new LocalCluster(folder.resolve("cluster"));
        office = new Office(cluster, folder);
    }

    @AfterEach
    void stop() {
        cluster.storedLayout().ifPresent(_ -> cluster.stop());
    }

    @Test
    void itReadsTheCopiesThatAreEqualAndNoOthers() throws IOException {
        Tool.MOUNTS.require();
        for (int file = 0; file < FILES; file++) {
            office.write(
                    "events/" + file + ".parquet",
                    "SELECT if(i = 250000, '51.11', i % 9 || '-" + file + "-' || i) AS amount FROM range(500000) t(i)",
                    "COMPRESSION uncompressed");
        }
        OwnDisks disks = new OwnDisks(folder, office.input, List.of(HOLDER, LATE));
        for (int file = 0; file < FILES; file++) {
            Path copy = disks.diskOf(LATE).resolve("events/" + file + ".parquet");
            // A task has two files, and the holder keeps two tasks. So at least three must differ, and three must not.
            if (file < 5) {
                RepeatedKeyTest.replace(copy, "51.11", "51.99");
            }
            Files.setLastModifiedTime(copy, FileTime.fromMillis(1_000));
        }
        startWithABusyHolder(disks);
        var run = admit("night", TOTAL, FILES);

        start(LATE, disks);
        Wait.until(
                "the late machine has read one copy and passed over another",
                () -> scansOn(LATE, "night")
                                .anyMatch(scan -> scan.path(STATE).asString().equals("finished"))
                        && scansOn(LATE, "night")
                                .anyMatch(scan -> scan.path(NOTE).asString().contains("differs from the pinned copy")));
        cancel("busy");

        assertThat(RunningCluster.table(resultOf(run), "total")).containsExactly(FILES * 500_000 + " " + FILES);
    }

    @Test
    void largeFilesWhoseOnlyHolderIsLostUnreadAreTakenFromTheLateMachineIfTheyAreEqual() throws IOException {
        Tool.MOUNTS.require();
        for (String file : List.of("equal.parquet", "stale.parquet")) {
            office.write(
                    file,
                    "SELECT if(i = 50000, '51.11', i % 9 || '-' || i) AS amount FROM range(100000) t(i)",
                    "COMPRESSION uncompressed");
        }
        OwnDisks disks = new OwnDisks(folder, office.input, List.of(HOLDER, LATE));
        RepeatedKeyTest.replace(disks.diskOf(LATE).resolve("stale.parquet"), "51.11", "51.99");
        startWithABusyHolder(disks);
        var equal = admit("equal", TOTAL.replace("events/*", "equal"), 1);
        var stale = admit("stale", TOTAL.replace("events/*", "stale"), 1);

        DifferingCopiesTest.kill(cluster, HOLDER);
        cancel("busy");
        start(LATE, disks);
        assertThat(RunningCluster.table(resultOf(equal), "total")).containsExactly("100000 1");
        Wait.until(
                "the stale copy is passed over",
                () -> stale.isDone()
                        || scansOn(LATE, "stale")
                                .anyMatch(scan -> scan.path(NOTE).asString().contains("differs from the pinned copy")));

        start(HOLDER, disks);
        assertThat(RunningCluster.table(resultOf(stale), "total")).containsExactly("100000 1");
    }

    /** The late copy of the CSV file was taken while its writer stalled. */
    @Test
    void aRunEndsWithoutItsOnlyHolderUnlessAFileMayHaveGrownThere() throws IOException {
        Tool.MOUNTS.require();
        for (String file : List.of("whole.parquet", "whole.csv", "growing.csv")) {
            office.write(file, "FROM range(100) t(i)");
        }
        OwnDisks disks = new OwnDisks(folder, office.input, List.of(HOLDER, LATE));
        startWithABusyHolder(disks);
        var parquet = admit("parquet", "CREATE TABLE total AS SELECT sum(i) FROM read_parquet('whole.parquet')", 1);
        var whole = admit("whole", "CREATE TABLE total AS SELECT sum(i) FROM read_csv('whole.csv')", 1);
        var growing = admit("growing", "CREATE TABLE total AS SELECT sum(i) FROM read_csv('growing.csv')", 1);
        DifferingCopiesTest.kill(cluster, HOLDER);
        cancel("busy");
        Files.writeString(disks.diskOf(HOLDER).resolve("growing.csv"), "100\n", StandardOpenOption.APPEND);

        start(LATE, disks);
        assertThat(RunningCluster.table(resultOf(parquet), "total")).containsExactly("4950");
        Wait.until(
                "both commits wait for the holder",
                () -> growing.isDone()
                        || Stream.of("whole", "growing")
                                .allMatch(name ->
                                        field(name, "waiting_for").contains("No machine with " + name + ".csv")));

        start(HOLDER, disks);
        assertThat(RunningCluster.table(resultOf(whole), "total")).containsExactly("4950");
        assertThat(resultOf(growing).path("error").asString("")).contains("growing.csv is still being written");
    }

    /** The files are too large for their fingerprints to vouch for them, and the join outlasts the test. */
    @Test
    void aScanThatWasLostWithItsOnlyHolderIsRedoneFromItsOwnVoucher() throws IOException {
        Tool.MOUNTS.require();
        for (String file : List.of("a.parquet", "b.parquet")) {
            office.write(file, "FROM range(300000) t(i)", "COMPRESSION uncompressed, ROW_GROUP_SIZE 1000000");
        }
        OwnDisks disks = new OwnDisks(folder, office.input, List.of(HOLDER, LATE));
        Files.setLastModifiedTime(disks.diskOf(LATE).resolve("a.parquet"), FileTime.fromMillis(1_000));
        Files.setLastModifiedTime(disks.diskOf(LATE).resolve("b.parquet"), FileTime.fromMillis(1_000));
        LocalCluster.start(cluster.folder(), SIZE, disks.enter(HOLDER));
        DifferingCopiesTest.kill(cluster, LATE);
        String sql = """
                CREATE TABLE slow AS SELECT max(levenshtein(repeat(i || 'a', 300), repeat('b' || n, 900)))
                FROM read_parquet('a.parquet') JOIN read_parquet('b.parquet') b(n) ON i = n;
                """;
        var _ = CompletableFuture.supplyAsync(
                () -> office.submit(
                        "slow", sql, "input_on_workers", true, "expect_files", 2, "plan", "naive", "edges", "keep"),
                Thread::startVirtualThread);
        awaitAttempt(HOLDER, 0, "finished");
        awaitAttempt(HOLDER, 1, "finished");

        DifferingCopiesTest.kill(cluster, HOLDER);
        start(LATE, disks);
        awaitAttempt(LATE, 0, "redone");
        awaitAttempt(LATE, 1, "redone");
        cancel("slow");
    }

    private void awaitAttempt(int worker, int stage, String state) {
        Wait.until(
                "stage " + stage + " is " + state,
                () -> attemptsOn(worker, "slow", stage)
                        .anyMatch(scan -> scan.path(STATE).asString().equals(state)));
    }

    private void startWithABusyHolder(OwnDisks disks) throws IOException {
        Path busy = office.write("busy.parquet", "FROM range(1000000) t(i)", "ROW_GROUP_SIZE 1000000");
        Files.move(busy, disks.diskOf(HOLDER).resolve("busy.parquet"));
        String withoutLanes = "RECKON_JAVA_OPTIONS=\"$RECKON_JAVA_OPTIONS -Dreckon.smallSeconds=-1\" exec \"$@\"";
        LocalCluster.start(
                cluster.folder(), SIZE, Lists.join(List.of("sh", "-c", withoutLanes, "sh"), disks.enter(HOLDER)));
        DifferingCopiesTest.kill(cluster, LATE);
        var _ = admit("busy", BUSY, 1);
        Wait.until(
                "the holder is busy",
                () -> scansOn(HOLDER, "busy")
                        .anyMatch(scan -> scan.path(STATE).asString().equals("running")));
    }

    private void start(int worker, OwnDisks disks) throws IOException {
        String onlyThatOne = "case \"$*\" in *\"--id $0 \"*) exec \"$@\"; esac";
        cluster.startMissing(Lists.join(
                List.of("sh", "-c", onlyThatOne, cluster.workers().get(worker).id()), disks.enter(worker)));
    }

    private CompletableFuture<JsonNode> admit(String name, String sql, int files) {
        var run = CompletableFuture.supplyAsync(
                () -> office.submit(name, sql, "input_on_workers", true, "expect_files", files),
                Thread::startVirtualThread);
        Wait.until(name + " runs", () -> run.isDone() || field(name, "state").equals("running"));
        assertThat(run).isNotDone();
        return run;
    }

    private void cancel(String name) {
        var _ = cluster.client(PATIENCE).post(Client.runPath(office.key(name)) + "/cancel", Map.of());
    }

    private static JsonNode resultOf(CompletableFuture<JsonNode> run) {
        Wait.until("a run has ended", run::isDone);
        return run.join();
    }

    private String field(String name, String field) {
        return office.status(office.key(name))
                .map(run -> run.path(field).asString(""))
                .orElse("");
    }

    private Stream<JsonNode> scansOn(int worker, String name) {
        return attemptsOn(worker, name, 0);
    }

    private Stream<JsonNode> attemptsOn(int worker, String name, int stage) {
        String id = cluster.workers().get(worker).id();
        return cluster.client(PATIENCE).get(Client.runPath(office.key(name)) + "/detail").stream()
                .flatMap(detail -> detail.path("attempts").valueStream())
                .filter(attempt -> attempt.path(STAGE).asInt() == stage
                        && attempt.path(WORKER).asString().equals(id));
    }
}
