package reckon.coordinator.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class HangWatchTest {
    private static final Duration LIMIT = Duration.ofMillis(600);

    private final CompletableFuture<Boolean> reported = new CompletableFuture<>();

    @Test
    void reportsAWarehouseThatAnswersNothing() {
        try (var watch = new HangWatch(LIMIT, reported::join, () -> reported.complete(true))) {
            watch.start();
            watch.watch(reported.completeOnTimeout(false, 20, TimeUnit.SECONDS)::join);
        }
        assertThat(reported).isCompletedWithValue(true);
    }

    @Test
    void bearsWithALongCallWhileOthersAreAnswered() {
        AtomicInteger probes = new AtomicInteger();
        try (var watch = new HangWatch(LIMIT, probes::incrementAndGet, () -> reported.complete(true))) {
            watch.start();
            watch.watch(reported.completeOnTimeout(false, 3 * LIMIT.toMillis(), TimeUnit.MILLISECONDS)::join);
        }
        assertThat(reported).isCompletedWithValue(false);
        assertThat(probes).hasPositiveValue();
    }
}
