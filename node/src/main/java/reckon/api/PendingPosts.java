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
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import reckon.net.Sha256;
import reckon.plan.ReckonException;

/**
 * Lets a POST outlast its request. So a client can ask for an answer within a moment, and tell a leader that is busy
 * from one that is paused. Work and answer belong to the ticket that the client chose, so nobody gets what was found out
 * before they first asked. Equal requests that poll without a ticket share work that is under way, but no kept answer.
 */
final class PendingPosts {
    private static final int MOST_PENDING = 256;
    private static final Duration ANSWER_KEPT = Duration.ofSeconds(30);
    private static final String NO_TICKET = "";

    /** @param body its digest, since an answer is kept for longer than a large body may be */
    private record Key(Route route, List<String> arguments, String body, String ticket, Caller caller) {}

    private final Semaphore largeWork = new Semaphore(Request.MOST_LARGE);

    private final Map<Key, CompletableFuture<Optional<?>>> pending = new ConcurrentHashMap<>();

    private final Map<Key, CompletableFuture<Optional<?>>> sent = new ConcurrentHashMap<>();

    private final Executor threads;

    PendingPosts(Executor threads) {
        this.threads = threads;
    }

    /** @throws TimeoutException if the work goes on */
    Optional<?> handle(Route route, Request request) throws TimeoutException, InterruptedException {
        try {
            return await(route, request);
        } catch (TimeoutException goesOn) {
            route.announce().accept(request);
            throw goesOn;
        }
    }

    private Optional<?> await(Route route, Request request) throws TimeoutException, InterruptedException {
        Duration wait = request.waitOr(Duration.ofHours(1));
        String otherwise = request.query().containsKey("wait")
                ? NO_TICKET
                : UUID.randomUUID().toString();
        Key key = new Key(
                route,
                request.arguments(),
                Sha256.of(request.body()),
                request.query().getOrDefault("ticket", otherwise),
                request.caller());
        long endNanos = System.nanoTime() + wait.toNanos();
        CompletableFuture<Optional<?>> answer = joinOrStart(key, request);
        while (answer == null) {
            if (!largeWork.tryAcquire(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
                throw new TimeoutException();
            }
            largeWork.release();
            answer = joinOrStart(key, request);
        }
        try {
            Optional<?> result = answer.get(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            fetched(key, answer, request.query().containsKey("ticket"));
            return result;
        } catch (ExecutionException e) {
            fetched(key, answer, request.query().containsKey("ticket") && e.getCause() instanceof ReckonException);
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        }
    }

    /** An answer that was sent may not arrive, so a final one stays with its ticket, without taking a place. */
    private void fetched(Key key, CompletableFuture<Optional<?>> answer, boolean keep) {
        if (keep) {
            sent.put(key, answer);
        }
        pending.remove(key, answer);
    }

    /** Null if the request is large, and must wait for another such to end. */
    private @Nullable CompletableFuture<Optional<?>> joinOrStart(Key key, Request request) {
        return pending.compute(key, (_, underWay) -> {
            CompletableFuture<Optional<?>> known = underWay == null ? sent.get(key) : underWay;
            return known == null || (known.isDone() && key.ticket().equals(NO_TICKET)) ? start(key, request) : known;
        });
    }

    /** The tokens of each project have places of their own. */
    private long pendingBeside(Key key) {
        return pending.keySet().stream()
                .filter(other -> other.caller().project().equals(key.caller().project()))
                .count();
    }

    /** A place is taken until the work has ended and its answer is fetched or forgotten. */
    private @Nullable CompletableFuture<Optional<?>> start(Key key, Request request) {
        if (pending.size() >= MOST_PENDING && !pending.containsKey(key) && pendingBeside(key) >= MOST_PENDING) {
            throw new QueueFullException(MOST_PENDING + " other requests are under way");
        }
        int share = request.isLarge() ? 1 : 0;
        if (!largeWork.tryAcquire(share)) {
            return null;
        }
        CompletableFuture<Optional<?>> answer = CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return key.route().handler().apply(request);
                    } finally {
                        largeWork.release(share);
                    }
                },
                threads);
        long keptMillis = key.ticket().equals(NO_TICKET) ? 0 : ANSWER_KEPT.toMillis();
        Executor later = CompletableFuture.delayedExecutor(keptMillis, TimeUnit.MILLISECONDS);
        var _ = answer.whenComplete((_, _) -> later.execute(() -> {
            pending.remove(key, answer);
            sent.remove(key, answer);
        }));
        return answer;
    }
}
