package reckon.input.store;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import reckon.input.fetch.Window;
import reckon.plan.Lists;
import reckon.plan.Mounts;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.TaskReport.OutputFile;

/** Several stores as one. Each knows only its own paths, so links stay confined to the place that they lie in. */
final class MountedStore implements Store {
    private final Mounts mounts;
    private final SortedMap<String, Store> stores = new TreeMap<>();
    private final Optional<Window> window;

    /** @param open gives the store of each of {@link Mounts#names} */
    MountedStore(Mounts mounts, Function<String, Store> open) {
        this(mounts, open, Optional.empty());
    }

    private MountedStore(Mounts mounts, Function<String, Store> open, Optional<Window> window) {
        this.mounts = mounts;
        this.window = window;
        mounts.names().forEach(name -> stores.put(name, open.apply(name)));
    }

    @Override
    public List<Entry> list(List<Glob> globs, Consumer<Unreadable> onForeign, FoundFiles count) {
        List<Entry> found = new ArrayList<>();
        for (List<Glob> own : Lists.grouped(globs, glob -> mounts.nameOf(glob.prefix()))) {
            String name = mounts.nameOf(own.getFirst().prefix());
            List<Entry> listed = storeOf(name)
                    .list(
                            Lists.map(own, glob -> glob.in(mounts)),
                            other -> onForeign.accept(new Unreadable(
                                    outside(name, other.path()),
                                    other.kind(),
                                    other.message(),
                                    other.ofThisCopy(),
                                    other.refused(),
                                    other.isAbsent())),
                            count);
            listed.forEach(entry -> found.add(outside(name, entry)));
            new OverlappingPlaces(mounts).excludedElsewhere(name, listed).ifPresent(onForeign);
        }
        found.sort(Comparator.comparing(Entry::path));
        return found;
    }

    @Override
    public Level levelOf(String folder, Glob glob) {
        String name = mounts.nameOf(folder);
        Level level = storeOf(folder).levelOf(mounts.within(folder), glob.in(mounts));
        return new Level(
                Lists.map(level.inner(), inner -> outside(name, inner)),
                level.file() == null ? null : outside(name, level.file()),
                level.hasLink(),
                Lists.map(level.hidden(), hidden -> outside(name, hidden)),
                Lists.map(level.signs(), sign -> outside(name, sign)),
                level.failure());
    }

    @Override
    public Optional<Entry> find(String path) {
        return storeOf(path).find(mounts.within(path)).map(entry -> outside(mounts.nameOf(path), entry));
    }

    @Override
    public boolean has(String path) {
        return mounts.within(path).isEmpty() || storeOf(path).has(mounts.within(path));
    }

    @Override
    public Entry locate(Entry listed) {
        Entry here = storeOf(listed.path()).locate(inside(listed));
        return at(listed.path(), here, here.origin());
    }

    @Override
    public String stamp(Entry entry) {
        return storeOf(entry.path()).stamp(inside(entry));
    }

    @Override
    public Optional<Entry> find(String path, OutputFile published) {
        return storeOf(path).find(mounts.within(path), published).map(entry -> outside(mounts.nameOf(path), entry));
    }

    @Override
    public String locationOf(Source.PinnedFile file) {
        return storeOf(file.path())
                .locationOf(new Source.PinnedFile(
                        mounts.within(file.path()),
                        file.bytes(),
                        file.fingerprint(),
                        file.rows(),
                        file.pieces(),
                        file.holders()));
    }

    @Override
    public OpenFile open(Entry entry) {
        return storeOf(entry.path()).open(inside(entry));
    }

    @Override
    public Set<String> beingWritten(List<Entry> entries) {
        Set<String> paths = new HashSet<>();
        for (List<Entry> own : Lists.grouped(entries, entry -> mounts.nameOf(entry.path()))) {
            String name = mounts.nameOf(own.getFirst().path());
            storeOf(name).beingWritten(Lists.map(own, this::inside)).forEach(path -> paths.add(outside(name, path)));
        }
        return paths;
    }

    /** Only a scan that stays in one place fetches ahead across files. */
    @Override
    public Store forOneThread(Stream<String> paths) {
        List<String> names = paths.map(mounts::nameOf).distinct().toList();
        if (names.size() != 1) {
            return this;
        }
        Store only = storeOf(names.getFirst()).forOneThread();
        return new MountedStore(mounts, name -> names.contains(name) ? only : storeOf(name), only.window());
    }

    @Override
    public Optional<Window> window() {
        return window;
    }

    @Override
    public List<Path> folders() {
        return stores.values().stream()
                .flatMap(store -> store.folders().stream())
                .distinct()
                .toList();
    }

    @Override
    public int parallelism() {
        return stores.values().stream().mapToInt(Store::parallelism).max().orElseThrow();
    }

    @Override
    public <T> List<T> readEach(List<Entry> files, Function<Entry, T> read) {
        return files.isEmpty() ? List.of() : storeOf(files.getFirst().path()).readEach(files, read);
    }

    private Store storeOf(String path) {
        return Objects.requireNonNull(stores.get(mounts.nameOf(path)));
    }

    private Entry inside(Entry entry) {
        return at(mounts.within(entry.path()), entry, entry.origin());
    }

    private Entry outside(String name, Entry entry) {
        String path = outside(name, entry.path());
        if (!mounts.nameOf(path).equals(name)) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "A wildcard matches %s under %s, which the mount '%s' hides. Begin the path with a folder's name."
                            .formatted(path, mounts.input(), mounts.nameOf(path)));
        }
        Origin origin = entry.origin();
        return at(
                path,
                entry,
                new Origin(
                        origin.stamp(),
                        outside(name, origin.target()),
                        origin.link(),
                        origin.glimpse(),
                        origin.checksum()));
    }

    /** An empty path stands for none. */
    private static String outside(String name, String path) {
        return path.isEmpty() ? path : Mounts.pathOf(name, path);
    }

    private static Entry at(String path, Entry entry, Origin origin) {
        return new Entry(path, entry.bytes(), entry.modifiedMillis(), entry.version(), origin, entry.place());
    }
}
