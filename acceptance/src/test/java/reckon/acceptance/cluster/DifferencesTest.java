package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.table;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.plan.Comparisons;
import tools.jackson.databind.JsonNode;

/** `reckon diff` on real processes. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("DifferencesTest")
class DifferencesTest {
    @TempDir
    static Path folder;

    static RunningCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = new RunningCluster(folder, "--workers", 2, "--slots", 1, "--worker-memory", "800m");
        Files.createDirectories(cluster.input());
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void repeatsAndNullsCountAndAnyNameWillDo() {
        String sql = """
                CREATE TABLE "my table" AS SELECT v AS "a ""b", [v] AS _difference FROM (VALUES %s) t(v);
                CREATE TABLE _summary AS SELECT range AS removed FROM range(%d);
                """;
        cluster.run("odd/[k]*", sql.formatted("('x'), ('x'), ('x'), (NULL), ('same')", 0))
                .expect(0);
        String trial = tried(sql.formatted("('x'), (''), ('same')", 5000), "--replaces", "odd/[k]*");

        JsonNode found = cluster.call("diff", trial).expect(1).json();
        assertThat(rowsOf(found.at("/tables/1")))
                .containsExactly("1 [\"\",\"['']\"]", "-2 [\"x\",\"[x]\"]", "-1 [null,\"[NULL]\"]");
        assertThat(found.at("/tables/1/removed").asInt()).isEqualTo(3);
        assertThat(found.at("/tables/0/added").asInt()).isEqualTo(5000);
        assertThat(found.at("/tables/0/rows")).hasSize(20);
        assertThat(table(found, "__summary")).hasSize(5000);

        Reckon.Result text =
                Reckon.call("diff", trial, "--cluster", cluster.dir()).expect(1);
        assertThat(text.out())
                .contains(
                        "my table: 2 rows alike, 3 removed, 1 added",
                        "  -2  x ",
                        "  +1  '' ",
                        found.path("output").asString());
        assertThat(text.err()).contains("not real");
        assertThat(Reckon.call("status", "--cluster", cluster.dir()).out())
                .contains(trial)
                .doesNotContain(found.path("key").asString());
    }

    @Test
    void aTrialSaysThatAllItsTablesAreEmpty() throws IOException {
        Path pipeline =
                Files.writeString(folder.resolve("empty.sql"), "CREATE TABLE nothing AS FROM 'one.csv' WHERE i > 1");
        Files.writeString(cluster.input().resolve("one.csv"), "i\n1\n");
        Reckon.Result trial = Reckon.call(
                        "run", pipeline, "--input", cluster.input(), "--dry-run", "--cluster", cluster.dir())
                .expect(0);
        assertThat(trial.err()).contains("All tables of this trial are empty");
        assertThat(trial.out()).contains("1 input file, 1 row read,", "nothing: 0 rows");
    }

    @Test
    void whatIsDrawnIsLeftOutWhereverItShows() {
        String sql = """
                CREATE TABLE tickets AS SELECT id, next_number('D', id) AS no, uuid() AS ticket, now() AS made FROM range(1, 4) t(id);
                CREATE TABLE lines AS SELECT id, printf('D%05d', no) AS document FROM tickets;
                CREATE TABLE last AS SELECT max(no) AS no FROM tickets;
                CREATE TABLE numbers AS SELECT no FROM tickets;
                """;
        assertThat(cluster.run("drawn", sql).expect(0).json().path("warnings").toString())
                .contains("This pipeline draws numbers");
        // Runs with the same warning share a line, which names the latest.
        assertThat(Reckon.call("status", "--cluster", cluster.dir()).out()).contains(": This pipeline draws numbers");
        cluster.run("drawn again", sql, "--replaces", "drawn", "--again").expect(0);
        cluster.call("diff", "drawn again").expect(1);
        assertThat(Reckon.call("diff", "drawn again", "--ignore", "tickets.made", "--cluster", cluster.dir())
                        .expect(0)
                        .out())
                .contains("has the same rows", "without no, ticket, made", "without document", "only counted");
    }

    @Test
    void aReferenceThatTheTimeZoneChangesIsCompared() {
        String sql = """
                CREATE TABLE receipts AS
                SELECT issued, strftime(issued, '%Y') || '-' || next_number('Z', id) AS reference
                FROM (SELECT id, TIMESTAMPTZ '2026-12-31 23:30:00+00' + to_seconds(id) AS issued FROM range(1, 3) t(id))""";
        cluster.run("new year", sql).expect(0);
        cluster.call("diff", tried(sql, "--replaces", "new year", "--again")).expect(0);
        cluster.call("diff", tried(sql, "--replaces", "new year", "--again", "--time-zone", "Europe/Berlin"))
                .expect(1);
    }

    @Test
    void aPipelinesOwnErrorIsAFailureWhateverItsWords() {
        JsonNode run = cluster.run(
                        "own words",
                        "CREATE TABLE own AS SELECT if(range = 1, error('Unique index of the ERP'), 0) AS n FROM range(3)")
                .expect(1)
                .json();
        assertThat(run.path("error").asString()).startsWith("In own");
    }

    @Test
    void numbersFromAnotherSeriesDifferUnlessTheirColumnIsNamed() {
        String sql = "CREATE TABLE notes AS SELECT id, next_number(%s) AS no FROM range(1, 4) t(id)";
        cluster.run("serial", sql.formatted("'NOTE-DE', id"), "--again").expect(0);
        cluster.call("diff", tried(sql.formatted("'NOTE-' || 'DE', id"), "--replaces", "serial", "--again"))
                .expect(0);

        String trial = tried(
                sql.formatted("if(id = 3, 'NOTE-AT', 'NOTE-DE'), if(id = 3, 1, id)"),
                "--replaces",
                "serial",
                "--again");
        assertThat(Reckon.call("diff", trial, "--cluster", cluster.dir())
                        .expect(1)
                        .out())
                .contains(
                        "The series NOTE-AT gave 0 numbers, and gives 1.",
                        "The series NOTE-DE gave 3 numbers, and gives 2.",
                        "notes: 3 rows alike");
        cluster.call("diff", trial, "--ignore", "no").expect(0);
    }

    @Test
    void aNumberHidesNoOtherChangeInItsColumnOrItsStatement() {
        String sql = """
                CREATE TEMP TABLE priced AS SELECT id, next_number('H', id) AS no, id * %1$d AS cents FROM range(1, 4) t(id);
                CREATE TABLE bills AS SELECT id, no FROM priced;
                CREATE TABLE rates AS WITH RECURSIVE r(no, part, cents) AS (
                  SELECT no, 1, cents FROM priced UNION ALL SELECT no, part + 1, cents // 2 FROM r WHERE part < 2) FROM r;
                CREATE TABLE packed AS SELECT {'no': no, 'cents': cents} AS bill FROM priced;
                CREATE TABLE unpacked AS SELECT bill.cents FROM packed;
                CREATE TABLE fees AS SELECT {'no': no, 'fee': %1$d} AS bill FROM priced;
                CREATE TABLE texts AS SELECT 'Invoice ' || no || ' over ' || cents AS text FROM priced;
                CREATE TABLE counted AS SELECT count(no) AS bills FROM priced WHERE cents > 25;
                CREATE TABLE picked AS SELECT arg_max(cents, no) AS cents FROM priced;
                CREATE TABLE united AS SELECT no AS v FROM priced UNION ALL SELECT cents FROM priced;
                CREATE TABLE due AS SELECT b.id, CASE WHEN p.no IS NULL THEN 0 ELSE b.id END AS due
                  FROM bills b LEFT JOIN priced p ON p.id = b.id AND p.cents > 25;
                """;
        JsonNode found = cluster.call("diff", tried(sql.formatted(10)), tried(sql.formatted(20)))
                .expect(1)
                .json();
        assertThat(found.path("tables"))
                .hasSize(10)
                .filteredOn(table -> table.path("added").asInt() == 0)
                .extracting(table -> table.path("table").asString())
                .containsExactly("bills");
    }

    @Test
    void whetherARowHasANumberIsComparedAndHowMany() {
        String sql = """
                CREATE TEMP TABLE s AS SELECT id, id %% 3 AS customer FROM range(1, 10) t(id);
                CREATE TABLE bills AS SELECT customer, next_number('U', %2$s) AS no FROM range(3) t(customer);
                CREATE VIEW lines AS SELECT id, s.customer, no FROM s LEFT JOIN bills b ON s.customer = b.customer AND id > %1$d;
                CREATE TABLE bare AS FROM lines;
                CREATE TABLE spelt AS SELECT id, 'INV-' || lpad(no::TEXT, 6, '0') AS paper FROM lines;
                CREATE TABLE asked AS SELECT id, (SELECT no FROM bills b WHERE b.customer = s.customer AND id > %1$d) AS no FROM s;
                CREATE TABLE united AS SELECT id, no FROM s JOIN bills USING (customer) WHERE id > %1$d
                  UNION ALL SELECT id, NULL FROM s WHERE id <= %1$d;
                CREATE TABLE listed AS SELECT customer, list(no) AS nos FROM lines GROUP BY customer;
                CREATE TABLE named AS SELECT b.customer, concat('INV-', no) AS paper FROM bills b LEFT JOIN s ON s.id = b.customer;
                """;
        String covered = """
                CREATE TABLE filled AS SELECT id, coalesce('INV-' || no, 'UNBILLED') AS paper FROM lines;
                CREATE TABLE joined AS SELECT id, concat('INV-', no) AS paper FROM lines;
                CREATE TABLE packed AS SELECT id, {'no': no} AS paper FROM lines;
                CREATE TABLE strung AS SELECT customer, string_agg(no::TEXT, ',') AS nos FROM lines GROUP BY customer;
                CREATE TABLE fees AS SELECT customer, 2.50 * len(list(no)) AS fee FROM lines WHERE no > 0 GROUP BY customer;
                """;
        JsonNode found = cluster.call(
                        "diff",
                        tried(sql.formatted(0, "customer + 1") + covered),
                        tried(sql.formatted(5, "customer + 1") + covered))
                .expect(1)
                .json();
        assertThat(found.path("tables"))
                .extracting(table -> table.path("table").asString() + " "
                        + table.path("added").asInt())
                .containsExactlyInAnyOrder(
                        "bills 0",
                        "named 0",
                        "bare 5",
                        "spelt 5",
                        "asked 5",
                        "united 5",
                        "listed 3",
                        "filled 5",
                        "joined 5",
                        "packed 5",
                        "strung 3",
                        "fees 3");
        cluster.call("diff", tried(sql.formatted(5, "customer + 1")), tried(sql.formatted(5, "3 - customer")))
                .expect(0);
    }

    @Test
    void whatFollowsFromANumberAndTheRestOfItsRowIsLeftOut() {
        String sql = """
                CREATE TABLE slips AS SELECT id, 'depot ' || id % 2 AS depot, next_number('F', id) AS no FROM range(1, 4) t(id);
                CREATE TABLE papers AS SELECT depot, id, depot || '-' || no AS paper, {'no': no, 'id': id} AS pair FROM slips;
                CREATE TABLE piles AS SELECT depot, list(paper) AS papers, max(paper) AS top FROM papers GROUP BY depot;
                CREATE TABLE entries AS SELECT id, no FROM slips UNION ALL SELECT 0, NULL UNION ALL SELECT -id, no FROM slips;
                """;
        cluster.call("diff", tried(sql), tried(sql.replace("'F', id", "'F', 4 - id")))
                .expect(0);
    }

    @Test
    void columnsThatCouldNotBeReadBackAreNotPublished() {
        String sql = "CREATE VIEW v AS SELECT 1 AS \"Ä\", 'x' AS \"ä\"; CREATE TABLE umlauts AS SELECT %s FROM v";
        assertThat(cluster.run("umlauts", sql.formatted("*"))
                        .json()
                        .path("error")
                        .asString())
                .contains("differ only in case", "rename one");
        String renamed = sql.formatted("\"Ä\", \"ä\" AS a, 2 AS A");
        cluster.call("diff", tried(renamed), tried(renamed)).expect(0);
    }

    /** A restored ledger can know a comparison that has expired since its backup. */
    @Test
    void aComparisonWhoseFilesAreGoneIsMadeAgain() throws IOException {
        String before = tried("CREATE TABLE swept AS SELECT 1 AS i");
        String after = tried("CREATE TABLE swept AS SELECT 2 AS i");
        JsonNode first = cluster.call("diff", before, after).expect(1).json();
        PathUtils.deleteDirectory(Path.of(first.path("output").asString()).getParent());
        assertThat(rowsOf(cluster.call("diff", before, after).expect(1).json().at("/tables/0")))
                .containsExactly("-1 [\"1\"]", "1 [\"2\"]");
    }

    @Test
    void tablesColumnsAndTypesMayChange() {
        cluster.run("shape", """
                CREATE TABLE t AS SELECT id, 1.50::DECIMAL(9, 2) AS price, id AS code, 1 AS old FROM range(9, 11) r(id);
                CREATE TABLE was AS SELECT 1 AS i;
                """).expect(0);
        String trial = tried("""
                CREATE TABLE T AS SELECT if(id = 9, 1.501, 1.5)::DECIMAL(12, 3) AS price, ID, id::VARCHAR AS code, 1 AS new FROM range(9, 11) r(ID);
                CREATE TABLE will AS SELECT 1 AS i LIMIT 0;
                """);
        JsonNode found = cluster.call("diff", "shape", trial).expect(1).json();
        assertThat(found.at("/tables/0/changed_columns").findValuesAsString("column"))
                .containsExactly("price", "code", "new", "old");
        assertThat(rowsOf(found.at("/tables/0")))
                .containsExactly("-1 [\"1.5\",\"9\",\"9\"]", "1 [\"1.501\",\"9\",\"9\"]");
        assertThat(Reckon.call("diff", "shape", trial, "--cluster", cluster.dir())
                        .out())
                .contains("was: gone, with 1 row", "will: new, with 0 rows");
    }

    @Test
    void outputHandsOnNoTrialThatHasLostOrChangedAFile() throws IOException {
        String trial = tried("CREATE TABLE frail AS SELECT 1 AS i");
        Path table = Path.of(
                cluster.call("output", trial).expect(0).json().path("output").asString(), "frail");
        Path file = table.resolve(table.toFile().list()[0]);
        byte[] bytes = Files.readAllBytes(file);
        bytes[20] ^= 1;
        Files.write(file, bytes);
        assertThat(cluster.call("output", trial).expect(1).err()).contains("Run the trial again");
        Files.delete(file);
        assertThat(cluster.call("output", trial).expect(1).err()).contains("Run the trial again");
    }

    @Test
    void aMistakeIsRefusedAndNoOtherPipelineReadsATrial() {
        String sql = "CREATE TABLE plain AS SELECT 1 AS i";
        cluster.run("plain", sql).expect(0);
        String trial = tried(sql);
        assertThat(cluster.call("diff", trial).expect(2).err()).contains("replaces no run");
        assertThat(cluster.call("diff", "nobody", trial).expect(2).err()).contains("no run with key 'nobody'");
        assertThat(cluster.call("diff", trial, "nobody").expect(2).err()).contains("no run with key 'nobody'");
        assertThat(cluster.call("diff", "plain", trial, "--ignore", "j")
                        .expect(2)
                        .err())
                .contains("column j");
        assertThat(cluster.run("checked", sql + "; FROM plain")
                        .expect(1)
                        .json()
                        .path("error")
                        .asString())
                .startsWith("The check at line 1");
        assertThat(cluster.call("diff", "checked").expect(2).err()).contains("is failed");
        assertThat(cluster.call("token", "revoke", "cluster").expect(2).err()).contains("credentials");
        cluster.call("retire", "plain").expect(0);
        assertThat(cluster.call("diff", "plain", trial).expect(2).err()).contains("is retired");

        String id = cluster.call("show", trial).expect(0).json().path("run_id").asString();
        cluster.run("diff-1", "CREATE TABLE plain AS FROM 'published/" + new Comparisons.Table(id, 0).path() + "'")
                .expect(2);
    }

    static List<String> rowsOf(JsonNode table) {
        return table.path("rows")
                .valueStream()
                .map(row -> row.path("difference") + " " + row.path("values"))
                .toList();
    }

    private static String tried(String sql, Object... options) {
        return cluster.run("tried", sql, RunningCluster.join(List.of("--dry-run"), options))
                .expect(0)
                .json()
                .path("key")
                .asString();
    }
}
