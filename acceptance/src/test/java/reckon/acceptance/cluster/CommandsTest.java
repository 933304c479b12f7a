package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.table;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.client.Client;
import reckon.local.LocalCluster;
import reckon.plan.Installation;
import tools.jackson.databind.JsonNode;

/** What the commands promise to scripts. Each test has keys and series of its own. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("CommandsTest")
class CommandsTest {
    private static final String NUMBERED = """
            CREATE TABLE invoices AS
            SELECT next_number(getvariable('series'), row_number() OVER (ORDER BY id)) AS no, id
            FROM read_parquet('orders/*.parquet');
            """;
    private static final String ENDLESS =
            "CREATE TABLE t AS SELECT max(hash(a.range, b.range)) AS h FROM range(1000000) a, range(1000000) b;";

    @TempDir
    static Path folder;

    static RunningCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = new RunningCluster(folder, "--workers", 2, "--slots", 1, "--worker-memory", "600m");
        cluster.writeInput("orders/a.parquet", "SELECT * FROM (VALUES (30, '3'), (10, '1')) t(id, amount)");
        cluster.writeInput("orders/b.parquet", "SELECT 20 AS id, 'two' AS amount");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void argumentsAreUtf8UnderALocaleThatIsNotInstalledAndOtherBytesAreRefused() {
        Path sql = cluster.pipeline("CREATE TABLE t AS SELECT unicode(getvariable('name')[2]) AS letter;");
        Function<String, Reckon.Result> typing = bytes -> Reckon.call(Installation.reckon(
                List.of("bash", "-c", "LC_ALL=kl_GL.UTF-8 exec \"$0\" \"$@\" --set $'name=M" + bytes + "ller'"),
                Stream.of(
                                "run",
                                sql,
                                "--input",
                                cluster.input(),
                                "--key",
                                "locale",
                                "--cluster",
                                cluster.dir(),
                                "--json")
                        .map(Object::toString)
                        .toList()));
        assertThat(typing.apply("\\xfc").expect(2).err()).contains("could not be read as UTF-8");
        assertThat(table(typing.apply("\\xc3\\xbc").expect(0).json(), "t")).containsExactly("252");
    }

    @Test
    void aKeyOrValueSteersNoTerminalAndForgesNoLine() throws IOException {
        String err = cluster.run(
                        "odd\nforged", "CREATE TABLE t AS SELECT 1 AS a; SELECT chr(27) || '[2J' FROM range(1);")
                .expect(1)
                .err();
        assertThat(err).contains("\\u001b[2J").doesNotContain("\033");
        assertThat(Reckon.call("status", "--cluster", cluster.dir()).expect(0).out())
                .contains("odd\\nforged")
                .doesNotContain("\033", "\nforged");
        StringBuilder logs = new StringBuilder();
        for (File log : cluster.dir().resolve("logs").toFile().listFiles()) {
            logs.append(Files.readString(log.toPath()));
        }
        assertThat(logs).contains("odd\\nforged").doesNotContain("\033", "\nforged");
    }

    @Test
    void anInputFolderMayHaveTheCharactersOfAPattern() throws IOException {
        cluster.writeInput("night [final]/a.parquet", "SELECT [1, 2] AS legs");
        Path input = cluster.input().resolve("night [final]");
        Path sql = cluster.pipeline("CREATE TABLE t AS SELECT legs[2] AS leg FROM 'a.parquet';");
        assertThat(table(
                        cluster.call("run", sql, "--input", input, "--key", "brackets")
                                .expect(0)
                                .json(),
                        "t"))
                .containsExactly("2");
    }

    @Test
    void anInputThatWouldBeTakenForAnotherFolderIsRefused() throws IOException {
        Path link = Files.createSymbolicLink(
                folder.resolve("latest"), cluster.input().resolve("orders"));
        Path sql = cluster.pipeline("CREATE TABLE t AS SELECT count(*) AS n FROM 'orders/*.parquet';");
        Function<Object, Reckon.Result> reading = input -> cluster.call("run", sql, "--input", input, "--key", "dots");
        assertThat(reading.apply(link.resolve("..")).expect(2).err()).contains("has .. after the link");
        assertThat(reading.apply("").expect(2).err()).contains("the input is empty");
        assertThat(table(
                        reading.apply(cluster.input().resolve("orders/.."))
                                .expect(0)
                                .json(),
                        "t"))
                .containsExactly("3");
    }

    @Test
    void aNightIsBilledOnce() {
        JsonNode first = cluster.run("once", NUMBERED, "--set", "series=A", "--again")
                .expect(0)
                .json();
        assertThat(table(first, "invoices")).containsExactly("1,10", "2,20", "3,30");
        assertThat(first.path("series").toString()).isEqualTo("{\"A\":{\"first\":1,\"last\":3,\"new\":true}}");
        assertThat(first.path("rounds").asInt()).isEqualTo(1);
        assertThat(first.path("input_files").asInt()).isEqualTo(2);
        assertThat(first.path("input_rows").asInt()).isEqualTo(3);

        assertThat(cluster.run("once", NUMBERED, "--set", "series=A").expect(0).json())
                .isEqualTo(first);
        assertThat(cluster.run("once", NUMBERED, "--set", "series=B").expect(2).err())
                .contains("other SQL, variables or input");
        assertThat(cluster.run("twice", NUMBERED, "--set", "series=A").expect(2).err())
                .contains("--again");

        JsonNode again = cluster.run("twice", NUMBERED, "--set", "series=A", "--again")
                .expect(0)
                .json();
        assertThat(table(again, "invoices")).containsExactly("4,10", "5,20", "6,30");
        assertThat(cluster.status().path("series").path("A").asLong()).isEqualTo(6);
        assertThat(cluster.call("output", "once").expect(0).json().path("output"))
                .isEqualTo(first.path("output"));
    }

    @Test
    void aBadRowFailsTheRunOnceAndItsKeyRunsAgain() throws IOException {
        String bad = NUMBERED
                + "CREATE TABLE amounts AS SELECT CAST(amount AS INT) AS amount FROM read_parquet('orders/*.parquet');";
        JsonNode failed = cluster.run("bad", bad, "--set", "series=BAD", "--again")
                .expect(1)
                .json();
        assertThat(failed.path("state").asString()).isEqualTo("failed");
        assertThat(failed.path("error").asString()).contains("'two'", "amounts");
        assertThat(tasksTriedBy("bad")).isNotEmpty().doesNotHaveDuplicates();
        assertThat(cluster.warehouse().resolve("bad")).doesNotExist();
        cluster.call("output", "bad").expect(1);

        assertThat(table(
                        cluster.run("bad", NUMBERED, "--set", "series=BAD", "--again")
                                .expect(0)
                                .json(),
                        "invoices"))
                .containsExactly("1,10", "2,20", "3,30");
    }

    @Test
    void aBadPipelineIsRefusedWithItsFileAndLine() {
        String error = cluster.run(
                        "typo", "-- first\nCREATE TABLE t AS\nSELECT idd FROM read_parquet('orders/*.parquet');")
                .expect(2)
                .err();
        assertThat(error).containsPattern("pipeline.sql\\D+3").contains("idd");
        assertThat(cluster.run("unset", NUMBERED).expect(2).err()).contains("series");
        assertThat(cluster.run("outside", "CREATE TABLE t AS FROM read_csv('../cluster/cluster.json');")
                        .expect(2)
                        .err())
                .contains("../cluster");
        assertThat(cluster.run("rule", NUMBERED, "--without", "no-such-rule")
                        .expect(2)
                        .err())
                .contains("move-filters");
    }

    @Test
    void aCorruptOrMissingFileIsNamed() throws IOException {
        Files.writeString(
                Files.createDirectories(cluster.input().resolve("corrupt")).resolve("cut.parquet"), "PAR1 and no more");
        assertThat(cluster.run("corrupt", "CREATE TABLE t AS FROM read_parquet('corrupt/*.parquet');")
                        .expect(1)
                        .err())
                .contains("cut.parquet");
        assertThat(cluster.run("few", NUMBERED, "--set", "series=FEW", "--again", "--expect-files", 3)
                        .expect(1)
                        .err())
                .contains("expected 3 input files, but found 2");
        assertThat(cluster.status().path("series").has("FEW")).isFalse();
    }

    @Test
    void tooLittleMemoryFailsTheRunWithTheCause() {
        String sql = "CREATE TABLE t AS SELECT list(repeat('x', 1000) || range) AS huge FROM range(2000000);";
        assertThat(cluster.run("memory", sql).expect(1).err()).containsIgnoringCase("memory");
        assertThat(cluster.warehouse().resolve("memory")).doesNotExist();
    }

    @Test
    void aSeriesContinuesFromAnOlderSystem() {
        cluster.call("series", "start", "OLD/ä 1", 41).expect(0);
        assertThat(cluster.call("series", "start", "OLD/ä 1", 7).expect(2).err())
                .contains("already exists");
        JsonNode run = cluster.run("früh/1 + 'x'", NUMBERED, "--set", "series=OLD/ä 1", "--again")
                .expect(0)
                .json();
        assertThat(table(run, "invoices")).containsExactly("42,10", "43,20", "44,30");
        assertThat(Path.of(run.path("output").asString())).hasParent(cluster.warehouse());
    }

    @Test
    void anEmptyNightPublishesEmptyTablesAndUsesNoNumbers() {
        JsonNode run = cluster.run("empty", NUMBERED.replace(";", " WHERE id < 0;"), "--set", "series=NONE", "--again")
                .expect(0)
                .json();
        assertThat(table(run, "invoices")).isEmpty();
        assertThat(run.path("series")).isEmpty();
    }

    @Test
    void inputThatIsScannedTwiceCountsOnce() {
        String sql = """
                CREATE TABLE low AS FROM read_parquet('orders/*.parquet') WHERE id < 15;
                CREATE TABLE high AS SELECT amount FROM read_parquet('orders/*.parquet') WHERE id > 25;
                """;
        assertThat(cluster.run("two-scans", sql, "--plan", "naive")
                        .expect(0)
                        .json()
                        .path("input_rows")
                        .asInt())
                .isEqualTo(3);
    }

    @Test
    void aFailedCheckPublishesNothing() {
        String check = "SELECT error('lines: ' || count(*)) FROM invoices HAVING count(*) <> 4;";
        assertThat(cluster.run("checked", NUMBERED + check, "--set", "series=CHECKED", "--again")
                        .expect(1)
                        .err())
                .contains("lines: 3");
        assertThat(cluster.warehouse().resolve("checked")).doesNotExist();
        cluster.run("checked", NUMBERED + check.replace("4", "3"), "--set", "series=CHECKED", "--again")
                .expect(0);
    }

    @Test
    void runsThatRaceLeaveOutWhatTheOtherBilled() {
        String sql = """
                CREATE TABLE billed AS
                SELECT next_number('NEW', row_number() OVER (ORDER BY id)) AS no, id
                FROM read_parquet('orders/*.parquet')
                WHERE id <= CAST(getvariable('up_to') AS INT)
                  AND id NOT IN (SELECT id FROM read_parquet('published/*/billed/*.parquet', columns = {id: 'INTEGER'}));
                CREATE UNIQUE INDEX billed_ids ON billed (id);
                """;
        var one = CompletableFuture.supplyAsync(
                () -> cluster.run("new-1", sql, "--set", "up_to=20"), Thread::startVirtualThread);
        cluster.run("new-2", sql, "--set", "up_to=30").expect(0);
        one.join().expect(0);
        assertThat(RunningCluster.rows("FROM '" + cluster.warehouse() + "/*/billed/*.parquet' ORDER BY ALL"))
                .containsExactly("1,10", "2,20", "3,30");
    }

    @Test
    void aRunEndsAtItsDeadlineOrWhenCancelled() {
        assertThat(cluster.run("late", ENDLESS, "--deadline", "3s").expect(1).err())
                .contains("deadline");

        var running =
                CompletableFuture.supplyAsync(() -> cluster.run("cancelled", ENDLESS), Thread::startVirtualThread);
        while (!running.isDone() && cluster.call("cancel", "cancelled").exitCode() != 0) {
            Thread.onSpinWait();
        }
        assertThat(running.join().expect(1).err()).contains("Cancelled");
        assertThat(table(
                        cluster.run("after", "CREATE TABLE t AS SELECT 1 AS one;")
                                .expect(0)
                                .json(),
                        "t"))
                .containsExactly("1");
        cluster.call("cancel", "after").expect(1);
    }

    @Test
    void explainAndSimulateNeedNoCluster() {
        Object[] pipeline = {
            cluster.pipeline(NUMBERED), "--input", cluster.input(), "--set", "series=X", "--workers", 6, "--json"
        };
        JsonNode explained = Reckon.call(
                        RunningCluster.join(List.of("explain", "--edges", "durable", "--plan", "naive"), pipeline))
                .expect(0)
                .json();
        assertThat(explained.path("rounds").asInt()).isEqualTo(2);
        assertThat(explained.path("edges"))
                .allSatisfy(edge -> assertThat(edge.path("mode").asString()).isEqualTo("durable"));

        Object[] simulate = RunningCluster.join(List.of("simulate", "--deadline", "1m", "--nights", 3), pipeline);
        JsonNode forecast = Reckon.call(simulate).expect(0).json();
        assertThat(forecast.path("simulated").asBoolean()).isTrue();
        assertThat(forecast.path("share_on_time").asDouble()).isEqualTo(1);
        assertThat(Reckon.call(simulate).json()).isEqualTo(forecast);
    }

    @Test
    void statusNamesEveryNodeAndOneLeader() {
        JsonNode nodes = cluster.status().path("nodes");
        assertThat(nodes).hasSize(5).allSatisfy(node -> {
            assertThat(node.path("alive").asBoolean()).isTrue();
            assertThat(ProcessHandle.of(node.path("pid").asLong())).isPresent();
            assertThat(Path.of(node.path("dir").asString())).isDirectory();
        });
        assertThat(nodes).filteredOn(node -> node.path("leader").asBoolean()).hasSize(1);
    }

    @Test
    void aClusterGivenByAddressesNeedsItsToken() throws IOException {
        String addresses = String.join(
                ",",
                cluster.status()
                        .path("nodes")
                        .valueStream()
                        .limit(3)
                        .map(node -> node.path("address").asString())
                        .toList());
        Reckon.call(
                        "status",
                        "--cluster",
                        addresses,
                        "--credentials",
                        cluster.dir().resolve("credentials"))
                .expect(0);
        Reckon.call("credentials", "--dir", folder.resolve("other")).expect(0);
        assertThat(Reckon.call("status", "--cluster", addresses, "--credentials", folder.resolve("other"))
                        .expect(2)
                        .err())
                .contains("token");
    }

    /** The stage and task of each attempt, without the copies that a busy machine brings about. */
    private static List<String> tasksTriedBy(String key) throws IOException {
        return new LocalCluster(cluster.dir())
                .client(Duration.ofMinutes(1))
                .get(Client.runPath(key) + "/detail")
                .orElseThrow()
                .path("attempts")
                .valueStream()
                .filter(attempt -> !attempt.get(7).asBoolean())
                .map(attempt -> attempt.get(0) + "." + attempt.get(1))
                .toList();
    }
}
