package reckon.input.catalog;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reckon.input.Failures;
import reckon.input.Parallel;
import reckon.input.pin.ReadHash;
import reckon.input.store.OpenFile;
import reckon.input.store.Store;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.index.Claims;
import reckon.plan.night.FileRead;
import reckon.warehouse.Tail;
import reckon.warehouse.Warehouse;

/**
 * A file of an earlier run, as that run's manifest describes it.
 *
 * @param key of the run
 * @param path where it lies in a warehouse that is a folder, and what {@code filename} shows
 */
public record PublishedFile(String key, String path, OutputFile written) {
    /** Fails by name unless the warehouse has the manifest of this very run. */
    public static List<PublishedFile> allOf(Warehouse warehouse, String key, String runId) {
        Warehouse.Published published = warehouse
                .find(key)
                .filter(found -> found.receipt().runId().equals(runId))
                .orElseThrow(() -> new ReckonException(
                        DATA,
                        "Run '%s' was published, but is missing from %s. %s"
                                .formatted(key, warehouse.locationOf(key), waysOn(key))));
        List<String> paths = published.paths();
        return IntStream.range(0, paths.size())
                .mapToObj(i ->
                        new PublishedFile(key, paths.get(i), published.files().get(i)))
                .toList();
    }

    private static final long STRIDE_BYTES = 8 << 20;

    /** What every failure of this kind ends with. */
    public static String waysOn(String key) {
        return "Restore it from a backup. If the run is gone for good, `reckon retire %s --forget` goes on without its rows."
                .formatted(key);
    }

    /** Fails, naming the file, unless each is there as it was published. It reads all of their bytes. */
    public static void confirm(String warehouse, List<PublishedFile> files) {
        confirm(warehouse, files, () -> {});
    }

    /** @param headway called after every few megabytes, on any thread */
    public static void confirm(String warehouse, List<PublishedFile> files, Runnable headway) {
        Store store = Store.at(warehouse, true);
        var _ = Parallel.map(files, store.parallelism(), file -> {
            Store.Entry entry = file.entryIn(store);
            file.require(() -> {
                try (OpenFile open = store.open(entry)) {
                    return file.hasItsBytes(open, headway);
                }
            });
            return entry;
        });
    }

    /** The files as they are now, with checksums. It reads all of their bytes. */
    public static List<OutputFile> summed(String warehouse, List<PublishedFile> files) {
        Store store = Store.at(warehouse, true);
        return Parallel.map(files, store.parallelism(), file -> {
            Store.Entry entry = file.entryIn(store);
            OutputFile written = file.written;
            return Failures.reading(file.path, () -> {
                try (OpenFile open = store.open(entry)) {
                    return new OutputFile(
                            written.table(),
                            written.location(),
                            written.rows(),
                            written.bytes(),
                            Tail.checksumOf(tailOf(open)),
                            file.checksumOf(open, () -> {}),
                            entry.modifiedMillis());
                }
            });
        });
    }

    void require(Supplier<Boolean> isSound) {
        if (!Failures.reading(path, isSound)) {
            throw damaged("has changed since it was published");
        }
    }

    /** As far as its manifest has checksums. */
    boolean hasItsBytes(OpenFile open, Runnable headway) {
        headway.run();
        if (written.checksum() == null) {
            return written.tailChecksum() == null || written.tailChecksum() == Tail.checksumOf(tailOf(open));
        }
        return checksumOf(open, headway) == written.checksum();
    }

    private int checksumOf(OpenFile open, Runnable headway) {
        ReadHash hash = new ReadHash(open.size());
        for (long at = 0; at < open.size(); at += STRIDE_BYTES) {
            hash.complete(open, at, Math.min(open.size(), at + STRIDE_BYTES));
            headway.run();
        }
        return hash.result(path, FileRead.NO_STAMP).crc();
    }

    static byte[] tailOf(OpenFile open) {
        int length = Tail.lengthOf(open.size());
        return open.read(open.size() - length, length);
    }

    Store.Entry entryIn(Store store) {
        Store.Entry entry =
                Failures.reading(written.location(), () -> store.find(this)).orElseThrow(() -> damaged("is missing"));
        if (entry.bytes() != written.bytes()) {
            throw damaged("has " + entry.bytes() + " bytes, and was published with " + written.bytes());
        }
        return entry;
    }

    /** The surveyed file for each of these, which may name one twice. */
    static List<AgreedFile> among(List<AgreedFile> surveyed, List<PublishedFile> files) {
        Map<String, AgreedFile> byPath =
                surveyed.stream().collect(Collectors.toMap(found -> found.file().path(), found -> found));
        return files.stream()
                .map(file -> file.checked(Objects.requireNonNull(byPath.get(file.path))))
                .toList();
    }

    private AgreedFile checked(AgreedFile found) {
        if (found.file().rows() != written.rows()) {
            throw damaged("has " + found.file().rows() + " rows, and was published with " + written.rows());
        }
        return found;
    }

    /** @param folder as in {@link Claims}, which starts with the name of the index */
    public static ReckonException lostClaims(String key, String folder, String cause) {
        String index = folder.substring(0, folder.indexOf('/'));
        return new ReckonException(
                DATA,
                ("The claims of run '%1$s' in the unique index %2$s cannot be read: %3$s. Restore them from a backup, or"
                                + " build them again with `reckon index adopt --run %1$s`. `reckon index forget %2$s --run %1$s`"
                                + " goes on without them, so that its rows could be billed again.")
                        .formatted(key, index, cause));
    }

    ReckonException damaged(String how) {
        if (path.startsWith(Claims.ROOT)) {
            return lostClaims(key, path.substring(Claims.ROOT.length()), written.location() + " " + how);
        }
        return new ReckonException(
                DATA, "The file %s of run '%s' %s. %s".formatted(written.location(), key, how, waysOn(key)));
    }
}
