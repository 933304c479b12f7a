package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.faults.OwnDisks;
import reckon.acceptance.known.ExpectedToFail;
import reckon.local.Layout;
import reckon.local.LocalCluster;
import reckon.testing.Tool;
import tools.jackson.databind.JsonNode;

/** Two workers have a copy of one file each, and the copies differ only in the middle. */
@Execution(ExecutionMode.CONCURRENT)
class DifferingCopiesTest {
    private static final Layout.Size SIZE = new Layout.Size(2, 1, "400m");
    private static final String TOTAL =
            "CREATE TABLE total AS SELECT list(amount ORDER BY amount) FROM read_parquet('a.parquet') WHERE amount LIKE '5%.%';";
    private static final Object[] ON_WORKERS = {"input_on_workers", true, "expect", List.of(Map.of("path", "a.parquet"))
    };

    @TempDir
    Path folder;

    @Test
    void aResultRestsOnOneVersionAndItsKeyKnowsWhich() throws IOException {
        Tool.MOUNTS.require();
        LocalCluster cluster = new LocalCluster(folder.resolve("cluster"));
        Office office = new Office(cluster, folder);
        Path file = office.write(
                "a.parquet",
                "SELECT CASE i WHEN 50000 THEN '51.11' WHEN 1950000 THEN '52.11' ELSE i % 9 || '-' || i END AS amount FROM range(2000000) t(i)",
                "COMPRESSION uncompressed");
        OwnDisks disks = new OwnDisks(folder, office.input, List.of(0, 1));
        try {
            LocalCluster.start(cluster.folder(), SIZE, disks.enter(0));
            kill(cluster, 1);
            LocalCluster.start(cluster.folder(), SIZE, disks.enter(1));
            assertThat(total(office.publish("equal", TOTAL, ON_WORKERS))).isEqualTo("[51.11, 52.11]");

            Path other = disks.diskOf(1).resolve(file.getFileName());
            RepeatedKeyTest.replace(other, "51.11", "51.99");
            RepeatedKeyTest.replace(other, "52.11", "52.99");
            aRunThatMeetsBothFails(office);

            office.publish("equal", TOTAL, ON_WORKERS);
            kill(cluster, 0);
            assertThat(total(office.publish("other", TOTAL, ON_WORKERS))).isEqualTo("[51.99, 52.99]");
            assertThat(office.refusal("equal", TOTAL, ON_WORKERS)).contains("a.parquet has changed");

            RepeatedKeyTest.replace(disks.diskOf(0).resolve(file.getFileName()), "51.11", "51.55");
            JsonNode stale = office.submit("stale", TOTAL, ON_WORKERS);
            ExpectedToFail.because(
                    "the only corrected copy is on a machine that is down",
                    () -> assertThat(stale.path("state").asString()).isNotEqualTo("published"));
        } finally {
            cluster.stop();
        }
    }

    /** The scheduler may give every part of the file to one worker, and then another run is tried. */
    private static void aRunThatMeetsBothFails(Office office) {
        for (int run = 0; run < 10; run++) {
            JsonNode both = office.submit("both" + run, TOTAL, ON_WORKERS);
            if (both.has("error")) {
                assertThat(both.path("error").asString()).contains("The copies of a.parquet differ");
                return;
            }
            assertThat(total(both)).isIn("[51.11, 52.11]", "[51.99, 52.99]");
        }
        fail("no run met both copies");
    }

    static void kill(LocalCluster cluster, int worker) {
        ProcessHandle process = cluster.workers().get(worker).process().orElseThrow();
        process.destroyForcibly();
        process.onExit().join();
    }

    private static String total(JsonNode run) {
        return RunningCluster.table(run, "total").getFirst();
    }
}
