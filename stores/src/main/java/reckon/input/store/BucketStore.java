package reckon.input.store;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.input.Parallel;
import reckon.input.Scratch;
import reckon.input.fetch.Window;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Source.PinnedFile;
import reckon.plan.TaskReport.OutputFile;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/** The objects under a prefix, each pinned by its ETag. */
public final class BucketStore implements Store {
    /** A published file lies where its manifest says, so its version is its address, this mark and its ETag. */
    private static final String AFTER_ADDRESS = "\n";

    private static final int LISTINGS_CHECKED_AT_ONCE = 8;

    private static final int LEAST_AT_ONCE = 32;

    /** A core keeps so many small requests busy at S3's delay. Each may hold the start of a file, unpacked. */
    private static final int MOST_AT_ONCE = Math.clamp(
            Math.min(
                    64L * Runtime.getRuntime().availableProcessors(),
                    Runtime.getRuntime().maxMemory() / (16 << 20)),
            LEAST_AT_ONCE,
            512);

    /** For all surveys of the process. */
    private static final Semaphore PLACES = new Semaphore(MOST_AT_ONCE);

    /** Its handshake costs as much as many small requests. */
    private static final int FILES_A_CONNECTION = 16;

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
    public List<Entry> list(List<Glob> globs, Consumer<Unreadable> onForeign, FoundFiles count) {
        List<Listing> listings = Lists.map(globs, glob -> new Listing(this, glob, root.folderPrefix(), count));
        TreeMap<String, List<Listing>> byPrefix = new TreeMap<>();
        for (Listing listing :
                listings.stream().sorted(Comparator.comparing(Listing::prefix)).toList()) {
            boolean isCovered = !byPrefix.isEmpty() && listing.prefix().startsWith(byPrefix.lastKey());
            byPrefix.computeIfAbsent(isCovered ? byPrefix.lastKey() : listing.prefix(), _ -> new ArrayList<>())
                    .add(listing);
        }
        Map<String, CompletableFuture<FolderAbove>> above = new ConcurrentHashMap<>();
        var _ = Parallel.map(List.copyOf(byPrefix.entrySet()), parallelism(), group -> {
            offerAll(group.getKey(), group.getValue())
                    .forEach((folder, paths) ->
                            above.put(folder, CompletableFuture.completedFuture(new FolderAbove(paths))));
            return group;
        });
        Map<String, CompletableFuture<List<String>>> logs = new ConcurrentHashMap<>();
        List<List<Unreadable>> foreign = Lists.map(globs, _ -> new ArrayList<>());
        Map<String, Entry> found = new TreeMap<>();
        Parallel.map(IntStream.range(0, globs.size()).boxed().toList(), LISTINGS_CHECKED_AT_ONCE, index -> {
                    Listing listing = listings.get(index);
                    return listing.checked(
                            log -> explore(
                                    log, listing, Objects.requireNonNull(byPrefix.floorKey(listing.prefix())), logs),
                            folder -> Parallel.await(above.computeIfAbsent(
                                    folder, _ -> Parallel.start("input-lists", () -> folderAbove(folder)))),
                            parallelism(),
                            foreign.get(index)::add);
                })
                .forEach(found::putAll);
        foreign.forEach(own -> own.forEach(onForeign));
        return List.copyOf(found.values());
    }

    @Override
    public Level levelOf(String folder, Glob glob) {
        S3Address address = folder.isEmpty() ? root : root.resolve(folder);
        return Level.of(
                glob,
                s3.children(address)
                        .filter(key -> !key.equals(address.folderPrefix()))
                        .map(key -> key.substring(root.folderPrefix().length()))
                        .iterator());
    }

    /**
     * @param listed the prefix of the paths that it has been offered
     * @param known the paths in each log that any of the listings has asked for
     */
    private void explore(
            String log, Listing listing, String listed, Map<String, CompletableFuture<List<String>>> known) {
        if (log.startsWith(Listing.UP) || !log.startsWith(listed)) {
            Parallel.await(known.computeIfAbsent(log, _ -> Parallel.start("input-log", () -> pathsIn(log))))
                    .forEach(listing::notice);
        }
    }

    /** @return the files right in each folder that lies within this prefix, and above one of the listings */
    private Map<String, Collection<String>> offerAll(String prefix, List<Listing> listings) {
        Map<String, Collection<String>> above = new HashMap<>();
        listings.stream()
                .flatMap(listing -> listing.foldersAbove().stream())
                .filter(folder -> folder.startsWith(prefix))
                .forEach(folder -> above.put(folder, new ConcurrentLinkedQueue<>()));
        forEach(prefix, entry -> {
            listings.forEach(listing -> listing.offer(entry));
            if (!above.isEmpty()) {
                Optional.ofNullable(above.get(Leftovers.folderOf(entry.path())))
                        .ifPresent(own -> own.add(entry.path()));
            }
        });
        return above;
    }

    private FolderAbove folderAbove(String folder) {
        return new FolderAbove(s3.children(
                        folder.isEmpty() ? root : root.resolve(folder.substring(0, folder.length() - 1)))
                .map(key -> key.substring(root.folderPrefix().length()))
                .toList());
    }

    private List<String> pathsIn(String log) {
        String name = log.replace(Listing.UP, "");
        List<String> names = List.of(root.folderPrefix().split("/"));
        int levels = (log.length() - name.length()) / Listing.UP.length();
        String prefix = levels == 0
                ? root.folderPrefix() + log
                : Stream.concat(names.stream().limit(names.size() - levels), Stream.of(name))
                        .collect(Collectors.joining("/"));
        try {
            Set<String> paths = new ConcurrentSkipListSet<>();
            s3.forEach(
                    root.bucket(),
                    prefix,
                    object -> paths.add(log + object.address().key().substring(prefix.length())));
            return List.copyOf(paths);
        } catch (ReckonException e) {
            // Credentials may reach no further than the input.
            if (levels == 0 || !S3Store.isForbidden(e)) {
                throw e;
            }
            return List.of();
        }
    }

    private void forEach(String path, Consumer<Entry> action) {
        String folder = root.folderPrefix();
        s3.forEach(root.bucket(), folder + path, object -> {
            String found = object.address().key().substring(folder.length());
            action.accept(new Entry(found, object.bytes(), 0, object.version()));
        });
    }

    @Override
    public Optional<Entry> find(String path) {
        return s3.head(root.resolve(path)).map(object -> new Entry(path, object.bytes(), 0, object.version()));
    }

    @Override
    public boolean has(String path) {
        return find(path).isPresent()
                || s3.children(root.resolve(path)).findFirst().isPresent();
    }

    @Override
    public String stamp(Entry entry) {
        return entry.version();
    }

    @Override
    public Optional<Entry> find(String path, OutputFile published) {
        S3Address address = S3Address.parse(published.location());
        return s3.head(address)
                .map(object -> new Entry(path, object.bytes(), 0, address + AFTER_ADDRESS + object.version()));
    }

    @Override
    public String anyVersionOf(OutputFile published) {
        return published.location() + AFTER_ADDRESS;
    }

    @Override
    public String locationOf(PinnedFile file) {
        return file.fingerprint().split(AFTER_ADDRESS, -1)[0];
    }

    @Override
    public OpenFile open(Entry entry) {
        String[] version = entry.version().split(AFTER_ADDRESS, -1);
        S3Address address = published ? S3Address.parse(version[0]) : root.resolve(entry.path());
        return new BucketFile(s3, address, version[version.length - 1], entry.bytes(), window);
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
        return LEAST_AT_ONCE;
    }

    @Override
    public <T> List<T> readEach(List<Entry> files, Function<Entry, T> read) {
        return Parallel.mapRequests(
                files, Math.clamp(files.size() / FILES_A_CONNECTION, LEAST_AT_ONCE, MOST_AT_ONCE), file -> {
                    PLACES.acquireUninterruptibly();
                    try {
                        return read.apply(file);
                    } finally {
                        PLACES.release();
                    }
                });
    }
}
