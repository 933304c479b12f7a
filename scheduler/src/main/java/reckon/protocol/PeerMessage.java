package reckon.protocol;

import java.util.List;

/** From one worker to another. */
public sealed interface PeerMessage extends Message {
    String run();

    String from();

    /** Travels with the pieces' pages as payloads, in order. Without pieces it only asks for an ack. */
    record Blocks(String run, String from, long sequence, List<Piece> pieces) implements PeerMessage {}

    /** What the receiver does with a block. */
    enum Purpose {
        INBOX,
        /** A broadcast block for the inbox, and for the receiver's children in the {@link RelayTree}. */
        RELAY,
        /** Part of a durable copy. */
        REPLICA
    }

    /**
     * Consecutive pages of a block. An empty block is one piece without pages.
     *
     * @param digest of all that the attempt sent on this edge
     */
    record Piece(
            Purpose purpose,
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

    /** Asks for blocks. Asking again while they are on their way sends nothing twice. */
    record Fetch(String run, String from, long consumer, int edge, int partition, Order.Source wanted)
            implements PeerMessage {}

    /** The answer to a fetch: all but the absent producers' blocks are on their way. */
    record Fetching(String run, String from, long consumer, int edge, Order.Source absent) implements PeerMessage {}

    /** All durable blocks of the attempt have been sent; sync them. */
    record Seal(String run, String from, Result result) implements PeerMessage {}

    record Sealed(String run, String from, long attempt, boolean synced) implements PeerMessage {}
}
