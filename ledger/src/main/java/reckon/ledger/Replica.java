package reckon.ledger;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import reckon.plan.StoredFormat;

/**
 * The state machine as a replicated log sees it: entries and snapshots of bytes. A large command is cut into several
 * entries, and takes effect with the last of them.
 */
public final class Replica {
    /** Of entries, snapshots and the folder that holds them. */
    public static final StoredFormat FORMAT = new StoredFormat(2, 1);

    /** Small enough that one entry neither passes the log's limit nor delays a heartbeat. */
    public static final int PART_BYTES = 1 << 20;

    public static final int MAX_PARTS = 128;
    private static final int HEADER_BYTES = 1 + Long.BYTES + 2 * Integer.BYTES;

    /** @param submission the number that its proposer gave it */
    public record Applied(long submission, Command command, Reply reply) {}

    record Part(long term, long submission, int number, byte[] bytes) {}

    record Snapshot(Book.Stored book, List<Part> waiting) {}

    private final LedgerState state;
    private final List<Part> waiting = new ArrayList<>();

    public Replica() {
        state = new LedgerState();
    }

    public Replica(byte[] snapshot) {
        Snapshot stored = FORMAT.unpack(snapshot, Snapshot.class, "The ledger's snapshot");
        state = new LedgerState(new Book(stored.book()));
        waiting.addAll(stored.waiting());
    }

    /** More than {@link #MAX_PARTS} entries must not be submitted. */
    public static List<byte[]> entriesOf(long submission, Command command) {
        byte[] whole = FORMAT.pack(command);
        int parts = Math.ceilDiv(whole.length, PART_BYTES);
        List<byte[]> entries = new ArrayList<>();
        for (int number = 0; number < parts; number++) {
            int length = Math.min(PART_BYTES, whole.length - number * PART_BYTES);
            entries.add(ByteBuffer.allocate(HEADER_BYTES + length)
                    .put((byte) FORMAT.version())
                    .putLong(submission)
                    .putInt(number)
                    .putInt(parts)
                    .put(whole, number * PART_BYTES, length)
                    .array());
        }
        return entries;
    }

    /** Empty while the entry's command lacks other parts. */
    public Optional<Applied> apply(long index, long term, ByteBuffer entry) {
        String what = "Log entry " + index;
        FORMAT.check(entry.get(), what);
        long submission = entry.getLong();
        int number = entry.getInt();
        int parts = entry.getInt();
        byte[] bytes = new byte[entry.remaining()];
        entry.get(bytes);

        // The rest of an earlier leader's command will never come.
        waiting.removeIf(part -> part.term() != term);
        if (waiting.size() == 2 * MAX_PARTS) {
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
        Command command = FORMAT.unpack(whole.toByteArray(), Command.class, what);
        return Optional.of(new Applied(submission, command, state.apply(index, term, command, parts)));
    }

    public byte[] snapshot() {
        return FORMAT.pack(new Snapshot(state.stored(), waiting));
    }

    public LedgerView view() {
        return state.view();
    }
}
