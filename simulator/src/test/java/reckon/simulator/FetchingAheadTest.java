package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reckon.plan.StagePlan;
import reckon.protocol.Topology;

/** A scan of a bucket gives each slot its next task early. */
class FetchingAheadTest {
    private static final int WORKERS = 4;
    private static final int SLOTS = WORKERS * 4;

    private static StagePlan scan(int tasks) {
        var plan = new PlanBuilder();
        plan.scan(tasks, 1, WORKERS, 0);
        return plan.build();
    }

    private static Scenario night(String input, int tasks) {
        var night = new Scenario(ClusterModel.of(WORKERS, 1, SLOTS / WORKERS), scan(tasks), 1);
        night.simulation.input = input;
        return night;
    }

    @Test
    void allButTheFirstWaveAndTheLastTasksBeginEarlyAndFewAreFetchedTwice() {
        Scenario night = night("s3://night", 10 * SLOTS).run();
        assertThat(night.simulation.begunEarly).isBetween(8 * SLOTS, 9 * SLOTS);
        assertThat(night.simulation.droppedEarly).isLessThan(SLOTS / 4);
        assertThat(night.seconds()).isLessThan(night("/night", 10 * SLOTS).run().seconds() + 1);
    }

    @Test
    void aFoldersTasksDoNot() {
        assertThat(night("/night", 10 * SLOTS).run().simulation.begunEarly).isZero();
    }

    @Test
    void anotherRunIsNotKeptBehindThem() {
        var later = new PlanBuilder();
        later.stage(2, 1, later.hash(later.stage(2, 1), 2, 1_000));
        Submission[] other = new Submission[1];
        Scenario night = night("s3://night", 30 * SLOTS)
                .at(3, s -> other[0] = s.simulation.submit(later.build(), false))
                .run();
        assertThat(night.seconds()).isGreaterThan(25);
        assertThat(other[0].seconds).isBetween(0.0, 6.0);
    }

    @Test
    void randomNightsKeepEveryPromise() {
        List<Simulation> nights = LongStream.range(0, 60)
                .parallel()
                .mapToObj(seed -> {
                    RandomNight night =
                            RandomNight.ofOutages(seed, Topology.AUTO).withTurns();
                    night.simulation.input = "s3://night";
                    return night.run().simulation;
                })
                .toList();
        assertThat(nights).anyMatch(night -> night.droppedEarly > 0);
    }
}
