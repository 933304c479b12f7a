package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.table;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.acceptance.faults.Wait;
import reckon.plan.Installation;
import reckon.plan.WarehouseMark;
import reckon.warehouse.Logbook;
import reckon.warehouse.Warehouse;
import tools.jackson.databind.JsonNode;

/** Goes on with a local cluster that release 0.2.0 wrote. make-0.2.0.sh, beside the archive, says what it holds. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("UpgradeTest")
class UpgradeTest {
    private static final String INDEX = """
            CREATE TEMP TABLE settled AS SELECT getvariable('day') AS day;
            CREATE UNIQUE INDEX settled_days ON settled (day);""";

    @TempDir
    Path folder;

    @Test
    void anOldClusterKeepsItsKeysNightsAndSeries() throws IOException {
        try (var _ = unpack("0.2.0", folder)) {
            goOn(Files.move(folder.resolve("cluster/warehouse"), folder.resolve("away")));
        }
    }

    /** The stored log fixes the ports, so checkouts on one machine take turns until they close the result. */
    static Closeable unpack(String name, Path folder) throws IOException {
        Path archive = Installation.home()
                .resolve("acceptance/src/test/resources/reckon/acceptance/cluster/" + name + ".tar.gz");
        Reckon.call(new ProcessBuilder("tar", "-xzf", archive.toString(), "-C", folder.toString()))
                .expect(0);
        Path lock = Path.of(System.getProperty("java.io.tmpdir"), "reckon-upgrade-" + name + ".lock");
        FileChannel turn = FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        // Linux takes two processes for deadlocked if a thread of each waits for a lock that the other holds.
        Wait.until("the ports of " + name + " are free", () -> Uncheck.get(turn::tryLock) != null);
        return turn;
    }

    private void goOn(Path away) throws IOException {
        try (RunningCluster cluster = new RunningCluster(folder)) {
            onlyItsOwnWarehouseGetsTheIdentity(cluster, away);
            assertThat(cluster.status().path("series")).hasToString("{\"CRN\":9000,\"INV\":9,\"ORD\":5}");
            keysAndNightsStayUsed(cluster);
            aKeyKnowsThatItsFileWasWrittenSince(cluster);
            aNightRemovedByHandIsMissedUntilItIsRetired(cluster);
            oldNightsAreAdoptedOrSkipped(cluster);
            seriesGoOn(cluster);
            oldAndNewSumsAreReadTogether(cluster);
            anOldNightIsReplaced(cluster);
            theCatalogServesOldRunsUnlessTheirTypesHaveChanged(cluster);

            cluster.close();
            cluster.start();
            assertThat(cluster.status().path("series")).hasToString("{\"CRN\":9001,\"INV\":15,\"ORD\":7}");
            assertThat(declared(cluster, "again-3", 3).expect(2).err()).contains("night-3");
            whatThatReleaseDidNotRecordCannotBeKnown(cluster);
        }
    }

    private static void onlyItsOwnWarehouseGetsTheIdentity(RunningCluster cluster, Path away) throws IOException {
        assertThat(cluster.status().path("warehouse").path("problem").asString())
                .contains("lacks every published run");
        Files.move(away, cluster.warehouse());
        JsonNode known = Stream.generate(() -> cluster.status().path("warehouse"))
                .limit(100)
                .filter(warehouse -> warehouse.has("id") && !warehouse.has("problem"))
                .findFirst()
                .orElseThrow();
        Logbook.Entry first = new Logbook(Warehouse.open(cluster.warehouse().toString()))
                .read(null)
                .last();
        assertThat(first.mark()).isEqualTo(new WarehouseMark(known.path("id").asString(), 1, 1));
        assertThat(first.series()).containsEntry("CRN", 9000L);
    }

    private void keysAndNightsStayUsed(RunningCluster cluster) throws IOException {
        assertThat(table(night(cluster, "night-2", 2).expect(0).json(), "invoices"))
                .containsExactly("4,0,4000.0", "5,1,4000.0", "6,2,4000.0");
        JsonNode report = cluster.call("output", "report").expect(0).json();
        assertThat(table(report, "report")).containsExactly("21,6000");
        assertThat(night(cluster, "night-2", 4).expect(2).err()).contains("night-2");
        assertThat(night(cluster, "again-2", 2).expect(2).err()).contains("CREATE UNIQUE INDEX");
    }

    private void aKeyKnowsThatItsFileWasWrittenSince(RunningCluster cluster) throws IOException {
        Path file = cluster.input().resolve("day=3/depot.csv");
        String rows = Files.readString(file);
        FileTime written = Files.getLastModifiedTime(file);
        Files.writeString(file, rows.replace("\n33000,0,3,", "\n33000,0,9,"));
        assertThat(night(cluster, "night-3", 3).expect(2).err()).contains("depot.csv was written after", "--replaces");
        Files.setLastModifiedTime(Files.writeString(file, rows), written);
    }

    private void aNightRemovedByHandIsMissedUntilItIsRetired(RunningCluster cluster) {
        Reckon.Result missed = totals(cluster, "totals-0");
        assertThat(missed.exitCode()).isIn(1, 2);
        assertThat(missed.err()).contains("night-1", "retire");
        cluster.call("retire", "night-1", "--forget").expect(0);
        assertThat(table(totals(cluster, "totals-0").expect(0).json(), "totals"))
                .containsExactly("6,30000");
    }

    private void oldNightsAreAdoptedOrSkipped(RunningCluster cluster) throws IOException {
        List<Object> adopt =
                List.of("index", "adopt", cluster.pipeline(sql("invoices") + INDEX), "--input", cluster.input());
        assertThat(declared(cluster, "night-4", 4).expect(2).err()).contains("index adopt");
        for (int day = 2; day <= 3; day++) {
            cluster.call(RunningCluster.join(
                            adopt, "--run=night-" + day, "--set=day=4", "--from=SELECT '" + day + "' AS day"))
                    .expect(0);
        }
        assertThat(declared(cluster, "night-4", 4).expect(2).err()).contains("night-1");
        assertThat(cluster.call(RunningCluster.join(adopt, "--skip", "--run=night-1"))
                        .expect(0)
                        .out())
                .contains("night-1");
        assertThat(declared(cluster, "again-2", 2).expect(2).err()).contains("by 'night-2'");
        assertThat(cluster.run("rates", "CREATE TABLE rates AS SELECT 1 AS rate", "--replaces", "night-2")
                        .expect(2)
                        .err())
                .contains("writes none of them");
    }

    private void whatThatReleaseDidNotRecordCannotBeKnown(RunningCluster cluster) throws IOException {
        assertThat(cluster.run("report", sql("report"), "--time-zone", "Europe/Berlin")
                        .expect(2)
                        .err())
                .contains("did not record the time zone", "reckon output 'report'");
    }

    private void seriesGoOn(RunningCluster cluster) throws IOException {
        assertThat(table(declared(cluster, "night-4", 4).expect(0).json(), "invoices"))
                .containsExactly("10,0,8000", "11,1,8000", "12,2,8000");
        String credit = "CREATE TABLE credit AS SELECT next_number('CRN', row_number() OVER ()) AS no FROM range(1)";
        assertThat(table(cluster.run("credit", credit).expect(0).json(), "credit"))
                .containsExactly("9001");

        assertThat(rangeOf(cluster.run("orders:1", sql("unbilled")), "ORD")).containsExactly(1L, 5L);
        String orders = sql("unbilled") + "CREATE UNIQUE INDEX billed_orders ON \"billed orders\" (id);";
        cluster.writeInput("orders/more.parquet", "SELECT range AS id FROM range(5, 7)");
        cluster.call("index", "adopt", cluster.pipeline(orders), "--run=orders:1")
                .expect(0);
        assertThat(rangeOf(cluster.run("orders:2", orders), "ORD")).containsExactly(6L, 7L);
    }

    private static void oldAndNewSumsAreReadTogether(RunningCluster cluster) {
        assertThat(table(totals(cluster, "totals-1").expect(0).json(), "totals"))
                .containsExactly("9,54000");
    }

    private static void theCatalogServesOldRunsUnlessTheirTypesHaveChanged(RunningCluster cluster) {
        JsonNode all = cluster.call("namespace", "create", "all", "*").expect(0).json();
        assertThat(all.path("tables")).extracting(JsonNode::asString).contains("report");
        assertThat(all.path("refused").path("invoices").asString()).contains("total", "DOUBLE", "DECIMAL(38,0)");
    }

    private void anOldNightIsReplaced(RunningCluster cluster) throws IOException {
        Path file = cluster.input().resolve("day=2/depot.csv");
        Files.writeString(file, Files.readString(file).replace("\n23000,0,2,", "\n23000,0,9,"));
        Reckon.Result corrected =
                cluster.run("night-2-b", sql("invoices") + INDEX, "--set", "day=2", "--replaces", "night-2");
        assertThat(rangeOf(corrected, "INV")).containsExactly(13L, 15L);
        assertThat(table(totals(cluster, "totals-2").expect(0).json(), "totals"))
                .containsExactly("9,54007");
    }

    private Reckon.Result night(RunningCluster cluster, String key, int day) throws IOException {
        return cluster.run(key, sql("invoices"), "--set", "day=" + day);
    }

    private Reckon.Result declared(RunningCluster cluster, String key, int day) throws IOException {
        return cluster.run(key, sql("invoices") + INDEX, "--set", "day=" + day);
    }

    private static Reckon.Result totals(RunningCluster cluster, String key) {
        return cluster.run(key, """
                CREATE TABLE totals AS SELECT count(*) AS invoices, CAST(sum(total) AS BIGINT) AS total
                FROM read_parquet('published/*/invoices/*.parquet')""");
    }

    private static List<Long> rangeOf(Reckon.Result run, String series) {
        JsonNode drawn = run.expect(0).json().path("series").path(series);
        return List.of(drawn.path("first").asLong(), drawn.path("last").asLong());
    }

    private String sql(String name) throws IOException {
        return Files.readString(folder.resolve(name + ".sql"));
    }
}
