package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.known.ExpectedToFail;

/** What a warehouse costs that has lost a published night. */
@Execution(ExecutionMode.CONCURRENT)
class LostWarehouseTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void aStoreThatForgetsWritesCostsNoRunAndLeavesNoGap() throws IOException {
        try (Outpost cluster = Outpost.on(folder, folder.resolve("warehouse"))) {
            billTwoNightsAndLoseTheSecond(cluster);
            cluster.workers().getFirst().start();
            cluster.coordinator.start();
            cluster.client().post("/v1/coordinators/catch-up", Map.of("accept_loss", true));
            cluster.call("index", "forget", "billed_items", "--run", "tuesday").expect(0);
            int exitCode = cluster.call("output", "tuesday").exitCode();
            long first = cluster.bill("wednesday", "INV");

            assertThat(first).isGreaterThan(4);
            ExpectedToFail.because(
                    "the store had the only copy", () -> assertThat(exitCode).isZero());
            var numbers = RunningCluster.rows("SELECT no FROM '" + folder + "/warehouse/*/bills/*.parquet' ORDER BY 1");
            assertThat(numbers).doesNotHaveDuplicates();
            ExpectedToFail.because(
                    "numbers that may have been seen cannot return",
                    () -> assertThat(numbers).contains("3"));
        }
    }

    /** Leaves the nodes down. */
    private void billTwoNightsAndLoseTheSecond(Outpost cluster) throws IOException {
        Path warehouse = folder.resolve("warehouse");
        cluster.bill("monday", "INV");
        FileUtils.copyDirectory(warehouse.toFile(), folder.resolve("backup").toFile());
        cluster.bill("tuesday", "INV");
        cluster.coordinator.kill();
        cluster.workers().forEach(Node::kill);
        FileUtils.deleteDirectory(warehouse.toFile());
        Files.move(folder.resolve("backup"), warehouse);
    }
}
