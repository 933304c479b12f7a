package reckon.coordinator.prepare;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.input.Parallel;
import reckon.input.pin.Pins;
import reckon.plan.Source;
import reckon.task.Preparation;

/**
 * Has the first files of a source prepared while the footers of the others are still being read. It is a guess, since those may
 * give the source other columns or types. So its outcomes count only for files that the whole source reads in just the same way.
 * Safe for any thread.
 */
final class HeadStart implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HeadStart.class);

    private volatile CompletableFuture<?> work = CompletableFuture.completedFuture(null);
    private @Nullable SourceFiles files;
    private volatile boolean isStopped;

    /** @param guess blocks, on a thread of its own. It pins the first files, and calls {@link #deal}. */
    void begin(Runnable guess) {
        work = CompletableFuture.runAsync(
                        guess, Thread.ofPlatform().name("head-start").daemon()::start)
                .exceptionally(e -> {
                    LOG.debug("The first files alone cannot be prepared", e);
                    return null;
                });
    }

    /** Does nothing if it comes too late. The dealing is told when to end. */
    void deal(SourceFiles first, Consumer<BooleanSupplier> dealing) {
        synchronized (this) {
            if (isStopped) {
                return;
            }
            files = first;
        }
        dealing.accept(() -> isStopped);
    }

    /** It begins no further batch. */
    synchronized void stop() {
        isStopped = true;
    }

    /** To be asked once it is stopped. */
    synchronized Dealing.Begun partOf(Source whole) {
        SourceFiles first = files;
        if (first == null
                || !first.source.spec().equals(whole.spec())
                || !Objects.equals(first.source.stable(), whole.stable())) {
            return Dealing.Begun.nothing();
        }
        Map<Integer, Integer> same = sameFiles(whole, first.source);
        return new Dealing.Begun(same.keySet(), work.thenApply(_ -> {
            Map<Integer, Preparation.Outcome> outcomes = new HashMap<>();
            same.forEach((file, own) -> first.outcomeOf(own).ifPresent(outcome -> outcomes.put(file, outcome)));
            return outcomes;
        }));
    }

    /** By a file's index in the whole, that in the part. */
    private static Map<Integer, Integer> sameFiles(Source whole, Source part) {
        Map<Source.PinnedFile, Integer> inPart = new HashMap<>();
        for (int file = 0; file < part.files().size(); file++) {
            inPart.put(part.files().get(file), file);
        }
        Pins wholePins = new Pins(whole);
        Pins partPins = new Pins(part);
        Map<Integer, Integer> same = new HashMap<>();
        for (int file = 0; file < whole.files().size(); file++) {
            Integer own = inPart.get(whole.files().get(file));
            if (own != null && partPins.get(own).equals(wholePins.get(file))) {
                same.put(file, own);
            }
        }
        return same;
    }

    /** Waits for the batches that are under way. */
    @Override
    public void close() {
        synchronized (this) {
            isStopped = true;
            if (files == null) {
                return;
            }
        }
        var _ = Parallel.await(work);
    }
}
