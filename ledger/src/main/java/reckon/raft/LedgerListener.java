package reckon.raft;

import reckon.ledger.Witness;

/**
 * Told of changes, in order, on one thread. It may read and submit, but must not wait for a submission. A read may
 * already show later entries.
 */
public interface LedgerListener {
    /** This member leads, and has applied every entry of earlier terms. */
    void leadershipGained(long term);

    /** Follows each gain once. A paused leader learns of it late. */
    void leadershipLost();

    /** On every member, also for entries replayed at a start, but not for those that a snapshot covers. */
    void changed();

    /** Asked on another thread, by the first leader after an upgrade, before it is announced. */
    Witness witness();
}
