package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reckon.acceptance.cluster.RunningCluster.rows;
import static reckon.acceptance.cluster.RunningCluster.table;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.acceptance.faults.LiveFiles;
import reckon.client.Client;
import reckon.local.LocalCluster;
import reckon.sql.Sql;
import tools.jackson.databind.JsonNode;

/** Through the commands and through HTTP, on real processes. Each test has keys, tables and series of its own. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("TrialsAndPrioritiesTest")
class TrialsAndPrioritiesTest {
    private static final String NEVER = "(SELECT max(hash(a.range, b.range)) FROM range(1000000) a, range(1000000) b)";
    /** It is endless as long as nothing of its index is billed. */
    private static final String UNBILLED = """
            CREATE TABLE %1$s AS
            SELECT id, next_number('%2$s', row_number() OVER (ORDER BY id)) AS no
            FROM range(%3$d) rows(id) ANTI JOIN claimed('%1$s') USING (id);
            CREATE UNIQUE INDEX %1$s ON %1$s (id);
            CREATE TABLE %1$s_work AS
            SELECT max(hash(a.range, b.range))::VARCHAR AS work FROM range(1000000) b,
                (FROM range(%4$d) WHERE (SELECT count(*) FROM claimed('%1$s')) = 0) a;
            """;

    @TempDir
    static Path folder;

    static RunningCluster cluster;
    static Client client;

    @BeforeAll
    static void start() throws IOException {
        cluster = RunningCluster.withSteadyLeader(folder, "--workers", 2, "--slots", 1, "--worker-memory", "800m");
        Files.createDirectories(cluster.input());
        client = new LocalCluster(cluster.dir()).client(Duration.ofSeconds(60));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aTrialCountsFromZeroSaysSoEverywhereAndLeavesNothingInTheWarehouse() throws IOException {
        cluster.run("edit-1", bills("edit", 0, 3)).expect(0);
        List<Path> before = filesIn(cluster.warehouse());

        Reckon.Result result =
                cluster.run("edit-2", bills("edit", 3, 5), "--dry-run").expect(0);
        JsonNode trial = result.json();
        assertThat(trial.path("state").asString()).isEqualTo("tried");
        assertThat(table(trial, "edit")).containsExactly("3,1", "4,2");
        assertThat(result.err()).contains("not real");
        assertThat(Instant.parse(trial.path("expires").asString()))
                .isAfter(Instant.now().plus(Duration.ofHours(23)));
        Path output = Path.of(trial.path("output").asString());
        assertThat(output.startsWith(cluster.warehouse())).isFalse();
        assertThat(Stream.concat(Stream.of(output), filesIn(output).stream()))
                .hasSize(3)
                .allMatch(path -> path.getFileName().toString().contains("not_real"));
        JsonNode again =
                cluster.call("output", trial.path("key").asString()).expect(0).json();
        assertThat(again.path("output").asString()).isEqualTo(output.toString());
        assertThat(again.path("notice").asString()).contains("not real");
        assertThat(filesIn(cluster.warehouse())).isEqualTo(before);
        assertThat(cluster.status().path("series").path("edit").asLong()).isEqualTo(3);
        cluster.call("output", "edit-2").expect(1);

        assertThat(table(cluster.run("edit-2", bills("edit", 3, 5)).expect(0).json(), "edit"))
                .containsExactly("3,4", "4,5");
    }

    @Test
    void eachFileOfATrialSaysSoItself() {
        String sql = """
                CREATE TABLE flat AS SELECT 1 AS i;
                CREATE TABLE nested AS SELECT [1] AS i;
                CREATE TABLE no_flat AS FROM flat WHERE i = 2;
                CREATE TABLE no_nested AS FROM nested WHERE i = [2];
                """;
        assertThat(notesIn(tryOut(sql))).hasSize(4).allMatch(note -> note.contains("numbers are not real"));
        assertThat(notesIn(cluster.run("footers", sql))).isEmpty();
    }

    private static List<String> notesIn(Reckon.Result run) {
        return rows("SELECT decode(value) FROM parquet_kv_metadata(%s) WHERE decode(key) LIKE 'trial%%'"
                .formatted(Sql.literal(run.expect(0).json().path("output").asString() + "/*/*.parquet")));
    }

    @Test
    void aTrialMeetsEveryCheckAndIndexAndIsNoRefusedNight() {
        cluster.run("checked-1", bills("checked", 0, 3)).expect(0);
        assertThat(tryOut(bills("checked", 2, 5)).expect(2).err()).contains("checked-1");
        assertThat(table(
                        tryOut(bills("checked", 0, 4), "--replaces", "checked-1")
                                .expect(0)
                                .json(),
                        "checked"))
                .hasSize(4);
        assertThat(tryOut("CREATE TABLE t AS SELECT error('no rate') FROM range(1)")
                        .expect(1)
                        .err())
                .contains("no rate");
        tryOut("CREATE TABLE t AS FROM nowhere").expect(2);
        JsonNode status = cluster.status();
        assertThat(status.path("refusals").toString()).doesNotContain("trial-");
        assertThat(listed("checked-1").has("replaced_by")).isFalse();
    }

    @Test
    void noOtherErrorHidesAFailingCheck() throws IOException {
        cluster.writeInput(
                "typed/a.parquet", "SELECT range AS id, if(range = 7, 'seven', '1') AS amount FROM range(9)");
        String checks = """
                CREATE VIEW typed AS FROM 'typed/*.parquet';
                SELECT amount FROM typed WHERE try_cast(amount AS INTEGER) IS NULL;
                SELECT id FROM typed WHERE id < 0;
                SELECT id FROM typed WHERE id > 6;
                """;
        String cast =
                "CREATE TABLE cast_rows AS SELECT amount::INTEGER AS cents, next_number('cast', id + 1) AS no FROM typed;";
        String repeated = "CREATE TABLE amounts AS FROM typed; CREATE UNIQUE INDEX amounts ON amounts (amount);";
        String both = "2 checks found rows: 1 at line 2, 2 at line 4";

        assertThat(cluster.run("hidden", checks + cast).expect(1).err())
                .contains(both, "seven")
                .doesNotContain("Conversion");
        assertThat(tryOut(checks + cast, "--plan", "naive").expect(1).err()).contains(both);
        assertThat(tryOut(checks + repeated).expect(1).err()).contains(both);
        assertThat(tryOut(checks + cast + "FROM cast_rows WHERE cents < 0;")
                        .expect(1)
                        .err())
                .contains(both, "later checks could not", "Conversion");
        String passing = checks.lines()
                .filter(line -> line.contains("VIEW") || line.contains("< 0"))
                .collect(Collectors.joining());
        assertThat(cluster.run("hidden", passing + cast).expect(1).err())
                .contains("Conversion")
                .doesNotContain("The check");
        tryOut(passing + repeated).expect(2);
        assertThat(cluster.status().path("series").has("cast")).isFalse();
    }

    @Test
    void aTrialOfANewIndexAdoptsNothing() {
        String unguarded = "CREATE TABLE early AS SELECT 1::BIGINT AS id, next_number('early', 1) AS no;";
        cluster.run("early-1", unguarded).expect(0);
        assertThat(tryOut(bills("early", 5, 7)).expect(0).err()).contains("'early-1'", "not compared");
        cluster.run("early-2", unguarded, "--again").expect(0);
    }

    @Test
    void badInputChangesNothing() {
        String sql = bills("bad", 0, 1);
        assertThat(cluster.run("bad", sql, "--priority", "urgent").expect(2).err())
                .contains("low, normal or high");
        assertThatThrownBy(() -> submit(Map.of("key", "bad", "sql", sql, "priority", "HIGH")))
                .hasMessageContaining("low, normal or high");
        assertThat(cluster.call("run", cluster.pipeline(sql), "--input", cluster.input())
                        .expect(2)
                        .err())
                .contains("--key");
        assertThat(client.get(Client.runPath("bad"))).isEmpty();
    }

    @Test
    void tonightTakesTheTurnAndTheBackfillThenLeavesOutWhatThatHasBilled() {
        submit(Map.of("key", "backfill", "priority", "low", "sql", UNBILLED.formatted("once", "old", 10, 1_000_000)));
        submit(Map.of("key", "behind", "sql", UNBILLED.formatted("once", "old", 12, 1_000_000), "priority", "low"));
        JsonNode trial = submit(Map.of("dry_run", true, "sql", UNBILLED.formatted("once", "old", 3, 1)));
        assertThat(table(ended(trial.path("key").asString()), "once")).hasSize(3);
        assertThat(listed("backfill").path("state").asString()).isEqualTo("running");

        JsonNode tonight = cluster.run("tonight", UNBILLED.formatted("once", "new", 4, 1), "--priority", "high")
                .expect(0)
                .json();
        assertThat(table(tonight, "once")).containsExactly("0,1", "1,2", "2,3", "3,4");
        assertThat(table(ended("backfill"), "once")).containsExactly("4,1", "5,2", "6,3", "7,4", "8,5", "9,6");
        assertThat(table(ended("behind"), "once")).containsExactly("10,7", "11,8");
        assertThat(listed("backfill").path("yields").asInt()).isOne();
        assertThat(rows("SELECT count(DISTINCT id), count(*) FROM read_parquet("
                        + Sql.literal(cluster.warehouse() + "/*/once/*.parquet") + ")"))
                .containsExactly("12,12");
    }

    @Test
    void aHighRunGetsSlotsThatEndlessQueriesHold() {
        List<String> heavy = List.of("heavy-1", "heavy-2");
        heavy.forEach(key -> submit(Map.of("key", key, "sql", "CREATE TABLE heavy AS SELECT " + NEVER + "::VARCHAR")));
        try {
            while (client.get("/v1/status")
                    .orElseThrow()
                    .path("workers")
                    .valueStream()
                    .anyMatch(worker -> worker.path("attempts").asInt() == 0)) {
                assertThat(listed("heavy-1").path("state").asString()).isEqualTo("running");
            }
            cluster.run("urgent", bills("urgent", 0, 2), "--priority", "high", "--deadline", "25s")
                    .expect(0);
            // The lane has too little memory for this one, so it takes a slot.
            String hungry = "CREATE TABLE hungry AS SELECT len(list_distinct(list(range % 7))) FROM range(2000000)";
            submit(Map.of("key", "hungry", "sql", hungry, "priority", "high"));
            assertThat(table(ended("hungry"), "hungry")).containsExactly("7");
            assertThat(heavy)
                    .anyMatch(key -> client.get(Client.runPath(key) + "/detail")
                            .orElseThrow()
                            .toString()
                            .contains("gave way"));
            assertThat(heavy)
                    .allMatch(key -> listed(key).path("state").asString().equals("running"));
        } finally {
            heavy.forEach(key -> client.post(Client.runPath(key) + "/cancel", Map.of()));
        }
    }

    private static String bills(String name, int from, int to) {
        return """
                CREATE TABLE %1$s AS
                SELECT id, next_number('%1$s', row_number() OVER (ORDER BY id)) AS no FROM range(%2$d, %3$d) rows(id);
                CREATE UNIQUE INDEX %1$s ON %1$s (id);
                """.formatted(name, from, to);
    }

    private static Reckon.Result tryOut(String sql, Object... options) {
        return cluster.call(RunningCluster.join(
                List.of("run", cluster.pipeline(sql), "--input", cluster.input(), "--dry-run"), options));
    }

    private static JsonNode submit(Map<String, Object> fields) {
        Map<String, Object> request = new HashMap<>(fields);
        request.put("input", cluster.input().toString());
        return client.post("/v1/runs", request);
    }

    private static JsonNode listed(String key) {
        return client.get(Client.runPath(key)).orElseThrow();
    }

    private static JsonNode ended(String key) {
        Instant giveUp = Instant.now().plusSeconds(120);
        while (!Client.hasEnded(client.get(Client.runPath(key) + "?wait=0.5").orElseThrow())) {
            assertThat(Instant.now()).isBefore(giveUp);
        }
        return listed(key);
    }

    private static List<Path> filesIn(Path place) {
        return LiveFiles.under(place).sorted().toList();
    }
}
