package reckon.schedule.policy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NoticeTest {
    private final Notice notice = new Notice(25_000, 8, 1);

    @Test
    void aTaskMustFitSeveralTimes() {
        assertThat(notice.hasTimeFor(5, 0)).isTrue();
        assertThat(notice.hasTimeFor(10, 0)).isFalse();
    }

    @Test
    void theHandoverMustFitBehindIt() {
        assertThat(notice.hasTimeFor(1, 2_000_000_000L)).isTrue();
        assertThat(notice.hasTimeFor(1, 5_000_000_000L)).isFalse();
    }

    @Test
    void aSlowOrSmallWorkerHasTimeForLess() {
        assertThat(new Notice(25_000, 8, 3).hasTimeFor(1, 2_000_000_000L)).isFalse();
        assertThat(new Notice(25_000, 1, 1).hasTimeFor(1, 2_000_000_000L)).isFalse();
    }

    @Test
    void nothingBeginsInTheLastSeconds() {
        assertThat(new Notice(2_000, 8, 1).hasTimeFor(0, 0)).isFalse();
    }
}
