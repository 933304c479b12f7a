package reckon.input.store;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.input.catalog.PublishedFile;
import reckon.input.fetch.Window;
import reckon.input.site.Unreadable;
import reckon.plan.ReckonException;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/** The objects under a prefix, each pinned by its ETag. */
public final class BucketStore implements Store {
    /** A published file lies where its manifest says, so its version is its address, this mark and its ETag. */
    private static final String AFTER_ADDRESS = "\n";

    private final S3Store s3;
    private final S3Address root;
    private final boolean published;
    /** Without one, each file has its own, since several threads may open files. */
    private final Optional<Window> window;

    /** @param published whether the root is a warehouse, whose files lie where their manifests say */
    public BucketStore(S3Store s3, String root, boolean published) {
        this(s3, S3Address.parse(root), published, Optional.empty());
    }

    private BucketStore(S3Store s3, S3Address root, boolean published, Optional<Window> window) {
        this.s3 = s3;
        this.root = root;
        this.published = published;
        this.window = window;
    }

    @Override
    public Store forOneThread() {
        return new BucketStore(s3, root, published, Optional.of(new Window()));
    }

    @Override
    public List<Entry> list(List<Glob> globs, Consumer<Unreadable> onForeign) {
        SortedMap<String, Entry> found = new TreeMap<>();
        for (Glob glob : globs) {
            Listing listing = new Listing(this, glob, root.folderPrefix());
            forEach(glob.prefix(), entry -> {
                listing.notice(entry.path());
                listing.pass(entry.path());
                if (glob.matches(entry.path()) && !entry.path().endsWith("/")) {
                    listing.add(entry);
                }
            });
            found.putAll(listing.checked(
                    log -> {
                        if (log.startsWith(Listing.UP)) {
                            exploreAbove(log, listing);
                        } else if (!log.startsWith(glob.prefix())) {
                            forEach(log, entry -> listing.notice(entry.path()));
                        }
                    },
                    parallelism(),
                    onForeign));
        }
        return List.copyOf(found.values());
    }

    private void exploreAbove(String log, Listing listing) {
        String name = log.replace(Listing.UP, "");
        List<String> names = List.of(root.folderPrefix().split("/"));
        int levels = (log.length() - name.length()) / Listing.UP.length();
        String prefix = Stream.concat(names.stream().limit(names.size() - levels), Stream.of(name))
                .collect(Collectors.joining("/"));
        try {
            s3.forEach(
                    root.bucket(),
                    prefix,
                    object -> listing.notice(log + object.address().key().substring(prefix.length())));
        } catch (ReckonException e) {
            // Credentials may reach no further than the input.
            if (e.kind().isTransient()) {
                throw e;
            }
        }
    }

    private void forEach(String prefix, Consumer<Entry> action) {
        s3.forEach(root.bucket(), root.folderPrefix() + prefix, object -> {
            String path = object.address().key().substring(root.folderPrefix().length());
            action.accept(new Entry(path, object.bytes(), 0, object.version()));
        });
    }

    @Override
    public Optional<Entry> find(String path) {
        return s3.head(root.resolve(path)).map(object -> new Entry(path, object.bytes(), 0, object.version()));
    }

    @Override
    public String stamp(Entry entry) {
        return entry.version();
    }

    @Override
    public Optional<Entry> find(PublishedFile file) {
        S3Address address = S3Address.parse(file.written().location());
        return s3.head(address)
                .map(object -> new Entry(file.path(), object.bytes(), 0, address + AFTER_ADDRESS + object.version()));
    }

    @Override
    public OpenFile open(Entry entry) {
        String[] version = entry.version().split(AFTER_ADDRESS);
        S3Address address = published ? S3Address.parse(version[0]) : root.resolve(entry.path());
        return new BucketFile(s3, address, version[version.length - 1], entry.bytes(), window.orElseGet(Window::new));
    }

    @Override
    public Optional<Window> window() {
        return window;
    }

    @Override
    public List<Path> folders() {
        return List.of(Scratch.FOLDER);
    }

    @Override
    public int parallelism() {
        return 32;
    }
}
