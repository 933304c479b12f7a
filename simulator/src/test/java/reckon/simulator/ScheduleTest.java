package reckon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reckon.simulator.Experiments.Blow;

class ScheduleTest {
    private static final int MACHINES = 40;
    private static final Scenario CALM = Schedule.NONE.on(MACHINES, 1, 3).run();

    /** The worst night may take 20 s longer than a calm one. */
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void theNightSurvives(Schedule schedule) {
        Scenario night = schedule.on(MACHINES, 1, 3).run();
        assertThat(night.faults.fired).isNotEmpty();
        assertThat(night.seconds()).isLessThan(CALM.seconds() + 20);
        int lostMachines = schedule == Schedule.LEADER_CUT_OFF_WITH_FIVE_PERCENT ? MACHINES / 20 : 1;
        assertThat(night.extraWorkOver(CALM)).isLessThan(2.0 * lostMachines / MACHINES);
    }

    @ParameterizedTest
    @EnumSource(names = {"ONE_PERCENT_PAUSED", "LEADER_CUT_OFF_WITH_FIVE_PERCENT"})
    void thoseWhoWakeAfterPublicationChangeNothingAndCleanUp(Schedule schedule) {
        Scenario night = schedule.on(MACHINES, 1, 3).run();
        assertThat(night.seconds()).isLessThan(Schedule.UNTIL_AFTER_PUBLICATION);
        assertThat(night.simulation.workers()).anyMatch(worker -> worker.store.pages > 0);
        var series = night.simulation.consensus.view().committedSeries();
        night.simulation.events.runUntil(() -> false, Schedule.UNTIL_AFTER_PUBLICATION);
        night.simulation.checkScratchIsCollected();
        assertThat(night.simulation.consensus.view().series()).isEqualTo(series);
    }

    @ParameterizedTest
    @EnumSource
    void oneBlowAtAnyPointOfASmallRunCostsLittle(Blow blow) {
        int points = 12;
        for (int point = 0; point < points; point++) {
            double calmSeconds = Experiments.smallRun(point).run().seconds();
            Scenario hit = Experiments.smallRun(point)
                    .at(calmSeconds * point / points, blow.strike)
                    .run();
            assertThat(hit.faults.fired).hasSize(1);
            assertThat(hit.seconds()).isLessThan(1.3 * calmSeconds + 3);
            assertThat(hit.redoneShare()).isLessThan(0.2);
        }
    }

    @Test
    void smallTasksBeatTheBarrier() {
        assertThat(Experiments.barrierFactor(200, 1, 0, 1)).isGreaterThan(1.6);
        assertThat(Experiments.barrierFactor(200, 10, 0.01, 1)).isLessThan(1.2);
    }
}
