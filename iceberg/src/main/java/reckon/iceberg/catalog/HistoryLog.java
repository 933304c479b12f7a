package reckon.iceberg.catalog;

import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import reckon.input.Parallel;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.warehouse.Records;
import reckon.warehouse.Warehouse;

/**
 * The numbered versions of one namespace's {@link History} in the warehouse. Each number can be written once, and its
 * writer has read the version before it first, and the ledger afterwards. So a later version shows a later moment,
 * whichever leaders wrote the two. Any thread may call, and every call blocks.
 */
final class HistoryLog {
    private static final int DIGITS = 10;
    private static final long NONE = -1;

    /** @param isOutdated whether its files must be {@linkplain SnapshotWriter#copy copied} before readers get them */
    private record Version(long number, History history, boolean isOutdated) {}

    private final Namespace namespace;
    private final Warehouse warehouse;
    private final String address;
    private final Ledger ledger;
    private final Records versions;
    private final Records manifests;
    private final KeyedCopies copies;
    private final OldArrays oldArrays;
    private volatile @Nullable Version cached;

    HistoryLog(Namespace namespace, Warehouse warehouse, String address, Ledger ledger) {
        this.namespace = namespace;
        this.warehouse = warehouse;
        this.address = address;
        this.ledger = ledger;
        oldArrays = new OldArrays(warehouse, address);
        Records folder = warehouse.records().within("iceberg").within(namespace.folder());
        versions = folder.within("versions");
        manifests = folder.within("manifests");
        copies = new KeyedCopies(
                warehouse,
                address,
                folder.within("data"),
                String.join("/", Records.FOLDER, "iceberg", namespace.folder(), "data"));
    }

    Namespace namespace() {
        return namespace;
    }

    OldArrays oldArrays() {
        return oldArrays;
    }

    Records manifests() {
        return manifests;
    }

    KeyedCopies copies() {
        return copies;
    }

    /** Its current snapshot is the ledger as it stood at some time during this call. */
    private History current() {
        Version last = latest();
        return !last.isOutdated && last.history.shows(ledger.now(namespace.path()))
                ? last.history
                : advance(NONE, NONE);
    }

    /** As {@link #current}, but it lists the files first. If one is lost, all are made again, without the earlier snapshots. */
    History mended() {
        Version last = latest();
        return Set.copyOf(manifests.names("")).containsAll(filesOf(last.history))
                ? current()
                : advance(last.number, NONE);
    }

    /** As {@link #mended}, but it looks for lost copies too, which are too many to list for each reader. */
    NamespaceStatus whole() {
        History history = mended();
        List<History.Member> lacking = copies.lackingAmong(history.runs());
        KeyedCopies.Made made = copies.make(lacking);
        // A manifest does not have the length of a copy whose original was lost when it was written.
        boolean hasWrongLengths = lacking.stream()
                .flatMap(run -> run.parts().values().stream())
                .anyMatch(part -> manifests
                        .parse(part.manifest(), in -> Manifests.hasOtherLengths(in, made))
                        .orElse(false));
        return NamespaceStatus.of(
                this,
                hasWrongLengths ? advance(NONE, latest().number) : history,
                made.trouble()
                        .map(trouble -> "The readers of %s fail until it is copied. %s"
                                .formatted(
                                        lacking.size() == 1
                                                ? "run '" + lacking.getFirst().key() + "'"
                                                : "each of " + lacking.size() + " runs",
                                        trouble.getMessage()))
                        .orElse(null));
    }

    /**
     * @param broken the number of a version that has lost files
     * @param outdated that of one whose manifests must be written again
     */
    private synchronized History advance(long broken, long outdated) {
        while (true) {
            Version last = latest();
            Ledger.Moment moment = ledger.now(namespace.path());
            History before = last.number == broken ? last.history.withoutSnapshots() : last.history;
            boolean renews = (last.isOutdated || last.number == outdated) && last.number != broken;
            if (!renews && before.shows(moment)) {
                return before;
            }
            ledger.requireOwnWarehouse();
            String name = nameOf(last.number + 1);
            String prefix = name + "-"
                    + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
            long id = last.history.nextId(System.currentTimeMillis());
            SnapshotWriter writer = new SnapshotWriter(warehouse, address, manifests, copies, id, prefix);
            History next = writer.write(before, moment);
            if (versions.create(name, History.FORMAT.pack(renews ? writer.copy(next) : next))) {
                // After a long pause the number may be that of a version which has been swept away.
                return latest().history;
            }
        }
    }

    private Version latest() {
        String place = manifests.locationOf("");
        List<Long> numbers = numbers();
        if (numbers.isEmpty()) {
            cached = null;
            return new Version(0, History.empty(place), false);
        }
        Version known = cached;
        if (known == null || known.number != numbers.getLast()) {
            History stored = read(numbers.getLast());
            // In a warehouse that was moved or copied, the files would lead readers to the original.
            History history = stored.place().equals(place) ? stored : History.empty(place);
            known = new Version(numbers.getLast(), history, isOutdated(history));
            cached = known;
        }
        return known;
    }

    /** If any manifest is from an earlier release, the oldest is. */
    private boolean isOutdated(History history) {
        return history.runs().stream()
                .flatMap(run -> run.parts().values().stream())
                .filter(part -> part.files() > 0 && part.failure() == null)
                .findFirst()
                .flatMap(part -> manifests.parse(part.manifest(), in -> Manifests.namesOriginals(in, copies)))
                .orElse(false);
    }

    private List<Long> numbers() {
        return versions.names("").stream()
                .filter(name -> name.matches("[0-9]{" + DIGITS + "}"))
                .map(Long::valueOf)
                .toList();
    }

    private History read(long number) {
        String what =
                "The metadata of namespace %s, which dropping and creating it makes again,".formatted(namespace.name());
        return versions.parse(nameOf(number), in -> History.FORMAT.unpack(in.readAllBytes(), History.class, what))
                .orElseThrow(() -> new ReckonException(
                        ReckonException.Kind.TRANSIENT, versions.locationOf(nameOf(number)) + " has vanished"));
    }

    /** Deletes what neither of the last two versions needs. A reader may have just been given the one before the last. */
    void sweep() {
        List<Long> numbers = numbers();
        if (numbers.size() < 2) {
            return;
        }
        List<Long> kept = numbers.subList(numbers.size() - 2, numbers.size());
        Set<String> needed = new HashSet<>();
        List<History> histories = Lists.map(kept, this::read);
        histories.forEach(history -> needed.addAll(filesOf(history)));
        // The files of a later version may be being written.
        String later = nameOf(kept.getLast() + 1);
        delete(manifests, name -> name.compareTo(later) < 0 && !needed.contains(name));
        delete(versions, name -> name.compareTo(nameOf(kept.getFirst())) < 0);
        sweepCopies(histories);
    }

    /** They are listed before the ledger is read, so a run whose copies are being made is among those that it shows. */
    private void sweepCopies(List<History> histories) {
        List<String> names = copies.folder().names("");
        Ledger.Moment moment = ledger.now(namespace.path());
        Set<String> needed = new HashSet<>(moment.shown().keySet());
        Lists.join(histories, List.of(latest().history))
                .forEach(history -> history.runs().forEach(run -> needed.add(run.id())));
        needed.retainAll(moment.kept());
        delete(copies.folder(), Set.copyOf(KeyedCopies.wasteAmong(names, needed))::contains);
    }

    private static Set<String> filesOf(History history) {
        Set<String> names = new HashSet<>();
        history.runs().forEach(run -> run.parts().values().forEach(part -> names.add(part.manifest())));
        for (History.Snapshot snapshot : history.snapshots()) {
            history.tablesIn(snapshot).keySet().forEach(table -> names.add(Manifests.listName(snapshot, table)));
        }
        return names;
    }

    synchronized void deleteAll() {
        delete(versions, _ -> true);
        delete(manifests, _ -> true);
        delete(copies.folder(), _ -> true);
    }

    private static void delete(Records folder, Predicate<String> isWaste) {
        var _ = Parallel.map(Lists.filter(folder.names(""), isWaste), 16, name -> {
            folder.delete(name);
            return name;
        });
    }

    static String nameOf(long number) {
        return String.format(Locale.ROOT, "%0" + DIGITS + "d", number);
    }
}
