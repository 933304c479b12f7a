package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan of 200 s lies behind a tiny checkpoint, and every worker is lost during the last stage. */
class RestoresTest {
    private static Scenario lost(int workers, Consumer<Scenario> trouble) {
        var plan = new PlanBuilder();
        int sums = plan.stage(1, 0.2, plan.hash(plan.scan(40, 5, 40, 0), 1, 4_000_000_000L));
        plan.writes(plan.stage(1, 20, plan.hash(sums, 1, 1_000)));
        var night = new Scenario(ClusterModel.of(workers, 1, 1).withTasks(1, 0, 0), plan.build(), 1);
        night.simulation.storesWork = true;
        return night.whenFinished(
                        sums,
                        1,
                        (_, _) -> night.at(10, _ -> {
                            night.share(1).forEach(machine -> night.faults.destroy(machine, 1));
                            trouble.accept(night);
                        }))
                .run();
    }

    private static void stallOnce(Scenario night, double seconds) {
        var hasStalled = new AtomicBoolean();
        night.simulation.shelf.latencySeconds = () -> 0.03 + (hasStalled.getAndSet(true) ? 0 : seconds);
    }

    private static void failFor(Scenario night, double seconds) {
        double backSeconds = night.simulation.events.seconds() + seconds;
        night.simulation.shelf.fails = () -> night.simulation.events.seconds() < backSeconds;
    }

    private static void assertScannedOnce(Scenario night) {
        assertThat(night.run.isPublished()).isTrue();
        assertThat(night.simulation.workedSeconds).isBetween(200.0, 250.0);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 9, 40})
    void aStallOfTheStoreDoesNotCostTheCheckpoint(double seconds) {
        assertScannedOnce(lost(1, night -> {
            double backSeconds = night.simulation.events.seconds() + seconds;
            night.simulation.shelf.latencySeconds =
                    () -> 0.03 + Math.max(0, backSeconds - night.simulation.events.seconds());
        }));
    }

    @ParameterizedTest
    @ValueSource(doubles = {4, 30})
    void norDoItsErrors(double seconds) {
        assertScannedOnce(lost(4, night -> failFor(night, seconds)));
    }

    @Test
    void anIdleWorkerRepeatsARestoreThatHangs() {
        Scenario stalled = lost(4, night -> stallOnce(night, 1_000));

        assertScannedOnce(stalled);
        assertThat(stalled.seconds()).isLessThan(lost(4, _ -> {}).seconds() + 5);
    }

    @Test
    void whatIsGoneIsComputedAtOnceAndAStoreThatStaysAwayIsAwaitedForAMinute() {
        Scenario gone = lost(4, night -> night.simulation.shelf.delete(() -> true));
        Scenario away = lost(4, night -> failFor(night, 1e6));

        assertThat(away.seconds() - gone.seconds()).isBetween(60.0, 75.0);
    }

    @Test
    void aNewLeaderLooksAgainIfTheStoreDidNotAnswer() {
        Scenario night = lost(1, lost -> {
            lost.faults.kill(lost.leader(), 1);
            failFor(lost, 4);
        });

        assertScannedOnce(night);
    }

    @Test
    void aRestoreCountsAsRedoneUnderANewLeaderToo() {
        Scenario quick = lost(1, night -> night.faults.kill(night.leader(), 1));
        Scenario slow = lost(1, night -> {
            night.faults.kill(night.leader(), 1);
            night.simulation.shelf.bytesASecond = 100;
        });

        // It has a thousand bytes to fetch.
        assertThat(slow.figures().redoneSeconds() - quick.figures().redoneSeconds())
                .isCloseTo(10, within(1.0));
    }
}
