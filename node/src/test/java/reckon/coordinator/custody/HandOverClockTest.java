package reckon.coordinator.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class HandOverClockTest {
    private long now;
    private final HandOverClock clock = new HandOverClock(Duration.ofNanos(15), () -> now);

    @Test
    void handsOverOnceToACoordinatorThatDoesBetter() {
        clock.worksElsewhere();
        now = 14;
        assertThat(clock.takeIfDue()).isFalse();
        now = 15;
        assertThat(clock.takeIfDue()).isTrue();
        assertThat(clock.takeIfDue()).isFalse();
    }

    @Test
    void staysThroughAnOutageThatAllShareEvenIfAnotherSeesItsEndFirst() {
        now = 100;
        assertThat(clock.takeIfDue()).isFalse();
        clock.worksElsewhere();
        now = 104;
        assertThat(clock.takeIfDue()).isFalse();
        clock.worksHere();
        now = 200;
        assertThat(clock.takeIfDue()).isFalse();
    }
}
