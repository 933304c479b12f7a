package reckon.input.site;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.input.Failures;
import reckon.input.Parallel;
import reckon.input.format.PinnedVersion;
import reckon.input.lines.Unpacked;
import reckon.input.store.Checksums;
import reckon.input.store.ETags;
import reckon.input.store.Fingerprint;
import reckon.input.store.HashedFile;
import reckon.input.store.OpenFile;
import reckon.input.store.ReadHash;
import reckon.input.store.Stamps;
import reckon.input.store.Store;
import reckon.input.store.Unreadable;
import reckon.parquet.ByteRange;
import reckon.parquet.Footer;
import reckon.parquet.MalformedParquetException;
import reckon.plan.FileRead;
import reckon.plan.Json;
import reckon.plan.Lists;

/**
 * Asks a site whether it has some files, and what they hold. A file is unchanged if the same copy has the same stamp. In
 * every other case its bytes decide.
 *
 * @param mayRead false to go by stamps alone
 */
public record Inspection(String root, List<Wanted> files, boolean mayRead) {
    /** What the time for a digest of a whole file is reckoned by. */
    private static final long LARGE_FILE_BYTES = 8L << 30;

    /**
     * @param path with a slash at its end, it only asks whether anything has that name, such as a folder or a link
     * @param version the ETag that it had when it was read, or empty
     * @param starts the lengths of those of its starts, unpacked, of which digests are wanted
     * @param mayGrow whether to look for its writer
     * @param digest if one is wanted
     * @param pinned the only version that may be read, if the run has pinned the file
     */
    public record Wanted(
            String path,
            List<FileRead> reads,
            String version,
            List<Long> starts,
            boolean mayGrow,
            @Nullable Digest digest,
            @Nullable PinnedVersion pinned) {
        public Wanted(
                String path,
                List<FileRead> reads,
                String version,
                List<Long> starts,
                boolean mayGrow,
                @Nullable Digest digest) {
            this(path, reads, version, starts, mayGrow, digest, null);
        }

        public Wanted(String path, List<FileRead> reads, String version, List<Long> starts) {
            this(path, reads, version, starts, false, null);
        }

        public Wanted(String path, List<FileRead> reads) {
            this(path, reads, "", List.of());
        }
    }

    /** @param bytes how many there are thought to be */
    public record Digest(String algorithm, long bytes) {
        /** In place of a hash's name: the {@link Fingerprint} of a Parquet file's footer. */
        public static final String FOOTER = "footer";

        /** Likewise: a {@link FileRead} of all of it as JSON, or nothing if it changed meanwhile. */
        public static final String VOUCHER = "voucher";
    }

    /**
     * @param asRead without reading, whether the run read this very copy; else whether it has every byte that the run read
     * @param unread what the former ETag says of all other bytes
     * @param checksum empty unless a digest was wanted
     * @param stamp that of a large file in a folder, if it vouches for the bytes that have that checksum
     * @param isOtherVersion whether it is not the pinned one, so that nothing of it was judged
     * @param failure if there is one, the rest says nothing
     */
    public record Found(
            String path,
            long bytes,
            long modifiedMillis,
            String version,
            boolean asRead,
            ETags.Verdict unread,
            boolean beingWritten,
            List<Unpacked.Start> starts,
            String checksum,
            String stamp,
            boolean isOtherVersion,
            @Nullable Unreadable failure) {}

    private record Present(Store.Entry entry, Wanted wanted) {}

    /** The most that the site may have to read. */
    public long bytesToRead() {
        return !mayRead
                ? 0
                : files.stream()
                        .mapToLong(file -> file.reads().stream()
                                        .mapToLong(ReadHash::bytesOf)
                                        .sum()
                                + (file.digest() == null ? 0 : file.digest().bytes())
                                + file.starts().stream()
                                        .mapToLong(bytes -> Math.min(bytes, LARGE_FILE_BYTES))
                                        .sum())
                        .sum();
    }

    /** @param check throws if the root or one of these files is off limits
     * @param onFile is told of each file that has been found or read, by any thread
     */
    List<Found> answer(Store store, Consumer<List<Store.Entry>> check, Runnable onFile) {
        check.accept(List.of());
        Queue<Found> failed = new ConcurrentLinkedQueue<>();
        List<Present> present = Parallel.map(
                        files,
                        store.parallelism(),
                        file -> reading(file, () -> find(store, file.path()), failed, onFile)
                                .flatMap(entry -> entry)
                                .map(entry -> new Present(entry, file)))
                .stream()
                .flatMap(Optional::stream)
                .toList();
        check.accept(present.stream()
                .map(Present::entry)
                .filter(entry -> !entry.path().endsWith("/"))
                .toList());
        Set<String> written = store.beingWritten(present.stream()
                .filter(file -> file.wanted().mayGrow())
                .map(Present::entry)
                .toList());
        List<Optional<Found>> found = Parallel.map(
                present,
                store.parallelism(),
                file -> reading(
                        file.wanted(), () -> examine(store, file.entry(), file.wanted(), written), failed, onFile));
        return Stream.concat(found.stream().flatMap(Optional::stream), failed.stream())
                .toList();
    }

    private static Optional<Store.Entry> find(Store store, String path) {
        return path.endsWith("/")
                ? Optional.of(new Store.Entry(path, 0, 0, ""))
                        .filter(_ -> store.has(path.substring(0, path.length() - 1)))
                : store.find(path);
    }

    private static <T> Optional<T> reading(Wanted file, Supplier<T> work, Queue<Found> failed, Runnable onFile) {
        Optional<T> result = Unreadable.unless(
                file.path(),
                () -> Failures.reading(file.path(), work),
                failure -> failed.add(unjudged(file.path(), failure)));
        onFile.run();
        return result;
    }

    /** @param failure none if it is another version than the pinned one */
    private static Found unjudged(String path, @Nullable Unreadable failure) {
        return new Found(
                path,
                0,
                0,
                "",
                false,
                ETags.Verdict.UNKNOWN,
                false,
                List.of(),
                "",
                FileRead.NO_STAMP,
                failure == null,
                failure);
    }

    private Found examine(Store store, Store.Entry entry, Wanted wanted, Set<String> written) {
        try {
            List<Unpacked.Start> starts = Lists.map(
                    wanted.starts(), bytes -> read(store, entry, wanted, file -> Unpacked.startOf(file, bytes)));
            boolean isStamped =
                    wanted.digest() != null && entry.version().isEmpty() && entry.bytes() > Fingerprint.WHOLE_BYTES;
            String stamp = isStamped ? store.stamp(entry) : FileRead.NO_STAMP;
            boolean vouches = isStamped && Stamps.vouchesFrom(Instant.now(), "", stamp);
            String checksum = wanted.digest() == null ? "" : checksumOf(store, entry, wanted, wanted.digest());
            boolean asRead = isAsRead(store, entry, wanted);
            return new Found(
                    entry.path(),
                    entry.bytes(),
                    entry.modifiedMillis(),
                    entry.version(),
                    asRead,
                    asRead ? unreadBytesOf(store, entry, wanted) : ETags.Verdict.UNKNOWN,
                    written.contains(entry.path()),
                    starts,
                    checksum,
                    vouches && store.stamp(entry).equals(stamp) ? stamp : FileRead.NO_STAMP,
                    false,
                    null);
        } catch (Failures.Changed changed) {
            if (wanted.pinned() == null) {
                throw changed;
            }
            return unjudged(entry.path(), null);
        }
    }

    /** A file that is not pinned, such as a marker, is read as it has just been found. */
    private static <T> T read(Store store, Store.Entry entry, Wanted wanted, Function<OpenFile, T> reader) {
        PinnedVersion pinned = wanted.pinned();
        if (pinned == null) {
            try (OpenFile file = store.open(entry)) {
                return reader.apply(file);
            }
        }
        if (entry.bytes() != pinned.bytes()
                || !(entry.version().isEmpty() || entry.version().equals(pinned.fingerprint()))) {
            throw new Failures.Changed("it has been replaced");
        }
        return pinned.read(store, entry.path(), reader);
    }

    private static String checksumOf(Store store, Store.Entry entry, Wanted wanted, Digest digest) {
        if (digest.algorithm().equals(Digest.VOUCHER)) {
            return wanted.pinned() == null
                    ? voucherOf(store, entry)
                    : read(store, entry, wanted, _ -> voucherOf(store, entry));
        }
        return read(store, entry, wanted, file -> {
            if (digest.algorithm().equals(Digest.FOOTER)) {
                return Fingerprint.ofFooter(Footer.bytesOf(file)).text();
            }
            file.foresee(List.of(List.of(new ByteRange(0, file.size()))));
            return Checksums.of(file, digest.algorithm());
        });
    }

    private static String voucherOf(Store store, Store.Entry entry) {
        try (HashedFile file = new HashedFile(store, entry)) {
            file.cover(new ByteRange(0, file.size()));
            file.finishCover();
            FileRead whole = file.soFar();
            boolean isUnchanged = !whole.stamp().equals(FileRead.NO_STAMP)
                    && file.modifiedMillis() == entry.modifiedMillis()
                    && file.size() == entry.bytes();
            return isUnchanged ? Json.TEXT.writeValueAsString(whole) : "";
        }
    }

    private boolean isAsRead(Store store, Store.Entry entry, Wanted wanted) {
        if (wanted.reads().isEmpty() && wanted.version().isEmpty()) {
            return true;
        }
        String stamp = store.stamp(entry);
        List<FileRead> ofOtherCopies = wanted.reads().stream()
                .filter(read -> !read.stamp().equals(stamp))
                .toList();
        if (!mayRead) {
            return ofOtherCopies.size() < wanted.reads().size();
        }
        try (OpenFile file = store.open(entry)) {
            return ofOtherCopies.stream().allMatch(read -> ReadHash.matches(read, file));
        }
    }

    private static ETags.Verdict unreadBytesOf(Store store, Store.Entry entry, Wanted wanted) {
        if (wanted.version().isEmpty() || ReadHash.coverAll(wanted.reads(), entry.bytes())) {
            return ETags.Verdict.SAME;
        }
        try (OpenFile file = store.open(entry)) {
            return coverEveryValue(wanted.reads(), file)
                    ? ETags.Verdict.SAME
                    : ETags.compare(wanted.version(), wanted.reads(), entry.version(), file);
        }
    }

    /** Even a scan of all that a Parquet file holds leaves out its first bytes, Bloom filters and indexes. */
    private static boolean coverEveryValue(List<FileRead> reads, OpenFile file) {
        try {
            byte[] end = Footer.bytesOf(file);
            List<ByteRange> ranges = new ArrayList<>(List.of(new ByteRange(file.size() - end.length, file.size())));
            Footer.parse(end, Integer.MAX_VALUE)
                    .groups()
                    .forEach(group -> group.chunks().forEach(chunk -> ranges.add(chunk.range())));
            return ReadHash.cover(reads, ranges);
        } catch (MalformedParquetException otherFormat) {
            return false;
        }
    }
}
