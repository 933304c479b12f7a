package reckon.schedule.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.schedule.policy.Stages.attempt;
import static reckon.schedule.policy.Stages.measured;

import org.junit.jupiter.api.Test;
import reckon.schedule.policy.Estimate.Phase;
import reckon.schedule.policy.StageTimes.Input;

class EstimateTest {
    private final StageTimes stage = measured(2_000);

    @Test
    void theEndComesNearerUntilItIsOverdueAndThenMovesAway() {
        assertThat(attempt(stage, Phase.COMPUTING, 500, 0).endMillis()).isEqualTo(1_500);
        assertThat(attempt(stage, Phase.COMPUTING, 2_100, 0).endMillis()).isZero();
        assertThat(attempt(stage, Phase.COMPUTING, 5_000, 0).endMillis()).isGreaterThan(3_000);
    }

    @Test
    void aSlowWorkerAndMoreInputTakeLonger() {
        var sized = new StageTimes(1);
        sized.computed(new Input(100, 0), 1_000, new Speed());
        assertThat(new Estimate(new Cost(sized, new Input(300, 0), 0), Phase.COMPUTING, 0, 2, 0).endMillis())
                .isEqualTo(6_000);
        assertThat(sized.computeMillis(new Input(10, 0))).isEqualTo(1_000);
    }

    @Test
    void storingIsAPhaseOfItsOwnThatHoldsNoSlot() {
        stage.stored(5_000);
        Estimate computing = attempt(stage, Phase.COMPUTING, 500, 0);
        assertThat(computing.slotMillis()).isEqualTo(1_500);
        assertThat(computing.endMillis()).isEqualTo(6_500);
        Estimate storing = attempt(stage, Phase.STORING, 1_000, 0);
        assertThat(storing.slotMillis()).isZero();
        assertThat(storing.endMillis()).isEqualTo(4_000);
    }

    @Test
    void aTaskIsQuickerWhereItsInputWasFolded() {
        var home = new Cost(Stages.folded(), new Input(0, 2_500), 500);
        Estimate atHome = new Estimate(home, Phase.COMPUTING, 0, 1, 0);
        assertThat(atHome.endMillis()).isEqualTo(1_000);
        assertThat(atHome.copyEndMillis(1)).isEqualTo(4_500);
        assertThat(attempt(Stages.folded(), Phase.COMPUTING, 3_000, 0).overdueMillis())
                .isZero();
    }

    @Test
    void aSharedPhaseIsOverdueEarlyOnlyOnceMostOthersArePastIt() {
        for (Phase phase : new Phase[] {Phase.FETCHING, Phase.STORING}) {
            assertThat(attempt(stage, phase, 6_000, 0.5).overdueMillis()).isZero();
            assertThat(attempt(stage, phase, 6_000, 0.9).overdueMillis()).isPositive();
            assertThat(attempt(stage, phase, 60_000, 0).overdueMillis()).isPositive();
        }
    }

    @Test
    void aWorkerThatKeepsTakingTwiceAsLongIsSlow() {
        var worker = new Speed();
        stage.overtaken(Input.USUAL, 4_000, worker);
        assertThat(worker.isSlow()).isFalse();
        stage.overtaken(Input.USUAL, 4_000, worker);
        stage.overtaken(Input.USUAL, 4_000, worker);
        assertThat(worker.isSlow()).isTrue();
    }

    @Test
    void aWorkerIsJudgedByTheOthersAndASlowOneDoesNotSetTheStagesTime() {
        var worker = new Speed();
        stage.computed(Input.USUAL, 10_000, worker);
        assertThat(worker.isSlow()).isTrue();
        assertThat(stage.computeMillis(Input.USUAL)).isEqualTo(2_000);
        worker.fade();
        assertThat(worker.slowness()).isBetween(1.1, 2.5);
    }

    @Test
    void shortTasksSayNothingOfAWorker() {
        var worker = new Speed();
        measured(10).computed(Input.USUAL, 150, worker);
        assertThat(worker.slowness()).isEqualTo(1);
    }
}
