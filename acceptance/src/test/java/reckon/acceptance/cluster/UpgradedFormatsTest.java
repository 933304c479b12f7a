package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.table;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Bills on with a local cluster of each format of the ledger since it has indexes. make-format.sh, beside the archives,
 * made them: two nights of three ids, of which the second was replaced. {@link UpgradedExamplesTest} has the formats 1 to 3.
 */
@Execution(ExecutionMode.CONCURRENT)
class UpgradedFormatsTest {
    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6, 7, 8, 9, 10})
    void noNightIsBilledAgainAndTheNextHasTheNextNumber(int format, @TempDir Path folder) throws IOException {
        try (var _ = UpgradeTest.unpack("format-" + format, folder);
                RunningCluster cluster = new RunningCluster(folder)) {
            assertThat(table(night(cluster, 1, "night-1").expect(0).json(), "invoices"))
                    .containsExactly("1,10", "2,11", "3,12");
            assertThat(night(cluster, 1, "again-1").expect(2).err()).contains("(10) by 'night-1'");
            assertThat(night(cluster, 2, "again-2").expect(2).err()).contains("(20) by 'night-2-b'");
            night(cluster, 3, "night-3").expect(0);

            Reckon.Result all =
                    cluster.run("all", "CREATE TABLE standing AS SELECT no, id FROM 'published/*/invoices/*.parquet'");
            assertThat(table(all.expect(0).json(), "standing"))
                    .containsExactly("1,10", "2,11", "3,12", "7,20", "8,21", "9,22", "10,30", "11,31", "12,32");
        }
    }

    private static Reckon.Result night(RunningCluster cluster, int day, String key) {
        Path input = cluster.input().resolve(Integer.toString(day));
        return cluster.call("run", cluster.input().resolveSibling("night.sql"), "--input", input, "--key", key);
    }
}
