package reckon.input.stored;

import java.io.UncheckedIOException;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.Optional;
import reckon.input.format.Layout;
import reckon.input.format.Pin;
import reckon.input.pin.Pins;
import reckon.input.store.Store;
import reckon.plan.Mounts;
import reckon.plan.Source;
import reckon.plan.StableScan;
import reckon.work.Name;
import reckon.work.Shelf;

/** Names the stored rows of one source. For one thread. */
final class RowNames {
    /** The group. Its place only keeps the lists of different inputs apart. */
    record Rows(StableScan scan, String place) {}

    /** An entry has the pieces of one version of a file from the first on, as far as its writer's split went. */
    record RowsOfFile(String place, Pin pin, String stamp, int firstPiece) {}

    /** No scan looks it up: an entry says where its piles lie, and has their checksums. */
    record PilesOf(Name entry) {}

    private final Shelf shelf;
    private final Source source;
    private final Mounts mounts;
    private final Store store;
    private final Pins pins;
    private final Name group;
    /** Most files share theirs, which is most of a name. */
    private final IdentityHashMap<Layout, Name> layouts = new IdentityHashMap<>();

    /** @param source with a stable scan */
    RowNames(Shelf shelf, String root, Source source) {
        this.shelf = shelf;
        this.source = source;
        mounts = Mounts.of(root);
        store = Store.at(root, false);
        pins = new Pins(source);
        group = shelf.name(new Rows(
                Objects.requireNonNull(source.stable()).withLate(null),
                mounts.placeOf(source.spec().globs().getFirst())));
    }

    Name group() {
        return group;
    }

    /** A file on the workers' own disks has a stamp for each copy, and a run that is made again may read any copy. */
    boolean suits(int file) {
        return source.files().get(file).holders().isEmpty() && !pins.takesAnyCopy();
    }

    /** Of the file as it is now in a folder, or as it was pinned in a bucket. Empty if it can have no stored rows. */
    Optional<String> stampOf(int file) {
        Source.PinnedFile pinned = source.files().get(file);
        try {
            return suits(file)
                    ? Optional.of(store.stamp(new Store.Entry(pinned.path(), pinned.bytes(), 0, pinned.fingerprint())))
                    : Optional.empty();
        } catch (UncheckedIOException scanWillTell) {
            return Optional.empty();
        }
    }

    Name pilesOf(Name entry) {
        return shelf.name(new PilesOf(entry));
    }

    String placeOf(int file) {
        return mounts.placeOf(source.files().get(file).path());
    }

    Name of(int file, String stamp, int firstPiece) {
        return shelf.name(
                new RowsOfFile(placeOf(file), pins.get(file), stamp, firstPiece),
                part -> part instanceof Layout layout ? layouts.computeIfAbsent(layout, shelf::name) : part);
    }
}
