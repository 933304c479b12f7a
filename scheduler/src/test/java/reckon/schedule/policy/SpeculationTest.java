package reckon.schedule.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.schedule.policy.Stages.attempt;
import static reckon.schedule.policy.Stages.measured;
import static reckon.schedule.policy.Stages.task;

import java.util.List;
import org.junit.jupiter.api.Test;
import reckon.schedule.policy.Estimate.Phase;

class SpeculationTest {
    private static final Speculation CALM = new Speculation(60, false, 0);
    private static final Speculation CROWDED = new Speculation(60, true, 1_000);
    private final StageTimes stage = measured(2_000);

    private static boolean copies(Speculation speculation, Estimate... live) {
        return speculation.isWorthCopying(List.of(live), live.length, 1);
    }

    @Test
    void anAttemptIsCopiedOnceItIsWellPastItsStagesTime() {
        assertThat(copies(CALM, attempt(stage, Phase.COMPUTING, 3_000, 0))).isFalse();
        assertThat(copies(CALM, attempt(stage, Phase.COMPUTING, 4_000, 0))).isTrue();
    }

    @Test
    void oneOnASlowWorkerIsCopiedAtOnceUnlessThePullEatsTheGain() {
        assertThat(copies(CALM, new Estimate(task(stage, 0), Phase.COMPUTING, 0, 2, 0)))
                .isTrue();
        assertThat(copies(CALM, new Estimate(task(stage, 2_000), Phase.COMPUTING, 0, 2, 0)))
                .isFalse();
        assertThat(copies(CALM, new Estimate(task(stage, 0), Phase.FETCHING, 0, 2, 0)))
                .isFalse();
    }

    @Test
    void aPlannedTimeAloneCopiesOnlyWhatHangsOrIsOnAVerySlowWorker() {
        var planned = new StageTimes(1_000);
        assertThat(copies(CALM, attempt(planned, Phase.COMPUTING, 10_000, 0))).isFalse();
        assertThat(copies(CALM, attempt(planned, Phase.COMPUTING, 30_000, 0))).isTrue();
        assertThat(copies(CALM, new Estimate(task(planned, 0), Phase.COMPUTING, 0, 2, 0)))
                .isFalse();
        assertThat(copies(CALM, new Estimate(task(planned, 0), Phase.COMPUTING, 0, 4, 0)))
                .isTrue();
    }

    @Test
    void onlyUploadsGetASecondCopy() {
        Estimate computing = attempt(stage, Phase.COMPUTING, 60_000, 1);
        Estimate storing = attempt(stage, Phase.STORING, 60_000, 1);
        assertThat(copies(CALM, computing, computing)).isFalse();
        assertThat(copies(CALM, storing, attempt(stage, Phase.STORING, 100, 1))).isFalse();
        assertThat(copies(CALM, storing, storing)).isTrue();
        assertThat(CALM.isWorthCopying(List.of(storing), 8, 1)).isFalse();
    }

    @Test
    void inACrowdACopyHasToPromiseMore() {
        assertThat(copies(CROWDED, attempt(stage, Phase.COMPUTING, 4_000, 0))).isFalse();
        assertThat(copies(CROWDED, attempt(stage, Phase.COMPUTING, 8_000, 0))).isTrue();
    }

    @Test
    void copiesThatTakeFromOthersAreFew() {
        Estimate computing = attempt(stage, Phase.COMPUTING, 60_000, 1);
        Estimate storing = attempt(stage, Phase.STORING, 60_000, 1);
        assertThat(CALM.hasRoom(computing, 50)).isTrue();
        assertThat(CALM.hasRoom(storing, 9)).isTrue();
        assertThat(CALM.hasRoom(storing, 10)).isFalse();
        assertThat(CROWDED.hasRoom(computing, 10)).isFalse();
    }
}
