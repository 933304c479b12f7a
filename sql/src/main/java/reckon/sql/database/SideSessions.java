package reckon.sql.database;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reckon.plan.PlanningThread;
import reckon.sql.Refusal;

/**
 * Puts questions to empty databases on a few other threads, ahead of the one that needs the answers. A question that has
 * failed, or that no thread has begun, is left to its asker. For one thread, and those that it starts.
 */
public final class SideSessions implements AutoCloseable {
    private static final int THREADS = Math.min(3, Runtime.getRuntime().availableProcessors() - 1);

    public final class Question<T> {
        private final Function<Session, T> work;
        private final CompletableFuture<@Nullable T> answer = new CompletableFuture<>();

        private Question(Function<Session, T> work) {
            this.work = work;
        }

        /** Null if the asker has to find it itself. */
        public @Nullable T answer() {
            return withdraw(this) ? null : answer.join();
        }

        private void putTo(Session session) {
            try {
                answer.complete(work.apply(session));
            } catch (Refusal _) {
                // Only the asker knows where it belongs.
            } finally {
                answer.complete(null);
            }
        }
    }

    private final String timeZone;
    private final Queue<Question<?>> waiting = new ArrayDeque<>();
    private final List<Thread> threads = new ArrayList<>();
    private boolean isClosed;

    public SideSessions(String timeZone) {
        this.timeZone = timeZone;
    }

    public synchronized <T> Question<T> ask(Function<Session, T> work) {
        Question<T> question = new Question<>(work);
        waiting.add(question);
        notifyAll();
        if (threads.size() < Math.min(THREADS, waiting.size())) {
            threads.add(PlanningThread.start(this::serve));
        }
        return question;
    }

    private void serve() {
        try {
            var _ = Session.withEmptyDatabase(timeZone, session -> {
                for (Question<?> question = next(); question != null; question = next()) {
                    question.putTo(session);
                }
                return true;
            });
        } catch (RuntimeException _) {
            // The asker meets it again.
        }
    }

    private synchronized @Nullable Question<?> next() {
        try {
            while (waiting.isEmpty() && !isClosed) {
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return null;
        }
        return isClosed ? null : waiting.poll();
    }

    private synchronized boolean withdraw(Question<?> question) {
        return waiting.remove(question);
    }

    /** It waits, since a process must not exit while a thread is inside DuckDB. */
    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
            notifyAll();
        }
        try {
            for (Thread thread : threads) {
                thread.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
