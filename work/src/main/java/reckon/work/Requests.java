package reckon.work;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import reckon.plan.Lists;
import reckon.plan.ReckonException;

/** Requests to a shelf's store, side by side. Their threads are kept, since every scan makes some. */
final class Requests {
    private static final ExecutorService THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("shelf-", 0).daemon().factory());

    private Requests() {}

    static <R> Future<R> start(Callable<R> request) {
        return THREADS.submit(request);
    }

    /** The answers in the items' order. */
    static <T, R> List<R> map(List<T> items, int atOnce, Function<T, R> request) {
        Semaphore room = new Semaphore(atOnce);
        List<Future<R>> answers = Lists.map(items, item -> {
            try {
                room.acquire();
            } catch (InterruptedException e) {
                throw interrupted(e);
            }
            return start(() -> {
                try {
                    return request.apply(item);
                } finally {
                    room.release();
                }
            });
        });
        return Lists.map(answers, Requests::await);
    }

    static <R> R await(Future<R> answer) {
        return awaitWithin(Duration.ofNanos(Long.MAX_VALUE), answer).orElseThrow();
    }

    static <R> Optional<R> awaitWithin(Duration patience, Future<R> answer) {
        try {
            return Optional.of(answer.get(patience.toNanos(), TimeUnit.NANOSECONDS));
        } catch (TimeoutException late) {
            return Optional.empty();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        } catch (InterruptedException e) {
            throw interrupted(e);
        }
    }

    static ReckonException interrupted(Exception cause) {
        Thread.currentThread().interrupt();
        return new ReckonException(ReckonException.Kind.TRANSIENT, "Interrupted while reading stored work.", cause);
    }
}
