package reckon.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
import org.apache.commons.io.function.IOFunction;
import reckon.plan.ReckonException;

/**
 * The place on the store where the shards of one attempt leave files and wait for each other's. A shard that is started
 * again finds what it has sent and what it was sent, so nobody else need repeat anything.
 */
final class Meeting {
    private static final int PARALLEL_REQUESTS = 8;
    private static final long FIRST_PAUSE_MILLIS = 10;
    private static final long LONGEST_PAUSE_MILLIS = 1000;
    private static final long PAUSE_MILLIS_PER_WAITER = 3;
    private static final int PAUSES_PER_LOOK_AROUND = 5;
    private static final String JOINED = "joined/";
    private static final String FAILED = "failed/";
    private static final String FINISHED = "finished";

    /** @param waiters how many shards poll for this file */
    record Awaited(String name, int sender, int waiters) {}

    private final Shard shard;
    private final Store store;
    private final String place;
    private final long startNanos = System.nanoTime();
    private final Map<String, Long> nanosByFailedShard = new HashMap<>();
    private long lookedAroundNanos = startNanos;
    private boolean rejoined;

    private Meeting(Shard shard, String purpose) {
        this.shard = shard;
        this.store = Store.at(shard.store(), shard.patience());
        this.place = shard.address(purpose + "-" + shard.count() + "-shards-attempt-" + shard.attempt());
    }

    /**
     * A shard's work, which tells the others if it fails.
     *
     * @param purpose differs whenever the same shard would send something else under the same name
     */
    static <R> R attend(Shard shard, String purpose, IOFunction<Meeting, R> work) throws IOException {
        Meeting meeting = new Meeting(shard, purpose);
        // The old files would be taken for news, and an old verdict given for a new one.
        if (meeting.has(FINISHED)) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE, meeting.place + " has finished. Give all shards a new --attempt.");
        }
        try {
            meeting.join();
            return work.apply(meeting);
        } catch (IOException | RuntimeException | Error e) {
            try {
                meeting.put(FAILED + shard.index(), "shard " + shard.index() + " failed: " + e.getMessage());
            } catch (IOException | RuntimeException second) {
                e.addSuppressed(second);
            }
            throw e;
        }
    }

    private void join() throws IOException {
        rejoined = has(JOINED + shard.index());
        if (rejoined) {
            store.delete(address(FAILED + shard.index()));
        } else {
            put(JOINED + shard.index(), "joined");
        }
    }

    /** On the leader, once it needs nothing more of anyone. */
    void finish() throws IOException {
        put(FINISHED, "finished");
    }

    static <T, R> List<R> inParallel(List<T> items, IOFunction<T, R> step) {
        return items.stream()
                .gather(Gatherers.mapConcurrent(PARALLEL_REQUESTS, step.asFunction()))
                .toList();
    }

    Store store() {
        return store;
    }

    String address(String name) {
        return place + "/" + name;
    }

    /** Whether this shard wrote that file before it was started again. */
    boolean hasSent(String name) throws IOException {
        return rejoined && has(name);
    }

    private boolean has(String name) throws IOException {
        return store.exists(address(name));
    }

    void put(String name, String text) throws IOException {
        store.put(text.getBytes(UTF_8), address(name));
    }

    String awaitText(Awaited file) throws IOException {
        return new String(await(file, store::read), UTF_8);
    }

    Path awaitFile(Awaited file, Path into) throws IOException {
        return await(file, address -> store.fetch(address, into) ? Optional.of(into) : Optional.empty());
    }

    /** The more shards wait, the less often each asks, so the store gets a few hundred polls a second at most. */
    private <R> R await(Awaited file, IOFunction<String, Optional<R>> look) throws IOException {
        long sinceNanos = System.nanoTime();
        long crowdMillis = file.waiters() * PAUSE_MILLIS_PER_WAITER;
        long longestMillis = Math.max(LONGEST_PAUSE_MILLIS, crowdMillis);
        long pauseMillis = Math.max(FIRST_PAUSE_MILLIS, crowdMillis);
        while (true) {
            Optional<R> found = look.apply(address(file.name()));
            if (found.isPresent()) {
                return found.get();
            }
            lookAround(file, sinceNanos, Duration.ofMillis(longestMillis * PAUSES_PER_LOOK_AROUND));
            Patience.pause(pauseMillis);
            pauseMillis = Math.min(longestMillis, pauseMillis * 3 / 2);
        }
    }

    /** Fails if the wait is in vain. One look serves all of this shard's threads. */
    private synchronized void lookAround(Awaited file, long sinceNanos, Duration interval) throws IOException {
        if (!Patience.hasPassed(interval, lookedAroundNanos)) {
            return;
        }
        lookedAroundNanos = System.nanoTime();
        heedFailures();
        Patience patience = shard.patience();
        if (Patience.hasPassed(patience.forStart(), sinceNanos) && !has(JOINED + file.sender())) {
            throw new ReckonException(
                    ReckonException.Kind.TRANSIENT,
                    "shard %d has not joined %s. Do all %d shards run, with the same options?"
                            .formatted(file.sender(), place, shard.count()));
        }
        if (Patience.hasPassed(patience.inAll(), startNanos)) {
            throw new ReckonException(
                    ReckonException.Kind.TRANSIENT,
                    "shard %d did not send %s within %d s. Does it still run?"
                            .formatted(
                                    file.sender(),
                                    address(file.name()),
                                    patience.inAll().toSeconds()));
        }
        if (Patience.hasPassed(interval, sinceNanos)) {
            System.err.println("waiting for shard " + file.sender() + " to send " + file.name());
        }
    }

    /** A shard takes back its notice when it is started again. */
    private void heedFailures() throws IOException {
        List<String> failed = store.list(address(FAILED));
        nanosByFailedShard.keySet().retainAll(failed);
        for (String other : failed) {
            if (nanosByFailedShard.putIfAbsent(other, lookedAroundNanos) == null) {
                System.err.println("shard " + other + " has failed, and can be started again");
            }
            if (Patience.hasPassed(shard.patience().forRerun(), nanosByFailedShard.get(other))) {
                Optional<byte[]> notice = store.read(address(FAILED + other));
                if (notice.isPresent()) {
                    throw new ReckonException(ReckonException.Kind.DATA, new String(notice.get(), UTF_8));
                }
            }
        }
    }
}
