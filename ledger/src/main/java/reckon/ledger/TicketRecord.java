package reckon.ledger;

import org.jspecify.annotations.Nullable;

/**
 * What became of one submission, which its client may send again, to any leader. It is a stored format.
 *
 * @param runId of the run that it started or attached to; empty if it ended without one
 * @param error why it ended without one
 * @param mistake whether that was the user's
 * @param announced null once it has come to a run or has ended, and up to stored format 5
 */
record TicketRecord(
        String ticket,
        String runId,
        boolean started,
        @Nullable String error,
        boolean mistake,
        @Nullable Announcement announced) {
    TicketRecord(String ticket, String runId, boolean started, @Nullable String error, boolean mistake) {
        this(ticket, runId, started, error, mistake, null);
    }
}
