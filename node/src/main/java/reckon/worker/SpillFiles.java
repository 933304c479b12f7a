package reckon.worker;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Append-only files for pages. A file goes when its last page does, so pages that die together are written together.
 * Safe for any thread; the lock is never held during I/O.
 */
final class SpillFiles {
    private static final Logger LOG = LoggerFactory.getLogger(SpillFiles.class);
    private static final long FILE_BYTES = 128 << 20;

    record Extent(Segment segment, long offset, int bytes) {}

    static final class Segment {
        private final String group;
        private final String run;
        private final Path path;
        private long size;
        private int extents;
        private @Nullable FileChannel channel;
        private boolean deleted;
        private volatile boolean damaged;

        private Segment(String group, Path path) {
            this.group = group;
            this.run = group.substring(0, Math.max(0, group.lastIndexOf('/')));
            this.path = path;
        }

        private synchronized FileChannel channel() throws IOException {
            if (deleted) {
                throw new IOException(path + " has been freed");
            }
            if (channel == null || !channel.isOpen()) {
                channel = FileChannel.open(
                        path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
            }
            return channel;
        }

        boolean isDamaged() {
            return damaged;
        }

        void sync() throws IOException {
            channel().force(false);
        }

        private synchronized void delete() {
            deleted = true;
            try {
                if (channel != null) {
                    channel.close();
                }
                Files.deleteIfExists(path);
            } catch (IOException e) {
                LOG.warn("Could not delete {}: {}", path, e.toString());
            }
        }
    }

    private final Path folder;
    private final long limitBytes;
    private final Executor deleter;
    private final ScratchMeter meter = new ScratchMeter();
    private final Map<String, Segment> growing = new HashMap<>();
    private long usedBytes;
    private long lastFile;

    SpillFiles(Path folder, long limitBytes, Executor deleter) {
        this.folder = folder;
        this.limitBytes = limitBytes;
        this.deleter = deleter;
    }

    /** @param group the name of a run, a slash, and whatever tells its groups apart */
    Extent write(String group, byte[] bytes) throws IOException {
        Extent extent = reserve(group, bytes.length);
        try {
            FileChannel channel = extent.segment().channel();
            ByteBuffer buffer = ByteBuffer.wrap(bytes);
            while (buffer.hasRemaining()) {
                channel.write(buffer, extent.offset() + buffer.position());
            }
            return extent;
        } catch (IOException e) {
            free(extent);
            throw e;
        }
    }

    byte[] read(Extent extent) throws IOException {
        FileChannel channel = extent.segment().channel();
        byte[] bytes = new byte[extent.bytes()];
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, extent.offset() + buffer.position()) < 0) {
                throw new IOException(extent.segment().path + " is cut short");
            }
        }
        return bytes;
    }

    private synchronized Extent reserve(String group, int bytes) throws IOException {
        if (usedBytes + bytes > limitBytes) {
            throw new IOException("No space left within the limit of " + limitBytes + " bytes for blocks");
        }
        Segment segment = growing.get(group);
        if (segment == null || segment.size >= FILE_BYTES) {
            segment = new Segment(group, folder.resolve(++lastFile + ".pages"));
            growing.put(group, segment);
        }
        var extent = new Extent(segment, segment.size, bytes);
        segment.size += bytes;
        segment.extents++;
        usedBytes += bytes;
        meter.add(segment.run, bytes);
        return extent;
    }

    /** Where one page is damaged others are likely to be, and finding each by itself would cost an attempt. */
    synchronized void condemn(Segment segment) {
        segment.damaged = true;
        growing.remove(segment.group, segment);
    }

    synchronized void free(Extent extent) {
        Segment segment = extent.segment();
        if (--segment.extents == 0) {
            growing.remove(segment.group, segment);
            usedBytes -= segment.size;
            meter.add(segment.run, -segment.size);
            deleter.execute(segment::delete);
        }
    }

    ScratchMeter meter() {
        return meter;
    }

    Path folder() {
        return folder;
    }
}
