package reckon.raft;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An index up to which a member has synced its log. The mark itself is not synced, since an earlier one is true as well.
 *
 * @param group the folder of the library's one group
 */
record SyncedMark(Path group) {
    /** Without a mark, any entry may have been synced. */
    long read() throws IOException {
        byte[] bytes = Files.exists(file()) ? Files.readAllBytes(file()) : new byte[0];
        return bytes.length == Long.BYTES ? ByteBuffer.wrap(bytes).getLong() : Long.MAX_VALUE;
    }

    void createIfMissing() throws IOException {
        if (read() == Long.MAX_VALUE) {
            MemberFolder.writeDurably(file(), bytesOf(-1));
        }
    }

    /** Not through a channel, which an interrupt would fail. */
    void write(long index) {
        try (RandomAccessFile out = new RandomAccessFile(file().toFile(), "rw")) {
            out.write(bytesOf(index));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] bytesOf(long index) {
        return ByteBuffer.allocate(Long.BYTES).putLong(index).array();
    }

    private Path file() {
        return group.resolve("synced");
    }
}
