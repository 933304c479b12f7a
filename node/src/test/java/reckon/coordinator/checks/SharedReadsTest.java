package reckon.coordinator.checks;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reckon.coordinator.Keeper;

class SharedReadsTest {
    @Test
    void thoseWhoWaitShareOneReadThatBeginsAfterTheyHaveAsked() throws InterruptedException {
        SharedReads reads = new SharedReads(2, Duration.ofMinutes(5));
        AtomicInteger begun = new AtomicInteger();
        CompletableFuture<Boolean> store = new CompletableFuture<>();
        Thread early = Thread.ofPlatform()
                .start(() -> reads.perform("run", _ -> {
                    begun.incrementAndGet();
                    store.join();
                }));
        Keeper.await(() -> begun.get() == 1);

        Queue<Throwable> told = new ConcurrentLinkedQueue<>();
        List<Thread> clients = IntStream.range(0, 20)
                .mapToObj(_ -> Thread.ofPlatform()
                        .uncaughtExceptionHandler((_, failure) -> told.add(failure))
                        .start(() -> reads.perform("run", _ -> {
                            begun.incrementAndGet();
                            throw new IllegalStateException("damaged since");
                        })))
                .toList();
        Keeper.await(() -> clients.stream().allMatch(client -> client.getState() == Thread.State.WAITING));
        assertThat(begun).hasValue(1);
        reads.perform("another", _ -> {});
        store.complete(true);
        early.join();
        for (Thread client : clients) {
            client.join();
        }
        assertThat(begun).hasValue(2);
        assertThat(told).hasSize(20).allMatch(failure -> "damaged since".equals(failure.getMessage()));
    }
}
