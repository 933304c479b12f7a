package reckon.input.scan;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import reckon.input.store.Checksums;
import reckon.input.store.OpenFile;
import reckon.input.store.Store;
import reckon.input.store.WholeFile;
import reckon.plan.Source.PinnedFile;

/** Takes the checksums of files as a scan opens them, from the same bytes. Safe for any thread. */
public final class Digests {
    /** A scan has at least two files open. A larger one gets no checksum here. */
    private static final long MOST_BYTES = Math.min(
            128 << 20,
            Runtime.getRuntime().maxMemory() / 8 / Runtime.getRuntime().availableProcessors());

    /** @param version the ETag of what was read, or empty in a folder */
    public record Digest(String checksum, String version) {}

    private final Store store;
    private final Map<String, String> algorithms;
    private final Map<String, Digest> found = new ConcurrentHashMap<>();

    /** @param algorithms by path, of the files whose checksums are wanted */
    public Digests(String root, Map<String, String> algorithms) {
        // A scan's own store fetches for one thread only.
        store = Store.at(root, false);
        this.algorithms = algorithms;
    }

    public @Nullable Digest of(String path) {
        return found.get(path);
    }

    /** How much memory a file may take while it is open. */
    long heldBytes(PinnedFile file) {
        return wants(file.path(), file.bytes()) ? file.bytes() : 0;
    }

    private boolean wants(String path, long bytes) {
        return algorithms.containsKey(path) && bytes <= MOST_BYTES;
    }

    OpenFile open(Store own, Store.Entry entry) {
        if (!wants(entry.path(), entry.bytes()) || found.containsKey(entry.path())) {
            return own.open(entry);
        }
        WholeFile file = new WholeFile(store.open(entry));
        String checksum = Checksums.of(file, Objects.requireNonNull(algorithms.get(entry.path())));
        found.put(entry.path(), new Digest(checksum, file.isVersioned() ? entry.version() : ""));
        return file;
    }
}
