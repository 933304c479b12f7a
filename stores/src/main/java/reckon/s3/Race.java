package reckon.s3;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/**
 * One request, which is sent again beside itself while it makes no headway. The first answer counts, and the other
 * copies are broken off. The store may carry those out all the same, at any later time.
 *
 * <p>If a repeat makes no headway either, although bytes are leaving, the link is the limit. Then only the first goes on.
 */
final class Race {
    /** Under way at once. A further one takes the place of the oldest. */
    private static final int MOST_REPEATS = 2;

    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final long patienceNanos;
    private final BooleanSupplier takeLeave;
    private final boolean interrupts;
    private final LongSupplier clockNanos;
    private final Set<Thread> underWay = ConcurrentHashMap.newKeySet();
    private final Set<Thread> waitingForStore = ConcurrentHashMap.newKeySet();
    private final Set<Thread> answering = new HashSet<>();
    private volatile long headwayNanos;
    private volatile long tricklesUntilNanos;

    /**
     * @param patienceNanos before the first repeat; later ones wait twice as long
     * @param takeLeave each true answer allows one repeat
     */
    Race(long patienceNanos, BooleanSupplier takeLeave) {
        this(patienceNanos, takeLeave, true, System::nanoTime);
    }

    Race(long patienceNanos, BooleanSupplier takeLeave, boolean interrupts, LongSupplier clockNanos) {
        this.interrupts = interrupts;
        this.patienceNanos = patienceNanos;
        this.takeLeave = takeLeave;
        this.clockNanos = clockNanos;
        headwayNanos = clockNanos.getAsLong();
        tricklesUntilNanos = headwayNanos;
    }

    /**
     * For copies that share an object's name. They need nobody's leave, and so are few. A loser may end the try that it has
     * begun, since a store may keep the name locked for a request that is cut off.
     */
    static Race unasked(long patienceNanos) {
        AtomicInteger left = new AtomicInteger(MOST_REPEATS);
        return new Race(patienceNanos, () -> left.getAndDecrement() > 0, false, System::nanoTime);
    }

    void madeHeadway() {
        headwayNanos = clockNanos.getAsLong();
    }

    void sentSome() {
        tricklesUntilNanos = clockNanos.getAsLong() + patienceNanos;
    }

    /** Called by a copy that has its first byte. Those that have none are given up, so that the bytes come only once. */
    synchronized void beginAnswer() {
        requireUnderWay();
        answering.add(Thread.currentThread());
        underWay.stream().filter(copy -> !answering.contains(copy)).forEach(this::breakOff);
    }

    /** It is not late for so long. */
    void allow(long nanos) {
        headwayNanos = clockNanos.getAsLong() + nanos - patienceNanos;
    }

    /** Ends a copy that has lost. */
    void requireUnderWay() {
        if (!underWay.contains(Thread.currentThread())) {
            throw new CancellationException("the race is over");
        }
    }

    /** Called by a copy around each of its tries. One that is backing off from an error is not late. */
    void setWaitingForStore(boolean waiting) {
        if (waiting) {
            requireUnderWay();
        }
        if (underWay.contains(Thread.currentThread())) {
            madeHeadway();
        }
        var _ = waiting ? waitingForStore.add(Thread.currentThread()) : waitingForStore.remove(Thread.currentThread());
    }

    /**
     * @param copy takes its number, from 0, and ends when it is interrupted
     * @param places each repeat that is under way holds one
     */
    <T> T run(IntFunction<T> copy, Semaphore places) throws InterruptedException {
        CompletableFuture<T> answer = new CompletableFuture<>();
        List<Thread> repeats = new ArrayList<>();
        try {
            start(copy, 0, answer);
            for (int begun = 1; ; ) {
                try {
                    long leftNanos = headwayNanos + patienceNanos - clockNanos.getAsLong();
                    return answer.get(Math.max(LOOK_NANOS, Math.min(leftNanos, patienceNanos)), TimeUnit.NANOSECONDS);
                } catch (TimeoutException e) {
                    if (!isLate(begun)) {
                        continue;
                    }
                }
                if (begun > 1 && clockNanos.getAsLong() - tricklesUntilNanos < 0) {
                    repeats.forEach(this::breakOff);
                    return answer.get();
                }
                if (findPlace(repeats, places)) {
                    repeats.add(start(copy, begun++, answer));
                }
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        } finally {
            underWay.forEach(this::breakOff);
            places.release(repeats.size());
        }
    }

    private boolean isLate(int begun) {
        return waitingForStore.containsAll(underWay)
                && clockNanos.getAsLong() - headwayNanos > (begun == 1 ? 1 : 2) * patienceNanos;
    }

    private boolean findPlace(List<Thread> repeats, Semaphore places) {
        boolean isNew = repeats.size() < MOST_REPEATS && places.tryAcquire();
        if ((!isNew && repeats.isEmpty()) || !takeLeave.getAsBoolean()) {
            places.release(isNew ? 1 : 0);
            return false;
        }
        if (!isNew) {
            breakOff(repeats.removeFirst());
        }
        return true;
    }

    private void breakOff(Thread copy) {
        underWay.remove(copy);
        if (interrupts) {
            copy.interrupt();
        }
    }

    /** On a virtual thread, since interrupting one closes the socket that it waits for. */
    private <T> Thread start(IntFunction<T> copy, int number, CompletableFuture<T> answer) {
        Thread thread = Thread.ofVirtual().name("store-request").unstarted(() -> {
            try {
                answer.complete(copy.apply(number));
            } catch (RuntimeException | Error e) {
                if (underWay.contains(Thread.currentThread())) {
                    answer.completeExceptionally(e);
                }
            }
        });
        underWay.add(thread);
        thread.start();
        return thread;
    }
}
