package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.sql.Sql;
import tools.jackson.databind.JsonNode;

/** Runs the SQL and the commands of docs/week.md as they stand. It only plays the depots, and checks the bills. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("WeekTest")
class WeekTest {
    private final Queue<String> blocks = new ArrayDeque<>();

    @TempDir
    Path folder;

    @Test
    void everyShipmentIsBilledOnce() throws IOException {
        for (String sql : Manual.blocks("docs/week.md", "sql")) {
            Files.writeString(folder.resolve(sql.substring("-- ".length(), sql.indexOf('\n'))), sql);
        }
        blocks.addAll(Manual.blocks("docs/week.md", "sh"));
        try (RunningCluster cluster = new RunningCluster(folder, "--workers", 2, "--worker-memory", "600m")) {
            lateEvents(cluster);
            aLateDepot(cluster);
            aWrongNight(cluster);
            aWrongNightOfTwoKeys(cluster);

            runNextBlock(cluster);
            assertThat(table(cluster, "month-2027-01", "statements")).containsExactly("ann,3,101.00", "bob,3,181.00");

            retention(cluster);
            assertThat(blocks).isEmpty();
            assertThat(cluster.status().path("series")).hasToString("{\"CRN\":4,\"INV\":11}");
        }
    }

    private void lateEvents(RunningCluster cluster) throws IOException {
        upload("2027-01-04/north.csv", "1,ann,2027-01-04,10.00");
        upload("2027-01-04/south.csv", "2,bob,2027-01-04,20.00");
        upload("2027-01-05/north.csv", "1,ann,2027-01-04,10.00", "3,ann,2027-01-04,30.00");
        upload("2027-01-05/south.csv", "4,bob,2027-01-05,40.00", "4,bob,2027-01-05,40.00");
        runNextBlock(cluster);
        assertThat(table(cluster, "night-2027-01-04", "invoices")).containsExactly("1,ann,10.00", "2,bob,20.00");
        assertThat(table(cluster, "night-2027-01-05", "invoices")).containsExactly("3,ann,30.00", "4,bob,40.00");
    }

    private void aLateDepot(RunningCluster cluster) throws IOException {
        upload("2027-01-06/north.csv", "3,ann,2027-01-04,30.00", "05,ann,2027-01-06,60.00");
        runNextBlock(cluster);
        JsonNode prepared = cluster.status().path("prepared").path(0);
        assertThat(prepared.path("files").asInt()).isOne();
        assertThat(prepared.path("problems")).isEmpty();
        runNextBlock(cluster);
        upload("2027-01-06/south.csv", "6,bob,2027-01-06,70.00");
        runNextBlock(cluster);
        assertThat(table(cluster, "night-2027-01-06", "invoices")).containsExactly("5,ann,60.00");
        assertThat(table(cluster, "night-2027-01-06-late", "invoices")).containsExactly("6,bob,70.00");
    }

    private void aWrongNight(RunningCluster cluster) throws IOException {
        upload("2027-01-05/north.csv", "1,ann,2027-01-04,10.00");
        upload("2027-01-05/south.csv", "4,bob,2027-01-05,90.00", "4,bob,2027-01-05,90.00");
        runNextBlock(cluster);
        assertThat(table(cluster, "night-2027-01-05", "invoices")).containsExactly("3,ann,30.00", "4,bob,40.00");
        assertThat(table(cluster, "night-2027-01-05-b", "invoices")).containsExactly("7,bob,90.00");
        assertThat(table(cluster, "credit-2027-01-05", "credit_notes"))
                .containsExactly("1,3,ann,-30.00", "2,4,bob,-40.00");
        runNextBlock(cluster);
        assertThat(table(cluster, "night-2027-01-06-b", "invoices")).containsExactly("8,ann,30.00");
    }

    private void aWrongNightOfTwoKeys(RunningCluster cluster) throws IOException {
        upload("2027-01-06/north.csv", "3,ann,2027-01-04,30.00", "5,ann,2027-01-06,61.00");
        upload("2027-01-06/south.csv", "6,bob,2027-01-06,71.00");
        runNextBlock(cluster);
        assertThat(table(cluster, "night-2027-01-06-c", "differing"))
                .containsExactly("6,71.00,70.00,night-2027-01-06-late");
        assertThat(table(cluster, "night-2027-01-06-late-b", "invoices")).containsExactly("10,bob,71.00");
        assertThat(table(cluster, "night-2027-01-06-late-b", "differing")).isEmpty();
    }

    private void retention(RunningCluster cluster) throws IOException {
        upload("2027-03-08/north.csv", "1,ann,2027-01-04,10.00");
        upload("2027-03-08/south.csv", "7,bob,2027-03-08,80.00");
        runNextBlock(cluster);
        assertThat(cluster.warehouse().resolve("night-2027-01-04/invoices")).doesNotExist();
        assertThat(table(cluster, "night-2027-03-08", "invoices")).containsExactly("11,bob,80.00");
        assertThat(table(cluster, "night-2027-03-08", "billed")).containsExactly("7,bob,2027-03-08,80.00");
    }

    private void runNextBlock(RunningCluster cluster) {
        Manual.run(blocks.remove(), command -> Manual.shell(command, folder, cluster));
    }

    private void upload(String path, String... rows) throws IOException {
        Path file = folder.resolve("drop").resolve(path);
        Files.createDirectories(file.getParent());
        Files.writeString(file, "shipment,customer,shipped,amount\n" + String.join("\n", rows) + "\n");
        // A run would wait to see whether a file that was just written still grows.
        Files.setLastModifiedTime(file, FileTime.from(Instant.now().minusSeconds(3600)));
    }

    private static List<String> table(RunningCluster cluster, String key, String table) {
        return RunningCluster.rows("FROM read_parquet(%s) ORDER BY ALL"
                .formatted(Sql.literal(cluster.warehouse() + "/" + key + "/" + table + "/*.parquet")));
    }
}
