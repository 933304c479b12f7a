package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two machines of two workers, in a grid: each worker relays half of what its sibling sends to the other machine. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("GridFaultsTest")
class GridFaultsTest extends SharedTrial {
    @Override
    Setup setup() {
        return new Setup(List.of(1, 1, 2, 2), "grid", false, Setup.Store.FOLDER, 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"stream", "keep"})
    void aRelayIsDestroyed(String edges) {
        assertRepeatsWorkOfDestroyedWorker(
                Job.of("relay-" + edges, Pipeline.SETTLEMENT).planned("auto", edges), 0.3);
    }

    @Test
    void aRelayIsPausedUntilAfterPublication() {
        var _ = assertRepeatsWorkOfLostWorker(
                Job.of("paused", Pipeline.SETTLEMENT),
                0.3,
                victim -> assertThat(victim.isPaused()).isTrue());
    }

    @Test
    void oneRowCannotReachTheOther() {
        assumeCuts();
        faults.cutOneWay(List.of(cluster.workers.get(0)), List.of(cluster.workers.get(2)));
        var _ = trial.submit(Job.of("rows", Pipeline.BILLING)).published();
        assertThat(faults.heal()).as("dropped packets").isPositive();
    }
}
