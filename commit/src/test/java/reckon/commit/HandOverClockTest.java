package reckon.commit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HandOverClockTest {
    private long now;
    private final HandOverClock clock = new HandOverClock(15, now);

    @Test
    void handsOverOnceToACoordinatorThatDoesBetter() {
        clock.worksElsewhere(now);
        now = 14;
        assertThat(clock.takeIfDue(now)).isFalse();
        now = 15;
        assertThat(clock.takeIfDue(now)).isTrue();
        assertThat(clock.takeIfDue(now)).isFalse();
    }

    @Test
    void staysThroughAnOutageThatAllShareEvenIfAnotherSeesItsEndFirst() {
        now = 100;
        assertThat(clock.takeIfDue(now)).isFalse();
        clock.worksElsewhere(now);
        now = 104;
        assertThat(clock.takeIfDue(now)).isFalse();
        clock.worksHere(now);
        now = 200;
        assertThat(clock.takeIfDue(now)).isFalse();
    }
}
