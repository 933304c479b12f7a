package reckon.api;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Lets a POST outlast its request: an equal request joins the work of the first. So a client can ask for an answer
 * within a moment, and tell a leader that is busy from one that is paused.
 */
final class PendingPosts {
    private static final int MOST_PENDING = 256;
    private static final Duration ANSWER_KEPT = Duration.ofSeconds(5);

    private record Key(Route route, List<String> arguments, String body) {}

    private final Map<Key, CompletableFuture<Optional<?>>> pending = new ConcurrentHashMap<>();
    private final Executor threads;

    PendingPosts(Executor threads) {
        this.threads = threads;
    }

    /** @throws TimeoutException if the work goes on */
    Optional<?> handle(Route route, Request request) throws TimeoutException, InterruptedException {
        Duration wait = request.waitOr(Duration.ofHours(1));
        Key key = new Key(route, request.arguments(), request.body());
        if (pending.size() >= MOST_PENDING && !pending.containsKey(key)) {
            throw new NotLeaderException("more than " + MOST_PENDING + " requests are under way", null);
        }
        CompletableFuture<Optional<?>> answer = pending.computeIfAbsent(key, _ -> start(key, request));
        try {
            Optional<?> result = answer.get(wait.toMillis(), TimeUnit.MILLISECONDS);
            pending.remove(key, answer);
            return result;
        } catch (ExecutionException e) {
            pending.remove(key, answer);
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        }
    }

    private CompletableFuture<Optional<?>> start(Key key, Request request) {
        CompletableFuture<Optional<?>> answer =
                CompletableFuture.supplyAsync(() -> key.route().handler().apply(request), threads);
        Executor later = CompletableFuture.delayedExecutor(ANSWER_KEPT.toMillis(), TimeUnit.MILLISECONDS);
        var _ = answer.whenComplete((_, _) -> later.execute(() -> pending.remove(key, answer)));
        return answer;
    }
}
