package reckon.coordinator.member;

import static java.util.stream.Collectors.joining;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;

/** Where the time of one piece of work went. One thread at a time adds to it, and any may print it. */
public final class Laps {
    private static final long NANOS_PER_MILLI = 1_000_000;

    private final Map<String, Long> nanosByPart = new LinkedHashMap<>();
    private final long startNanos = System.nanoTime();
    private long countedNanos;
    private String note = "";

    /** Parts may nest; the time of the inner one is then not counted for the outer. */
    public <T> T time(String part, Supplier<T> work) {
        long uncountedBefore = elapsedNanos() - countedNanos;
        try {
            return work.get();
        } finally {
            long own = elapsedNanos() - countedNanos - uncountedBefore;
            synchronized (this) {
                nanosByPart.merge(part, own, Long::sum);
            }
            countedNanos += own;
        }
    }

    public void time(String part, Runnable work) {
        var _ = time(part, () -> {
            work.run();
            return part;
        });
    }

    public void note(String text) {
        note = text.isEmpty() ? "" : "; " + text;
    }

    public synchronized boolean isEmpty() {
        return nanosByPart.isEmpty();
    }

    private long elapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    @Override
    public synchronized String toString() {
        return nanosByPart.entrySet().stream()
                .map(part -> part.getKey() + " " + part.getValue() / NANOS_PER_MILLI)
                .collect(joining(", ", elapsedNanos() / NANOS_PER_MILLI + " ms (", ")" + note));
    }
}
