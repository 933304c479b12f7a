package reckon.plan;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where pipelines are bound and planned: on a stack deep enough for the largest, and only while someone waits. */
public final class PlanningThread {
    /** Only the part in use takes memory. DuckDB recurses on it too, and an overflow there ends the process. */
    private static final long STACK_BYTES = 1L << 30;

    private static final long WATCH_MILLIS = 50;
    private static final long SLOWEST_WATCH_MILLIS = 500;
    private static final ScopedValue<PlanningThread> CURRENT = ScopedValue.newInstance();

    private volatile boolean abandoned;
    private volatile Runnable interruption = () -> {};
    private @Nullable PlanningBudget budget;

    private PlanningThread() {}

    /** Does the work to its end, on this thread if it is such a one. */
    public static <T> T call(Supplier<T> work) {
        return CURRENT.isBound() ? work.get() : call(work, () -> {});
    }

    /**
     * @param work must close what it uses, since it may outlive this call
     * @param watch runs on the caller's thread while it waits. What it throws ends the call at once, and the work at
     *     its next {@link #checkpoint}.
     */
    public static <T> T call(Supplier<T> work, Runnable watch) {
        PlanningThread thread = new PlanningThread();
        CompletableFuture<T> result = CompletableFuture.supplyAsync(
                () -> ScopedValue.where(CURRENT, thread).call(work::get), PlanningThread::start);
        try {
            // Hundreds may wait for their turns, and would take a tenth of a small leader's time at the first pace.
            for (long waitedMillis = 0; ; watch.run()) {
                long millis = Math.clamp(waitedMillis / 4, WATCH_MILLIS, SLOWEST_WATCH_MILLIS);
                waitedMillis += millis;
                if (result.thenApply(_ -> true)
                        .completeOnTimeout(false, millis, TimeUnit.MILLISECONDS)
                        .join()) {
                    return result.join();
                }
            }
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        } finally {
            thread.abandoned = true;
            thread.interruption.run();
        }
    }

    /** The same for a user's request, which is refused at a {@link #checkpoint} once it has taken too much. */
    public static <T> T callWithinBudget(Supplier<T> work) {
        return call(() -> {
            CURRENT.get().budget = new PlanningBudget(PlanningBudget.PROCESSOR_TIME);
            try {
                return work.get();
            } finally {
                CURRENT.get().budget = null;
            }
        });
    }

    /** Work beside it, on a stack as deep. Nothing abandons that. */
    public static Thread start(Runnable work) {
        return Thread.ofPlatform()
                .name("planning")
                .daemon()
                .stackSize(STACK_BYTES)
                .start(work);
    }

    /** Ends work that nobody waits for. Every walk over a plan passes here; on other threads it does nothing. */
    public static void checkpoint() {
        if (!CURRENT.isBound()) {
            return;
        }
        PlanningThread thread = CURRENT.get();
        if (thread.abandoned) {
            throw new CancellationException("planning was abandoned");
        }
        if (thread.budget != null) {
            thread.budget.step();
        }
    }

    /** For work that passes no checkpoint, such as a query. This replaces the last one given, and may run after its work. */
    public static void whenAbandoned(Runnable interruption) {
        if (CURRENT.isBound()) {
            CURRENT.get().interruption = interruption;
        }
        checkpoint();
    }
}
