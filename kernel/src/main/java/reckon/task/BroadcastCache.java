package reckon.task;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import reckon.input.Parallel;
import reckon.plan.Column;
import reckon.plan.Rel;

/**
 * What every task of a stage would build alike from broadcast rows, within a limit, dropping the least recently used.
 * Tasks that start together wait for the first of them, for a while. If that leaves nothing here, each builds its own.
 */
final class BroadcastCache {
    /** The type of what is built, from which rows, for which keys, and with which of their columns. */
    record Key<T>(
            Class<T> type, String runId, int execution, int stage, Rel rows, List<Column> keys, List<Column> layout) {}

    private record Entry(Object built, long bytes) {}

    private static final long MOST_WAITED_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long POLL_MILLIS = 50;

    /** For each key that has been built or begun, whether its first building is still under way. */
    private final Map<Key<?>, Boolean> begun = new HashMap<>();

    private final long limitBytes;
    private final SequencedMap<Key<?>, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

    BroadcastCache(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    synchronized <T> Optional<T> find(Key<T> key) {
        return Optional.ofNullable(entries.get(key)).map(entry -> key.type().cast(entry.built()));
    }

    /**
     * Returns true at once to the first caller for a key, who must call {@link #ended}. Others wait for that, or for the value.
     *
     * @param check may throw to end the wait
     */
    synchronized boolean beginOrAwait(Key<?> key, Runnable check) {
        if (begun.putIfAbsent(key, true) == null) {
            return true;
        }
        long startNanos = System.nanoTime();
        while (begun.getOrDefault(key, false) && System.nanoTime() - startNanos < MOST_WAITED_NANOS) {
            check.run();
            try {
                wait(POLL_MILLIS);
            } catch (InterruptedException e) {
                throw Parallel.interrupted(e);
            }
        }
        return false;
    }

    synchronized void ended(Key<?> key) {
        begun.replace(key, false);
        notifyAll();
    }

    boolean canKeep(long bytes) {
        return bytes <= limitBytes;
    }

    /** What is built must never change. */
    synchronized <T> void keep(Key<T> key, T built, long bytes) {
        if (canKeep(bytes)) {
            entries.put(key, new Entry(built, bytes));
            while (entries.values().stream().mapToLong(Entry::bytes).sum() > limitBytes) {
                entries.pollFirstEntry();
            }
        }
        ended(key);
    }

    synchronized void forget(String runId) {
        entries.keySet().removeIf(key -> key.runId().equals(runId));
        begun.keySet().removeIf(key -> key.runId().equals(runId));
    }
}
