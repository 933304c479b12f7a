package reckon.input;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import reckon.warehouse.Tail;

/**
 * Compares published files with their checksums, without reading all history each night. The end of every file is read.
 * All of it is read once if it has been written to since, and otherwise as a small allowance permits. Thread-safe.
 */
final class PublishedChecks {
    private static final long ALLOWANCE_BYTES = 32 << 20;

    /** By location, the stamp of each file when this process found all of it sound. */
    private final Map<String, String> sound = new ConcurrentHashMap<>();

    /** Fails, naming the file, unless each is as it was published. */
    List<Store.Entry> entries(Store store, List<PublishedFile> files) {
        AtomicLong allowance = new AtomicLong(ALLOWANCE_BYTES);
        return Parallel.map(files, store.parallelism(), file -> {
            Store.Entry entry = file.entryIn(store);
            if (!Failures.reading(file.path(), () -> isSound(store, file, entry, allowance))) {
                throw file.damaged("has changed since it was published");
            }
            return entry;
        });
    }

    private boolean isSound(Store store, PublishedFile file, Store.Entry entry, AtomicLong allowance) {
        var written = file.written();
        String stamp = store.stamp(entry) + written.checksum();
        String known = sound.get(written.location());
        if (written.tailChecksum() == null || stamp.equals(known)) {
            return true;
        }
        int length = Tail.lengthOf(entry.bytes());
        boolean touched = known != null
                || (entry.modifiedMillis() != 0 && !Objects.equals(written.writtenMillis(), entry.modifiedMillis()));
        try (OpenFile open = store.open(entry)) {
            if (written.checksum() == null || !(touched || allowance.getAndAdd(-entry.bytes()) >= entry.bytes())) {
                return written.tailChecksum() == Tail.checksumOf(open.read(entry.bytes() - length, length));
            }
            ReadHash hash = new ReadHash(entry.bytes());
            hash.complete(open);
            if (hash.result(file.path(), stamp).crc() != written.checksum()) {
                return false;
            }
        }
        sound.put(written.location(), stamp);
        return true;
    }
}
