package reckon.input.store;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reckon.input.Failures;
import reckon.input.catalog.PublishedFile;
import reckon.input.fetch.Window;
import reckon.input.site.Origin;
import reckon.input.site.Unreadable;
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
    }

    static Store at(String root, boolean published) {
        return S3Address.matches(root)
                ? new BucketStore(S3Store.shared(), root, published)
                : new FolderStore(Path.of(root));
    }

    /**
     * The files that match any of the globs, each once, sorted by path.
     *
     * @param onForeign is told if a folder also holds files of another format
     */
    List<Entry> list(List<Glob> globs, Consumer<Unreadable> onForeign);

    /** The file of exactly this path. */
    Optional<Entry> find(String path);

    /** The identity and times of this copy of a file. While they stand, so does its content. */
    String stamp(Entry entry);

    /** A file of the warehouse that is this root, without a listing. */
    Optional<Entry> find(PublishedFile file);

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

    /** What the files of a store {@link #forOneThread} have fetched ahead, if they are far away. */
    default Optional<Window> window() {
        return Optional.empty();
    }

    /** The folders that DuckDB must be allowed to read for {@link OpenFile#localPath}. */
    List<Path> folders();

    /** How many files it pays to survey at once. */
    int parallelism();
}
