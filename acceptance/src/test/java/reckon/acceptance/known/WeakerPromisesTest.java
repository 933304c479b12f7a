package reckon.acceptance.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.cluster.RunningCluster;
import reckon.local.LocalCluster;

/** What held before there were priorities, and before a run showed all of its failed checks. */
@Timeout(600)
class WeakerPromisesTest {
    private static final String ENDLESS = "SELECT max(hash(range)) AS h FROM range(1000000000000000)";

    private static RunningCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = new RunningCluster(folder, "--workers", 1, "--slots", 2, "--worker-memory", "600m");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void runsDrawTheirNumbersInTheOrderOfAdmission() throws IOException {
        String early = "CREATE TABLE t AS SELECT next_number('INV', 1) AS no, h FROM (" + ENDLESS + ")";
        new LocalCluster(cluster.dir())
                .client(Duration.ofMinutes(2))
                .post(
                        "/v1/runs",
                        Map.of(
                                "key",
                                "early",
                                "sql",
                                early,
                                "input",
                                cluster.input().toString()));
        String urgent = cluster.run(
                        "urgent",
                        "CREATE TABLE u AS SELECT next_number('INV', 1) AS no",
                        "--priority",
                        "high",
                        "--deadline",
                        "3m")
                .json()
                .path("state")
                .asString();
        cluster.call("cancel", "early").expect(0);

        ExpectedToFail.because(
                "a higher priority takes the turn", () -> assertThat(urgent).isNotEqualTo("published"));
    }

    @Test
    void aCheckThatFindsARowFailsItsRunAtOnce() {
        Instant deadline = Instant.now().plusSeconds(7);
        String sql = "CREATE TABLE t AS SELECT 1 AS id; FROM t; FROM (" + ENDLESS + ") WHERE h = 0;";
        cluster.run("checked", sql, "--deadline", "8s").expect(1);
        Instant end = Instant.now();

        ExpectedToFail.because(
                "it waits for the other check", () -> assertThat(end).isBefore(deadline));
    }
}
