package reckon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import reckon.coordinator.checks.SharedReads;

/** A read that never returns, as from a mount that was replaced while it hung. */
class HungReadTest {
    @Test
    void aLaterReadOfTheRunDoesNotWaitForIt() {
        SharedReads reads = new SharedReads(1, Duration.ofMillis(500));
        CompletableFuture<Boolean> begun = new CompletableFuture<>();
        CompletableFuture<Boolean> mount = new CompletableFuture<>();
        var hung = CompletableFuture.runAsync(() -> reads.perform("run", _ -> {
            begun.complete(true);
            mount.join();
        }));
        begun.join();
        assertThat(CompletableFuture.runAsync(() -> reads.perform("run", _ -> {}), Thread::startVirtualThread))
                .succeedsWithin(Duration.ofSeconds(30));
        assertThatThrownBy(hung::join).hasMessageContaining("has given nothing");
        mount.complete(true);
    }

    @Test
    void aSlowReadThatMakesHeadwayEnds() {
        AtomicInteger strides = new AtomicInteger();
        new SharedReads(1, Duration.ofSeconds(2)).perform("run", headway -> {
            while (strides.incrementAndGet() < 30) {
                LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
                headway.run();
            }
        });
        assertThat(strides).hasValue(30);
    }
}
