package reckon.task;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** The heap that one task may fill with rows and operator state. It owns the rows that the task holds. */
final class MemoryBudget implements AutoCloseable {
    private final long limitBytes;
    private final List<HeldRows> held = new ArrayList<>();
    private final LongConsumer charge;
    private final Loans loans;
    private long usedBytes;

    /** One user's part of the budget. */
    final class Share {
        private long bytes;

        /** Takes what is free, or can be borrowed. Shrinking always succeeds. */
        boolean resize(long newBytes) {
            boolean fits = use(usedBytes - bytes + newBytes);
            bytes = fits ? newBytes : bytes;
            return fits;
        }

        /** Also moves held rows to disk for room, which costs far less than an operator that has to give up. */
        boolean demand(long newBytes) {
            for (int i = 0; i < held.size() && !resize(newBytes); i++) {
                held.get(i).spill();
            }
            return resize(newBytes);
        }

        /** For memory that is in use already: it takes what it can get. */
        void occupy(long newBytes) {
            if (!demand(newBytes)) {
                resize(availableBytes());
            }
        }

        /** The most that it could have now without a further loan. */
        long availableBytes() {
            return Math.max(0, limitBytes - usedBytes) + bytes;
        }

        long bytes() {
            return bytes;
        }

        void release() {
            resize(0);
        }
    }

    /** @param charge learns of every change in its use */
    MemoryBudget(long limitBytes, LongConsumer charge) {
        this(limitBytes, charge, Loans.NONE);
    }

    MemoryBudget(long limitBytes, LongConsumer charge, Loans loans) {
        this.loans = loans;
        this.charge = charge;
        this.limitBytes = limitBytes;
    }

    private boolean use(long newBytes) {
        long loanBytes = Math.max(0, newBytes - limitBytes) - Math.max(0, usedBytes - limitBytes);
        if (loanBytes != 0 && !loans.lend(loanBytes)) {
            return false;
        }
        long moreBytes = newBytes - usedBytes;
        usedBytes = newBytes;
        loans.charge(moreBytes);
        charge.accept(moreBytes);
        return true;
    }

    /** Without loans. */
    long limitBytes() {
        return limitBytes;
    }

    Share share() {
        return new Share();
    }

    long spilledBytes() {
        return held.stream().mapToLong(HeldRows::spilledBytes).sum();
    }

    HeldRows hold(Slot slot) {
        HeldRows rows = new HeldRows(share(), slot::scratch, slot::noteSpilled);
        held.add(rows);
        return rows;
    }

    @Override
    public void close() {
        try {
            held.forEach(HeldRows::close);
        } finally {
            use(0);
        }
    }
}
