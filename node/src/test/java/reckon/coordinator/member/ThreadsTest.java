package reckon.coordinator.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ThreadsTest {
    @Test
    void aLoopOutlastsAnExceptionAndAnError() {
        AtomicInteger starts = new AtomicInteger();
        CompletableFuture<Integer> ended = new CompletableFuture<>();

        Threads.keepUp("faulty", () -> {
            switch (starts.incrementAndGet()) {
                case 1 -> throw new IllegalStateException("planted");
                case 2 -> throw new StackOverflowError("planted");
                default -> ended.complete(starts.get());
            }
        });

        assertThat(ended).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(3);
    }
}
