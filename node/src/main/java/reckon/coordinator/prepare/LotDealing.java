package reckon.coordinator.prepare;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.input.Parallel;
import reckon.input.stored.Regrouping;
import reckon.plan.Lists;
import reckon.plan.ReckonException;

/** Hands lots to slots. They are few and long, so one that is overdue is also given to a slot that has been quick. */
final class LotDealing {
    private static final Logger LOG = LoggerFactory.getLogger(LotDealing.class);

    /** What is left then waits for the next pass. */
    private static final int MOST_TRIES = 4;

    private static final Duration WHILE_BUSY = Duration.ofMillis(500);
    private static final Duration LEAST_OVERDUE = Duration.ofSeconds(5);
    private static final long LOOK_MILLIS = 100;

    /** One slot of a worker. */
    interface Slot {
        /** Blocks. It returns false if a run has needed the worker, and nothing if that is gone. */
        Optional<Boolean> regroup(Regrouping.Lot lot);
    }

    private enum Outcome {
        STORED,
        /** Or it has failed in a way that may pass. */
        GIVEN_BACK,
        TOO_LARGE,
        GONE
    }

    private static final class Open {
        final Regrouping.Lot lot;
        int tries;
        int underWay;
        long begunNanos;

        Open(Regrouping.Lot lot) {
            this.lot = lot;
        }
    }

    private record End(Open open, Slot slot, Outcome outcome, long nanos) {}

    private final List<Open> left;
    private final LongSupplier clockNanos;

    /** They are taken in turn, so a lot that one worker gives back goes to another. */
    private final Deque<Slot> free;

    /** Those that have just stored a lot, the quickest first. */
    private final Deque<Slot> quick = new ArrayDeque<>();

    private final BlockingQueue<End> ends = new LinkedBlockingQueue<>();
    private final List<Long> takenNanos = new ArrayList<>();
    private boolean wasTooLarge;

    LotDealing(List<Regrouping.Lot> lots, List<? extends Slot> slots, LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        left = new ArrayList<>(Lists.map(lots, Open::new));
        free = new ArrayDeque<>(slots);
    }

    /** Returns false if none was stored and some did not fit in memory, as they would not in any later pass. */
    boolean deal() {
        for (startAll(); left.stream().anyMatch(open -> open.underWay > 0); startAll()) {
            try {
                Optional.ofNullable(ends.poll(LOOK_MILLIS, TimeUnit.MILLISECONDS))
                        .ifPresent(this::note);
            } catch (InterruptedException e) {
                throw Parallel.interrupted(e);
            }
        }
        return !takenNanos.isEmpty() || !wasTooLarge;
    }

    private void startAll() {
        for (Open open : left) {
            if (open.tries < MOST_TRIES && (open.underWay == 0 || isOverdue(open))) {
                Optional.ofNullable(quick.isEmpty() && open.underWay == 0 ? free.poll() : quick.poll())
                        .ifPresent(slot -> start(open, slot));
            }
        }
    }

    private boolean isOverdue(Open open) {
        if (takenNanos.size() < left.size()) {
            return false;
        }
        long usualNanos = takenNanos.stream().sorted().toList().get(takenNanos.size() / 2);
        return clockNanos.getAsLong() - open.begunNanos > Math.max(LEAST_OVERDUE.toNanos(), usualNanos * 3 / 2);
    }

    private void start(Open open, Slot slot) {
        long begunNanos = clockNanos.getAsLong();
        open.tries++;
        open.underWay++;
        open.begunNanos = begunNanos;
        var _ = Parallel.start("regroup", () -> attempt(slot, open.lot))
                .exceptionally(_ -> Outcome.GONE)
                .thenAccept(outcome -> ends.add(new End(open, slot, outcome, clockNanos.getAsLong() - begunNanos)));
    }

    private static Outcome attempt(Slot slot, Regrouping.Lot lot) {
        Outcome outcome;
        try {
            outcome = slot.regroup(lot)
                    .map(isStored -> isStored ? Outcome.STORED : Outcome.GIVEN_BACK)
                    .orElse(Outcome.GONE);
        } catch (ReckonException e) {
            LOG.info("Stored rows were not regrouped: {}", e.getMessage());
            outcome = e.kind() == ReckonException.Kind.MEMORY ? Outcome.TOO_LARGE : Outcome.GIVEN_BACK;
        }
        if (outcome != Outcome.STORED) {
            LockSupport.parkNanos(WHILE_BUSY.toNanos());
        }
        return outcome;
    }

    private void note(End end) {
        end.open().underWay--;
        wasTooLarge |= end.outcome() == Outcome.TOO_LARGE;
        if (end.outcome() == Outcome.STORED && left.remove(end.open())) {
            takenNanos.add(end.nanos());
            quick.add(end.slot());
        } else if (end.outcome() != Outcome.GONE) {
            free.add(end.slot());
        }
    }
}
