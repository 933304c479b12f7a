package reckon.worker;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times a few synced writes between runs. A run whose edges are all kept syncs nothing, so real work alone would never show
 * what a durable edge costs. It is for one thread, and blocks.
 */
final class DiskProbe {
    private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
    private static final List<Integer> WRITE_BYTES = List.of(4 << 10, 4 << 10, 4 << 10, 8 << 20);
    private static final Duration PAUSE = Duration.ofMinutes(1);

    private final Path file;
    private final Gauges gauges;
    private long dueNanos = System.nanoTime();

    DiskProbe(Path folder, Gauges gauges) {
        this.file = folder.resolve("probe");
        this.gauges = gauges;
    }

    void runIfDue(BooleanSupplier isIdle) {
        if (System.nanoTime() - dueNanos < 0 || !isIdle.getAsBoolean()) {
            return;
        }
        dueNanos = System.nanoTime() + PAUSE.toNanos();
        try (FileChannel channel = FileChannel.open(
                file, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE)) {
            for (int size : WRITE_BYTES) {
                if (isIdle.getAsBoolean()) {
                    write(channel, size);
                }
            }
        } catch (IOException e) {
            LOG.info("Could not time the disk: {}", e.toString());
        }
    }

    private void write(FileChannel channel, int size) throws IOException {
        // Some file systems compress.
        byte[] bytes = new byte[size];
        ThreadLocalRandom.current().nextBytes(bytes);
        long startNanos = System.nanoTime();
        for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
            channel.write(buffer);
        }
        channel.force(false);
        gauges.synced(size, startNanos);
    }
}
