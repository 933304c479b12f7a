package reckon.protocol;

import java.util.List;

/** From one worker to another. */
public sealed interface PeerMessage extends Message {
    String run();

    String from();

    /** Travels with the pieces' pages as payloads, in order. Without pieces it only asks for an ack. */
    record Blocks(String run, String from, long sequence, List<Piece> pieces) implements PeerMessage {
        public long pageCount() {
            long pages = 0;
            for (Piece piece : pieces) {
                pages += Math.max(0, piece.pages());
            }
            return pages;
        }
    }

    /** What the receiver does with a block. */
    enum Purpose {
        INBOX,
        /** A broadcast block for the inbox, and for the receiver's children in the {@link RelayTree}. */
        RELAY,
        /** As {@link #RELAY}, in the tree over a column of the {@link Grid}; the receiver also starts its row's. */
        COLUMN,
        /** As {@link #RELAY}, in the tree over the receiver's row. */
        ROW,
        /** For another worker's inbox. */
        ONWARD,
        /** Part of a durable copy, or of output that is handed over. */
        REPLICA
    }

    /**
     * @param target the column for {@link Purpose#COLUMN}, and the reader's place for {@link Purpose#ONWARD}
     * @param workers for a broadcast, the roster's size when it set out, so that its tree stays the same while the roster grows
     */
    record Errand(Purpose purpose, int target, int workers) {
        public static final Errand INBOX = new Errand(Purpose.INBOX, 0);

        public static final Errand REPLICA = new Errand(Purpose.REPLICA, 0);

        public Errand(Purpose purpose, int target) {
            this(purpose, target, 0);
        }
    }

    /**
     * Consecutive pages of a block. An empty block is one piece without pages.
     *
     * @param digest of all that the attempt sent on this edge
     */
    record Piece(
            Errand errand,
            int edge,
            int producer,
            int partition,
            long attempt,
            long digest,
            int blockPages,
            long blockBytes,
            long blockChecksum,
            int firstPage,
            int pages) {}

    /** Messages keep their order, so this also says that earlier ones without an ack were lost. */
    record Ack(String run, String from, long sequence, boolean stored) implements PeerMessage {}

    /**
     * Asks for blocks. Asking again while they are on their way sends nothing twice.
     *
     * @param byRelay the blocks are to come through the grid, and so is the answer, if any are absent
     */
    record Fetch(String run, String from, long consumer, int edge, int partition, Order.Source wanted, boolean byRelay)
            implements PeerMessage {}

    /** The sender has blocks of this edge that it pushes only on a {@link Call}. */
    record Withheld(String run, String from, int edge) implements PeerMessage {}

    /** The partition's reader is about to run at the sender. It has no answer but the blocks. */
    record Call(String run, String from, int edge, int partition) implements PeerMessage {}

    /** Asks a relay to pass on a message without payloads. */
    record Onward(String run, String from, String to, PeerMessage message) implements PeerMessage {}

    /** The answer to a fetch: all but the absent producers' blocks are on their way. */
    record Fetching(String run, String from, long consumer, int edge, Order.Source absent) implements PeerMessage {}

    /** All durable blocks of the attempt have been sent; sync them. */
    record Seal(String run, String from, Result result) implements PeerMessage {}

    record Sealed(String run, String from, long attempt, boolean synced) implements PeerMessage {}

    /** A draining worker has sent all that it had of the attempt's output. */
    record HandedOver(String run, String from, Result result) implements PeerMessage {}
}
