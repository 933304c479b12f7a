package reckon.input.site;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import reckon.input.Parallel;
import reckon.input.pin.PublishedFile;
import reckon.input.store.OpenFile;
import reckon.input.store.Store;
import reckon.parquet.Checksums;
import reckon.warehouse.Tail;

/**
 * Compares the files of release 0.9.0 or earlier that a pipeline is to read with their checksums. Each is read whole, unless its end is
 * sound and shows that scans will check every page that they read. So a night need not read all columns of all history.
 * Such a file is still read once if it has been written to, or as a small allowance permits, which names damage before
 * the run starts. Thread-safe.
 */
public final class PublishedChecks {
    private static final long ALLOWANCE_BYTES = 32 << 20;

    /** By location, the stamp of each file when this process found all of it sound. */
    private final Map<String, String> sound = new ConcurrentHashMap<>();

    /** Fails, naming the file, unless each is as it was published. */
    public List<Store.Entry> entries(Store store, List<PublishedFile> files) {
        AtomicLong allowance = new AtomicLong(ALLOWANCE_BYTES);
        return Parallel.map(files, store.parallelism(), file -> {
            Store.Entry entry = file.entryIn(store);
            file.require(() -> isSound(store, file, entry, allowance));
            return entry;
        });
    }

    private boolean isSound(Store store, PublishedFile file, Store.Entry entry, AtomicLong allowance) {
        var written = file.written();
        if (written.tailChecksum() == null) {
            return true;
        }
        String stamp = store.stamp(entry) + written.checksum();
        String known = sound.get(written.location());
        boolean touched = known != null
                || (entry.modifiedMillis() != 0 && !Objects.equals(written.writtenMillis(), entry.modifiedMillis()));
        try (OpenFile open = store.open(entry)) {
            byte[] tail = PublishedFile.tailOf(open);
            if (written.tailChecksum() != Tail.checksumOf(tail)) {
                return false;
            }
            if (tail.length == entry.bytes()
                    || (Checksums.coverEveryPage(tail)
                            && (stamp.equals(known)
                                    || !(touched || allowance.getAndAdd(-entry.bytes()) >= entry.bytes())))) {
                return true;
            }
            if (!file.hasItsBytes(open)) {
                return false;
            }
        }
        sound.put(written.location(), stamp);
        return true;
    }
}
