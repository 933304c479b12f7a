package reckon.input;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/** The objects under a prefix, each pinned by its ETag. */
final class BucketStore implements Store {
    /** A published file lies where its manifest says, so its version is its address, this mark and its ETag. */
    private static final String AFTER_ADDRESS = "\n";

    private final S3Store s3;
    private final S3Address root;
    private final boolean published;

    /** @param published whether the root is a warehouse, whose files lie where their manifests say */
    BucketStore(S3Store s3, String root, boolean published) {
        this.s3 = s3;
        this.root = S3Address.parse(root);
        this.published = published;
    }

    @Override
    public List<Entry> list(List<Glob> globs) {
        SortedMap<String, Entry> found = new TreeMap<>();
        for (Glob glob : globs) {
            SortedMap<String, Entry> near = objects(glob.prefix());
            Listing listing = new Listing(glob);
            near.values().stream()
                    .filter(entry -> glob.matches(entry.path()) && !entry.path().endsWith("/"))
                    .forEach(listing::add);
            found.putAll(listing.checked(
                    folder -> namesIn(folder, folder.startsWith(glob.prefix()) ? near : objects(folder)),
                    parallelism()));
        }
        return List.copyOf(found.values());
    }

    private SortedMap<String, Entry> objects(String prefix) {
        SortedMap<String, Entry> objects = new TreeMap<>();
        for (S3Store.Listed object : s3.list(root.bucket(), root.folderPrefix() + prefix)) {
            String path = object.address().key().substring(root.folderPrefix().length());
            objects.put(path, new Entry(path, object.bytes(), 0, object.version()));
        }
        return objects;
    }

    private static List<String> namesIn(String folder, SortedMap<String, Entry> objects) {
        return objects.subMap(folder, folder + Character.MAX_VALUE).keySet().stream()
                .map(path -> path.substring(folder.length()))
                .toList();
    }

    @Override
    public Optional<Entry> find(String path) {
        S3Address address = root.resolve(path);
        return s3.list(address.bucket(), address.key()).stream()
                .filter(object -> object.address().equals(address))
                .findFirst()
                .map(object -> new Entry(path, object.bytes(), 0, object.version()));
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
        return new BucketFile(s3, address, version[version.length - 1], entry.bytes());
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
