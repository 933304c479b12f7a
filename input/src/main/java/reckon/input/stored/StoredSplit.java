package reckon.input.stored;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import reckon.plan.FileRead;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.work.Entry;

/**
 * What a scan of one split has given. As an entry it is the input's rows, and then the read and each page after its length.
 *
 * @param inputRows before the filter
 * @param read goes into the record of every run that uses the rows
 * @param pages of the stable scan's columns
 */
record StoredSplit(long inputRows, FileRead read, List<byte[]> pages) {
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
        List<byte[]> parts = Lists.join(List.of(Json.BINARY.writeValueAsBytes(read)), pages);
        ByteBuffer out = ByteBuffer.allocate(Long.BYTES
                + parts.stream().mapToInt(part -> Integer.BYTES + part.length).sum());
        out.putLong(inputRows);
        parts.forEach(part -> out.putInt(part.length).put(part));
        return out.array();
    }

    static StoredSplit decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        long inputRows = in.getLong();
        FileRead read = Json.BINARY.readValue(next(in), FileRead.class);
        List<byte[]> pages = new ArrayList<>();
        while (in.hasRemaining()) {
            pages.add(next(in));
        }
        return new StoredSplit(inputRows, read, pages);
    }

    private static byte[] next(ByteBuffer in) {
        byte[] part = new byte[in.getInt()];
        in.get(part);
        return part;
    }
}
