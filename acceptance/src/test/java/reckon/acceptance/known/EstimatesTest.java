package reckon.acceptance.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.planner.InProcess;
import reckon.plan.Edge;

class EstimatesTest {
    /** A sample reads the start of each file, and the filter drops just that. */
    @Test
    void filesInTimeOrderDoNotHideMostOfTheirRows(@TempDir Path folder) {
        try (InProcess engine = new InProcess(folder)) {
            engine.write("events", 8, "SELECT i, i % 100000 AS second FROM range(800000) t(i) ORDER BY i");
            InProcess.Run run = engine.check(
                    "CREATE TABLE t AS SELECT i, count(*) AS n FROM 'events/*.parquet' WHERE second > 5000 GROUP BY i;",
                    InProcess.OPTIONS);
            long expectedRows =
                    run.planned().plan().edges().stream().mapToLong(Edge::rows).sum();

            assertThat(run.rowsSent()).isGreaterThan(300_000);
            ExpectedToFail.because(
                    "nearly all rows are taken for a few",
                    () -> assertThat(expectedRows).isGreaterThan(run.rowsSent() / 100));
        }
    }
}
