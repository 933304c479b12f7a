package reckon.s3;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;

/**
 * One request, which is sent again beside itself while it makes no headway. The first answer counts, and the other
 * copies are broken off. The store may carry those out all the same, at any later time.
 *
 * <p>If a repeat makes no headway either, although bytes are leaving, the link is the limit. Then only the first goes on.
 */
final class Race {
    private static final int MOST_COPIES = 3;
    private static final long LOOK_MILLIS = 20;

    private final long patienceNanos;
    private final BooleanSupplier mayRepeat;
    private final Set<Thread> waitingForStore = ConcurrentHashMap.newKeySet();
    private final Set<Thread> brokenOff = ConcurrentHashMap.newKeySet();
    private volatile long headwayNanos = System.nanoTime();
    private volatile long tricklesUntilNanos = headwayNanos;

    /** @param patienceNanos before the first repeat; the next one waits twice as long */
    Race(long patienceNanos, BooleanSupplier mayRepeat) {
        this.patienceNanos = patienceNanos;
        this.mayRepeat = mayRepeat;
    }

    void madeHeadway() {
        headwayNanos = System.nanoTime();
    }

    void sentSome() {
        tricklesUntilNanos = System.nanoTime() + patienceNanos;
    }

    /** Called by a copy around each of its tries. One that is backing off from an error is not late. */
    void setWaitingForStore(boolean waiting) {
        madeHeadway();
        var _ = waiting ? waitingForStore.add(Thread.currentThread()) : waitingForStore.remove(Thread.currentThread());
    }

    /**
     * @param copy takes its number, from 0, and ends when it is interrupted
     * @param repeats each copy but the first holds one
     */
    <T> T run(IntFunction<T> copy, Semaphore repeats) throws InterruptedException {
        CompletableFuture<T> answer = new CompletableFuture<>();
        List<Thread> copies = new ArrayList<>();
        try {
            copies.add(start(copy, 0, answer));
            while (true) {
                try {
                    return answer.get(LOOK_MILLIS, TimeUnit.MILLISECONDS);
                } catch (TimeoutException e) {
                    if (!isLate(copies.size())) {
                        continue;
                    }
                    if (copies.size() > 1 && System.nanoTime() - tricklesUntilNanos < 0) {
                        copies.stream().skip(1).forEach(this::breakOff);
                    } else if (copies.size() < MOST_COPIES && repeats.tryAcquire()) {
                        copies.add(start(copy, copies.size(), answer));
                    }
                }
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        } finally {
            copies.forEach(this::breakOff);
            repeats.release(Math.max(0, copies.size() - 1));
        }
    }

    private boolean isLate(int copies) {
        return brokenOff.isEmpty()
                && waitingForStore.size() == copies
                && System.nanoTime() - headwayNanos > patienceNanos << (copies - 1)
                && mayRepeat.getAsBoolean();
    }

    private void breakOff(Thread copy) {
        brokenOff.add(copy);
        copy.interrupt();
    }

    /** On a virtual thread, since interrupting one closes the socket that it waits for. */
    private <T> Thread start(IntFunction<T> copy, int number, CompletableFuture<T> answer) {
        return Thread.ofVirtual().name("store-request").start(() -> {
            try {
                answer.complete(copy.apply(number));
            } catch (RuntimeException | Error e) {
                if (!brokenOff.contains(Thread.currentThread())) {
                    answer.completeExceptionally(e);
                }
            }
        });
    }
}
