package reckon.input.pin;

import static reckon.plan.ReckonException.Kind.DATA;

import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reckon.input.Failures;
import reckon.input.Parallel;
import reckon.input.format.AgreedFile;
import reckon.input.store.OpenFile;
import reckon.input.store.ReadHash;
import reckon.input.store.Store;
import reckon.parquet.ByteRange;
import reckon.parquet.MalformedParquetException;
import reckon.plan.FileRead;
import reckon.plan.Lists;
import reckon.plan.Plural;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.index.Claims;
import reckon.s3.S3Store;
import reckon.warehouse.ClaimFiles;
import reckon.warehouse.FileVersion;
import reckon.warehouse.Tail;
import reckon.warehouse.Warehouse;

/**
 * A file of an earlier run, as that run's manifest describes it.
 *
 * @param key of the run
 * @param path where it lies in a warehouse that is a folder, and what {@code filename} shows
 */
public record PublishedFile(String key, String path, OutputFile written) {
    public static List<PublishedFile> allOf(Warehouse warehouse, String key, String runId) {
        return allOf(manifestOf(warehouse, key, runId));
    }

    /** Fails by name unless the warehouse has the manifest of this very run. */
    public static Warehouse.Published manifestOf(Warehouse warehouse, String key, String runId) {
        return warehouse
                .find(key)
                .filter(found -> found.receipt().runId().equals(runId))
                .orElseThrow(() -> new ReckonException(
                        DATA,
                        "Run '%s' was published, but is missing from %s. %s"
                                .formatted(key, warehouse.locationOf(key), waysOn(key))));
    }

    public static List<PublishedFile> allOf(Warehouse.Published run) {
        List<String> paths = run.paths();
        return IntStream.range(0, paths.size())
                .mapToObj(i -> new PublishedFile(
                        run.receipt().key(), paths.get(i), run.files().get(i)))
                .toList();
    }

    /** Fails by name unless the folder's list has that many keys. */
    public static List<PublishedFile> ofClaims(ClaimFiles store, String key, String folder, long count) {
        List<OutputFile> files = store.filesIn(folder)
                .filter(listed -> Claims.rowsIn(listed) == count)
                .orElseThrow(() -> lostClaims(
                        key, folder, "the list of files in " + store.locationOf(folder) + " is missing or damaged"));
        return Lists.map(
                files,
                file -> new PublishedFile(
                        key,
                        Claims.ROOT
                                + folder
                                + file.location().substring(file.location().lastIndexOf('/')),
                        file));
    }

    private static final long STRIDE_BYTES = 8 << 20;

    /** What every failure of this kind ends with. */
    public static String waysOn(String key) {
        return "Restore it from a backup. If the run is gone for good, `reckon retire %s --forget` goes on without its rows."
                .formatted(key);
    }

    /** The files as they are now, with checksums. It reads all of their bytes. */
    public static List<OutputFile> summed(String warehouse, List<PublishedFile> files) {
        Store store = Store.at(warehouse, true);
        return Parallel.map(files, store.parallelism(), file -> {
            Store.Entry entry = file.entryIn(store);
            OutputFile written = file.written;
            return Failures.reading(file.path, () -> {
                try (OpenFile open = store.open(entry)) {
                    open.bypassCache();
                    return new OutputFile(
                            written.table(),
                            written.location(),
                            written.rows(),
                            written.bytes(),
                            Tail.checksumOf(tailOf(open)),
                            file.checksumOf(open),
                            entry.modifiedMillis(),
                            null,
                            null,
                            written.partition());
                }
            });
        });
    }

    /** @param summed this file, as {@link #summed} has found it */
    public void requireSame(OutputFile summed) {
        require(() -> written.checksum() == null
                ? written.tailChecksum() == null || written.tailChecksum().equals(summed.tailChecksum())
                : written.checksum().equals(summed.checksum()));
    }

    /** @param found empty if the file is not there */
    public FileVersion requireSize(Optional<FileVersion> found) {
        FileVersion now = found.orElseThrow(() -> damaged("is missing"));
        if (now.bytes() != written.bytes()) {
            throw damaged("has " + Plural.of(now.bytes(), "byte") + ", and was published with "
                    + Plural.of(written.bytes(), "byte"));
        }
        return now;
    }

    public void require(Supplier<Boolean> isSound) {
        if (!Failures.reading(path, isSound)) {
            throw damaged("has changed since it was published");
        }
    }

    /** As far as its manifest has checksums. */
    public boolean hasItsBytes(OpenFile open) {
        if (written.checksum() == null) {
            return written.tailChecksum() == null || written.tailChecksum() == Tail.checksumOf(tailOf(open));
        }
        return checksumOf(open) == written.checksum();
    }

    private int checksumOf(OpenFile open) {
        ReadHash hash = new ReadHash(open.size());
        for (long at = 0; at < open.size(); at += STRIDE_BYTES) {
            long end = Math.min(open.size(), at + STRIDE_BYTES);
            open.expect(List.of(new ByteRange(at, end)));
            hash.complete(open, at, end);
        }
        return hash.result(path, FileRead.NO_STAMP).crc();
    }

    public static byte[] tailOf(OpenFile open) {
        int length = Tail.lengthOf(open.size());
        return open.read(open.size() - length, length);
    }

    public Store.Entry entryIn(Store store) {
        Optional<Store.Entry> entry = Failures.reading(written.location(), () -> store.find(path, written));
        var _ = requireSize(entry.map(found -> new FileVersion(found.bytes(), found.version())));
        return entry.orElseThrow();
    }

    /** The surveyed file for each of these, which may name one twice. */
    public static List<AgreedFile> among(List<AgreedFile> surveyed, List<PublishedFile> files) {
        Map<String, AgreedFile> byPath =
                surveyed.stream().collect(Collectors.toMap(found -> found.file().path(), found -> found));
        return files.stream()
                .map(file -> file.checked(Objects.requireNonNull(byPath.get(file.path))))
                .toList();
    }

    private AgreedFile checked(AgreedFile found) {
        if (found.file().rows() != written.rows()) {
            throw damaged("has " + Plural.of(found.file().rows(), "row") + ", and was published with "
                    + Plural.of(written.rows(), "row"));
        }
        return found;
    }

    /** @param folder as in {@link Claims}, which starts with the name of the index */
    private static ReckonException lostClaims(String key, String folder, String cause) {
        String index = folder.substring(0, folder.indexOf('/'));
        return new ReckonException(
                DATA,
                ("The claims of run '%1$s' in the unique index %2$s cannot be read: %3$s. Restore them from a backup, or"
                                + " build them again with `reckon index adopt FILE --run %1$s`. `reckon index forget %2$s --run %1$s`"
                                + " goes on without them, so that its rows could be billed again.")
                        .formatted(key, index, cause));
    }

    ReckonException damaged(String how) {
        return damaged(key, path, written.location(), how);
    }

    private static ReckonException damaged(String key, String path, String location, String how) {
        if (path.startsWith(Claims.ROOT)) {
            return lostClaims(key, path.substring(Claims.ROOT.length()), location + " " + how);
        }
        return new ReckonException(DATA, "The file %s of run '%s' %s. %s".formatted(location, key, how, waysOn(key)));
    }

    /** What the user is told if a scan's failure shows a file of that run to be lost. */
    public static Optional<RuntimeException> lost(String key, String path, String location, RuntimeException failure) {
        String how = switch (failure) {
            case Failures.Changed _, MalformedParquetException _ ->
                "has changed since it was published: " + failure.getMessage();
            case UncheckedIOException io when io.getCause() instanceof NoSuchFileException -> "is missing";
            case ReckonException known
            when S3Store.isGone(known) -> "is missing, or has changed since it was published";
            default -> null;
        };
        return Optional.ofNullable(how).map(known -> damaged(key, path, location, known));
    }
}
