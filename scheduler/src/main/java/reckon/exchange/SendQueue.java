package reckon.exchange;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import reckon.protocol.PeerMessage.Errand;

/**
 * The blocks that wait for one link, in the order in which they will be needed. In the order of their making, no reader
 * would have all of its input before the whole backlog had passed.
 */
final class SendQueue {
    /** One block on its way. */
    static final class Transfer {
        final Block block;
        final Errand errand;
        Runnable onDelivery;
        int nextPage;
        private final int readingStage;
        private final long turn;
        private Haste haste;

        Transfer(Block block, Errand errand, Haste haste, int readingStage, long turn, Runnable onDelivery) {
            this.block = block;
            this.errand = errand;
            this.haste = haste;
            this.readingStage = readingStage;
            this.turn = turn;
            this.onDelivery = onDelivery;
        }
    }

    /** A stage's input comes from stages with lower ids, and a home runs its tasks by their indexes. */
    private static final Comparator<Transfer> BY_READER =
            Comparator.<Transfer>comparingInt(each -> each.readingStage).thenComparingInt(each -> each.block.partition);

    /** A copy counts only when it has all blocks of its attempt, so these stay together. */
    private static final Comparator<Transfer> BY_NEED = Comparator.<Transfer, Haste>comparing(each -> each.haste)
            .thenComparing((one, other) -> one.haste == Haste.AHEAD ? BY_READER.compare(one, other) : 0)
            .thenComparingLong(each -> each.turn);

    private final NavigableSet<Transfer> waiting = new TreeSet<>(BY_NEED);

    /** Nothing passes it, since a receiver keeps only one part of a block from each sender. */
    private @Nullable Transfer begun;

    void add(Transfer transfer) {
        waiting.add(transfer);
    }

    /** A transfer never loses haste, and one that has left the queue does not return by this. */
    void hasten(Transfer transfer, Haste haste) {
        if (haste.compareTo(transfer.haste) < 0) {
            boolean waits = waiting.remove(transfer);
            transfer.haste = haste;
            if (waits) {
                waiting.add(transfer);
            }
        }
    }

    /** It is the same until {@link #sent}. The queue must not be empty. */
    Transfer next() {
        if (begun == null) {
            begun = waiting.removeFirst();
        }
        return begun;
    }

    void sent() {
        begun = null;
    }

    /** Whether a block waits that has at least this haste. */
    boolean has(Haste haste) {
        return !waiting.isEmpty() && waiting.first().haste.compareTo(haste) <= 0;
    }

    boolean isEmpty() {
        return begun == null && waiting.isEmpty();
    }

    void clear() {
        begun = null;
        waiting.clear();
    }
}
