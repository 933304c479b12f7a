package reckon.input.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.input.Failures;
import reckon.parquet.ByteRange;

/** A file of a folder. It is read rather than mapped, since a mapped file that shrinks crashes native code. */
public final class FolderFile implements OpenFile {
    /** The kernel reads as much along with the first page. */
    private static final int MIN_READ_AHEAD_BYTES = 128 << 10;

    private final Path path;
    private final Store.Entry entry;
    private final HeldFile held;
    private final FileChannel channel;
    private final long modifiedMillis;

    private @Nullable DirectReads direct;

    public FolderFile(Path path, Store.Entry entry) throws IOException {
        this.path = path;
        this.entry = entry;
        held = new HeldFile(path);
        try {
            if (entry.place() != null) {
                held.requireNoLinks();
            }
            BasicFileAttributes attributes = Files.readAttributes(held.path(), BasicFileAttributes.class);
            modifiedMillis = attributes.lastModifiedTime().toMillis();
            if (attributes.size() != entry.bytes()) {
                throw new Failures.Changed("it has " + attributes.size() + " bytes instead of " + entry.bytes());
            }
            channel = FileChannel.open(held.path());
        } catch (IOException | RuntimeException e) {
            held.close();
            throw e;
        }
    }

    @Override
    public long size() {
        return entry.bytes();
    }

    @Override
    public void read(long offset, ByteBuffer target) {
        try {
            for (long at = direct == null ? offset : direct.read(offset, target); target.hasRemaining(); ) {
                int read = channel.read(target, at);
                if (read < 0) {
                    throw new Failures.Changed("it was cut short while it was read");
                }
                at += read;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public boolean isVersioned() {
        return false;
    }

    @Override
    public long modifiedMillis() {
        return modifiedMillis;
    }

    @Override
    public void bypassCache() {
        if (entry.bytes() >= MIN_READ_AHEAD_BYTES) {
            direct = DirectReads.open(held.path()).orElse(null);
        }
    }

    @Override
    public void expect(List<ByteRange> ranges) {
        if (entry.bytes() >= MIN_READ_AHEAD_BYTES) {
            ReadAhead.request(held.path(), direct == null ? ranges : direct.expect(ranges));
        }
    }

    @Override
    public Path localPath(List<ByteRange> ranges) {
        return held.pathForDuckDb();
    }

    @Override
    public boolean isLocal() {
        return true;
    }

    @Override
    public Optional<SparseCopy> copyAt(Path localPath) {
        return Optional.empty();
    }

    @Override
    public void checkUnchanged() {
        try {
            BasicFileAttributes now = Files.readAttributes(path, BasicFileAttributes.class);
            if (now.size() != entry.bytes() || now.lastModifiedTime().toMillis() != modifiedMillis) {
                throw new Failures.Changed("it was written while it was read");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        try (held;
                channel) {
            if (direct != null) {
                direct.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
