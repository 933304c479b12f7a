package reckon.schedule.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reckon.plan.ReckonException.Kind;

class RetriesTest {
    @Test
    void aTransientErrorIsRetriedAtOnceAndThenLaterAndLater() {
        assertThat(IntStream.rangeClosed(1, 5)
                        .mapToLong(failures ->
                                Retries.pauseMillis(Kind.TRANSIENT, failures).orElse(-1)))
                .containsExactly(0L, 100L, 400L, 1_600L, -1L);
    }

    @Test
    void whatWouldFailAnywhereIsNot() {
        for (Kind kind : new Kind[] {Kind.USAGE, Kind.DATA}) {
            assertThat(Retries.pauseMillis(kind, 1)).isEmpty();
        }
        assertThat(Retries.pauseMillis(Kind.DISK_FULL, 4)).hasValue(0);
    }
}
