package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.acceptance.cluster.RunningCluster;
import tools.jackson.databind.JsonNode;

/** Runs that are committed, and whose files are gone before they become visible. */
@Execution(ExecutionMode.CONCURRENT)
class LostStagingTest {
    /** Its series could have any name, so every other run that numbers waits for it. */
    private static final String ENDLESS = """
            CREATE TABLE t AS SELECT next_number(total::VARCHAR, row_number() OVER (ORDER BY total)) AS no
            FROM (SELECT sum(hash(a.range, b.range) % 7) AS total FROM range(1000000) a, range(1000000) b);
            """;

    private static final String FEES = """
            CREATE TABLE fees AS SELECT next_number('FEE', row_number() OVER (ORDER BY cents)) AS no, cents
            FROM 'published/rates/rates/*.parquet';
            CREATE UNIQUE INDEX billed_fees ON fees (cents);
            """;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void runsAreMadeAgainWithTheSameNumbersAlsoByANewLeader() throws IOException {
        try (Outpost cluster = Outpost.on(folder, warehouse())) {
            holdAfterCommit(cluster);
            cluster.coordinator.kill();
            loseStaging();
            // As after a restore from a backup that is older than the commit.
            try (Stream<Path> records = Files.list(warehouse().resolve(".reckon"))) {
                Files.delete(
                        records.filter(file -> file.getFileName().toString().startsWith("input-"))
                                .findFirst()
                                .orElseThrow());
            }
            cluster.coordinator.start();

            assertThat(Outpost.firstOf(cluster.awaitEnd("monday"), "INV")).isEqualTo(1);
            assertThat(Outpost.firstOf(cluster.awaitEnd("tuesday"), "INV")).isEqualTo(3);
            assertThat(bills()).containsExactly("1,monday-a", "2,monday-b", "3,tuesday-a", "4,tuesday-b");
        }
    }

    @Test
    void aRunThatWaitsForAnOperatorHoldsUpOnlyThoseThatDependOnIt() throws IOException {
        try (Outpost cluster = Outpost.on(folder, warehouse())) {
            cluster.bill("sunday", "OLD");
            holdAfterCommit(cluster);
            Files.move(cluster.input.resolve("monday.csv"), folder.resolve("monday.csv"));
            assertThat(endOf(cluster, "rates", "CREATE TABLE rates AS SELECT 7 AS cents"))
                    .isEqualTo("published");
            loseStaging();
            cluster.awaitRun("monday", "waiting_for", "reckon void monday");

            cluster.submit(
                    "sum",
                    "CREATE TABLE total AS SELECT count(*) AS n FROM 'published/*day/bills/*.parquet'",
                    Map.of());
            cluster.call("series", "start", "FEE", "40").expect(0);
            cluster.submit("fees", FEES, Map.of());
            assertThat(Outpost.firstOf(cluster.awaitEnd("fees"), "FEE")).isEqualTo(41);
            cluster.call("output", "fees").expect(0);
            for (String held : List.of("tuesday", "sum")) {
                assertThat(cluster.awaitRun(held, "waiting_for", "reckon void monday")
                                .path("state")
                                .asString())
                        .isEqualTo("queued");
            }

            cluster.coordinator.kill();
            Files.move(folder.resolve("monday.csv"), cluster.input.resolve("monday.csv"));
            cluster.coordinator.start();
            cluster.awaitRun("sum", "state", "published");
            assertThat(bills())
                    .containsExactlyInAnyOrder(
                            "1,sunday-a", "2,sunday-b", "1,monday-a", "2,monday-b", "3,tuesday-a", "4,tuesday-b");
            assertThat(RunningCluster.rows("FROM '" + warehouse() + "/sum/total/*.parquet'"))
                    .containsExactly("6");
        }
    }

    private static String endOf(Outpost cluster, String key, String sql) {
        cluster.submit(key, sql, Map.of());
        return cluster.awaitEnd(key).path("state").asString();
    }

    @Test
    void runThatCannotBeMadeAgainIsMadeVoidForAllToSeeAndLeavesNoGap() throws IOException {
        try (Outpost cluster = Outpost.on(folder.resolve("old"), warehouse())) {
            holdAfterCommit(cluster);
            Files.writeString(cluster.input.resolve("monday.csv"), "item\nother\n");
            loseStaging();
            assertThat(cluster.awaitRun("tuesday", "waiting_for", "reckon void monday")
                            .path("waiting_for")
                            .asString())
                    .contains("monday.csv");
            assertThat(cluster.status().path("warehouse").path("problem").asString(""))
                    .contains("reckon void monday");
            assertThat(cluster.call("status").out())
                    .contains("Publishing is held up: waiting for an operator: run 'monday'")
                    .doesNotContain("Nothing can be published");
            assertThatThrownBy(() -> cluster.client().post("/v1/runs/tuesday/void", Map.of()))
                    .hasMessageContaining("cannot be made void");
            assertThat(cluster.call("retire", "monday").expect(2).err()).contains("reckon void monday");

            assertThat(cluster.call("void", "monday").expect(0).out()).contains("used no numbers");
            assertThat(Outpost.firstOf(cluster.awaitEnd("tuesday"), "INV")).isEqualTo(1);
            assertThat(cluster.status().path("warehouse").has("problem")).isFalse();
            assertThatThrownBy(() -> cluster.client().post("/v1/runs/tuesday/void", Map.of()))
                    .hasMessageContaining("tuesday");
            assertThatThrownBy(() -> cluster.submit("monday", "INV")).hasMessageContaining("is void");
            assertThat(warehouse().resolve(".reckon/void-monday.json"))
                    .content()
                    .contains("VOID");
            cluster.call("namespace", "create", "billing", "*").expect(0);
            assertThat(billsInTheCatalog(cluster)).containsExactly("2");
        }
        try (Outpost rebuilt = Outpost.on(folder.resolve("new"), warehouse())) {
            rebuilt.client().post("/v1/coordinators/catch-up", Map.of());
            assertThat(rebuilt.awaitRun("monday", "state", "void").path("error").asString())
                    .contains("used no numbers");
            Files.writeString(rebuilt.input.resolve("monday-2.csv"), "item\nmonday-a\nmonday-b\n");
            assertThat(rebuilt.bill("monday-2", "INV")).isEqualTo(3);
            assertThat(bills()).containsExactly("1,tuesday-a", "2,tuesday-b", "3,monday-a", "4,monday-b");
            assertThat(billsInTheCatalog(rebuilt)).containsExactly("2", "4");
        }
    }

    @Test
    void aProjectsRunThatWaitsToBeMadeVoidHoldsUpNoOtherProject() throws IOException {
        try (Outpost cluster = Outpost.on(folder, warehouse())) {
            for (String project : List.of("a", "b")) {
                cluster.client().post("/v1/projects/" + project, Map.of());
                Files.createDirectory(cluster.input.resolve(project));
            }
            cluster.submit("a/endless", ENDLESS, Map.of());
            cluster.submit("a/monday", "INV");
            cluster.submit("a/tuesday", "INV");
            Path obstacle = Files.createFile(warehouse().resolve("a%2Fmonday"));
            cluster.client().post("/v1/runs/a%2Fendless/cancel", Map.of());
            cluster.awaitRun("a/monday", "state", "committed");
            Files.writeString(cluster.input.resolve("a/monday.csv"), "item\nother\n");
            Files.move(folder.resolve("warehouse.staging"), folder.resolve("lost"));
            Files.delete(obstacle);
            cluster.awaitRun("a/tuesday", "waiting_for", "reckon void a/monday");

            cluster.submit("b/monday", "INV");
            assertThat(cluster.awaitEnd("b/monday").at("/series/b~1INV/first").asInt())
                    .isEqualTo(1);
            assertThat(cluster.call("void", "a/monday").expect(0).out()).contains("used no numbers");
            assertThat(cluster.awaitEnd("a/tuesday").at("/series/a~1INV/first").asInt())
                    .isEqualTo(1);
            assertThat(bills()).containsExactly("1,a/tuesday-a", "1,b/monday-a", "2,a/tuesday-b", "2,b/monday-b");
        }
    }

    /** How many each snapshot has. */
    private static List<String> billsInTheCatalog(Outpost cluster) {
        return cluster.client()
                .get("/iceberg/v1/namespaces/billing/tables/bills")
                .orElseThrow()
                .findValuesAsString("total-records");
    }

    @Test
    void runIsMadeAgainFromAPlainCopyAndItsOpenKeyTakesNoOtherInput() throws IOException {
        String text = "item\n" + "parcel\n".repeat(100_000);
        String sql = "CREATE TABLE bills AS SELECT next_number('INV', 1) AS no, max(item) FROM read_csv('large.csv');"
                + "CREATE TEMP TABLE items AS SELECT 'large' AS item; CREATE UNIQUE INDEX billed_items ON items (item)";
        try (Outpost cluster = Outpost.on(folder, warehouse())) {
            Path file = write(cluster.input, text);
            Path corrected =
                    write(cluster.input.resolve("corrected"), text.substring(0, 70_005) + "z" + text.substring(70_006));
            cluster.submit("endless", ENDLESS, Map.of());
            cluster.submit("monday", sql, Map.of());
            // The very same files attach at once.
            cluster.submit("monday", sql, Map.of());
            var other = CompletableFuture.supplyAsync(() -> cluster.client()
                    .post(
                            "/v1/runs",
                            Map.of(
                                    "key",
                                    "monday",
                                    "sql",
                                    sql,
                                    "input",
                                    corrected.getParent().toString())));
            cluster.submit("tuesday", "INV");
            Files.createFile(warehouse().resolve("monday"));
            cluster.client().post("/v1/runs/endless/cancel", Map.of());
            assertThatThrownBy(other::join).hasMessageContaining("large.csv has changed");
            cluster.awaitRun("monday", "state", "committed");

            Files.writeString(file, text);
            loseStaging();
            assertThat(Outpost.firstOf(cluster.awaitEnd("monday"), "INV")).isEqualTo(1);
        }
    }

    private static Path write(Path input, String text) throws IOException {
        Path file = Files.writeString(Files.createDirectories(input).resolve("large.csv"), text);
        return Files.setLastModifiedTime(file, FileTime.fromMillis(1_000));
    }

    /** Two nights pass admission while another run has the turn to number. A file then takes the first one's place. */
    private void holdAfterCommit(Outpost cluster) throws IOException {
        JsonNode before = cluster.status().path("series");
        cluster.submit("endless", ENDLESS, Map.of());
        cluster.submit("monday", "INV");
        cluster.submit("tuesday", "INV");
        Files.createFile(warehouse().resolve("monday"));
        cluster.client().post("/v1/runs/endless/cancel", Map.of());
        assertThat(cluster.awaitRun("monday", "state", "committed").path("series"))
                .isEmpty();
        assertThat(cluster.status().path("series")).isEqualTo(before);
        cluster.awaitRun("tuesday", "waiting_for", "'monday', which is numbering");
    }

    private void loseStaging() throws IOException {
        Files.move(folder.resolve("warehouse.staging"), folder.resolve("lost"));
        Files.delete(warehouse().resolve("monday"));
    }

    private List<String> bills() {
        return RunningCluster.rows("FROM '" + warehouse() + "/*/bills/*.parquet' ORDER BY ALL");
    }

    private Path warehouse() {
        return folder.resolve("warehouse");
    }
}
