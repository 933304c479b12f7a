package reckon.ledger;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A decision that is ready for the log, and the replies that hold if it counts. */
public final class Proposal {
    private static final int HEADER_BYTES = 1 + Long.BYTES + 2 * Integer.BYTES;

    private final byte[] whole;
    private final List<Reply> replies;
    private final boolean changes;

    /** Fails unless the decision can be stored and read back, since no member may skip an entry. */
    Proposal(Decision decision, List<Reply> replies) {
        whole = decision.changes().stream().anyMatch(Change.Planned.class::isInstance)
                ? Replica.FORMAT.packAsItIs(decision)
                : Replica.FORMAT.pack(decision);
        var _ = Replica.FORMAT.unpack(whole, Decision.class, "The entry");
        changes = !decision.changes().isEmpty();
        this.replies = List.copyOf(replies);
    }

    /** Of so many {@link Command.NoOp}s, which need no book. */
    public static Proposal nothing(long term, int commands) {
        return new Proposal(new Decision(term, 0, List.of()), Collections.nCopies(commands, new Reply.Done()));
    }

    /** One for each command, in their order. */
    public List<Reply> replies() {
        return replies;
    }

    /** If so, the next command cannot be judged until it is known whether this one counts. */
    public boolean hasChanges() {
        return changes;
    }

    /** More than {@link Replica#MAX_PARTS} must not be submitted. */
    public int parts() {
        return Math.ceilDiv(whole.length, Replica.PART_BYTES);
    }

    /** @param submission a number by which its proposer knows it again */
    public List<byte[]> entries(long submission) {
        List<byte[]> entries = new ArrayList<>();
        for (int number = 0; number < parts(); number++) {
            int length = Math.min(Replica.PART_BYTES, whole.length - number * Replica.PART_BYTES);
            entries.add(ByteBuffer.allocate(HEADER_BYTES + length)
                    .put((byte) Replica.FORMAT.version())
                    .putLong(submission)
                    .putInt(number)
                    .putInt(parts())
                    .put(whole, number * Replica.PART_BYTES, length)
                    .array());
        }
        return entries;
    }
}
