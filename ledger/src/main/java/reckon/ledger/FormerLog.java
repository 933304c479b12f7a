package reckon.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of stored format 1 or 2 and the entries after it. Members only hold them. The first leader works out what
 * they came to and logs that, since members have different snapshots, and some outcomes show only in the warehouse.
 */
public final class FormerLog {
    /**
     * @param bytes of the command
     * @param parts how many log entries carried it
     */
    record Entry(long index, long term, FormerCommand command, byte[] bytes, int parts) {}

    private final Book.Stored snapshot;
    private final byte @Nullable [] snapshotBytes;
    private final List<Entry> tail;

    FormerLog(Book.Stored snapshot, byte @Nullable [] snapshotBytes, List<Entry> tail) {
        this.snapshotBytes = snapshotBytes;
        this.snapshot = snapshot;
        this.tail = tail;
    }

    /** Blocks if it has to ask the witness. */
    public Proposal baseline(long term, Witness witness) {
        Book book = new Book(snapshot);
        FormerRules rules = new FormerRules(book, snapshotBytes, tail, witness);
        for (int i = 0; i < tail.size(); i++) {
            rules.apply(tail.get(i), tail.subList(i + 1, tail.size()));
        }
        new Turns(book).startWhatMayRun();
        return new Proposal(
                new Decision(term, 0, List.of(new Change.Baseline(book.stored()))), List.of(new Reply.Done()));
    }
}
