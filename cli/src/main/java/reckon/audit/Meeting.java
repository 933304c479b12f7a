package reckon.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Gatherers;
import reckon.plan.ReckonException;

/** The place on the store where the shards of one attempt leave files and wait for each other's. */
final class Meeting {
    private static final int PARALLEL_REQUESTS = 8;
    private static final long FIRST_PAUSE_MILLIS = 10;
    private static final long LONGEST_PAUSE_MILLIS = 1000;
    private static final int POLLS_PER_LOOK_FOR_FAILURE = 10;
    private static final String FAILURE = "failure";

    interface Step<T, R> {
        R apply(T item) throws IOException;
    }

    private final Shard shard;
    private final Store store;
    private final String place;
    private final long deadlineNanos;

    private Meeting(Shard shard, String purpose) {
        this.shard = shard;
        this.store = Store.at(shard.store());
        this.place = shard.address(purpose + "-" + shard.count() + "-shards-attempt-" + shard.attempt());
        this.deadlineNanos = System.nanoTime() + shard.patience().toNanos();
    }

    /** A shard's work, which tells the others if it fails, so that they stop waiting. */
    static <R> R attend(Shard shard, String purpose, Step<Meeting, R> work) throws IOException {
        Meeting meeting = new Meeting(shard, purpose);
        String mark = "joined/" + shard.index();
        // Files of an earlier attempt would be taken for news.
        if (meeting.store.read(meeting.address(mark)).isPresent()) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE, meeting.place + " was used before. Give all shards a new --attempt.");
        }
        meeting.put(mark, "joined");
        try {
            return work.apply(meeting);
        } catch (IOException | RuntimeException e) {
            try {
                if (meeting.store.read(meeting.address(FAILURE)).isEmpty()) {
                    meeting.put(FAILURE, "shard " + shard.index() + " failed: " + e.getMessage());
                }
            } catch (IOException | RuntimeException second) {
                e.addSuppressed(second);
            }
            throw e;
        }
    }

    static <T, R> List<R> inParallel(List<T> items, Step<T, R> step) {
        return items.stream()
                .gather(Gatherers.mapConcurrent(PARALLEL_REQUESTS, item -> {
                    try {
                        return step.apply(item);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }))
                .toList();
    }

    Store store() {
        return store;
    }

    String address(String name) {
        return place + "/" + name;
    }

    void put(String name, String text) throws IOException {
        Path file = Files.createTempFile(Files.createDirectories(shard.localFolder()), "reckon-audit", ".txt");
        try {
            store.put(Files.writeString(file, text), address(name));
        } finally {
            Files.delete(file);
        }
    }

    String awaitText(String name) throws IOException {
        return new String(await(name, store::read), UTF_8);
    }

    Path awaitFile(String name, Path into) throws IOException {
        return await(name, address -> store.fetch(address, into) ? Optional.of(into) : Optional.empty());
    }

    private <R> R await(String name, Step<String, Optional<R>> look) throws IOException {
        long pauseMillis = FIRST_PAUSE_MILLIS;
        for (int poll = 1; ; poll++) {
            Optional<R> found = look.apply(address(name));
            if (found.isPresent()) {
                return found.get();
            }
            Optional<byte[]> failure =
                    poll % POLLS_PER_LOOK_FOR_FAILURE == 0 ? store.read(address(FAILURE)) : Optional.empty();
            if (failure.isPresent()) {
                throw new ReckonException(ReckonException.Kind.DATA, new String(failure.get(), UTF_8));
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new ReckonException(
                        ReckonException.Kind.TRANSIENT,
                        "%s did not appear within %d s. Do all %d shards run?"
                                .formatted(address(name), shard.patience().toSeconds(), shard.count()));
            }
            pause(ThreadLocalRandom.current().nextLong(pauseMillis / 2, pauseMillis));
            pauseMillis = Math.min(LONGEST_PAUSE_MILLIS, pauseMillis * 3 / 2);
        }
    }

    private static void pause(long millis) throws InterruptedIOException {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for the other shards");
        }
    }
}
