package reckon.schedule.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reckon.schedule.policy.Exclusions.Reason;

class ExclusionsTest {
    private static final List<String> ALIVE = List.of("a", "b");
    private final Exclusions<String> exclusions = new Exclusions<>();

    @Test
    void eachExclusionLastsLongerThanTheLast() {
        exclusions.exclude("a", Reason.UNFIT, 0);
        assertThat(exclusions.readmit(ALIVE, 9_000)).isEmpty();
        assertThat(exclusions.readmit(ALIVE, 10_000)).containsExactly("a");
        exclusions.exclude("a", Reason.UNFIT, 10_000);
        assertThat(exclusions.readmit(ALIVE, 29_000)).isEmpty();
        assertThat(exclusions.isExcluded("a")).isTrue();
    }

    @Test
    void aLesserReasonDoesNotUndoAGreater() {
        exclusions.exclude("a", Reason.DISK_FULL, 0);
        assertThat(exclusions.isUnreachable("a")).isFalse();
        exclusions.exclude("a", Reason.UNREACHABLE, 0);
        exclusions.exclude("a", Reason.UNFIT, 0);
        assertThat(exclusions.readmit(ALIVE, 20_000)).isEmpty();
        assertThat(exclusions.isUnreachable("a")).isTrue();
    }

    @Test
    void onlyFailuresInARowCount() {
        assertThat(List.of(exclusions.keepsFailing("a"), exclusions.keepsFailing("a")))
                .containsOnly(false);
        exclusions.succeeded("a");
        assertThat(List.of(exclusions.keepsFailing("a"), exclusions.keepsFailing("a"), exclusions.keepsFailing("a")))
                .containsExactly(false, false, true);
    }

    @Test
    void whenAllDisksAreFullAllAreTriedTwiceMore() {
        for (long now = 0; now < 2_000; now += 1_000) {
            fillAll(now);
            assertThat(exclusions.isOutOfDisk(ALIVE)).isFalse();
            assertThat(exclusions.readmit(ALIVE, now)).isEmpty();
            assertThat(exclusions.readmit(ALIVE, now + 500)).isEqualTo(ALIVE);
        }
        assertThat(exclusions.isOutOfDisk(ALIVE)).isFalse();
        fillAll(2_000);
        assertThat(exclusions.isOutOfDisk(ALIVE)).isTrue();
    }

    private void fillAll(long now) {
        ALIVE.forEach(worker -> exclusions.exclude(worker, Reason.DISK_FULL, now));
    }
}
