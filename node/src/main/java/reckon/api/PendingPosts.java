package reckon.api;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Lets a POST outlast its request. So a client can ask for an answer within a moment, and tell a leader that is busy
 * from one that is paused. Work and answer belong to the ticket that the client chose, so nobody gets what was found out
 * before they first asked. Equal requests that poll without a ticket share work that is under way, but no kept answer.
 */
final class PendingPosts {
    private static final int MOST_PENDING = 256;
    private static final Duration ANSWER_KEPT = Duration.ofSeconds(30);
    private static final String NO_TICKET = "";

    private record Key(Route route, List<String> arguments, String body, String ticket) {}

    private final Map<Key, CompletableFuture<Optional<?>>> pending = new ConcurrentHashMap<>();

    private final Executor threads;

    PendingPosts(Executor threads) {
        this.threads = threads;
    }

    /** @throws TimeoutException if the work goes on */
    Optional<?> handle(Route route, Request request) throws TimeoutException, InterruptedException {
        Duration wait = request.waitOr(Duration.ofHours(1));
        String otherwise = request.query().containsKey("wait")
                ? NO_TICKET
                : UUID.randomUUID().toString();
        Key key = new Key(
                route, request.arguments(), request.body(), request.query().getOrDefault("ticket", otherwise));
        CompletableFuture<Optional<?>> answer = pending.compute(
                key,
                (_, known) -> known == null || (known.isDone() && key.ticket().equals(NO_TICKET))
                        ? start(key, request)
                        : known);
        try {
            Optional<?> result = answer.get(wait.toMillis(), TimeUnit.MILLISECONDS);
            pending.remove(key, answer);
            return result;
        } catch (ExecutionException e) {
            pending.remove(key, answer);
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        }
    }

    /** A place is taken until the work has ended and its answer is fetched or forgotten. */
    private CompletableFuture<Optional<?>> start(Key key, Request request) {
        if (pending.size() >= MOST_PENDING && !pending.containsKey(key)) {
            throw new NotLeaderException("more than " + MOST_PENDING + " requests are under way", null);
        }
        CompletableFuture<Optional<?>> answer =
                CompletableFuture.supplyAsync(() -> key.route().handler().apply(request), threads);
        long keptMillis = key.ticket().equals(NO_TICKET) ? 0 : ANSWER_KEPT.toMillis();
        Executor later = CompletableFuture.delayedExecutor(keptMillis, TimeUnit.MILLISECONDS);
        var _ = answer.whenComplete((_, _) -> later.execute(() -> pending.remove(key, answer)));
        return answer;
    }
}
