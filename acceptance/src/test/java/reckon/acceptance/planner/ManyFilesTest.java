package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;

@Timeout(900)
class ManyFilesTest {
    @Test
    void aRequestWhoseFoldersTogetherExceedTheLeadersRoomIsRefusedByName(@TempDir Path folder) throws IOException {
        var smallHeap = Map.of("RECKON_JAVA_OPTIONS", "-Xmx300m -Dreckon.electionTimeoutMillis=2000");
        try (RunningCluster cluster =
                new RunningCluster(folder, "--workers", 1, "--slots", 1, "--worker-memory", "600m")) {
            Reckon.call("cluster", "stop", "--dir", cluster.dir()).expect(0);
            Reckon.call(smallHeap, "cluster", "start", "--dir", cluster.dir()).expect(0);
            cluster.writeInput("day=0/a.parquet", "SELECT 1 AS id");
            for (int day = 1; day <= 8; day++) {
                cluster.writeInput("day=" + day + "/a.parquet", "SELECT 1 AS id");
                Path first = cluster.input().resolve("day=" + day + "/a.parquet");
                for (int file = 0; file < 10_000; file++) {
                    Files.createLink(first.resolveSibling(file + ".parquet"), first);
                }
            }
            String sql = "CREATE TABLE t AS SELECT count(*) FROM read_parquet('day=*/*.parquet') WHERE day ";

            assertThat(cluster.run("week", sql + "> 0").json().path("error").asString())
                    .contains("More than 7", "all that the coordinator has room for");
            assertThat(cluster.run("copies", sql + "BETWEEN 1 AND 5")
                            .json()
                            .path("error")
                            .asString())
                    .contains("would count twice");
            assertThat(RunningCluster.table(
                            cluster.run("day", sql + "= 0").expect(0).json(), "t"))
                    .containsExactly("1");
        }
    }
}
