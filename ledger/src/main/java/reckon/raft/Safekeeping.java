package reckon.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import reckon.plan.WarehouseMark;

/**
 * Makes one leader's entries <i>safe</i>: no {@link Rescue} goes on without them. An entry is safe once every member has
 * it, since every majority has a sound disk. Or else once a {@link Watermark} has been written, and the leader has then
 * heard from a majority. Heirs close their gates before they read the watermarks, so they either see this one or keep
 * the leader from hearing.
 *
 * <p>It has no thread or clock of its own. Any thread may call, and nothing blocks.
 */
final class Safekeeping {
    /** For the slowest member, before the warehouse is asked. */
    static final long PATIENCE_MILLIS = 50;

    /** While all members keep up, watermarks serve only to show that more disks have gone back than are allowed for. */
    private static final long ROUTINE_MILLIS = 60_000;

    private static final long RETRY_MILLIS = 500;
    private static final int MARKS_A_SWEEP = 32;

    /**
     * @param committed the index of an entry of this term
     * @param changed that of the last entry which changed the ledger
     * @param everywhere the highest that all members have acknowledged
     * @param warehouse null if the ledger has none yet, or no majority could be without a member
     */
    record Facts(
            long term,
            long committed,
            long changed,
            long everywhere,
            boolean isReplacing,
            String ledgerId,
            @Nullable WarehouseMark warehouse) {}

    interface Leader {
        /** Fails once its term has ended. */
        Facts facts();

        /** Commits an entry in its term. */
        CompletableFuture<Void> confirm();

        long nowMillis();
    }

    private record Wish(long index, boolean ofReplacement, long sinceMillis, CompletableFuture<Void> done) {}

    private final Leader leader;
    private final WitnessStore store;
    private final Executor calls;
    private final List<Wish> wishes = new ArrayList<>();
    private @Nullable Watermark last;
    private long lastMillis;
    private long notBeforeMillis;
    private boolean isWriting;
    private int replacements;
    private int written;

    /** @param calls on which those to the store block */
    Safekeeping(Leader leader, WitnessStore store, Executor calls) {
        this.leader = leader;
        this.store = store;
        this.calls = calls;
        notBeforeMillis = leader.nowMillis();
    }

    /** Ends when all that has changed the ledger so far is safe. What follows it must not block. */
    synchronized CompletableFuture<Void> secure() {
        return wish(leader.facts().changed(), false);
    }

    /**
     * New members can be a majority that has no member in common with one of the old. So from when this ends, no rescue
     * succeeds without the entries that come before {@link #endReplacement}.
     */
    synchronized CompletableFuture<Void> beginReplacement() {
        replacements++;
        return wish(leader.facts().committed(), true);
    }

    synchronized void endReplacement() {
        replacements--;
    }

    private CompletableFuture<Void> wish(long index, boolean ofReplacement) {
        Wish wish = new Wish(index, ofReplacement, leader.nowMillis(), new CompletableFuture<>());
        wishes.add(wish);
        look();
        return wish.done;
    }

    /** Returns whether someone waits for a member's acknowledgement, so that another look should follow soon. */
    synchronized boolean look() {
        Facts facts = leader.facts();
        long now = leader.nowMillis();
        List.copyOf(wishes).stream().filter(wish -> isMet(wish, facts)).forEach(wish -> wish.done.complete(null));
        wishes.removeIf(wish -> wish.done.isDone());
        WarehouseMark warehouse = facts.warehouse();
        if (warehouse != null && !isWriting && now >= notBeforeMillis) {
            var mark = new Watermark(
                    warehouse.epoch(),
                    facts.ledgerId(),
                    facts.term(),
                    facts.committed(),
                    facts.isReplacing() || replacements > 0);
            if (isDue(mark, facts, now)) {
                write(warehouse.warehouseId(), mark);
            }
        }
        return wishes.stream().anyMatch(wish -> now - wish.sinceMillis <= PATIENCE_MILLIS);
    }

    /** Without a watermark there is no rescue, and the first one covers all that came before it. */
    private boolean isMet(Wish wish, Facts facts) {
        Watermark mark = last;
        if (facts.warehouse() == null) {
            return true;
        }
        return wish.ofReplacement
                ? mark != null && mark.isReplacing() && mark.index() >= wish.index
                : facts.everywhere() >= wish.index || (mark != null && mark.index() >= wish.index);
    }

    private boolean isDue(Watermark next, Facts facts, long now) {
        Watermark mark = last;
        if (mark == null || mark.epoch() != next.epoch() || mark.isReplacing() != next.isReplacing()) {
            return true;
        }
        boolean isMemberAway = facts.everywhere() < mark.index();
        return wishes.stream().anyMatch(wish -> isMemberAway || now - wish.sinceMillis >= PATIENCE_MILLIS)
                || (facts.changed() > mark.index() && now - lastMillis >= ROUTINE_MILLIS);
    }

    private void write(String warehouseId, Watermark mark) {
        isWriting = true;
        var _ = CompletableFuture.supplyAsync(() -> store.create(warehouseId, mark.name()), calls)
                .thenCompose(_ -> leader.confirm())
                .whenComplete((_, failure) -> wrote(warehouseId, mark, failure));
    }

    private synchronized void wrote(String warehouseId, Watermark mark, @Nullable Throwable failure) {
        isWriting = false;
        long now = leader.nowMillis();
        if (failure == null) {
            last = mark;
            lastMillis = now;
            if (++written % MARKS_A_SWEEP == 0) {
                var _ = CompletableFuture.runAsync(() -> sweep(warehouseId, mark), calls);
            }
        } else {
            notBeforeMillis = now + RETRY_MILLIS;
            List.copyOf(wishes).stream()
                    .filter(wish -> now - wish.sinceMillis >= PATIENCE_MILLIS)
                    .forEach(wish -> wish.done.completeExceptionally(failure));
        }
        look();
    }

    /** What it fails to delete is left to the next sweep. */
    private void sweep(String warehouseId, Watermark kept) {
        store.names(warehouseId).stream()
                .filter(name -> Watermark.named(name).filter(kept::outdates).isPresent())
                .forEach(store::delete);
    }

    /** Its term has ended. */
    synchronized void close(RuntimeException cause) {
        List.copyOf(wishes).forEach(wish -> wish.done.completeExceptionally(cause));
        wishes.clear();
    }
}
