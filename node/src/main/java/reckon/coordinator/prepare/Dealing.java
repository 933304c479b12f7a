package reckon.coordinator.prepare;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.input.Parallel;
import reckon.input.pin.Pins;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.task.Preparation;

/**
 * Hands the pending files of one source to the workers' slots, in batches of neighbours. Each batch becomes one bundle. Whatever
 * a worker gives back, for a run's task or by its death, goes to the next slot that asks.
 */
final class Dealing {
    /** With smaller batches, a close would need more requests for its rows. */
    private static final long LEAST_BYTES = 256 << 20;

    /** A batch that is lost costs a few seconds. */
    private static final long MOST_BYTES = 1 << 30;

    private static final int MOST_FILES = 500;
    private static final Duration WHILE_BUSY = Duration.ofMillis(500);
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

    /** A slot that has failed or stayed silent is asked again after so long. */
    private static final Duration REST = Duration.ofMinutes(2);

    /** Towards the end batches shrink, so that a slot which is so many times slower than the mean still ends with the others. */
    private static final int SLOWEST = 2;

    /**
     * The files that a {@link HeadStart} has. Those for which it gives no outcome are dealt once it has ended.
     *
     * @param outcomes by file. It never fails.
     */
    record Begun(Set<Integer> files, CompletableFuture<Map<Integer, Preparation.Outcome>> outcomes) {
        static Begun nothing() {
            return new Begun(Set.of(), CompletableFuture.completedFuture(Map.of()));
        }
    }

    /** One slot of a worker. Equal ones are the same. */
    interface Slot {
        /** Blocks. It has outcomes only for the files that were finished, and is empty if the worker is gone. */
        Optional<List<Preparation.Outcome>> prepare(Source batch);
    }

    private final SourceFiles files;
    private final Supplier<List<Slot>> slots;
    private final long roomBytes;
    private final BooleanSupplier isOver;

    /** Each ends with whether its slot has stayed to the end. */
    private final Map<Slot, CompletableFuture<Boolean>> serving = new HashMap<>();

    private final Map<Slot, Long> quitNanos = new ConcurrentHashMap<>();
    private volatile int slotCount = 1;
    private final Deque<Integer> waiting = new ArrayDeque<>();
    private long waitingBytes;
    private int underWay;

    /** Of the files. Their rows will take no more. */
    private long underWayBytes;

    private @Nullable ReckonException failure;

    private Dealing(SourceFiles files, Supplier<List<Slot>> slots, long roomBytes, BooleanSupplier isOver) {
        this.files = files;
        this.slots = slots;
        this.roomBytes = roomBytes;
        this.isOver = isOver;
    }

    /**
     * Blocks until no file is pending, the time is over or no slot is left. It fails if every slot has.
     *
     * @param slots is asked now and then for any that have joined
     * @param roomBytes for all stored rows of the source, which exceed it by those of one file at most
     */
    static void deal(
            SourceFiles files, Begun begun, Supplier<List<Slot>> slots, long roomBytes, BooleanSupplier isOver) {
        new Dealing(files, slots, roomBytes, isOver).deal(begun);
    }

    private void deal(Begun begun) {
        CompletableFuture<?> adopted = queueBeside(begun);
        if (!files.filesIn(SourceFiles.State.PENDING).isEmpty()) {
            do {
                hire();
            } while (!haveAllEndedWithin(BETWEEN_LOOKS));
        }
        var _ = Parallel.await(adopted);
        List<Boolean> stayed = Lists.map(List.copyOf(serving.values()), Parallel::await);
        if (files.isHopeless()) {
            files.giveUp(SourceFiles.State.UNTRIED);
        } else if (files.storedBytes() >= roomBytes) {
            files.giveUp(SourceFiles.State.WITHOUT_ROOM);
        }
        if (failure != null && !stayed.contains(true)) {
            throw failure;
        }
    }

    /** What was begun is one more batch that is under way. */
    private synchronized CompletableFuture<?> queueBeside(Begun begun) {
        List<Integer> held = new ArrayList<>();
        for (int file : files.filesIn(SourceFiles.State.PENDING)) {
            (begun.files().contains(file) ? held : waiting).add(file);
        }
        waitingBytes = waiting.stream().mapToLong(this::bytesOf).sum();
        underWayBytes = held.stream().mapToLong(this::bytesOf).sum();
        underWay++;
        return begun.outcomes().thenAccept(outcomes -> {
            outcomes.forEach(files::note);
            giveBack(held, new TreeSet<>(Lists.filter(held, file -> !outcomes.containsKey(file))));
        });
    }

    private void hire() {
        List<Slot> now = slots.get();
        slotCount = Math.max(1, now.size());
        for (Slot slot : now) {
            Long quit = quitNanos.get(slot);
            if (!serving.containsKey(slot) || (quit != null && System.nanoTime() - quit > REST.toNanos())) {
                quitNanos.remove(slot);
                serving.put(slot, Parallel.start("prepare", () -> serve(slot)));
            }
        }
    }

    private boolean haveAllEndedWithin(Duration time) {
        return Parallel.await(CompletableFuture.allOf(serving.values().toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> true)
                .completeOnTimeout(false, time.toNanos(), TimeUnit.NANOSECONDS));
    }

    private boolean serve(Slot slot) {
        for (List<Integer> batch = take(); !batch.isEmpty(); batch = take()) {
            NavigableSet<Integer> left = new TreeSet<>(batch);
            try {
                Optional<List<Preparation.Outcome>> outcomes = slot.prepare(Pins.only(files.source, batch));
                if (outcomes.isEmpty()) {
                    return quit(slot, null);
                }
                for (Preparation.Outcome outcome : outcomes.get()) {
                    files.note(batch.get(outcome.file()), outcome);
                    left.remove(batch.get(outcome.file()));
                }
            } catch (ReckonException e) {
                return quit(slot, e);
            } finally {
                giveBack(batch, left);
            }
            if (!left.isEmpty()) {
                LockSupport.parkNanos(WHILE_BUSY.toNanos());
            }
        }
        return true;
    }

    /** Empty at the end. While others are at work, they may still give something back, or find files that shrink. */
    private synchronized List<Integer> take() {
        try {
            while (!hasNext() && underWay > 0) {
                wait();
            }
        } catch (InterruptedException e) {
            throw Parallel.interrupted(e);
        }
        if (!hasNext() || isOver.getAsBoolean()) {
            return List.of();
        }
        long bytes = Math.clamp(waitingBytes / slotCount / SLOWEST, LEAST_BYTES, MOST_BYTES);
        List<Integer> batch = new ArrayList<>();
        do {
            batch.add(waiting.removeFirst());
            bytes -= bytesOf(batch.getLast());
            waitingBytes -= bytesOf(batch.getLast());
            underWayBytes += bytesOf(batch.getLast());
        } while (hasNext() && bytes > 0 && batch.size() < MOST_FILES);
        underWay++;
        // A close reads a bundle in the order of the paths.
        return batch.stream().sorted().toList();
    }

    private boolean hasNext() {
        return !waiting.isEmpty() && !files.isHopeless() && files.storedBytes() + underWayBytes < roomBytes;
    }

    private synchronized void giveBack(List<Integer> batch, NavigableSet<Integer> left) {
        underWayBytes -= batch.stream().mapToLong(this::bytesOf).sum();
        for (int file : left.reversed()) {
            waiting.addFirst(file);
            waitingBytes += bytesOf(file);
        }
        underWay--;
        notifyAll();
    }

    private synchronized boolean quit(Slot slot, @Nullable ReckonException cause) {
        quitNanos.put(slot, System.nanoTime());
        failure = cause == null ? failure : cause;
        return false;
    }

    private long bytesOf(int file) {
        return files.source.files().get(file).bytes();
    }
}
