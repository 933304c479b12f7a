package reckon.input.stored;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.plan.FileRead;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.work.Entry;

/**
 * What a scan of one split has given. As an entry it is the {@link Parts} of its head and its pages.
 *
 * @param pages of the stable scan's columns
 */
record StoredSplit(Head head, List<byte[]> pages) {
    /**
     * @param inputRows before the filter
     * @param read goes into the record of every run that uses the rows
     * @param piles the rows that the pages lack, if any
     */
    record Head(long inputRows, FileRead read, @Nullable Piles piles) {}

    /** A task holds all of one in memory, since it gives no row before the checksum has passed. */
    static final long MOST_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 64);

    private static final int PIECE_BITS = 31;

    /** An entry's count has both, so that a plan can be made from the index alone. */
    static long countOf(long rows, int endPiece) {
        return (rows << PIECE_BITS) | endPiece;
    }

    static long rowsOf(Entry entry) {
        return entry.count() >>> PIECE_BITS;
    }

    static int endPieceOf(Entry entry) {
        return (int) (entry.count() & Integer.MAX_VALUE);
    }

    byte[] encode() {
        return Parts.join(Lists.join(List.of(Json.BINARY.writeValueAsBytes(head)), pages));
    }

    static StoredSplit decode(byte[] bytes) {
        List<byte[]> parts = Parts.of(bytes);
        return new StoredSplit(Json.BINARY.readValue(parts.getFirst(), Head.class), parts.subList(1, parts.size()));
    }
}
