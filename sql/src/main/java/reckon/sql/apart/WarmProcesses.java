package reckon.sql.apart;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Keeps binding processes between jobs, since starting one takes as long as dozens of jobs. Safe for any thread. */
final class WarmProcesses {
    /** For one that is busy. It may be waiting for input that does not answer, so then another is started. */
    private static final Duration WAIT = Duration.ofSeconds(1);

    /** For all but the last. */
    private static final Duration KEEP = Duration.ofMinutes(1);

    private record Idle(BindingProcess process, long sinceNanos) {}

    private final Deque<Idle> idle = new ArrayDeque<>();
    private int busy;

    synchronized BindingProcess take() {
        long until = System.nanoTime() + WAIT.toNanos();
        idle.removeIf(each -> !each.process().isAlive());
        try {
            while (idle.isEmpty() && busy > 0 && System.nanoTime() - until < 0) {
                TimeUnit.NANOSECONDS.timedWait(this, until - System.nanoTime());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("planning was interrupted");
        }
        if (idle.isEmpty()) {
            return takeNew();
        }
        busy++;
        return idle.pop().process();
    }

    synchronized BindingProcess takeNew() {
        BindingProcess process = new BindingProcess();
        busy++;
        return process;
    }

    synchronized void giveBack(BindingProcess process) {
        if (process.isSwollen()) {
            end(process);
            return;
        }
        Idle entry = new Idle(process, System.nanoTime());
        if (!idle.isEmpty()) {
            Idle spare = idle.getFirst();
            CompletableFuture.delayedExecutor(KEEP.toSeconds(), TimeUnit.SECONDS)
                    .execute(() -> retire(spare));
        }
        idle.push(entry);
        release();
    }

    void end(BindingProcess process) {
        process.kill();
        release();
    }

    private synchronized void release() {
        busy--;
        notifyAll();
    }

    private synchronized void retire(Idle spare) {
        if (idle.size() + busy > 1 && idle.remove(spare)) {
            spare.process().kill();
        }
    }
}
