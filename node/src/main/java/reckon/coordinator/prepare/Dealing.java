package reckon.coordinator.prepare;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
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

    /** One slot of a worker. */
    interface Slot {
        /** Blocks. It has outcomes only for the files that were finished, and is empty if the worker is gone. */
        Optional<List<Preparation.Outcome>> prepare(Source batch);
    }

    private final SourceFiles files;
    private final List<Slot> slots;
    private final long roomBytes;
    private final BooleanSupplier isOver;
    private final Deque<Integer> waiting;
    private long waitingBytes;
    private int underWay;

    /** Of the files. Their rows will take no more. */
    private long underWayBytes;

    private int quitters;
    private @Nullable ReckonException failure;

    private Dealing(SourceFiles files, List<Slot> slots, long roomBytes, BooleanSupplier isOver) {
        this.files = files;
        this.slots = slots;
        this.roomBytes = roomBytes;
        this.isOver = isOver;
        waiting = new ArrayDeque<>(files.filesIn(SourceFiles.State.PENDING));
        waitingBytes = waiting.stream().mapToLong(this::bytesOf).sum();
    }

    /**
     * Blocks until no file is pending, the time is over or no slot is left. It fails if every slot has.
     *
     * @param roomBytes for all stored rows of the source, which exceed it by those of one file at most
     */
    static void deal(SourceFiles files, List<Slot> slots, long roomBytes, BooleanSupplier isOver) {
        new Dealing(files, slots, roomBytes, isOver).deal();
    }

    private void deal() {
        List<CompletableFuture<Boolean>> serving = new ArrayList<>();
        for (Slot slot : waiting.isEmpty() ? List.<Slot>of() : slots) {
            serving.add(Parallel.start("prepare", () -> serve(slot)));
        }
        Lists.map(serving, Parallel::await);
        if (files.isHopeless()) {
            files.giveUp(SourceFiles.State.UNTRIED);
        } else if (files.storedBytes() >= roomBytes) {
            files.giveUp(SourceFiles.State.WITHOUT_ROOM);
        }
        if (failure != null && quitters == slots.size()) {
            throw failure;
        }
    }

    private boolean serve(Slot slot) {
        for (List<Integer> batch = take(); !batch.isEmpty(); batch = take()) {
            NavigableSet<Integer> left = new TreeSet<>(batch);
            try {
                Optional<List<Preparation.Outcome>> outcomes = slot.prepare(Pins.only(files.source, batch));
                if (outcomes.isEmpty()) {
                    return quit(null);
                }
                for (Preparation.Outcome outcome : outcomes.get()) {
                    files.note(batch.get(outcome.file()), outcome);
                    left.remove(batch.get(outcome.file()));
                }
            } catch (ReckonException e) {
                return quit(e);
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
        long bytes = Math.clamp(waitingBytes / slots.size(), LEAST_BYTES, MOST_BYTES);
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

    private synchronized boolean quit(@Nullable ReckonException cause) {
        quitters++;
        failure = cause == null ? failure : cause;
        return false;
    }

    private long bytesOf(int file) {
        return files.source.files().get(file).bytes();
    }
}
