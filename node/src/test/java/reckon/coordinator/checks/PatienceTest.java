package reckon.coordinator.checks;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PatienceTest {
    private final AtomicLong nanos = new AtomicLong();
    private final Patience patience = new Patience(Duration.ofMinutes(5), nanos::get);

    @Test
    void workersThatAreStartedForANightAreLeftToIt() {
        pass(Duration.ofHours(3));
        patience.noteNoWorkers();

        pass(Duration.ofMinutes(4));
        assertThat(patience.isOver()).isFalse();
        pass(Duration.ofMinutes(2));
        assertThat(patience.isOver()).isTrue();
        patience.noteQuiet();
        assertThat(patience.isOver()).isFalse();
    }

    @Test
    void aClusterWhoseWorkersAreNeverIdleIsCheckedAfterADay() {
        pass(Duration.ofHours(25));
        patience.noteNoWorkers();

        assertThat(patience.isOver()).isTrue();
    }

    private void pass(Duration time) {
        nanos.addAndGet(time.toNanos());
    }
}
