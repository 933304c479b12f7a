package reckon.work;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.output.DeferredFileOutputStream;
import org.jspecify.annotations.Nullable;
import reckon.plan.ReckonException;

/** Gathers a bundle in memory, and in a local file once it is large. */
final class BundleWriter implements Bundle {
    private static final int MEMORY_BYTES = 1 << 20;

    /** A store that falls so far behind gets no more, since each upload holds memory or disk. */
    private static final Semaphore UPLOADS =
            new Semaphore(Math.max(16, 2 * Runtime.getRuntime().availableProcessors()));

    private final ShelfObjects objects;
    private final Name group;
    private final Mark mark;
    private final LongSupplier millis;
    private final Path file;
    private final DeferredFileOutputStream out;
    private final List<Entry> entries = new ArrayList<>();
    private long dataBytes;
    private @Nullable IOException failure;

    BundleWriter(ShelfObjects objects, Name group, Path scratch, Mark mark, LongSupplier millis) {
        this.mark = mark;
        this.millis = millis;
        this.objects = objects;
        this.group = group;
        this.file = scratch.resolve("bundle-" + UUID.randomUUID());
        this.out = DeferredFileOutputStream.builder()
                .setThreshold(MEMORY_BYTES)
                .setOutputFile(file)
                .get();
    }

    @Override
    public void add(Name name, byte[] bytes, long count) {
        if (failure != null) {
            return;
        }
        try {
            out.write(bytes);
            entries.add(new Entry(name, "", dataBytes, bytes.length, Entry.checksumOf(name, bytes), count));
            dataBytes += bytes.length;
        } catch (IOException e) {
            failure = e;
            // The task may need the room.
            close();
        }
    }

    @Override
    public long bytes() {
        return dataBytes;
    }

    @Override
    public List<Entry> finish() {
        try {
            if (failure != null) {
                throw failure;
            }
            return entries.isEmpty() ? List.of() : store();
        } catch (IOException e) {
            throw ReckonException.of("store work", e);
        } finally {
            close();
        }
    }

    @Override
    public void finishSoon() {
        if (entries.isEmpty() || !objects.isFar()) {
            Bundle.super.finishSoon();
        } else if (UPLOADS.tryAcquire()) {
            Thread.ofPlatform().name("shelf-upload").daemon().start(() -> {
                try {
                    Bundle.super.finishSoon();
                } finally {
                    UPLOADS.release();
                }
            });
        } else {
            close();
        }
    }

    private List<Entry> store() throws IOException {
        byte[] index = BundleIndex.encode(entries);
        out.write(index);
        out.close();
        String bundle = BundleId.next(mark, millis.getAsLong(), dataBytes, entries.size())
                .toString();
        if (out.isInMemory()) {
            objects.write(group + "/" + bundle, out.getData());
        } else {
            objects.write(group + "/" + bundle, file);
        }
        return BundleIndex.decode(bundle, index);
    }

    @Override
    public void close() {
        IOUtils.closeQuietly(out);
        if (!out.isInMemory()) {
            FileUtils.deleteQuietly(file.toFile());
        }
    }
}
