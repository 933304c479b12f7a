package reckon.input.store;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.input.Failures;
import reckon.input.Parallel;
import reckon.input.fetch.Window;
import reckon.plan.Mounts;
import reckon.plan.Source.PinnedFile;
import reckon.plan.TaskReport.OutputFile;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/** The files under one root. I/O errors are thrown unchecked, and {@link Failures} names the file. */
public interface Store {
    /**
     * @param path relative to the root
     * @param version what the store guarantees to change with the content; empty if it has no such thing
     * @param place where the listing of a folder found it, without links. That is what is checked, and what is then opened.
     */
    record Entry(
            String path,
            long bytes,
            long modifiedMillis,
            String version,
            Origin origin,
            @Nullable Path place) {
        public Entry(String path, long bytes, long modifiedMillis, String version) {
            this(path, bytes, modifiedMillis, version, Origin.NONE, null);
        }

        Entry withChecksum(String checksum) {
            return new Entry(path, bytes, modifiedMillis, version, origin.withChecksum(checksum), place);
        }
    }

    /**
     * What a folder holds of a glob's files, as far as it takes to tell whether that is only folders with keys.
     *
     * @param inner the folders in it, sorted, unless it has a file
     * @param file one that lies right in it
     * @param hasLink whether one of those folders is a link
     * @param hidden the files and folders in it that the glob passes over for an underscore, but that may hold rows
     * @param signs its lists of checksums and its {@code _temporary}, which can tell of folders that have not come
     * @param failure why it is not known what the folder holds. That matters only to a run which needs to know.
     */
    record Level(
            List<String> inner,
            @Nullable String file,
            boolean hasLink,
            List<String> hidden,
            List<String> signs,
            @Nullable UncheckedIOException failure) {
        static final Level EMPTY = new Level(List.of(), null, false);

        public Level(List<String> inner, @Nullable String file, boolean hasLink) {
            this(inner, file, hasLink, List.of(), List.of(), null);
        }

        /** @param paths of all that the folder holds, those of folders with a slash at their end */
        static Level of(Glob glob, Iterator<String> paths) {
            List<String> inner = new ArrayList<>();
            List<String> hidden = new ArrayList<>();
            List<String> signs = new ArrayList<>();
            while (paths.hasNext()) {
                String path = paths.next();
                String folder = path.substring(0, path.length() - 1);
                if (!path.endsWith("/") && glob.matches(path)) {
                    return new Level(List.of(), path, false);
                } else if (path.endsWith("/") && glob.mayMatchIn(folder)) {
                    inner.add(folder);
                } else if (path.endsWith("/") ? glob.maySkipIn(folder) : glob.skipsForItsName(path)) {
                    hidden.add(path.endsWith("/") ? folder : path);
                } else if (path.endsWith("/") ? Leftovers.isTemporary(folder) : ChecksumFiles.mayBeList(path)) {
                    signs.add(path.endsWith("/") ? folder : path);
                }
            }
            return new Level(inner.stream().sorted().toList(), null, false, hidden, signs, null);
        }

        /** None if it holds anything but folders with keys. Two names may lead to one folder, which only a whole listing can judge. */
        public List<String> folders() {
            return !hasLink && inner.stream().allMatch(folder -> folder.lastIndexOf('=') > folder.lastIndexOf('/'))
                    ? inner
                    : List.of();
        }
    }

    /** @param root as in {@link Mounts#root} */
    static Store at(String root, boolean published) {
        Mounts mounts = Mounts.of(root);
        return mounts.places().isEmpty() && mounts.excluded().isEmpty()
                ? ofPlace(root, published)
                : new MountedStore(mounts, name -> ofPlace(mounts.placeOf(name), published));
    }

    private static Store ofPlace(String root, boolean published) {
        return S3Address.matches(root)
                ? new BucketStore(S3Store.shared(), root, published)
                : new FolderStore(Path.of(root));
    }

    /**
     * The files that match any of the globs, each once, sorted by path.
     *
     * @param onForeign is told if a folder also holds files of another format, or shows that some of its own are lacking
     */
    List<Entry> list(List<Glob> globs, Consumer<Unreadable> onForeign, FoundFiles count);

    default List<Entry> list(List<Glob> globs, Consumer<Unreadable> onForeign) {
        return list(globs, onForeign, new FoundFiles(_ -> {}));
    }

    /** @param folder empty for the root */
    Level levelOf(String folder, Glob glob);

    /** The file of exactly this path. */
    Optional<Entry> find(String path);

    /** Whether anything has this path: a file, a folder or a link. What gives another error than that it is not there has it. */
    boolean has(String path);

    /** An entry of another machine's listing, with its place here. Throws {@link Failures.Changed} if that is another file. */
    default Entry locate(Entry listed) {
        return listed;
    }

    /** The identity and times of this copy of a file. While they stand, so does its content. */
    String stamp(Entry entry);

    /** A file of the warehouse that is this root, without a listing. */
    Optional<Entry> find(String path, OutputFile published);

    /** An entry's version by which any copy of a published file is opened. Its checksums then tell. */
    default String anyVersionOf(OutputFile published) {
        return "";
    }

    /** Where a published file lies, for messages. */
    default String locationOf(PinnedFile file) {
        return file.path();
    }

    /** Throws {@link Failures.Changed}, here or at a read, if the file no longer has the entry's size or version. */
    OpenFile open(Entry entry);

    /** Those of the files that are known to be open for writing. */
    default Set<String> beingWritten(List<Entry> entries) {
        return Set.of();
    }

    /** The same store for a scan, whose one thread reads all files that it opens. */
    default Store forOneThread() {
        return this;
    }

    /** Likewise, if it opens only these. */
    default Store forOneThread(Stream<String> paths) {
        return forOneThread();
    }

    /** What the files of a store {@link #forOneThread} have fetched ahead, if they are far away. */
    default Optional<Window> window() {
        return Optional.empty();
    }

    /** The folders that DuckDB must be allowed to read for {@link OpenFile#localPath}. */
    List<Path> folders();

    /** How many files it pays to survey at once. */
    int parallelism();

    /** Has each file read, as many at once as pays. The results are as those of {@link Parallel#map}. */
    default <T> List<T> readEach(List<Entry> files, Function<Entry, T> read) {
        return Parallel.map(files, parallelism(), read);
    }
}
