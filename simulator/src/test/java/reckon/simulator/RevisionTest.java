package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.ledger.Command;
import reckon.plan.Edge;
import reckon.plan.StagePlan;
import reckon.protocol.Topology;

/** The settlement's outline is revised after its dedup. The simulation checks each published value against the last plan. */
class RevisionTest {
    private static final int WORKERS = 12;
    private static final int DEDUP = 2;
    private static final int CHARGES = 4;

    private int scans;

    private Scenario night() {
        StagePlan plan = RandomRevisions.withSinks(
                PlanBuilder.settlement(WORKERS, 0.2, Edge.Mode.KEEP, 0).build());
        var night = new Scenario(ClusterModel.of(WORKERS, 1, 1), plan, 1);
        night.simulation.onStart = (_, job) -> scans += night.run
                        .tasksOf(job.run())
                        .plan
                        .stages()
                        .get(job.stage())
                        .source()
                        .isPresent()
                ? 1
                : 0;
        return night.whenFinished(DEDUP, 2 * WORKERS, (s, _) -> {
            s.leader().revise(s.run, old -> RandomRevisions.revised(old, List.of(CHARGES), new SplittableRandom(1)));
        });
    }

    @Test
    void finishedStagesAreNotRunAgain() {
        Scenario night = night().run();

        assertThat(night.seconds()).isPositive();
        assertThat(night.run.revisions).isEqualTo(1);
        assertThat(scans).isBetween(10 * WORKERS, 11 * WORKERS);
        assertThat(night.redoneShare()).isLessThan(0.05);
        assertThat(night.simulation
                        .consensus
                        .view()
                        .run(night.run.key)
                        .orElseThrow()
                        .rounds())
                .isEqualTo(2);
    }

    /** From before its entry is committed until after the workers have inherited. */
    @ParameterizedTest
    @ValueSource(doubles = {0, 0.001, 0.002, 0.0045, 0.01, 0.02, 0.05, 0.3})
    void theLeaderMayBeLostAtAnyStep(double afterSeconds) {
        Scenario night = night();
        night.simulation.consensus.beforeCommit = command -> {
            if (command instanceof Command.Revise) {
                night.at(afterSeconds, s -> s.faults.kill(s.leader(), 1));
            }
        };

        assertThat(night.run().seconds()).isLessThan(25);
        assertThat(night.simulation.consensus.term()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.001, 0.002, 0.0045, 0.01, 0.02, 0.05, 0.3})
    void soMayAThirdOfTheWorkers(double afterSeconds) {
        Scenario night = night();
        night.simulation.consensus.beforeCommit = command -> {
            if (command instanceof Command.Revise) {
                night.at(afterSeconds, s -> s.share(3).forEach(Machine::destroy));
            }
        };

        assertThat(night.run().seconds()).isLessThan(25);
        assertThat(night.run.revisions).isEqualTo(1);
    }

    @Test
    void stormsOfFaultsAndRevisionsBreakNoPromise() {
        List<Topology> topologies = List.of(Topology.FLAT, Topology.MIXED, Topology.GRID);
        int seeds = Integer.getInteger("reckon.seeds", 90);
        int revisions = IntStream.range(0, seeds)
                .parallel()
                .map(seed -> {
                    RandomNight night = RandomNight.ofOutages(seed, topologies.get(seed % 3))
                            .withRevisions();
                    if (seed % 5 == 0) {
                        night.withTurns();
                    }
                    try {
                        return (seed % 4 == 0 ? night.withFaultyStore() : night)
                                .run().submissions.stream()
                                        .mapToInt(run -> run.revisions)
                                        .sum();
                    } catch (RuntimeException e) {
                        throw new AssertionError("Seed " + seed, e);
                    }
                })
                .sum();

        assertThat(revisions).isGreaterThan(seeds);
    }
}
