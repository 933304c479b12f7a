package reckon.work;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;

/** Lets the tasks of a process share their listings of a store that is far away. */
final class RecentListings {
    /** A lost task runs again no sooner, or was too short to matter. */
    private static final Duration FRESH = Duration.ofSeconds(2);

    /** The input may lie elsewhere, and must not wait for the warehouse's store. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private record Key(ShelfObjects objects, String group, String start) {}

    private record Listing(long nanos, Future<List<String>> paths) {
        /** A late one delays only the tasks that came within the patience of its start. */
        List<String> awaited() {
            return Requests.awaitWithin(PATIENCE.minusNanos(System.nanoTime() - nanos), paths)
                    .orElse(List.of());
        }
    }

    private static final Map<Key, Listing> RECENT = new HashMap<>();

    private RecentListings() {}

    /** None if the store fails or is slow. */
    static List<String> of(ShelfObjects objects, String group, String start) {
        Key key = new Key(objects, group, start);
        return objects.isFar() ? shared(key).awaited() : list(key);
    }

    private static synchronized Listing shared(Key key) {
        long now = System.nanoTime();
        RECENT.values().removeIf(listing -> listing.paths().isDone() && now - listing.nanos() > FRESH.toNanos());
        return RECENT.computeIfAbsent(key, _ -> new Listing(now, Requests.start(() -> list(key))));
    }

    private static List<String> list(Key key) {
        return new Misses()
                .attempt(() -> key.objects().list(key.group(), key.start()))
                .orElse(List.of());
    }
}
