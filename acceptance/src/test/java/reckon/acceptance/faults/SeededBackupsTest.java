package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.Reckon;
import reckon.s3.LocalS3;

/** The ledger and the warehouse are lost. The operator follows the runbook with a backup that ran during the last nights. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("SeededBackupsTest")
class SeededBackupsTest {
    private static final int SEEDS = Integer.getInteger("seeds", 4);
    private static final List<String> NIGHTS = List.of("monday", "tuesday", "wednesday");
    private static final int LAST_SEEN = 6;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void billingGoesOnWithNoRepeatedNumberAndNoSecondBill(boolean onS3) throws IOException {
        Backups backups = onS3 ? Backups.of(LocalS3.shared()) : Backups.of(folder.resolve("shared"));
        Files.createDirectories(folder.resolve("shared/warehouse"));
        List<String> wrapper = onS3 ? LocalS3.shared().wrapper() : List.of();
        try (Outpost cluster = new Outpost(folder, backups.warehouse(), wrapper, Map.of())) {
            Node worker = cluster.startWorker("w0", wrapper, Map.of());
            for (String night : NIGHTS) {
                cluster.bill(night, "INV");
                backups.noteNight();
            }
            for (int seed = 0; seed < SEEDS; seed++) {
                cluster.coordinator.kill();
                worker.kill();
                FileUtils.deleteDirectory(folder.resolve("nodes/c1").toFile());
                List<String> lacking = backups.restoreOne(new Random(seed));
                cluster.coordinator.start();
                worker.start();
                try {
                    recoverAndBill(cluster);
                } catch (AssertionError e) {
                    throw new AssertionError("seed " + seed + ", whose backup lacks " + lacking, e);
                }
            }
        }
    }

    private void recoverAndBill(Outpost cluster) throws IOException {
        Wait.until(
                "the coordinator has read its folder",
                () -> cluster.call("status").out().contains("recover"));
        Reckon.Result recovery = cluster.call("coordinator", "recover");
        if (recovery.exitCode() != 0) {
            assertThat(recovery.err()).contains("--accept-loss");
            cluster.call("coordinator", "recover", "--accept-loss").expect(0);
        }
        for (String night : NIGHTS) {
            Wait.until(night + " has its entry", () -> !stateOf(cluster, night).equals("running"));
            if (stateOf(cluster, night).equals("committed")) {
                cluster.awaitRun(night, "waiting_for", "reckon void " + night);
                cluster.call("void", night).expect(0);
            }
        }
        if (cluster.status().path("series").path("INV").asLong() < LAST_SEEN) {
            assertThat(bill(cluster, "thursday", "thursday").expect(2).err())
                    .contains("series advance INV " + LAST_SEEN);
            cluster.call("series", "advance", "INV", LAST_SEEN).expect(0);
        }

        cluster.call("output", "monday").expect(0);
        List<String> standing = NIGHTS.stream()
                .filter(night -> stateOf(cluster, night).matches("published|missing"))
                .toList();
        for (String night : standing) {
            assertThat(bill(cluster, night + "-again", night).exitCode())
                    .as(night)
                    .isIn(1, 2);
        }

        Reckon.Result next = bill(cluster, "thursday", "thursday");
        for (int tries = 1; tries < standing.size() && next.exitCode() != 0; tries++) {
            String advice = next.err();
            String night = standing.stream()
                    .skip(1)
                    .filter(key -> advice.contains("index forget billed_items --run " + key))
                    .findFirst()
                    .orElseThrow(() -> new AssertionError(advice));
            cluster.call("index", "forget", "billed_items", "--run", night).expect(0);
            next = bill(cluster, "thursday", "thursday");
        }
        assertThat(Outpost.firstOf(next.expect(0).json(), "INV")).isEqualTo(LAST_SEEN + 1);
    }

    private static String stateOf(Outpost cluster, String key) {
        return cluster.client()
                .get("/v1/runs/" + key)
                .map(run -> run.path("state").asString())
                .orElse("");
    }

    private Reckon.Result bill(Outpost cluster, String key, String rowsOf) throws IOException {
        Path rows = Files.writeString(cluster.input.resolve(key + ".csv"), "item\n%1$s-a\n%1$s-b\n".formatted(rowsOf));
        Files.setLastModifiedTime(rows, FileTime.fromMillis(0));
        return cluster.call(
                "run",
                Files.writeString(folder.resolve("bill.sql"), Outpost.BILL),
                "--input",
                cluster.input,
                "--key",
                key,
                "--set=series=INV",
                "--set=file=" + key + ".csv",
                "--last-seen=INV=" + LAST_SEEN,
                "--json");
    }
}
