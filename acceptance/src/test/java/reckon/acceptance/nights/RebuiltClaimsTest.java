package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.rows;
import static reckon.acceptance.cluster.RunningCluster.table;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.acceptance.cluster.Manual;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.faults.Wait;
import reckon.client.Client;
import reckon.local.LocalCluster;
import reckon.plan.Installation;
import reckon.plan.Lists;

/** Claims that are computed from a night's old input, where a test needs a cluster of its own. */
class RebuiltClaimsTest {
    private static final Object[] SMALL = {"--workers", 1, "--worker-memory", "600m"};
    private static final Object[] TWO_SLOTS = {"--workers", 1, "--worker-memory", "900m", "--slots", 2};
    private static final String ENDLESS = "FROM range(1000000000000000) t(i) WHERE hash(i) = 7";
    private static final String NOT_BILLED_BEFORE =
            " ANTI JOIN read_parquet('published/*day/billed/*.parquet', columns = {id: 'BIGINT'}) USING (id)";

    @Test
    void theManualsMoveToManyNightsBillsWhatTheOldNightPassedOverAndNothingTwice(@TempDir Path folder)
            throws Exception {
        for (String name : List.of("settlement.sql", "many-nights.sql")) {
            Files.writeString(folder.resolve(name), Manual.text("examples/settlement/" + name));
        }
        Path night = folder.resolve("drop/2027-01-04");
        Reckon.call("generate", night, "--events", "1e5", "--rising-ids").expect(0);
        String day = "--set=day=2027-01-04";
        Reckon.call(
                        "reference",
                        folder.resolve("many-nights.sql"),
                        "--input",
                        night,
                        day,
                        "--out",
                        folder.resolve("all"))
                .expect(0);
        try (RunningCluster cluster = new RunningCluster(folder, SMALL)) {
            cluster.call("run", folder.resolve("settlement.sql"), "--input", night, day, "--key=night-2027-01-04")
                    .expect(0);
            Object[] moved = {
                "run", folder.resolve("many-nights.sql"), "--input", night, day, "--key=night-2027-01-04-b"
            };
            assertThat(cluster.call(moved).expect(2).err()).contains("--run night-2027-01-04");

            String reckon = "reckon() { \"$0\" \"$@\" --cluster cluster; }\n";
            String steps = Manual.blocks("docs/procedures.md", "sh").stream()
                    .filter(block -> block.contains("as-settled.sql"))
                    .findFirst()
                    .orElseThrow();
            Reckon.call(Installation.reckon(List.of(), List.of())
                            .command(
                                    "bash",
                                    "-ec",
                                    reckon + steps,
                                    Installation.home().resolve("bin/reckon").toString())
                            .directory(folder.toFile()))
                    .expect(0);
            cluster.call(moved).expect(0);

            String charges = "SELECT shipment_id, kind FROM '%s/invoice_lines/*.parquet' ORDER BY ALL";
            assertThat(rows(charges.formatted(cluster.warehouse() + "/night-*-b")))
                    .isNotEmpty();
            assertThat(rows(charges.formatted(cluster.warehouse() + "/night-*")))
                    .isEqualTo(rows(charges.formatted(folder.resolve("all"))));
        }
    }

    @Test
    void aNightThatARestoreHasLostGetsItsClaimsBack(@TempDir Path folder) throws IOException {
        String sql = """
                CREATE TABLE billed AS FROM read_parquet(getvariable('file')) ANTI JOIN claimed('ids') USING (id);
                CREATE UNIQUE INDEX ids ON billed (id);
                """;
        File backup = folder.resolve("backup").toFile();
        try (RunningCluster cluster = new RunningCluster(folder, SMALL)) {
            cluster.writeInput("monday.parquet", "FROM range(1, 4) t(id)");
            cluster.writeInput("tuesday.parquet", "FROM range(3, 7) t(id)");
            cluster.writeInput("wednesday.parquet", "FROM range(6, 9) t(id)");
            cluster.run("monday", sql, "--set=file=monday.parquet").expect(0);
            Reckon.call("cluster", "stop", "--dir", cluster.dir()).expect(0);
            FileUtils.copyDirectory(cluster.warehouse().toFile(), backup);
            cluster.start();
            cluster.run("tuesday", sql, "--set=file=tuesday.parquet").expect(0);
            Reckon.call("cluster", "stop", "--dir", cluster.dir()).expect(0);
            FileUtils.deleteDirectory(cluster.warehouse().toFile());
            FileUtils.copyDirectory(backup, cluster.warehouse().toFile());
            cluster.start();
            cluster.call("coordinator", "recover", "--accept-loss").expect(0);

            assertThat(adoptTuesday(cluster, sql + "-- edited").expect(2).err()).contains("--unverified");
            adoptTuesday(cluster, sql + "-- edited", "--unverified").expect(0);
            adoptTuesday(cluster, sql).expect(0);
            assertThat(table(
                            cluster.run("wednesday", sql, "--set=file=wednesday.parquet")
                                    .expect(0)
                                    .json(),
                            "billed"))
                    .containsExactly("7", "8");
        }
    }

    @Test
    void soDoesOneThatLeftAFileOut(@TempDir Path folder) throws IOException {
        String sql = """
                CREATE TABLE billed AS FROM read_parquet(getvariable('file')) ANTI JOIN claimed('ids') USING (id);
                CREATE UNIQUE INDEX ids ON billed (id);
                """;
        try (RunningCluster cluster = new RunningCluster(folder, SMALL)) {
            cluster.writeInput("tuesday-north.parquet", "FROM range(3, 6) t(id)");
            cluster.writeInput("tuesday-south.parquet", "FROM range(6, 7) t(id)");
            cluster.writeInput("wednesday.parquet", "FROM range(5, 8) t(id)");
            cluster.run("tuesday", sql, "--set=file=tuesday-*.parquet", "--exclude=*south.parquet")
                    .expect(0);
            Reckon.call("cluster", "stop", "--dir", cluster.dir()).expect(0);
            FileUtils.cleanDirectory(cluster.warehouse().toFile());
            cluster.start();
            cluster.call("coordinator", "recover", "--accept-loss").expect(0);

            List<Object> adoption = List.of(
                    "index",
                    "adopt",
                    cluster.pipeline(sql),
                    "--run=tuesday",
                    "--input",
                    cluster.input(),
                    "--set=file=tuesday-*.parquet");
            cluster.call(RunningCluster.join(adoption, "--exclude=*north.parquet"))
                    .expect(2);
            cluster.call(adoption.toArray()).expect(0);
            assertThat(table(
                            cluster.run("wednesday", sql, "--set=file=wednesday.parquet")
                                    .expect(0)
                                    .json(),
                            "billed"))
                    .containsExactly("6", "7");
        }
    }

    @Test
    void keysThatHangOnUnknownMicrosecondsOfTheClockAreNotGuessed(@TempDir Path folder) throws IOException {
        String all =
                "CREATE TABLE billed AS SELECT id, now() AS issued FROM 'in.parquet' WHERE to_timestamp(id) < now()";
        String sample = all + " ORDER BY hash(id, now()) LIMIT 5";
        String oldest = all + " ORDER BY now() - to_timestamp(id) DESC LIMIT 5";
        String index = "; CREATE UNIQUE INDEX ids ON billed (id)";
        try (RunningCluster cluster = new RunningCluster(folder, SMALL)) {
            cluster.writeInput("in.parquet", "FROM range(1000) t(id)");
            var night = cluster.run("tuesday", sample).expect(0).json();
            String ids =
                    String.join(", ", rows("SELECT id FROM '" + cluster.warehouse() + "/tuesday/billed/*.parquet'"));
            cluster.call("retire", "tuesday", "--forget").expect(0);
            adoptTuesday(cluster, sample + index, "--unverified").expect(0);

            // Now nothing tells its release, as for a night of 0.9.0.
            deleteAccountsIn(cluster.warehouse());
            assertThat(adoptTuesday(cluster, sample + index, "--unverified")
                            .expect(2)
                            .err())
                    .contains("microseconds", night.path("submitted").asString());
            adoptTuesday(cluster, oldest + index, "--unverified").expect(0);

            String instant = "TIMESTAMPTZ '" + night.path("submitted").asString() + "'";
            adoptTuesday(cluster, sample.replace("now()", instant) + index, "--unverified")
                    .expect(0);
            assertThat(cluster.run("again", all + " AND id IN (" + ids + ")" + index)
                            .expect(2)
                            .err())
                    .contains("5 key(s)", "by 'tuesday'");
        }
    }

    /** It does not see a further run that is published meanwhile, but a correction makes it start again. */
    @ParameterizedTest
    @CsvSource({"false, 2", "true, 1"})
    void aNightIsRebuiltAsItRanThoughItsHoldsChangedMeanwhile(boolean corrects, String billed, @TempDir Path folder)
            throws IOException {
        try (RunningCluster cluster = new RunningCluster(folder, TWO_SLOTS)) {
            cluster.writeInput("in.parquet", "FROM range(1, 4) t(id)");
            long rows = 5_000_000;
            while (!holdsChangeMeanwhile(cluster, rows, corrects)) {
                rows *= 2;
            }
            cluster.call("retire", "night-" + rows, "--forget").expect(0);
            cluster.call("index", "forget", "ids" + rows, "--all").expect(0);
            deleteAccountsIn(cluster.warehouse());

            cluster.call(
                            "index",
                            "adopt",
                            cluster.pipeline(nightOf(rows)),
                            "--run=night-" + rows,
                            "--input",
                            cluster.input())
                    .expect(0);

            assertThat(table(
                            cluster.run("seen", "CREATE TABLE seen AS FROM claimed('ids" + rows + "')")
                                    .expect(0)
                                    .json(),
                            "seen"))
                    .containsExactly(billed, "3");
        }
    }

    @Test
    void aNightIsRebuiltWithTheCorrectionThatPassedItInTheQueue(@TempDir Path folder) throws IOException {
        try (RunningCluster cluster = new RunningCluster(folder, TWO_SLOTS)) {
            String sql = loseANightThatACorrectionPassed(cluster, "", "SELECT 2 AS id");
            adoptTuesday(cluster, sql).expect(0);
            assertThat(claimedIds(cluster)).containsExactly("1", "3");
        }
    }

    @Test
    void theCountOfItsKeysTellsWhatAReaderOfItsOwnTablesHasSeen(@TempDir Path folder) throws IOException {
        try (RunningCluster cluster = new RunningCluster(folder, TWO_SLOTS)) {
            String sql = loseANightThatACorrectionPassed(cluster, NOT_BILLED_BEFORE, "FROM (VALUES (2), (3)) t(id)");
            adoptTuesday(cluster, sql, "--unverified").expect(0);
            assertThat(claimedIds(cluster)).containsExactly("1");
        }
    }

    @Test
    void whereNothingTellsWhatItHasSeenTheOperatorNamesIt(@TempDir Path folder) throws IOException {
        try (RunningCluster cluster = new RunningCluster(folder, TWO_SLOTS)) {
            String sql = loseANightThatACorrectionPassed(cluster, NOT_BILLED_BEFORE, "SELECT 2 AS id");
            assertThat(adoptTuesday(cluster, sql, "--unverified").expect(2).err())
                    .contains("whether it read 'holds-b'");

            adoptTuesday(cluster, sql.replace("holds-*", "holds-b"), "--unverified")
                    .expect(0);
            assertThat(claimedIds(cluster)).containsExactly("1", "3");
        }
    }

    /** It bills the ids 1 to 3 but for those on hold, which is 1 until the correction. Returns its SQL. */
    private static String loseANightThatACorrectionPassed(RunningCluster cluster, String join, String correction)
            throws IOException {
        String index = "CREATE UNIQUE INDEX ids ON billed (id);";
        String sql = "CREATE TABLE billed AS FROM 'in.parquet' ANTI JOIN 'published/holds-*/holds/*.parquet' USING (id)"
                + join + ";" + index;
        cluster.writeInput("in.parquet", "FROM range(1, 4) t(id)");
        cluster.run("holds-a", "CREATE TABLE holds AS SELECT 1 AS id").expect(0);
        submit(cluster, "endless", "CREATE TABLE billed AS FROM 'in.parquet';" + index + ENDLESS, "running");
        submit(cluster, "tuesday", sql, "queued");
        cluster.run("holds-b", "CREATE TABLE holds AS " + correction, "--replaces=holds-a", "--priority=high")
                .expect(0);
        cluster.call("cancel", "endless");
        Wait.until("it is published", () -> stateOf(cluster, "tuesday").equals("published"));
        cluster.call("retire", "tuesday", "--forget").expect(0);
        cluster.call("index", "forget", "ids", "--all").expect(0);
        deleteAccountsIn(cluster.warehouse());
        return sql;
    }

    private static List<String> claimedIds(RunningCluster cluster) throws IOException {
        return table(
                cluster.run("seen", "CREATE TABLE seen AS FROM claimed('ids')")
                        .expect(0)
                        .json(),
                "seen");
    }

    /** The longer its check, the likelier the change is in time. */
    private static boolean holdsChangeMeanwhile(RunningCluster cluster, long rows, boolean corrects)
            throws IOException {
        String holds = "holds-" + rows;
        cluster.run(holds + "-a", "CREATE TABLE holds AS SELECT 1 AS id").expect(0);
        submit(cluster, "night-" + rows, nightOf(rows), "running", "published");
        Object[] options = corrects ? new Object[] {"--replaces", holds + "-a"} : new Object[0];
        cluster.run(holds + "-b", "CREATE TABLE holds AS SELECT 2 AS id", options)
                .expect(0);
        boolean wasInTime = List.of("queued", "running").contains(stateOf(cluster, "night-" + rows));
        cluster.run("night-" + rows, nightOf(rows)).expect(0);
        return wasInTime;
    }

    private static String nightOf(long rows) {
        return """
                CREATE TABLE billed%d AS FROM 'in.parquet' ANTI JOIN 'published/holds-%1$d-*/holds/*.parquet' USING (id);
                CREATE UNIQUE INDEX ids%1$d ON billed%1$d (id);
                FROM range(%1$d) t(i) WHERE md5(i::VARCHAR) = '';
                """.formatted(rows);
    }

    @Test
    void anAdoptionDoesNotPassACommitThatIsNotVisible(@TempDir Path folder) throws IOException {
        String plain = "CREATE TABLE billed AS FROM 'in.parquet';";
        String night = plain + "CREATE UNIQUE INDEX ids ON billed (id);";
        try (RunningCluster cluster = new RunningCluster(folder, SMALL)) {
            cluster.writeInput("in.parquet", "FROM range(3) t(id)");
            cluster.run("tuesday", plain).expect(0);
            cluster.call("index", "adopt", cluster.pipeline(night), "--run=tuesday", "--skip")
                    .expect(0);
            submit(cluster, "endless", night + ENDLESS, "running");
            submit(cluster, "wednesday", night, "queued");
            Path inTheWay = Files.createDirectories(cluster.warehouse().resolve("wednesday/foreign"));
            cluster.call("cancel", "endless");
            Wait.until("it is committed", () -> stateOf(cluster, "wednesday").equals("committed"));

            assertThat(adoptTuesday(cluster, night).expect(2).err()).contains("'wednesday', which is committed");
            String reader = night.replace("'in.parquet'", "'in.parquet' ANTI JOIN claimed('ids') USING (id)");
            assertThat(adoptTuesday(cluster, reader).expect(2).err()).contains("'wednesday', which is committed");
            Files.delete(inTheWay);
            Wait.until("it is published", () -> stateOf(cluster, "wednesday").equals("published"));
            assertThat(adoptTuesday(cluster, night).expect(0).out()).contains("3 key(s)");
        }
    }

    private static void submit(RunningCluster cluster, String key, String sql, String... states) {
        var _ = clientOf(cluster)
                .post(
                        "/v1/runs",
                        Map.of("key", key, "sql", sql, "input", cluster.input().toString()));
        Wait.until(key + " is " + states[0], () -> List.of(states).contains(stateOf(cluster, key)));
    }

    private static String stateOf(RunningCluster cluster, String key) {
        return clientOf(cluster)
                .get(Client.runPath(key))
                .filter(run -> !run.path("run_id").asString("").isEmpty())
                .map(run -> run.path("state").asString())
                .orElse("");
    }

    private static Client clientOf(RunningCluster cluster) {
        return Uncheck.get(() -> new LocalCluster(cluster.dir()).client(Duration.ofMinutes(1)));
    }

    /** An adoption's own run has one too. */
    private static void deleteAccountsIn(Path warehouse) throws IOException {
        try (var accounts = Files.newDirectoryStream(warehouse.resolve(".reckon"), "account-*.bin")) {
            for (Path account : accounts) {
                Files.deleteIfExists(account);
            }
        }
    }

    @Test
    void soDoTheManualsNightsAndCreditsAroundACorrection(@TempDir Path folder) throws IOException {
        String night =
                Manual.blocks("docs/week.md", "sql").getFirst().replace("'*.csv'", "getvariable('run') || '.csv'");
        String credit = Manual.blocks("docs/week.md", "sql").get(1);
        File backup = folder.resolve("backup").toFile();
        try (RunningCluster cluster = new RunningCluster(folder, SMALL)) {
            for (var first :
                    Map.of("mon", 1, "tue", 3, "tue-b", 3, "wed", 5, "thu", 6).entrySet()) {
                cluster.writeInput(
                        first.getKey() + ".csv",
                        "SELECT i AS shipment, 'c' || i AS customer, DATE '2027-01-04' AS shipped, 10.00 AS amount FROM range(%d, %1$d + 3) t(i)"
                                .formatted(first.getValue()));
            }
            cluster.run("night-mon", night, "--set=run=mon").expect(0);
            Reckon.call("cluster", "stop", "--dir", cluster.dir()).expect(0);
            FileUtils.copyDirectory(cluster.warehouse().toFile(), backup);
            cluster.start();
            cluster.run("night-tue", night, "--set=run=tue").expect(0);
            cluster.run("night-wed", night, "--set=run=wed").expect(0);
            cluster.run("night-tue-b", night, "--set=run=tue-b", "--replaces=night-tue")
                    .expect(0);
            cluster.run("credit", credit, "--set=wrong=night-mon").expect(0);
            Reckon.call("cluster", "stop", "--dir", cluster.dir()).expect(0);
            FileUtils.deleteDirectory(cluster.warehouse().toFile());
            FileUtils.copyDirectory(backup, cluster.warehouse().toFile());
            cluster.start();
            cluster.call("coordinator", "recover", "--accept-loss").expect(0);

            for (String lost : List.of("tue", "wed", "tue-b")) {
                cluster.call(
                                "index",
                                "adopt",
                                cluster.pipeline(night),
                                "--input",
                                cluster.input(),
                                "--run=night-" + lost,
                                "--set=run=" + lost)
                        .expect(0);
            }
            cluster.call(
                            "index",
                            "adopt",
                            cluster.pipeline(credit),
                            "--input",
                            cluster.input(),
                            "--run=credit",
                            "--set=wrong=night-mon")
                    .expect(0);
            List.of("night-wed", "night-tue-b")
                    .forEach(lost -> cluster.call("retire", lost, "--forget").expect(0));

            assertThat(table(
                            cluster.run("night-thu", night, "--set=run=thu")
                                    .expect(0)
                                    .json(),
                            "billed"))
                    .containsExactly("8,c8,2027-01-04,10.00");
            assertThat(cluster.run("credit-b", credit, "--set=wrong=night-mon")
                            .expect(2)
                            .err())
                    .contains("by 'credit'");
        }
    }

    private static Reckon.Result adoptTuesday(RunningCluster cluster, String sql, Object... options) {
        List<Object> words = List.of(
                "index",
                "adopt",
                cluster.pipeline(sql),
                "--run=tuesday",
                "--input",
                cluster.input(),
                "--set=file=tuesday.parquet");
        return cluster.call(Lists.join(words, List.of(options)).toArray());
    }
}
