package reckon.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A submission is cancelled, and its admission has not noticed yet. */
class JoinedPollTest {
    @Test
    void aNewSubmissionWithoutATicketIsToldOfTheCancellationAndStartsNothing() throws Exception {
        PendingPosts posts = new PendingPosts(Thread::startVirtualThread);
        CompletableFuture<String> cancelled = new CompletableFuture<>();
        AtomicInteger admissions = new AtomicInteger();
        Route runs = Route.post(
                "/v1/runs", _ -> Optional.of(admissions.getAndIncrement() == 0 ? cancelled.join() : "queued"));
        assertThatThrownBy(() -> posts.handle(runs, poll("0"))).isInstanceOf(TimeoutException.class);

        FutureTask<Optional<?>> again = new FutureTask<>(() -> posts.handle(runs, poll("600")));
        Thread client = Thread.ofPlatform().start(again);
        while (client.isAlive() && client.getState() != Thread.State.TIMED_WAITING) {
            Thread.sleep(5);
        }
        cancelled.complete("Cancelled");
        Object answer = again.get().orElseThrow();
        assertThat(answer).isEqualTo("Cancelled");
        assertThat(admissions).hasValue(1);
    }

    private static Request poll(String seconds) {
        return new Request(List.of(), Map.of("wait", seconds), "{}", Caller.CLUSTER);
    }
}
