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
import reckon.acceptance.known.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Runs that are committed, and whose files are gone before they become visible. */
@Execution(ExecutionMode.CONCURRENT)
class LostStagingTest {
    /** Its series could have any name, so every other run that numbers waits for it. */
    private static final String ENDLESS = """
            CREATE TABLE t AS SELECT next_number(total::VARCHAR, row_number() OVER (ORDER BY total)) AS no
            FROM (SELECT sum(hash(a.range, b.range) % 7) AS total FROM range(1000000) a, range(1000000) b);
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
    void aRunThatWaitsForAnOperatorHoldsUpNoUnrelatedOne() throws IOException {
        try (Outpost cluster = Outpost.on(folder, warehouse())) {
            holdAfterCommit(cluster);
            Files.delete(cluster.input.resolve("monday.csv"));
            loseStaging();
            cluster.submit("report", "CREATE TABLE report AS SELECT 1 AS n", Map.of());

            String state = reportIn(
                            cluster.awaitStatus("the report has done its work", status -> hasWorked(reportIn(status))))
                    .path("state")
                    .asString();

            ExpectedToFail.because(
                    "runs become visible in the order of their commits",
                    () -> assertThat(state).isEqualTo("published"));
        }
    }

    private static JsonNode reportIn(JsonNode status) {
        return status.path("runs")
                .valueStream()
                .filter(run -> run.path("key").asString().equals("report"))
                .findFirst()
                .orElseThrow();
    }

    private static boolean hasWorked(JsonNode run) {
        String state = run.path("state").asString();
        return state.equals("published")
                || (state.equals("committed")
                        && run.path("waiting_for").asString("").contains("reckon void monday"));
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
            assertThatThrownBy(() -> cluster.client().post("/v1/runs/tuesday/void", Map.of()))
                    .hasMessageContaining("cannot be made void");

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
        cluster.submit("endless", ENDLESS, Map.of());
        cluster.submit("monday", "INV");
        cluster.submit("tuesday", "INV");
        Files.createFile(warehouse().resolve("monday"));
        cluster.client().post("/v1/runs/endless/cancel", Map.of());
        assertThat(cluster.awaitRun("monday", "state", "committed").path("series"))
                .isEmpty();
        assertThat(cluster.status().path("series")).isEmpty();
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
