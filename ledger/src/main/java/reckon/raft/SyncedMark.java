package reckon.raft;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * The index up to which a member has synced its log. It is synced after the entries, and before they are acknowledged. So a
 * log that ends before it is damaged, whatever its bytes look like.
 */
final class SyncedMark {
    private final Path file;

    /** @param group the folder of the library's one group */
    SyncedMark(Path group) {
        file = group.resolve("synced");
    }

    /** Empty in a folder from before release 0.19.0. That release's mark may lag. */
    OptionalLong read() throws IOException {
        byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
        return bytes.length == Long.BYTES
                ? OptionalLong.of(ByteBuffer.wrap(bytes).getLong())
                : OptionalLong.empty();
    }

    void createIfMissing() throws IOException {
        if (read().isEmpty()) {
            MemberFolder.writeDurably(file, bytesOf(-1));
        }
    }

    /** In place, since a disk writes a sector whole. Not through a channel, which an interrupt would fail. */
    synchronized void write(long index) throws IOException {
        try (RandomAccessFile out = new RandomAccessFile(file.toFile(), "rwd")) {
            out.write(bytesOf(index));
        }
    }

    synchronized void lowerTo(long index) throws IOException {
        write(Math.min(index, read().orElse(index)));
    }

    interface Change {
        void make() throws IOException;
    }

    /** The library has no call after a change of its files. But it then waits for the future of its call before it. */
    static CompletableFuture<Void> onceAwaited(Change change) {
        return new CompletableFuture<>() {
            @Override
            public Void get() throws InterruptedException, ExecutionException {
                try {
                    change.make();
                    complete(null);
                } catch (IOException e) {
                    completeExceptionally(e);
                }
                return super.get();
            }
        };
    }

    private static byte[] bytesOf(long index) {
        return ByteBuffer.allocate(Long.BYTES).putLong(index).array();
    }
}
