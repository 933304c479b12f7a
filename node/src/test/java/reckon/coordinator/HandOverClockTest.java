package reckon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HandOverClockTest {
    private final AtomicLong now = new AtomicLong();
    private final HandOverClock clock = new HandOverClock(Duration.ofNanos(15), now::get);

    @Test
    void aReadThatBeganInTimeEndsFirstAndALaterOneDoesNot() {
        now.set(10);
        assertThat(clock.isDue(true)).isFalse();
        clock.reading(() -> {
            now.set(100);
            assertThat(clock.isDue(false)).isTrue();
            assertThat(clock.isDue(true)).isFalse();
        });
        clock.reading(() -> assertThat(clock.isDue(true)).isTrue());
        clock.reset();
        assertThat(clock.isDue(true)).isFalse();
    }
}
