package reckon.acceptance.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.acceptance.cluster.RunningCluster;

/** Ledger and warehouse are both older than they were. */
@Execution(ExecutionMode.CONCURRENT)
class OlderBackupTest {
    private static final String INVOICES = """
            CREATE TABLE invoices AS SELECT next_number('INV', row_number() OVER (ORDER BY id)) AS no
            FROM read_parquet('orders.parquet') WHERE getvariable('day') <> ''""";

    @TempDir
    Path folder;

    private static List<String> bill(RunningCluster cluster, int day) throws IOException {
        cluster.writeInput("orders.parquet", "SELECT 100 * " + day + " + range AS id FROM range(3)");
        return RunningCluster.table(
                cluster.run(
                                "night-" + day,
                                INVOICES,
                                "--set",
                                "day=2027-01-0" + day,
                                "--again",
                                "--last-seen",
                                "INV=" + 3 * (day - 1))
                        .expect(0)
                        .json(),
                "invoices");
    }

    /** Only the caller knows of the nights since. */
    @Test
    void numbersThatWereSentOutSinceTheBackupAreNotDrawnAgain() throws IOException {
        Path backup = folder.resolve("backup");
        Path live;
        try (var cluster = new RunningCluster(folder, "--workers", 1)) {
            live = cluster.dir();
            assertThat(bill(cluster, 1)).containsExactly("1", "2", "3");
        }
        FileUtils.copyDirectory(live.toFile(), backup.toFile());
        List<String> sentOut;
        try (var cluster = new RunningCluster(folder)) {
            sentOut = bill(cluster, 2);
        }
        FileUtils.deleteDirectory(live.toFile());
        FileUtils.moveDirectory(backup.toFile(), live.toFile());

        try (var cluster = new RunningCluster(folder)) {
            assertThat(cluster.run(
                                    "night-3",
                                    INVOICES,
                                    "--set",
                                    "day=2027-01-03",
                                    "--last-seen",
                                    "INV=" + sentOut.getLast())
                            .expect(2)
                            .err())
                    .contains("reckon series advance INV 6");
            assertThat(cluster.call("series", "advance", "INV", 2).expect(2).err())
                    .contains("never moves back");
            cluster.call("series", "advance", "INV", 6).expect(0);
            assertThat(bill(cluster, 3)).containsExactly("7", "8", "9");
        }
    }
}
