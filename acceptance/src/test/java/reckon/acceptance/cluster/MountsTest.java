package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.table;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import tools.jackson.databind.JsonNode;

/** One run reads its events and its rates from different places. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("MountsTest")
class MountsTest {
    private static final String CHARGES = """
            CREATE TABLE charges AS SELECT id * rate AS cents, r.filename
            FROM read_parquet('events/*.parquet'), read_parquet('rates/*.parquet', filename = true) r;
            """;

    @TempDir
    static Path folder;

    static RunningCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = new RunningCluster(folder, "--workers", 2, "--slots", 1, "--worker-memory", "800m");
        cluster.writeInput("events/a.parquet", "FROM range(1, 3) t(id)");
        cluster.writeInput("rates/stale.parquet", "SELECT 1 AS rate");
        cluster.writeInput("../finance/new.parquet", "SELECT 10 AS rate");
        cluster.writeInput("../later/new.parquet", "SELECT 20 AS rate");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aMountStandsInForTheFolderOfItsName() {
        JsonNode run = cluster.run("night", CHARGES, mount("rates", "finance"))
                .expect(0)
                .json();
        assertThat(table(run, "charges")).containsExactly("10,rates/new.parquet", "20,rates/new.parquet");
        cluster.run("night", CHARGES, mount("rates", "finance")).expect(0);
        cluster.run("night", CHARGES, mount("rates", "later")).expect(2);

        Path expected = folder.resolve("reference");
        Reckon.call(
                        "reference",
                        cluster.pipeline(CHARGES),
                        "--input",
                        cluster.input(),
                        mount("rates", "finance"),
                        "--out",
                        expected)
                .expect(0);
        Reckon.call("compare", expected, run.path("output").asString()).expect(0);
    }

    @Test
    void theInputMayBeOnTheWorkersDisksMeanwhile() {
        JsonNode run = cluster.run(
                        "own disks", CHARGES, mount("rates", "later"), "--input-on-workers", "--expect-files", 2)
                .expect(0)
                .json();
        assertThat(table(run, "charges")).containsExactly("20,rates/new.parquet", "40,rates/new.parquet");
    }

    @Test
    void oneReaderSpansPlacesAndAMountHasFoldersWithKeys() throws IOException {
        cluster.writeInput("../north/a.parquet", "SELECT 3::BIGINT AS id");
        cluster.writeInput("../days/day=1/a.parquet", "SELECT [1] AS ids");
        cluster.writeInput("../days/day=2/a.parquet", "SELECT [2] AS ids");
        String sql = """
                CREATE TABLE ids AS FROM read_parquet(['events/*.parquet', 'depot']);
                CREATE TABLE second AS FROM read_parquet('log/*/*.parquet') WHERE day = 2;
                """;
        JsonNode run = cluster.run("spanning", sql, mount("depot", "north"), mount("log", "days"))
                .expect(0)
                .json();
        assertThat(table(run, "ids")).containsExactly("1", "2", "3");
        assertThat(table(run, "second")).containsExactly("[2],2");
    }

    @Test
    void aMistakeIsRefusedByName() throws IOException {
        assertThat(refusal(CHARGES, mount("rate", "finance"))).contains("No path of the pipeline begins with rate/");
        assertThat(refusal(CHARGES, mount("rates", "nowhere"))).contains("No file matches", "nowhere");
        assertThat(refusal(CHARGES, mount("published", "finance"))).contains("cannot be mounted");
        assertThat(refusal(CHARGES, mount("rates", "finance"), mount("rates", "later")))
                .contains("twice");
        assertThat(refusal(CHARGES, "--mount=rates")).contains("NAME=PLACE");
        assertThat(refusal(CHARGES + "CREATE TABLE t AS FROM '*/stale.parquet'", mount("rates", "finance")))
                .contains("hides");

        Path linked = Files.createDirectories(folder.resolve("linked"));
        Files.createSymbolicLink(linked.resolve("out.parquet"), folder.resolve("finance/new.parquet"));
        assertThat(refusal(CHARGES, mount("rates", "linked"))).contains("is a link to a place outside");
    }

    private static String refusal(String sql, Object... options) {
        return cluster.run("refused", sql, options).expect(2).err();
    }

    private static String mount(String name, String place) {
        return "--mount=" + name + "=" + folder.resolve(place);
    }
}
