package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class LongCutTest {
    /** TCP, doubling its pauses from 0.2 s, sends again after about 52 s and then not before 104 s. */
    private static final int CUT_MILLIS = 58_000;

    @Test
    void aClusterWorksAgainSoonAfterALongCut() throws IOException {
        SharedTrial.assumeCuts();
        try (Trial trial = new Trial("long-cut")) {
            trial.start(1, 2);
            var _ = trial.submit(Job.of("before", Pipeline.RECEIPTS)).published();
            trial.faults.cutOneWay(trial.cluster.nodes(), trial.cluster.nodes());
            healLate(trial, () -> {});
        }
    }

    @Test
    void aFollowerCountsAgainSoonAfterALongCut() throws IOException {
        SharedTrial.assumeCuts();
        try (Trial trial = new Trial("long-cut-follower")) {
            trial.start(1, 2);
            List<Node> followers = trial.cluster.followersOf(trial.cluster.leader());
            trial.faults.isolate(List.of(followers.getFirst()));
            var _ = trial.submit(Job.of("without-it", Pipeline.RECEIPTS)).published();
            healLate(trial, () -> trial.faults.kill(List.of(followers.getLast())));
        }
    }

    private static void healLate(Trial trial, Runnable afterHealing) {
        Wait.millis(CUT_MILLIS);
        assertThat(trial.faults.heal()).as("dropped packets").isPositive();
        afterHealing.run();
        long healedAt = System.nanoTime();
        trial.cluster.awaitReady();
        Duration recovery = Duration.ofNanos(System.nanoTime() - healedAt);
        System.out.println("Ready " + recovery.toMillis() + " ms after the cut");
        assertThat(recovery).as("less than a run waits for workers").isLessThan(Duration.ofSeconds(30));
        var _ = trial.submit(Job.of("after", Pipeline.RECEIPTS)).published();
        trial.check();
    }
}
