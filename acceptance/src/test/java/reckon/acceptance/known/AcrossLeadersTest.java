package reckon.acceptance.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.acceptance.cluster.RunningCluster;
import reckon.client.Client;
import reckon.ledger.Command;
import reckon.ledger.LedgerState;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.local.LocalCluster;

/** What a later leader cannot know of an earlier one's term. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("AcrossLeadersTest")
class AcrossLeadersTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String ENDLESS = "CREATE TABLE t AS SELECT max(hash(range)) FROM range(1000000000000000)";

    @Test
    void attemptsAreALowerBound(@TempDir Path folder) throws IOException {
        try (RunningCluster cluster =
                new RunningCluster(folder, "--workers", 1, "--worker-memory", "600m", "--slots", 1)) {
            String input = Files.createDirectories(cluster.input()).toString();
            clientOf(cluster).post("/v1/runs", Map.of("key", "night", "sql", ENDLESS, "input", input));
            int before = attemptsOnceBegun(cluster);
            cluster.close();
            cluster.start();
            int after = attemptsOnceBegun(cluster);
            assertThat(after).isBetween(before, 2 * before);
        }
    }

    /** The entry is one that its leader proposed in time, just as it lost its majority. */
    @Test
    void noCommitCountsAfterItsDeadline() {
        LedgerState ledger = new LedgerState();
        ledger.apply(0, 1, new Command.Identify("id"));
        long longAgo = 1;
        Reply admitted = ledger.apply(1, 1, new Command.Admit("night", "a", false, 0, longAgo, new byte[0]));
        String id = ((Reply.Admitted) admitted).run().id();
        ledger.apply(2, 1, new Command.Publish(id, 1, 0, new TreeMap<>(), new TreeMap<>(), List.of(), "{}"));
        Run.State state = ledger.view().run("night").orElseThrow().state();
        assertThat(state).isIn(Run.State.COMMITTED, Run.State.FAILED);
        ExpectedToFail.because(
                "a proposal cannot be recalled", () -> assertThat(state).isEqualTo(Run.State.FAILED));
    }

    private static Client clientOf(RunningCluster cluster) throws IOException {
        return new LocalCluster(cluster.dir()).client(PATIENCE);
    }

    private static int attemptsOnceBegun(RunningCluster cluster) throws IOException {
        Client client = clientOf(cluster);
        long giveUp = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            int attempts =
                    client.get("/v1/runs/night").orElseThrow().path("attempts").asInt(0);
            if (attempts > 0) {
                return attempts;
            }
            assertThat(System.nanoTime() - giveUp).as("the wait for an attempt").isNegative();
            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
        }
    }
}
