package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.ledger.Terms;
import reckon.plan.Priority;
import reckon.plan.StagePlan;
import reckon.plan.Trials;

class PrioritiesTest {
    private static final Terms HIGH = Terms.of(Priority.HIGH);

    @ParameterizedTest
    @CsvSource({"4, 1, false", "4, 60, false", "4, 60, true", "40, 5, false", "40, 5, true"})
    void aHighRunTakesItsOwnTimeBesideAHeavyOne(int machines, double heavyTaskSeconds, boolean sameSeries) {
        StagePlan night = twoStages(8 * machines, 0.3);
        Simulation calm = cluster(machines, 2);
        Submission alone = calm.submit(night, true);
        calm.finish(100);

        Simulation busy = cluster(machines, 2);
        Submission heavy =
                busy.submit(twoStages((int) (120 * machines / heavyTaskSeconds), heavyTaskSeconds), sameSeries);
        busy.events.runUntil(() -> false, 10);
        Submission tonight = busy.submit(night, true, TaskModel.SERIES, HIGH);
        assertThat(busy.finish(1000)).isTrue();
        assertThat(heavy.isPublished()).isTrue();
        assertThat(tonight.seconds).isBetween(0.0, 1.15 * alone.seconds);
    }

    @ParameterizedTest
    @CsvSource({"1, 1, NORMAL, NORMAL", "4, 1, HIGH, NORMAL", "4, 2, LOW, HIGH", "40, 8, NORMAL, NORMAL"})
    void smallRunsPassLongTasksAndCancelNone(int machines, int slots, Priority small, Priority large) {
        Simulation busy = cluster(machines, slots);
        Submission night = busy.submit(twoStages(3 * machines * slots, 20), false, TaskModel.SERIES, Terms.of(large));
        List<Submission> passing = new ArrayList<>();
        for (int second = 0; second < 60; second++) {
            busy.events.runUntil(() -> false, 1);
            passing.add(busy.submit(twoStages(2, 0.02), true, TaskModel.SERIES, Terms.of(small)));
        }
        assertThat(busy.finish(1000)).isTrue();
        assertThat(passing).allSatisfy(run -> assertThat(run.seconds).isBetween(0.0, 2.0));
        assertThat(night.timeline).noneMatch(attempt -> attempt.note().contains("gave way"));
    }

    /** The shorter one is small, so it passes in a lane and needs no slot at all. */
    @ParameterizedTest
    @CsvSource({"0.5, 0, 0", "1.5, 1, 8"})
    void aShortHighRunLeavesTheOtherWorkersAlone(double taskSeconds, int leastGiveWay, int mostGiveWay) {
        Simulation busy = cluster(40, 2);
        Submission heavy = busy.submit(twoStages(80, 30), false);
        busy.events.runUntil(() -> false, 10);
        Submission high = busy.submit(twoStages(1, taskSeconds), true, TaskModel.SERIES, HIGH);
        assertThat(busy.finish(1000)).isTrue();
        assertThat(heavy.timeline.stream().filter(attempt -> attempt.note().contains("gave way")))
                .hasSizeBetween(leastGiveWay, mostGiveWay);
        assertThat(high.seconds).as("long before a slot falls free").isBetween(0.0, 10.0);
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 0.5, false", "4, 2, 0.5, false", "4, 2, 20, false", "4, 2, 0.5, true"})
    void noRunStarvesAmongHighRunsThatNeverStop(int machines, int slots, double lowTaskSeconds, boolean sameSeries) {
        Simulation simulation = cluster(machines, slots);
        Submission low =
                simulation.submit(twoStages(8, lowTaskSeconds), sameSeries, TaskModel.SERIES, Terms.of(Priority.LOW));
        List<Submission> high = new ArrayList<>();
        while (!low.isPublished()) {
            // Half a minute, and then for each task eight times its own time and a wait for a slot or two.
            assertThat(simulation.events.seconds()).isLessThan(35 + 16 * (8 * lowTaskSeconds + 2));
            if (high.stream().filter(run -> !run.isPublished()).count() < 3) {
                high.add(simulation.submit(twoStages(4 * machines * slots, 0.5), sameSeries, TaskModel.SERIES, HIGH));
            }
            simulation.events.runUntil(() -> false, 0.1);
        }
        assertThat(high.stream().filter(Submission::isPublished)).hasSizeGreaterThanOrEqualTo(Terms.MOST_YIELDS);
    }

    @Test
    void trialsExpireWithTheirFilesWhenTheyAreTooManyOrTooOld() {
        Simulation simulation = cluster(1, 1);
        for (int trial = 0; trial < Trials.MOST_KEPT + 3; trial++) {
            simulation.submit(twoStages(1, 0.01), true, TaskModel.SERIES, Terms.NORMAL.asTrialAt(0, null));
        }
        assertThat(simulation.finish(100)).isTrue();
        simulation.events.runUntil(() -> false, 5);
        assertThat(simulation.store.staging).hasSize(Trials.MOST_KEPT);
        assertThat(simulation.consensus.view().series()).isEmpty();

        simulation.clockAheadMillis = Trials.KEPT_FOR.toMillis();
        simulation.events.runUntil(() -> false, 5);
        assertThat(simulation.store.staging).isEmpty();
        assertThat(simulation.consensus.view().runs()).isEmpty();
    }

    @Test
    void aSlowTrialIsTheLatestWhenItEnds() {
        Simulation simulation = cluster(1, 4);
        Terms trial = Terms.NORMAL.asTrialAt(0, null);
        simulation.submit(twoStages(1, 30), false, TaskModel.SERIES, trial);
        simulation.events.runUntil(() -> !simulation.consensus.view().trials().isEmpty(), 5);
        String slow = simulation.consensus.view().trials().getFirst().id();
        for (int later = 0; later < Trials.MOST_KEPT; later++) {
            simulation.submit(twoStages(1, 0.01), false, TaskModel.SERIES, trial);
        }
        assertThat(simulation.finish(300)).isTrue();
        simulation.events.runUntil(() -> false, 5);
        assertThat(simulation.store.staging).hasSize(Trials.MOST_KEPT).containsKey(slow);
    }

    private static Simulation cluster(int machines, int slots) {
        return new Simulation(ClusterModel.of(machines, 1, slots), 1);
    }

    private static StagePlan twoStages(int tasks, double seconds) {
        var plan = new PlanBuilder();
        plan.stage(tasks, seconds, plan.hash(plan.stage(tasks, seconds), tasks, 1_000_000));
        return plan.build();
    }
}
