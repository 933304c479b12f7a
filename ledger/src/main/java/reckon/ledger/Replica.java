package reckon.ledger;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.plan.ReckonException;
import reckon.plan.StoredFormat;

/**
 * The ledger as a replicated log sees it: entries and snapshots of bytes. It stores decisions and judges nothing, so no
 * change of a rule alters what was logged. A large decision is cut into several entries, and takes effect with the last.
 */
public final class Replica {
    /** Of entries, snapshots and the folder that holds them. */
    public static final StoredFormat FORMAT = new StoredFormat(10, 1);

    /** Small enough that one entry neither passes the log's limit nor delays a heartbeat. */
    public static final int PART_BYTES = 1 << 20;

    public static final int MAX_PARTS = 128;
    public static final int FIRST_FORMAT_OF_DECISIONS = 3;

    /**
     * @param submission the number that its proposer gave it
     * @param counts false if it came too late, and has changed nothing
     * @param identifies whether it gave the ledger an id
     */
    public record Applied(long submission, boolean counts, boolean changes, boolean identifies) {}

    record Part(long term, long submission, int number, byte[] bytes) {}

    /** @param sheaves of the runs before those of the book; none up to format 4 */
    record Snapshot(Book.Stored book, List<Part> waiting, List<byte[]> sheaves) {
        Snapshot {
            sheaves = Objects.requireNonNullElse(sheaves, List.of());
        }
    }

    /** Empty but for the ledger's id while there is a former log. */
    private final Book book;

    private final Sheaves sheaves = new Sheaves();
    private final List<Part> waiting = new ArrayList<>();
    private final List<FormerLog.Entry> formerTail = new ArrayList<>();
    private Book.@Nullable Stored formerSnapshot;
    private byte @Nullable [] formerSnapshotBytes;

    public Replica() {
        book = new Book();
    }

    public Replica(byte[] snapshot) {
        Snapshot stored = FORMAT.unpack(snapshot, Snapshot.class, "The ledger's snapshot");
        waiting.addAll(stored.waiting());
        if (snapshot[0] >= FIRST_FORMAT_OF_DECISIONS) {
            book = new Book(sheaves.unpack(stored.sheaves()), stored.book());
        } else {
            book = new Book();
            formerSnapshot = stored.book();
            formerSnapshotBytes = snapshot;
            stored.book().ledgerIds().forEach(book::identify);
        }
    }

    /** Empty while the entry's decision lacks other parts, and for an entry of a former log. */
    public Optional<Applied> apply(long index, long term, ByteBuffer entry) {
        String what = "Log entry " + index;
        int format = entry.get();
        FORMAT.check(format, what);
        long submission = entry.getLong();
        int number = entry.getInt();
        int parts = entry.getInt();
        byte[] bytes = new byte[entry.remaining()];
        entry.get(bytes);

        // The rest of an earlier leader's decision will never come.
        waiting.removeIf(part -> part.term() != term);
        if (waiting.size() >= MAX_PARTS + Math.max(MAX_PARTS, parts)) {
            waiting.removeFirst();
        }
        waiting.add(new Part(term, submission, number, bytes));
        List<Part> own = waiting.stream()
                .filter(part -> part.submission() == submission)
                .sorted(Comparator.comparingInt(Part::number))
                .toList();
        if (own.size() < parts) {
            return Optional.empty();
        }
        waiting.removeIf(part -> part.submission() == submission);
        ByteArrayOutputStream whole = new ByteArrayOutputStream();
        own.forEach(part -> whole.writeBytes(part.bytes()));
        if (format < FIRST_FORMAT_OF_DECISIONS) {
            byte[] command = whole.toByteArray();
            hold(new FormerLog.Entry(index, term, FORMAT.unpack(command, FormerCommand.class, what), command, parts));
            return Optional.empty();
        }
        return Optional.of(store(submission, term, FORMAT.unpack(whole.toByteArray(), Decision.class, what)));
    }

    private Applied store(long submission, long term, Decision decision) {
        if (decision.term() != term || decision.changes().isEmpty()) {
            return new Applied(submission, decision.term() == term, false, false);
        }
        if (decision.number() != book.appliedIndex() + 1) {
            return new Applied(submission, false, false, false);
        }
        formerSnapshot = null;
        formerSnapshotBytes = null;
        formerTail.clear();
        book.advanceTo(decision.number() + decision.further());
        decision.changes().forEach(book::store);
        return new Applied(
                submission, true, true, decision.changes().stream().anyMatch(Change.Identified.class::isInstance));
    }

    private void hold(FormerLog.Entry entry) {
        if (book.appliedIndex() >= 0) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    "Log entry " + entry.index() + " was written by an earlier release, after the upgrade");
        }
        if (formerSnapshot == null) {
            formerSnapshot = new Book().stored();
        }
        formerTail.add(entry);
        if (entry.command() instanceof FormerCommand.Identify(String ledgerId)) {
            book.identify(ledgerId);
        }
    }

    /** While it is present, no command can be judged and no snapshot taken. */
    public Optional<FormerLog> formerLog() {
        return Optional.ofNullable(formerSnapshot)
                .map(snapshot -> new FormerLog(snapshot, formerSnapshotBytes, List.copyOf(formerTail)));
    }

    /** It can be used on another thread, while entries are applied here. */
    public Draft draft() {
        requireUpgraded();
        return new Draft(book.copy());
    }

    public byte[] snapshot() {
        requireUpgraded();
        List<Run> runs = book.runs();
        int older = Sheaves.shareOf(runs.size());
        Snapshot snapshot = new Snapshot(book.storedFrom(older), waiting, sheaves.pack(runs.subList(0, older)));
        return older == 0 ? FORMAT.pack(snapshot) : FORMAT.packAsItIs(snapshot);
    }

    private void requireUpgraded() {
        if (formerSnapshot != null) {
            throw new IllegalStateException("The log of an earlier release has no baseline yet");
        }
    }

    public LedgerView view() {
        return book;
    }
}
