package reckon.work;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import reckon.plan.Lists;
import reckon.plan.ReckonException;

/** A shelf with one object for each bundle. */
record BundleShelf(ShelfObjects objects, Scope scope, Consumer<Exception> trouble) implements Shelf {
    private static final int REQUESTS = 64;

    private static final int MOST_SMALL_BUNDLES = 16;
    private static final long SMALL_BYTES = 1 << 20;

    private record Listed(String path, BundleId id) {}

    BundleShelf(ShelfObjects objects, Scope scope) {
        this(objects, scope, _ -> {});
    }

    @Override
    public Shelf telling(Consumer<Exception> listener) {
        return new BundleShelf(objects, scope, listener);
    }

    @Override
    public Map<Name, Entry> index(Name group) {
        List<String> paths = new Misses(trouble)
                .attempt(() -> objects.list(group.sha256(), ""))
                .orElse(List.of());
        return index(group, Lists.map(paths, BundleShelf::bundleOf));
    }

    private static String bundleOf(String path) {
        return path.substring(path.indexOf('/') + 1);
    }

    @Override
    public Map<Name, Entry> index(Name group, List<String> bundles) {
        Map<String, byte[]> indexes = new HashMap<>();
        List<BundleId> unseen = new ArrayList<>();
        List<BundleId> oldestFirst = idsOf(bundles);
        for (BundleId id : oldestFirst) {
            SeenIndexes.SHARED
                    .find(id.toString())
                    .ifPresentOrElse(index -> indexes.put(id.toString(), index), () -> unseen.add(id));
        }
        Misses misses = new Misses(trouble);
        List<Optional<byte[]>> fetched = Requests.map(
                unseen,
                REQUESTS,
                id -> misses.attempt(() ->
                                objects.read(group + "/" + id, id.dataBytes(), BundleIndex.bytesFor(id.entries())))
                        .filter(BundleIndex::isSound));
        for (int i = 0; i < unseen.size(); i++) {
            String bundle = unseen.get(i).toString();
            fetched.get(i).ifPresent(index -> {
                SeenIndexes.SHARED.add(bundle, index);
                indexes.put(bundle, index);
            });
        }
        Map<Name, Entry> entries = HashMap.newHashMap(
                oldestFirst.stream().mapToInt(BundleId::entries).sum());
        for (String bundle : Lists.map(oldestFirst, BundleId::toString)) {
            BundleIndex.decode(bundle, indexes.getOrDefault(bundle, new byte[0]))
                    .forEach(entry -> entries.put(entry.name(), entry));
        }
        return entries;
    }

    @Override
    public Iterator<Optional<byte[]>> read(Name group, List<Entry> entries, LongConsumer fetched) {
        return new EntryReader(objects, group, entries, fetched, new Misses(trouble));
    }

    @Override
    public Bundle create(Name group, Path scratch, Mark mark) {
        return new BundleWriter(objects, group, scratch, mark, BundleId::now);
    }

    @Override
    public List<String> bundles(Name group) {
        return Lists.map(
                idsOf(new Misses(trouble)
                        .attempt(() -> objects.list(group.sha256(), ""))
                        .orElse(List.of())),
                BundleId::toString);
    }

    @Override
    public void discard(Name group, String bundle) {
        var _ = BundleId.parse(bundle).flatMap(id -> new Misses().attempt(() -> delete(group + "/" + id)));
    }

    @Override
    public void store(Name group, List<Foreseen> entries, List<String> originals, Path scratch) {
        long millis =
                idsOf(originals).stream().mapToLong(id -> id.millis() - 1).min().orElseGet(BundleId::now);
        long bytes = entries.stream().mapToLong(Foreseen::bytes).sum();
        BundleId id = BundleId.next(Mark.NONE, millis, bytes, entries.size());
        try {
            objects.write(group + "/" + id, ForeseenBytes.of(entries), scratch);
        } catch (IOException e) {
            throw ReckonException.of("store work", e);
        }
    }

    @Override
    public List<String> marked(Name group, Mark mark) {
        return Lists.map(
                Lists.filter(
                        idsOf(RecentListings.of(objects, group.sha256(), BundleId.startOf(mark))),
                        id -> id.mark().equals(mark)),
                BundleId::toString);
    }

    /** The oldest first. */
    private static List<BundleId> idsOf(List<String> pathsOrBundles) {
        return pathsOrBundles.stream()
                .distinct()
                .flatMap(path -> BundleId.parse(bundleOf(path)).stream())
                .sorted(Comparator.comparingLong(BundleId::millis))
                .toList();
    }

    @Override
    public void later(Runnable storing) {
        objects.later(storing);
    }

    /** The new bundle is as old as the oldest, so that nothing outlasts its time. */
    @Override
    public void compact(Name group, Path scratch) {
        Misses misses = new Misses(trouble);
        List<BundleId> small = Lists.filter(
                idsOf(misses.attempt(() -> objects.list(group.sha256(), "")).orElse(List.of())),
                id -> id.bytes() < SMALL_BYTES);
        if (small.size() <= MOST_SMALL_BUNDLES) {
            return;
        }
        List<Entry> entries = index(group, Lists.map(small, BundleId::toString)).values().stream()
                .sorted(Entry.BY_PLACE)
                .toList();
        try (Bundle joined = new BundleWriter(objects, group, scratch, Mark.NONE, small.getFirst()::millis)) {
            Iterator<Optional<byte[]>> read = read(group, entries);
            entries.forEach(entry -> read.next().ifPresent(bytes -> joined.add(entry.name(), bytes, entry.count())));
            if (!joined.finishOrDrop().isEmpty()) {
                var _ = Requests.map(small, REQUESTS / 4, id -> misses.attempt(() -> delete(group + "/" + id)));
            }
        }
    }

    @Override
    public long expire(Instant before, long mostBytes) {
        List<String> expired = new ArrayList<>();
        long bytes = 0;
        for (Listed bundle : newestFirst()) {
            if (!expired.isEmpty()
                    || bytes + bundle.id().bytes() > mostBytes
                    || Instant.ofEpochMilli(bundle.id().millis()).isBefore(before)) {
                expired.add(bundle.path());
            } else {
                bytes += bundle.id().bytes();
            }
        }
        var _ = Requests.map(expired, REQUESTS / 4, this::delete);
        return bytes;
    }

    private List<Listed> newestFirst() {
        try {
            return objects.list("", "").stream()
                    .flatMap(path -> BundleId.parse(bundleOf(path).replace(BundleId.DRAFT, "")).stream()
                            .map(id -> new Listed(path, id)))
                    .sorted(Comparator.comparingLong(
                                    (Listed bundle) -> bundle.id().millis())
                            .reversed())
                    .toList();
        } catch (IOException e) {
            throw ReckonException.of("list the stored work", e);
        }
    }

    private String delete(String path) {
        try {
            objects.delete(path);
            return path;
        } catch (IOException e) {
            throw ReckonException.of("delete stored work", e);
        }
    }
}
