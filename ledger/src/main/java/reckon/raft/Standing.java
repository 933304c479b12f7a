package reckon.raft;

/**
 * How far a member takes part in the ledger.
 *
 * @param detail for the operator: why it takes no part, and what to do about it; empty once it votes
 */
public record Standing(Phase phase, String detail) {
    public enum Phase {
        /** It has just started, and has not yet joined and caught up. */
        WAITING,
        /** It cannot join safely until other members return or the operator steps in. */
        BLOCKED,
        VOTING,
        /** It was closed, or its disk failed. */
        STOPPED
    }
}
