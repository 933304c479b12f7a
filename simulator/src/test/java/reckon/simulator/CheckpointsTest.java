package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Edge;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.StagePlan;

/** The night has a scan and four exchanges, each with twelve tasks of 4.5 s behind it, on four workers of one core. */
class CheckpointsTest {
    private static final int LAST_HEAVY = 4;

    private static StagePlan chain(double taskSeconds, long edgeBytes) {
        var plan = new PlanBuilder();
        int stage = plan.scan(4, taskSeconds / 20, 4, 0);
        for (int exchange = 0; exchange < LAST_HEAVY; exchange++) {
            stage = plan.stage(12, taskSeconds, plan.hash(stage, 12, edgeBytes));
        }
        plan.writes(plan.stage(1, 0.1, plan.hash(stage, 1, 100_000)));
        return plan.build();
    }

    private static Scenario night(StagePlan plan) {
        var night = new Scenario(ClusterModel.of(4, 1, 1), plan, 1);
        night.simulation.storesWork = true;
        return night;
    }

    private static Scenario night() {
        return night(chain(4.5, 25_000_000));
    }

    private static void loseAll(Scenario night) {
        List.copyOf(night.simulation.machines).forEach(machine -> night.faults.destroy(machine, 1));
        night.faults.kill(night.leader(), 1);
    }

    @Test
    void aCalmNightDoesNotWaitForThem() {
        Scenario without = new Scenario(ClusterModel.of(4, 1, 1), chain(4.5, 25_000_000), 1).run();
        Scenario calm = night().run();
        assertThat(calm.simulation.shelf.storedBytes).isBetween(75_000_000L, 76_000_000L);
        assertThat(calm.seconds()).isLessThan(1.01 * without.seconds());
    }

    @Test
    void nothingIsStoredOfASmallRunOrOfRowsThatAreCheapToMake() {
        assertThat(night(chain(0.1, 1_000)).run().simulation.shelf.storedBytes).isZero();
        assertThat(night(chain(0.5, 1_000_000_000)).run().simulation.shelf.storedBytes)
                .isLessThanOrEqualTo(100_000);
    }

    @Test
    void smallRunsThatWaitLongForEachOtherNeverAskTheStore() {
        var plan = new PlanBuilder();
        plan.stage(1, 0.05, plan.hash(plan.stage(2, 0.05), 1, 1_000));
        var simulation = new Simulation(ClusterModel.of(1, 1, 1), 1);
        simulation.storesWork = true;
        simulation.shelf.latencySeconds = () -> {
            throw new BrokenPromise("The store was asked");
        };
        List<Submission> runs = Stream.generate(() -> simulation.submit(plan.build(), false))
                .limit(30)
                .toList();
        assertThat(simulation.finish(60)).isTrue();
        assertThat(runs).allMatch(Submission::isPublished).anyMatch(run -> run.seconds > 3);
    }

    @Test
    void newWorkersAndANewLeaderGoOnFromThem() {
        Scenario lost = night().whenFinished(LAST_HEAVY, 7, (night, _) -> loseAll(night))
                .run();
        assertThat(lost.seconds()).isPositive();
        assertThat(lost.extraWorkOver(night().run())).isLessThan(0.05);
        assertThat(lost.figures().redoneSeconds()).isBetween(2.0, 25.0);
    }

    @ParameterizedTest
    @ValueSource(doubles = {4, 10})
    void whatTheyHaveSparedStillCountsAfterAnotherChangeOfLeader(double laterSeconds) {
        Scenario once = night().whenFinished(LAST_HEAVY, 3, (night, _) -> loseAll(night))
                .run();
        Scenario twice = night().whenFinished(LAST_HEAVY, 3, (night, _) -> {
                    loseAll(night);
                    night.at(laterSeconds, _ -> night.faults.kill(night.leader(), 1));
                })
                .run();
        assertThat(twice.extraWorkOver(once)).isLessThan(0.02);
        assertThat(twice.figures().redoneSeconds()).isCloseTo(once.figures().redoneSeconds(), within(2.0));
        assertThat(twice.run.reusedTasks).isPositive().isEqualTo(once.run.reusedTasks);
    }

    @Test
    void costlyTasksAreStoredAlsoIfTheirEdgesAreStreamed() {
        StagePlan kept = chain(4.5, 25_000_000);
        var streamed = new StagePlan(
                kept.sources(),
                kept.stages(),
                Lists.map(kept.edges(), edge -> edge.withMode(Edge.Mode.STREAM)),
                kept.rounds(),
                kept.tables());
        Scenario lost = night(streamed)
                .whenFinished(LAST_HEAVY, 7, (night, _) -> loseAll(night))
                .run();
        assertThat(lost.extraWorkOver(night(streamed).run())).isLessThan(0.05);
    }

    @Test
    void theyAreFoundLaterIfTheStoreWasAwayAtFirst() {
        Scenario lost = night().whenFinished(LAST_HEAVY, 7, (night, _) -> {
                    loseAll(night);
                    double backSeconds = night.simulation.events.seconds() + 5;
                    night.simulation.shelf.fails = () -> night.simulation.events.seconds() < backSeconds;
                })
                .run();
        assertThat(lost.extraWorkOver(night().run())).isLessThan(0.2);
    }

    @Test
    void aLostWorkersHistoryIsNotRedone() {
        Scenario lost = night().whenFinished(LAST_HEAVY, 7, (night, worker) -> night.faults.destroy(worker.machine, 1))
                .run();
        assertThat(lost.extraWorkOver(night().run())).isLessThan(0.05);
    }

    @Test
    void whatIsDeletedIsComputedAgainAndCountsAsRedone() {
        Scenario lost = night().whenFinished(LAST_HEAVY, 7, (night, _) -> {
                    loseAll(night);
                    night.simulation.shelf.delete(() -> true);
                })
                .run();
        double extra = lost.extraWorkOver(night().run());
        assertThat(extra).isGreaterThan(0.8);
        assertThat(lost.redoneShare()).isBetween(0.4, 0.55);
    }

    @Test
    void aRestoreThatHangsGivesWayToComputing() {
        Scenario lost = night().whenFinished(LAST_HEAVY, 7, (night, worker) -> {
                    night.simulation.shelf.latencySeconds = () -> 1_000;
                    night.faults.destroy(worker.machine, 1);
                })
                .run();
        assertThat(lost.seconds()).isLessThan(300);
    }

    /** Its rows are too many to store while it goes well. */
    @Test
    void aRunThatFailsStoresWhatTheNextSubmissionNeeds() {
        StagePlan plan = chain(2, 200_000_000);
        Scenario failing = night(plan);
        failing.simulation.resubmissions = 1;
        failing.simulation.forgivingUntilMillis = Long.MAX_VALUE;
        failing.whenFinished(
                LAST_HEAVY,
                3,
                (night, _) -> night.simulation.taskFailure = _ -> {
                    night.simulation.taskFailure = _ -> null;
                    return new ReckonException(ReckonException.Kind.DATA, "a bad row");
                });
        failing.run();
        assertThat(failing.run.failures).hasSize(1);
        assertThat(failing.extraWorkOver(night(plan).run())).isLessThan(0.15);
    }

    @Test
    void anEditedPlanRunsOnlyWhatHasChanged() {
        Scenario night = night().run();
        double firstSeconds = night.simulation.workedSeconds;
        Submission edited = night.simulation.submit(
                RandomRevisions.revised(night.plan, List.of(LAST_HEAVY), new SplittableRandom(1)), true);
        assertThat(night.simulation.finish(300)).isTrue();
        assertThat(edited.isPublished()).isTrue();
        assertThat(night.simulation.workedSeconds / firstSeconds - 1).isBetween(0.2, 0.3);
    }

    /** Half of a choice's readers have finished when all is lost, so it is drawn again. */
    private static Scenario nightOfALostChoice() {
        var plan = new PlanBuilder();
        int choice = plan.stage(1, 0.1);
        int readers = plan.stage(12, 4.5, plan.broadcast(choice, 1_000));
        plan.writes(plan.stage(1, 0.1, plan.hash(readers, 1, 100_000)));
        return night(plan.round(true, choice).build()).whenFinished(readers, 7, (night, _) -> loseAll(night));
    }

    @Test
    void aChoiceIsDrawnAgainWithAllThatHasReadIt() {
        Scenario night = nightOfALostChoice();
        night.simulation.log = RandomShelf::requireAgreement;
        assertThat(night.run().seconds()).isPositive();
        assertThat(night.simulation.shelf.restoredTasks).isZero();
    }

    @Test
    void ifItsReadersWereStoredTheDigestsWouldStartTheRunAgainWithoutThem() {
        Scenario night = nightOfALostChoice();
        night.simulation.shelf.namesReadersOfChoices = true;
        assertThat(night.run().seconds()).isPositive();
        assertThat(night.simulation.shelf.restoredTasks).isPositive();
        assertThat(night.run.restarts).isEqualTo(2);
    }

    @Test
    void andWithoutDigestsTheCheckerWouldCatchTheTwoDraws() {
        Scenario night = nightOfALostChoice();
        night.simulation.shelf.namesReadersOfChoices = true;
        night.at(0, started -> started.run.tasks.blindDigests());
        assertThatThrownBy(night::run).hasMessageContaining("differs from the reference");
    }

    @Test
    void stormsBreakNoPromise() {
        List<RandomNight> nights = LongStream.range(0, Long.getLong("reckon.seeds", 80))
                .parallel()
                .mapToObj(seed -> new RandomNight(seed)
                        .withFaultyStore()
                        .withTurns()
                        .withRevisions()
                        .withStoredWork()
                        .run())
                .toList();
        assertThat(nights).anyMatch(night -> night.simulation.shelf.restoredTasks > 0);
        for (String kind :
                List.of("all workers are lost", "stored work is deleted", "the shelf fails", "the shelf hangs")) {
            assertThat(nights).anyMatch(night -> night.faults.fired.contains(kind));
        }
    }
}
