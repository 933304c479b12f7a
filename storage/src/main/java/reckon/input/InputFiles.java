package reckon.input;

import static reckon.plan.ReckonException.Kind.TRANSIENT;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import reckon.input.Inspection.Found;
import reckon.input.Inspection.Wanted;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.Source.PinnedFile;
import reckon.plan.night.FileRead;
import reckon.plan.night.InputRecord;
import reckon.s3.S3Address;

/**
 * Answers questions about single files of a run's input, wherever they lie. Its methods block.
 *
 * @param machines none for input that every worker can read
 */
public record InputFiles(String root, InputSite shared, SortedMap<String, RemoteSite> machines) {
    /** When each file was last written, by path. An object of a store is whole once it is there, and has 0. */
    public static Map<String, Long> writtenMillis(Source source) {
        Pins pins = new Pins(source);
        Map<String, Long> times = new HashMap<>();
        for (int file = 0; file < source.files().size(); file++) {
            times.put(source.files().get(file).path(), pins.get(file).modifiedMillis());
        }
        return times;
    }

    /** A file that was written after that time, and of which a fingerprint covers only some parts. */
    public static Optional<String> largeAndWrittenAfter(Source source, long millis) {
        Map<String, Long> written = writtenMillis(source);
        return source.files().stream()
                .filter(file ->
                        file.bytes() > Fingerprint.WHOLE_BYTES && written.getOrDefault(file.path(), 0L) > millis)
                .map(PinnedFile::path)
                .findFirst();
    }

    /** Of those that are there. */
    Map<String, Long> sizesOf(Collection<String> paths) {
        return sizesOf(paths, _ -> machines.keySet());
    }

    Map<String, Long> sizesOf(Collection<String> paths, Function<String, Collection<String>> holders) {
        List<Wanted> wanted =
                paths.stream().map(path -> new Wanted(path, List.of())).toList();
        Map<String, Long> sizes = new HashMap<>();
        ask(
                wanted,
                holders,
                false,
                found -> sizes.put(found.path(), found.bytes()),
                () -> sizes.size() == paths.size());
        return sizes;
    }

    /**
     * A file whose content is not what a run read. Only files that may have changed are read again.
     *
     * @param pinned the files as they are now, which have the paths and sizes of the record's
     */
    public Optional<String> changedSince(InputRecord record, SortedMap<String, PinnedFile> pinned) {
        List<Wanted> doubtful = new ArrayList<>();
        for (InputRecord.File file : record.files()) {
            String now = Objects.requireNonNull(pinned.get(file.path())).fingerprint();
            if (!now.equals(file.fingerprint()) && areComparable(record.root(), file.fingerprint(), now)) {
                return Optional.of(file.path());
            }
            if (!file.reads().stream().allMatch(read -> read.stamp().equals(now))) {
                doubtful.add(new Wanted(file.path(), file.reads()));
            }
        }
        Set<String> untouched = new HashSet<>();
        ask(
                doubtful,
                path -> Objects.requireNonNull(pinned.get(path)).holders(),
                false,
                found -> addIf(found.asRead(), found.path(), untouched),
                () -> untouched.size() == doubtful.size());
        return withoutACopyAsRead(
                doubtful.stream()
                        .filter(file -> !untouched.contains(file.path()))
                        .toList(),
                pinned);
    }

    /** A file of which a run read parts of several copies, and no copy has them all. */
    public Optional<String> mixedIn(InputRecord record, SortedMap<String, PinnedFile> pinned) {
        return withoutACopyAsRead(
                record.files().stream()
                        .filter(file -> file.bytes() > Fingerprint.WHOLE_BYTES
                                && Objects.requireNonNull(pinned.get(file.path()))
                                                .holders()
                                                .size()
                                        > 1
                                && file.reads().stream()
                                                .map(FileRead::stamp)
                                                .distinct()
                                                .count()
                                        > 1)
                        .map(file -> new Wanted(file.path(), file.reads()))
                        .toList(),
                pinned);
    }

    /** The ETag of an upload in parts has a dash, and depends on the size of the parts. */
    private boolean areComparable(String formerRoot, String formerFingerprint, String fingerprint) {
        return S3Address.matches(formerRoot) == S3Address.matches(root)
                && !formerFingerprint.contains("-")
                && !fingerprint.contains("-");
    }

    /** Asks one holder after the other, since the first nearly always settles it. */
    private Optional<String> withoutACopyAsRead(List<Wanted> files, SortedMap<String, PinnedFile> pinned) {
        Function<String, List<String>> holders = path -> Objects.requireNonNull(pinned.get(path)).holders().stream()
                .filter(holder -> machines.get(holder) != null)
                .toList();
        int turns = files.stream()
                .mapToInt(file -> holders.apply(file.path()).size())
                .reduce(1, Math::max);
        Set<String> seen = new HashSet<>();
        Set<String> same = new HashSet<>();
        List<Wanted> open = files;
        for (int turn = 0; turn < turns && !open.isEmpty(); turn++) {
            int asked = turn;
            Consumer<Found> take = found -> {
                seen.add(found.path());
                addIf(found.asRead(), found.path(), same);
            };
            ask(open, path -> inTurn(holders.apply(path), path.hashCode() + asked), true, take, () -> false);
            open = open.stream().filter(file -> !same.contains(file.path())).toList();
        }
        Optional<String> differing =
                open.stream().map(Wanted::path).filter(seen::contains).findFirst();
        if (differing.isEmpty() && !open.isEmpty()) {
            throw new ReckonException(
                    TRANSIENT, "No machine with " + open.getFirst().path() + " answers.");
        }
        return differing;
    }

    private static List<String> inTurn(List<String> holders, int turn) {
        return holders.isEmpty() ? holders : List.of(holders.get(Math.floorMod(turn, holders.size())));
    }

    private static void addIf(boolean condition, String path, Set<String> paths) {
        if (condition) {
            paths.add(path);
        }
    }

    private void ask(
            List<Wanted> files,
            Function<String, Collection<String>> holders,
            boolean mayRead,
            Consumer<Found> take,
            BooleanSupplier enough) {
        if (files.isEmpty()) {
            return;
        }
        if (machines.isEmpty()) {
            shared.inspect(new Inspection(root, files, mayRead)).forEach(take);
            return;
        }
        SortedMap<String, List<Wanted>> shares = new TreeMap<>();
        for (Wanted file : files) {
            holders.apply(file.path())
                    .forEach(holder -> shares.computeIfAbsent(holder, _ -> new ArrayList<>())
                            .add(file));
        }
        Replies<List<Found>> replies = new Replies<>();
        machines.forEach((machine, site) -> {
            if (shares.containsKey(machine)) {
                replies.expect(machine, site.inspect(new Inspection(root, shares.get(machine), mayRead)));
            }
        });
        while (replies.outstanding() > 0 && !enough.getAsBoolean()) {
            replies.next(Long.MAX_VALUE).flatMap(Replies.Reply::answer).ifPresent(found -> found.forEach(take));
        }
    }
}
