package reckon.duck;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Checks the one number that DuckDB's tags do not cover. A spilled block of over 256 KiB has a file of its own, whose
 * second number is 8. DuckDB also accepts 0, and then shifts the values. It deletes the file as it reads it, so each gets a
 * second link, by which the number is checked before any further rows leave DuckDB.
 *
 * <p>A file that is gone before it is seen has lived for a moment, and was read from the page cache.
 */
final class SpilledBlocks implements AutoCloseable {
    private static final long WATCH_MILLIS = 200;
    /** Changes within so long may leave a folder's time as it is. */
    private static final long TICK_MILLIS = 20;

    private static final int HEAD_BYTES = 2 * Long.BYTES;

    private final Path folder;
    private final CountDownLatch closed = new CountDownLatch(1);
    private final List<Path> links = new ArrayList<>();
    private long linksMade;
    /** The folder's time at the last check, if any later change must alter it. */
    private long settled = -1;

    private boolean isDamaged;

    private SpilledBlocks(Path folder) {
        this.folder = folder;
    }

    static SpilledBlocks watching(Path folder) {
        SpilledBlocks blocks = new SpilledBlocks(folder);
        Thread.ofPlatform().daemon().name("spilled-blocks").start(blocks::watchUntilClosed);
        return blocks;
    }

    private void watchUntilClosed() {
        try {
            while (!closed.await(WATCH_MILLIS, TimeUnit.MILLISECONDS)) {
                watch();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Fails if a block that DuckDB has read since the last call was damaged. */
    synchronized void requireSound() {
        checkDeleted();
        if (isDamaged) {
            isDamaged = false;
            throw Errors.damagedSpill();
        }
    }

    private synchronized void watch() {
        checkDeleted();
        File[] blocks = folder.toFile().listFiles((_, name) -> name.endsWith(".block"));
        for (File block : Objects.requireNonNullElse(blocks, new File[0])) {
            try {
                if (closed.getCount() > 0 && hasOneName(block.toPath())) {
                    links.add(Files.createLink(folder.resolve("seen-" + linksMade++), block.toPath()));
                }
            } catch (IOException _) {
                // DuckDB has just deleted it. A worker does not start on a disk that takes no link.
            }
        }
    }

    private void checkDeleted() {
        if (links.isEmpty()) {
            return;
        }
        long now = System.currentTimeMillis();
        long changed = folder.toFile().lastModified();
        if (changed != settled) {
            settled = now - changed > TICK_MILLIS ? changed : -1;
            links.removeIf(this::checkIfDeleted);
        }
    }

    private boolean checkIfDeleted(Path link) {
        try {
            if (!hasOneName(link)) {
                return false;
            }
            try (InputStream file = Files.newInputStream(link)) {
                byte[] head = file.readNBytes(HEAD_BYTES);
                isDamaged |= head.length == HEAD_BYTES
                        && Arrays.equals(head, Long.BYTES, HEAD_BYTES, new byte[Long.BYTES], 0, Long.BYTES);
            }
            Files.delete(link);
        } catch (IOException _) {
            isDamaged = true;
        }
        return true;
    }

    private static boolean hasOneName(Path file) throws IOException {
        return Files.getAttribute(file, "unix:nlink").equals(1);
    }

    @Override
    public synchronized void close() {
        closed.countDown();
        links.forEach(link -> link.toFile().delete());
        links.clear();
    }
}
