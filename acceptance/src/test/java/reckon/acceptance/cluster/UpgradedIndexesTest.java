package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.table;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Lists;

/** Goes on with local clusters that have an index, a skip and namespaces. make-indexed.sh, beside the archives, made them. */
@Execution(ExecutionMode.CONCURRENT)
class UpgradedIndexesTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"0.13.0", "0.14.0"})
    void keysClaimsSkipsAndNamespacesGoOn(String release) throws IOException {
        try (var _ = UpgradeTest.unpack("indexed-" + release, folder);
                RunningCluster cluster = new RunningCluster(folder)) {
            assertThat(table(run(cluster, "night", 1, "night-1").expect(0).json(), "invoices"))
                    .containsExactly("1,10", "2,11", "3,12");
            assertThat(run(cluster, "night", 2, "again-2").expect(2).err()).contains("(20) by 'night-2'");
            assertThat(run(cluster, "fees", 1, "fees-1").expect(0).json().path("unprotected"))
                    .hasToString("[\"ids\"]");

            assertThat(table(run(cluster, "night", 3, "night-3").expect(0).json(), "invoices"))
                    .containsExactly("7,30", "8,31", "9,32");
            assertThat(cluster.call("namespace", "list").expect(0).json().path("namespaces"))
                    .extracting(shown -> "%s %s %s"
                            .formatted(
                                    shown.path("name").asString(),
                                    shown.path("pattern").asString(),
                                    shown.path("runs")))
                    .containsExactly("billing night-* 3");
        }
    }

    /** make-carried.sh made it: four nights of 100, of which the second was then corrected to 10. */
    @Test
    void oldNightsGoStaleOnlyByANewCorrection() throws IOException {
        try (var _ = UpgradeTest.unpack("carried-0.15.0", folder);
                RunningCluster cluster = new RunningCluster(folder)) {
            assertThat(cluster.status().findValues("stale")).isEmpty();
            assertThat(table(
                            carry(cluster, 2, "night-2-c", "--replaces", "night-2-b")
                                    .expect(0)
                                    .json(),
                            "balance"))
                    .containsExactly("2,150");
            assertThat(carry(cluster, 5, "night-5").expect(2).err())
                    .containsSubsequence("--replaces 'night-3'", "--replaces 'night-4'");
            carry(cluster, 3, "night-3-b", "--replaces", "night-3").expect(0);
            carry(cluster, 4, "night-4-b", "--replaces", "night-4").expect(0);
            assertThat(table(carry(cluster, 5, "night-5").expect(0).json(), "balance"))
                    .containsExactly("5,300");
        }
    }

    private Reckon.Result carry(RunningCluster cluster, int night, String key, Object... options) {
        List<Object> words = List.of(
                "run",
                folder.resolve("night.sql"),
                "--input",
                cluster.input(),
                "--key",
                key,
                "--set",
                "n=" + night,
                "--set",
                "amount=50");
        return cluster.call(Lists.join(words, List.of(options)).toArray());
    }

    private Reckon.Result run(RunningCluster cluster, String pipeline, int day, String key) {
        Path input = cluster.input().resolve(Integer.toString(day));
        return cluster.call("run", folder.resolve(pipeline + ".sql"), "--input", input, "--key", key);
    }
}
