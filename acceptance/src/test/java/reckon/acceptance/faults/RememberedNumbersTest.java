package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.acceptance.cluster.Reckon;
import reckon.api.CompareAgainException;
import reckon.local.LocalCluster;
import reckon.plan.Installation;
import tools.jackson.databind.JsonNode;

/** One user bills on clusters that look sound from inside, and would give out numbers which that user has had. */
@Execution(ExecutionMode.CONCURRENT)
class RememberedNumbersTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private Path warehouse;
    private Path home;

    @BeforeEach
    void writePipeline() throws IOException {
        warehouse = folder.resolve("warehouse");
        home = folder.resolve("home");
        Files.createDirectory(folder.resolve("input"));
        Files.writeString(folder.resolve("night.sql"), """
                CREATE TABLE bills AS
                SELECT next_number(getvariable('series'), i) AS no, getvariable('night') || i AS item FROM range(1, 3) t(i);
                CREATE UNIQUE INDEX billed_items ON bills (item);
                """);
    }

    @Test
    void noNumberRepeatsAtNewAddressesAfterLedgerAndLaterNightsAreLost() throws IOException {
        try (Outpost lost = Outpost.on(folder.resolve("lost"), warehouse)) {
            bill(lost, "monday", "INV").expect(0);
            FileUtils.copyDirectory(warehouse.toFile(), folder.resolve("backup").toFile());
            bill(lost, "tuesday", "INV").expect(0);
            bill(lost, "fees", "Tuesday's fees").expect(0);
            bill(lost, "monday", "INV").expect(0);
        }
        FileUtils.deleteDirectory(warehouse.toFile());
        Files.move(folder.resolve("backup"), warehouse);

        try (Outpost rebuilt = Outpost.on(folder.resolve("rebuilt"), warehouse)) {
            rebuilt.client().post("/v1/coordinators/catch-up", Map.of());
            assertThat(firstOf(bill(rebuilt, "monday", "INV"))).as("a repeat").isEqualTo(1);
            bill(rebuilt, "wednesday", "INV", "--dry-run").expect(0);
            bill(rebuilt, "tuesday", "INV").expect(2);

            List<String> advice = commandsIn(bill(rebuilt, "wednesday", "INV"), "reckon series advance");
            assertThat(advice).hasSize(2);
            paste(advice.getLast());
            paste(commandsIn(bill(rebuilt, "wednesday", "INV"), "reckon series advance")
                    .getFirst());
            assertThat(firstOf(bill(rebuilt, "wednesday", "INV"))).isEqualTo(5);
        }
    }

    @Test
    void aNightThatWaitsForTheRecoveryIsHeldToTheNotesOfAWarehouseWithoutItsIdentity() throws IOException {
        try (Outpost lost = Outpost.on(folder.resolve("lost"), warehouse)) {
            bill(lost, "monday", "INV").expect(0);
            FileUtils.copyDirectory(warehouse.toFile(), folder.resolve("backup").toFile());
            bill(lost, "tuesday", "INV").expect(0);
        }
        FileUtils.deleteDirectory(warehouse.toFile());
        Files.move(folder.resolve("backup"), warehouse);
        Files.delete(warehouse.resolve(".reckon/identity.json"));

        try (Outpost rebuilt = Outpost.on(folder.resolve("rebuilt"), warehouse)) {
            JsonNode before = rebuilt.client().get("/v1/series").orElseThrow();
            assertThat(before.propertyNames()).containsExactlyInAnyOrder("series", "outdated");
            rebuilt.client().post("/v1/coordinators/catch-up", Map.of("accept_loss", true));

            Map<String, String> late =
                    Map.of("key", "late", "sql", "CREATE TABLE t AS SELECT 1 AS i", "input", rebuilt.input.toString());
            assertThatThrownBy(() -> rebuilt.client().post("/v1/runs?compared_with=none", late))
                    .isInstanceOf(CompareAgainException.class);
            assertThat(rebuilt.client().get("/v1/runs/late")).isEmpty();
            assertThat(bill(rebuilt, "wednesday", "INV").expect(2).err()).contains("series advance INV 4");
        }
    }

    @Test
    void aNewClusterAtTheOldAddressStartsAtOneOnlyOnceTheNoteIsDeleted() throws IOException {
        try (Outpost cluster = Outpost.on(folder.resolve("cluster"), warehouse)) {
            bill(cluster, "monday", "INV").expect(0);
            cluster.coordinator.kill();
            cluster.workers().forEach(Node::kill);
            FileUtils.deleteDirectory(folder.resolve("cluster/nodes").toFile());
            Files.move(warehouse, folder.resolve("away"));
            Files.createDirectory(warehouse);
            for (Path mark : LiveFiles.under(cluster.credentials.folder()).toList()) {
                if (mark.toString().contains("/warehouse-")) {
                    Files.delete(mark);
                }
            }
            cluster.initialize();
            cluster.coordinator.start();
            cluster.workers().getFirst().start();

            Reckon.Result refused = bill(cluster, "tuesday", "INV");
            assertThat(refused.err()).contains("'INV' has not reached 2");
            paste(commandsIn(refused, "rm ").getFirst());
            assertThat(firstOf(bill(cluster, "tuesday", "INV"))).isEqualTo(1);
        }
    }

    @Test
    void aProjectThatARestoreHasLostIsKnownToTheNotesAndItsSeriesCanBeCalledSeparate() throws IOException {
        try (Outpost lost = Outpost.on(folder.resolve("lost"), warehouse)) {
            bill(lost, "monday", "INV").expect(0);
            FileUtils.copyDirectory(warehouse.toFile(), folder.resolve("backup").toFile());
            lost.call("project", "create", "acme").expect(0);
            lost.call("index", "start", "acme/billed_items").expect(0);
            bill(lost, "acme/monday", "FEES").expect(0);
        }
        FileUtils.deleteDirectory(warehouse.toFile());
        Files.move(folder.resolve("backup"), warehouse);

        try (Outpost rebuilt = Outpost.on(folder.resolve("rebuilt"), warehouse)) {
            rebuilt.client().post("/v1/coordinators/catch-up", Map.of());
            paste(commandsIn(bill(rebuilt, "acme/tuesday", "INV"), "reckon project create acme")
                    .getFirst());
            rebuilt.call("series", "advance", "acme/FEES", 2).expect(0);
            rebuilt.call("index", "start", "acme/billed_items").expect(0);
            rebuilt.call("series", "start", "acme/INV", 1).expect(0);

            assertThat(bill(rebuilt, "acme/tuesday", "INV").expect(2).err())
                    .contains("reckon series separate acme/INV");
            rebuilt.call("series", "separate", "acme/INF").expect(2);
            rebuilt.call("series", "separate", "acme/INV").expect(0);
            assertThat(Outpost.firstOf(
                            bill(rebuilt, "acme/tuesday", "INV").expect(0).json(), "acme/INV"))
                    .isEqualTo(2);
        }
    }

    @Test
    void aForgottenClusterBillsNothingAndAClientWithoutAHomeStillDoes() throws IOException {
        Path own = home.resolve("reckon/cluster");
        try (Outpost cluster = Outpost.on(folder.resolve("cluster"), warehouse)) {
            bill(cluster, "monday", "INV").expect(0);
            for (String key : List.of("monday", "tuesday")) {
                assertThat(run(List.of(), key, "INV").expect(2).err()).contains(cluster.address, "--cluster");
            }
            try {
                Reckon.call("cluster", "start", "--dir", own).expect(0);
                run(List.of("--cluster", own), "toy", "INV").expect(0);
                assertThat(firstOf(run(List.of(), "another-toy", "INV"))).isEqualTo(3);
                run(List.of(), "monday", "INV").expect(2);
            } finally {
                new LocalCluster(own).stop();
            }

            home = Files.createFile(folder.resolve("no-folder"));
            Reckon.Result unnoted = bill(cluster, "tuesday", "INV");
            assertThat(firstOf(unnoted)).isEqualTo(3);
            assertThat(unnoted.err()).contains("XDG_DATA_HOME");
        }
    }

    private Reckon.Result bill(Outpost cluster, String key, String series, Object... more) {
        return run(
                Stream.concat(
                                Stream.of("--cluster", cluster.address, "--credentials", cluster.credentials.folder()),
                                Stream.of(more))
                        .toList(),
                key,
                series);
    }

    private Reckon.Result run(List<?> options, String key, String series) {
        Stream<Object> words = Stream.of(
                "run",
                folder.resolve("night.sql"),
                "--input",
                folder.resolve("input"),
                "--key",
                key,
                "--set",
                "night=" + key,
                "--set",
                "series=" + series,
                "--json");
        return Reckon.call(
                Map.of(Reckon.DATA_HOME, home.toString()),
                Stream.concat(words, options.stream()).toArray());
    }

    private static long firstOf(Reckon.Result run) {
        return Outpost.firstOf(run.expect(0).json(), "INV");
    }

    private static List<String> commandsIn(Reckon.Result refused, String start) {
        return refused.expect(2)
                .err()
                .lines()
                .map(String::strip)
                .filter(line -> line.startsWith(start))
                .toList();
    }

    private static void paste(String command) {
        ProcessBuilder shell = Installation.reckon(List.of(), List.of()).command("bash", "-c", command);
        shell.environment().put("PATH", Installation.home().resolve("bin") + ":" + System.getenv("PATH"));
        Reckon.call(shell).expect(0);
    }
}
