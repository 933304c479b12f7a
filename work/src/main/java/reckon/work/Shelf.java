package reckon.work;

import java.nio.file.Path;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import reckon.plan.RunSettings;
import reckon.s3.S3Address;
import reckon.s3.S3Store;
import reckon.warehouse.Warehouse;

/**
 * The stored work of one scope. Entries lie in bundles, and bundles in groups, such as all rows of one filter. Bundles are
 * written once under random names, so writers need no agreement.
 *
 * <p>Any thread may call, and calls block. To a reader, damage and trouble with the store are a miss. Only an interrupt fails it.
 */
public interface Shelf {
    /** For a task. Like the others it is cheap, and makes no request. */
    static Shelf of(RunSettings settings) {
        return of(settings.warehouse(), Scope.of(settings.project(), settings.timeZone()));
    }

    /** For expiry and clearing, which concern the work of every project. */
    static Shelf whole(String warehouse) {
        return of(warehouse, Scope.of("", ""));
    }

    /** @param warehouse its folder or {@code s3://} address */
    static Shelf of(String warehouse, Scope scope) {
        String place = Warehouse.shelfOf(warehouse);
        return new BundleShelf(
                S3Address.matches(place)
                        ? new StripedObjects(
                                new S3Objects(S3Store.shared(), S3Address.parse(place)), StripedObjects.USUAL_BYTES)
                        : new FolderObjects(Path.of(place)),
                scope);
    }

    /** It has nothing, and keeps nothing. */
    static Shelf none() {
        return NoShelf.INSTANCE;
    }

    /** False for {@link #none}, so that a caller need not make what it would drop. */
    default boolean keeps() {
        return true;
    }

    Scope scope();

    /** The same shelf, which tells on any thread of each miss that comes of the store's trouble, and not of what is gone or damaged. */
    default Shelf telling(Consumer<Exception> trouble) {
        return this;
    }

    default Name name(Record parts) {
        return name(parts, UnaryOperator.identity());
    }

    /** As {@link Name#of}. */
    default Name name(Record parts, UnaryOperator<Object> standIn) {
        return Name.of(scope(), parts, standIn);
    }

    /** All of a group, for the leader: one listing, and one request for each bundle that this process has not seen. Of equal names the newest counts. */
    Map<Name, Entry> index(Name group);

    /** Of these bundles alone, for a task. It takes no listing. */
    Map<Name, Entry> index(Name group, List<String> bundles);

    /**
     * The verified bytes of each entry, in their order. Neighbours in one bundle share a request, and requests run ahead of the
     * reader, with up to 16 MB or one entry.
     *
     * @param fetched is told the bytes of each request, on the reader's thread
     */
    Iterator<Optional<byte[]>> read(Name group, List<Entry> entries, LongConsumer fetched);

    default Iterator<Optional<byte[]>> read(Name group, List<Entry> entries) {
        return read(group, entries, _ -> {});
    }

    /** @param scratch a local folder, for a large bundle on its way */
    default Bundle create(Name group, Path scratch) {
        return create(group, scratch, Mark.NONE);
    }

    Bundle create(Name group, Path scratch, Mark mark);

    /** Of a group, the oldest first. It takes one listing. */
    default List<String> bundles(Name group) {
        return List.of();
    }

    /** Deletes a bundle that is damaged, if it can. */
    default void discard(Name group, String bundle) {}

    /** An entry whose bytes are made only when it is their turn. */
    record Foreseen(Name name, int bytes, long count, Supplier<byte[]> content) {}

    /**
     * Stores one bundle, which need not lie on the local disk first. Fails by a {@link reckon.plan.ReckonException}.
     *
     * @param originals the bundles of which it is a second copy. It counts as just older, and so is deleted before them.
     */
    default void store(Name group, List<Foreseen> entries, List<String> originals, Path scratch) {
        try (Bundle bundle = create(group, scratch)) {
            entries.forEach(entry -> bundle.add(entry.name(), entry.content().get(), entry.count()));
            var _ = bundle.finish();
        }
    }

    /** The bundles with a mark, but perhaps those of the last two seconds. The tasks of a process share a listing. */
    List<String> marked(Name group, Mark mark);

    /** Does work that only stores, and for which nothing waits. */
    default void later(Runnable storing) {}

    /**
     * Joins a group's small bundles once they are many. It suits a group that gets a few entries at a time and is read whole, but
     * none whose bundles a plan names. A reader at the same moment may miss them.
     */
    default void compact(Name group, Path scratch) {}

    /**
     * Deletes, in every scope, the bundles from before a time, and then the oldest beyond a bound. Fails by a
     * {@link reckon.plan.ReckonException}.
     *
     * @return the bytes that are left
     */
    long expire(Instant before, long mostBytes);

    /** Deletes all stored work of every scope. */
    default void clear() {
        expire(Instant.MAX, 0);
    }
}
