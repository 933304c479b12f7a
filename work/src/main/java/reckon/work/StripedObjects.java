package reckon.work;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.IOUtils;
import reckon.plan.ReckonException;

/**
 * Stores a large bundle as several objects. A store keeps each object on a few of its machines, and every task of a close reads
 * each regrouped bundle, so the machines with the most of those few would set its pace.
 *
 * <p>The last stripe has the bundle's own name, and is written last and deleted first. The others lie beside the group.
 */
record StripedObjects(ShelfObjects objects, int stripeBytes) implements ShelfObjects {
    static final int USUAL_BYTES = 64 << 20;

    private static final String BESIDE = ".stripes/";
    private static final int AT_ONCE = 8;
    private static final int COPIED_BYTES = 1 << 18;

    /** The last has up to twice the bytes of the others. */
    private int stripesOf(String path) {
        return BundleId.parse(path.substring(path.indexOf('/') + 1))
                .map(id -> Math.toIntExact(Math.max(1, id.bytes() / stripeBytes)))
                .orElse(1);
    }

    private static String pathOf(String bundle, int stripe, int stripes) {
        return stripe == stripes - 1 ? bundle : bundle.replace("/", BESIDE) + "." + stripe;
    }

    @Override
    public boolean isFar() {
        return objects.isFar();
    }

    @Override
    public void later(Runnable storing) {
        objects.later(storing);
    }

    /** Stripes whose bundle is not whole are one draft. */
    @Override
    public List<String> list(String group, String start) throws IOException {
        List<String> paths = objects.list(group, start);
        Set<String> all = new HashSet<>(paths);
        return paths.stream()
                .flatMap(path -> path.contains(BESIDE)
                        ? Optional.of(path.replace(BESIDE, "/").replaceFirst("\\.\\d+$", ""))
                                .filter(bundle -> !all.contains(bundle))
                                .map(bundle -> bundle + BundleId.DRAFT)
                                .stream()
                        : Optional.of(path).stream())
                .distinct()
                .toList();
    }

    @Override
    public byte[] read(String path, long offset, int length) throws IOException {
        try (Held held = hold(path, offset, length)) {
            return held.copy(0, length);
        }
    }

    @Override
    public Held hold(String path, long offset, int length) throws IOException {
        int stripes = stripesOf(path);
        int stripe = (int) Math.min(stripes - 1, offset / stripeBytes);
        long within = offset - (long) stripe * stripeBytes;
        if (stripe == stripes - 1 || within + length <= stripeBytes) {
            return objects.hold(pathOf(path, stripe, stripes), within, length);
        }
        int first = (int) (stripeBytes - within);
        return new Joined(hold(path, offset, first), first, hold(path, offset + first, length - first));
    }

    private record Joined(Held first, int firstBytes, Held rest) implements Held {
        @Override
        public byte[] copy(int offset, int length) {
            if (offset >= firstBytes) {
                return rest.copy(offset - firstBytes, length);
            }
            int own = Math.min(length, firstBytes - offset);
            return own == length
                    ? first.copy(offset, length)
                    : ByteBuffer.allocate(length)
                            .put(first.copy(offset, own))
                            .put(rest.copy(0, length - own))
                            .array();
        }

        @Override
        public void close() {
            first.close();
            rest.close();
        }
    }

    /** For a bundle of one stripe. */
    @Override
    public void write(String path, byte[] bytes) throws IOException {
        objects.write(path, bytes);
    }

    @Override
    public void write(String path, Path file) throws IOException {
        int stripes = stripesOf(path);
        if (stripes == 1) {
            objects.write(path, file);
            return;
        }
        try (InputStream content = Files.newInputStream(file)) {
            write(path, content, Objects.requireNonNull(file.getParent()));
        }
    }

    @Override
    public void write(String path, InputStream content, Path scratch) throws IOException {
        int stripes = stripesOf(path);
        AtomicInteger next = new AtomicInteger();
        Lock reading = new ReentrantLock();
        var _ = Requests.map(Collections.nCopies(stripes - 1, path), AT_ONCE, _ -> {
            Path part = scratch.resolve("stripe-" + UUID.randomUUID());
            try {
                int stripe;
                reading.lock();
                try (OutputStream out = Files.newOutputStream(part)) {
                    stripe = next.getAndIncrement();
                    var _ = IOUtils.copyLarge(content, out, 0, stripeBytes, new byte[COPIED_BYTES]);
                } finally {
                    reading.unlock();
                }
                objects.write(pathOf(path, stripe, stripes), part);
                return stripe;
            } catch (IOException e) {
                throw ReckonException.of("store work", e);
            } finally {
                FileUtils.deleteQuietly(part.toFile());
            }
        });
        objects.write(path, content, scratch);
    }

    @Override
    public void delete(String path) throws IOException {
        String bundle = path.replace(BundleId.DRAFT, "");
        int stripes = stripesOf(bundle);
        objects.delete(path);
        for (int stripe = 0; stripe < stripes - 1; stripe++) {
            objects.delete(pathOf(bundle, stripe, stripes));
        }
    }
}
