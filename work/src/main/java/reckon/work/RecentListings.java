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

    private record Key(ShelfObjects objects, String group, String start) {}

    private record Listing(long nanos, Future<List<String>> paths) {}

    private static final Map<Key, Listing> RECENT = new HashMap<>();

    private RecentListings() {}

    /** None if the store fails. */
    static List<String> of(ShelfObjects objects, String group, String start) {
        Key key = new Key(objects, group, start);
        return objects.isFar() ? Requests.await(shared(key)) : list(key);
    }

    private static synchronized Future<List<String>> shared(Key key) {
        long now = System.nanoTime();
        RECENT.values().removeIf(listing -> now - listing.nanos() > FRESH.toNanos());
        return RECENT.computeIfAbsent(key, _ -> new Listing(now, Requests.start(() -> list(key))))
                .paths();
    }

    private static List<String> list(Key key) {
        return new Misses()
                .attempt(() -> key.objects().list(key.group(), key.start()))
                .orElse(List.of());
    }
}
