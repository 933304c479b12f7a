package reckon.api;

import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;

/**
 * The requests that wait. The server cannot see that a client has gone, so the oldest are sent away before they take up
 * the last connections.
 */
final class Waiters {
    private final SequencedSet<FutureTask<?>> waiting = new LinkedHashSet<>();
    private final Executor threads;
    private final int most;

    Waiters(Executor threads, int most) {
        this.threads = threads;
        this.most = most;
    }

    /** @param wait is interrupted if its request is sent away */
    Optional<?> await(Callable<Optional<?>> wait) throws TimeoutException, InterruptedException {
        FutureTask<Optional<?>> answer = new FutureTask<>(wait);
        enter(answer);
        try {
            threads.execute(answer);
            return answer.get();
        } catch (CancellationException e) {
            throw new NotLeaderException("more than " + most + " requests are waiting here; ask again", null);
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case TimeoutException cause -> throw cause;
                case InterruptedException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case null, default -> throw new IllegalStateException(e);
            }
        } finally {
            leave(answer);
        }
    }

    private synchronized void enter(FutureTask<?> answer) {
        waiting.add(answer);
        if (waiting.size() > most) {
            waiting.removeFirst().cancel(true);
        }
    }

    private synchronized void leave(FutureTask<?> answer) {
        waiting.remove(answer);
    }
}
