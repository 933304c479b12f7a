package reckon.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class StuckTasksTest {
    private static final long TOO_LONG = StuckTasks.MOST_CPU_MILLIS + 1;

    private final StuckTasks<String> twoSlots = new StuckTasks<>(2);

    @Test
    void onlyWhatATaskComputesAfterItsRunsEndCounts() {
        assertThat(twoSlots.needRestart(Map.of("a", 5 * TOO_LONG), false, 0)).isFalse();
        assertThat(twoSlots.needRestart(Map.of("a", 6 * TOO_LONG - 1), false, 0))
                .isFalse();
        assertThat(twoSlots.needRestart(Map.of("a", 6 * TOO_LONG), false, 0)).isTrue();
    }

    @Test
    void anOpenRunKeepsItsWorkWhileItHasASlot() {
        assertThat(twoSlots.needRestart(Map.of("a", 0L, "b", 0L), true, 0)).isFalse();
        assertThat(twoSlots.needRestart(Map.of("a", TOO_LONG, "b", 1L), true, 0))
                .isFalse();
        assertThat(twoSlots.needRestart(Map.of("a", TOO_LONG, "b", TOO_LONG), true, 0))
                .isTrue();
    }

    @Test
    void aTaskThatHangsWithoutComputingIsStuckAfterAMinute() {
        assertThat(twoSlots.needRestart(Map.of("a", 5L), false, 100_000)).isFalse();
        assertThat(twoSlots.needRestart(Map.of("a", 5L), false, 160_000)).isFalse();
        assertThat(twoSlots.needRestart(Map.of("a", 5L), false, 160_001)).isTrue();
    }
}
