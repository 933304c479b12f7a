package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.protocol.Topology;

/** Machines that missed the survey have copies too. A row from one that differs would break a promise. */
class LateCopiesTest {
    private static final double AWAY_SECONDS = 100;

    /** The files are pinned on eight machines. Four more join after a second, and share a third copy of each. */
    static Scenario withAThirdLate(long seed, boolean withCopies) {
        var plan = new PlanBuilder();
        plan.stage(12, 0.1, plan.hash(plan.scan(480, 0.3, 8, 2), 12, 10_000_000));
        return new Scenario(ClusterModel.of(8, 1, 1), plan.build(), seed).at(1, night -> {
            for (int late = 0; late < 4; late++) {
                int share = late;
                night.simulation.addMachine();
                night.machine(8 + late).hasLateCopy =
                        path -> withCopies && Integer.parseInt(path.substring(1)) / 8 % 4 == share;
            }
        });
    }

    /** The only pinned holder is lost for a while, and then the other machine's worker comes back. */
    private static Scenario losingTheHolderAt(double seconds) {
        var plan = new PlanBuilder();
        plan.stage(2, 10, plan.hash(plan.scan(8, 0.2, 1, 1), 2, 10_000_000));
        var night = new Scenario(ClusterModel.of(3, 1, 1).withTasks(1, 0, 0), plan.build(), 1);
        night.machine(1).hasLateCopy = _ -> true;
        night.faults.kill(night.worker(1), seconds + 3, true);
        return night.at(seconds, s -> s.faults.kill(s.worker(0), AWAY_SECONDS, true));
    }

    @Test
    void machinesThatJoinTakeAShareOfTheScan() {
        assertThat(withAThirdLate(1, true).run().seconds())
                .isLessThan(0.85 * withAThirdLate(1, false).run().seconds());
    }

    @ParameterizedTest
    @ValueSource(doubles = {2, 1_000})
    void lostOutputIsMadeAgainFromALateCopy(double leaderLostAt) {
        Scenario night = losingTheHolderAt(5).at(leaderLostAt, s -> s.faults.kill(s.leader(), 1));
        assertThat(night.run().seconds()).isLessThan(30);
    }

    @ParameterizedTest
    @ValueSource(doubles = {2, 5.5, 8.5, 20, 1_000})
    void theHolderIsWaitedForIfOneLateCopyDiffers(double leaderLostAt) {
        Scenario night = losingTheHolderAt(5).at(leaderLostAt, s -> s.faults.kill(s.leader(), 1));
        night.machine(1).lateCopyDiffers = "f5"::equals;
        assertThat(night.run().seconds()).isGreaterThan(AWAY_SECONDS);
        assertThat(night.run.failures).isEmpty();
    }

    @Test
    void theHolderIsWaitedForIfNoPinnedCopyWasEverRead() {
        assertThat(losingTheHolderAt(0.5).run().seconds()).isGreaterThan(AWAY_SECONDS);
    }

    @Test
    void stormsWithLateCopiesBreakNoPromise() {
        long lateAttempts = LongStream.range(0, Long.getLong("reckon.seeds", 80))
                .parallel()
                .map(seed -> {
                    RandomNight night =
                            RandomNight.ofOutages(seed, Topology.AUTO).withLateCopies();
                    long[] count = {0};
                    night.simulation.onStart = night.simulation.onStart.andThen(
                            (_, job) -> count[0] += job.voucher().isPresent() ? 1 : 0);
                    (seed % 2 == 0 ? night : night.withRevisions()).run();
                    return count[0];
                })
                .sum();
        assertThat(lateAttempts).isGreaterThan(20);
    }
}
