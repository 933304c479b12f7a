package reckon.input.catalog;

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
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reckon.input.csv.Unpacked;
import reckon.input.pin.ETags;
import reckon.input.pin.Fingerprint;
import reckon.input.pin.Pins;
import reckon.input.site.InputSite;
import reckon.input.site.Inspection;
import reckon.input.site.Inspection.Found;
import reckon.input.site.Inspection.Wanted;
import reckon.input.site.RemoteSite;
import reckon.input.site.Replies;
import reckon.plan.Lists;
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
            times.put(source.files().get(file).path(), pins.timesOf(file).getFirst());
        }
        return times;
    }

    /** By path, when the copies of each file were written. A small file has none, since its fingerprint says all. */
    public static Map<String, List<Long>> tellingTimes(Source source) {
        Pins pins = new Pins(source);
        Map<String, List<Long>> times = new HashMap<>();
        for (int file = 0; file < source.files().size(); file++) {
            PinnedFile pinned = source.files().get(file);
            times.put(pinned.path(), pinned.bytes() > Fingerprint.WHOLE_BYTES ? pins.timesOf(file) : List.of());
        }
        return times;
    }

    /** Whether two pinnings with equal fingerprints have met the very same copies, untouched in between. */
    public static boolean haveEqualStamps(List<Source> first, List<Source> second) {
        List<Optional<String>> stamps = stampsOf(first);
        return stamps.stream().allMatch(Optional::isPresent) && stamps.equals(stampsOf(second));
    }

    private static List<Optional<String>> stampsOf(List<Source> sources) {
        return sources.stream()
                .filter(source -> !source.spec().published())
                .map(Pins::stampsOf)
                .toList();
    }

    /** Lets scans read copies with other times and ETags. What they read must then be compared with an earlier record. */
    public static Source withAnyCopy(Source source) {
        return source.spec().published() ? source : Pins.withAnyCopy(source);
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
    public Map<String, Long> sizesOf(Collection<String> paths) {
        return look(paths, _ -> machines.keySet(), false).values().stream()
                .collect(Collectors.toMap(Found::path, Found::bytes));
    }

    /** @param mayGrow whether to look for their writers too */
    public Map<String, Found> look(
            Collection<String> paths, Function<String, Collection<String>> holders, boolean mayGrow) {
        List<Wanted> wanted = paths.stream()
                .map(path -> new Wanted(path, List.of(), "", List.of(), mayGrow, null))
                .toList();
        Map<String, Found> files = new HashMap<>();
        ask(
                wanted,
                holders,
                false,
                found -> files.putIfAbsent(found.path(), found),
                () -> files.size() == paths.size());
        return files;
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
            boolean versioned = S3Address.matches(record.root());
            if (!now.equals(file.fingerprint()) && !versioned && !S3Address.matches(root)) {
                return Optional.of(file.path());
            }
            if (!versioned || !now.equals(file.fingerprint())) {
                // Another bucket may be encrypted otherwise, and then its ETags are of another kind.
                boolean tells = versioned
                        && (ETags.partsOf(file.fingerprint()) + ETags.partsOf(now) == 0 || isInBucketOf(record.root()));
                doubtful.add(new Wanted(file.path(), file.reads(), tells ? file.fingerprint() : "", List.of()));
            }
        }
        doubtful.removeIf(file -> file.reads().isEmpty() && file.version().isEmpty());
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

    private boolean isInBucketOf(String address) {
        return S3Address.matches(root)
                && S3Address.parse(root)
                        .bucket()
                        .equals(S3Address.parse(address).bucket());
    }

    /** A file of which a run read parts under several stamps, and no copy has them all. */
    public Optional<String> mixedIn(InputRecord record, SortedMap<String, PinnedFile> pinned) {
        return withoutACopyAsRead(
                record.files().stream()
                        .filter(this::mayBeMixed)
                        .map(file -> new Wanted(file.path(), file.reads()))
                        .toList(),
                pinned);
    }

    /** A file of which a copy has another ETag than was pinned, or another time where that counts. */
    public Optional<String> notAsPinned(List<Source> sources) {
        SortedMap<String, PinnedFile> pinned = InputRecord.pinnedFiles(sources);
        Map<String, List<Long>> times = new HashMap<>();
        sources.stream()
                .filter(source -> !source.spec().published())
                .forEach(source -> times.putAll(tellingTimes(source)));
        SortedSet<String> others = new TreeSet<>();
        Consumer<Found> take = found -> {
            List<Long> known = times.getOrDefault(found.path(), List.of());
            boolean same = found.version().isEmpty()
                    ? known.isEmpty() || known.contains(Pins.clamped(found.modifiedMillis()))
                    : found.version()
                            .equals(Objects.requireNonNull(pinned.get(found.path()))
                                    .fingerprint());
            addIf(!same, found.path(), others);
        };
        ask(
                Lists.map(List.copyOf(pinned.keySet()), path -> new Wanted(path, List.of())),
                path -> Objects.requireNonNull(pinned.get(path)).holders(),
                false,
                take,
                () -> false);
        return others.stream().findFirst();
    }

    /** Whether all of its files have the same columns, in the same order and types. */
    public static boolean areAlike(Source source) {
        Pins pins = new Pins(source);
        return IntStream.range(0, source.files().size())
                        .mapToObj(file -> pins.get(file).layout())
                        .distinct()
                        .count()
                == 1;
    }

    private boolean mayBeMixed(InputRecord.File file) {
        Set<String> stamps = file.reads().stream().map(FileRead::stamp).collect(Collectors.toSet());
        boolean checkedWhole = file.bytes() <= Fingerprint.WHOLE_BYTES && !S3Address.matches(root);
        return stamps.contains(FileRead.NO_STAMP) || (stamps.size() > 1 && !checkedWhole);
    }

    /** By path, the starts with these lengths. */
    Map<String, List<Unpacked.Start>> startsOf(Map<PinnedFile, List<Long>> starts) {
        SortedMap<String, PinnedFile> pinned = new TreeMap<>();
        starts.keySet().forEach(file -> pinned.put(file.path(), file));
        List<Wanted> wanted = pinned.values().stream()
                .map(file -> new Wanted(file.path(), List.of(), "", Objects.requireNonNull(starts.get(file))))
                .toList();
        Map<String, Found> found = readInTurn(wanted, pinned);
        requireAnswers(wanted, found);
        return found.values().stream().collect(Collectors.toMap(Found::path, Found::starts));
    }

    private Optional<String> withoutACopyAsRead(List<Wanted> files, SortedMap<String, PinnedFile> pinned) {
        Map<String, Found> found = readInTurn(files, pinned);
        Optional<String> differing = found.values().stream()
                .filter(file -> !file.asRead())
                .map(Found::path)
                .min(String::compareTo);
        if (differing.isEmpty()) {
            requireAnswers(files, found);
        }
        return differing;
    }

    private void requireAnswers(List<Wanted> files, Map<String, Found> found) {
        files.stream()
                .map(Wanted::path)
                .filter(path -> !found.containsKey(path))
                .findFirst()
                .ifPresent(path -> {
                    throw unanswered(path);
                });
    }

    ReckonException unanswered(String path) {
        return machines.isEmpty()
                ? new ReckonException(ReckonException.Kind.DATA, path + " is missing.")
                : new ReckonException(TRANSIENT, "No machine with " + path + " answers and can read it.");
    }

    /** Asks one holder after the other until one has what was read, since the first nearly always settles it. */
    private Map<String, Found> readInTurn(List<Wanted> files, SortedMap<String, PinnedFile> pinned) {
        Function<String, List<String>> holders = path -> Objects.requireNonNull(pinned.get(path)).holders().stream()
                .filter(holder -> machines.get(holder) != null)
                .toList();
        int turns = files.stream()
                .mapToInt(file -> holders.apply(file.path()).size())
                .reduce(1, Math::max);
        Map<String, Found> last = new HashMap<>();
        List<Wanted> open = files;
        for (int turn = 0; turn < turns && !open.isEmpty(); turn++) {
            int asked = turn;
            ask(
                    open,
                    path -> inTurn(holders.apply(path), path.hashCode() + (long) asked),
                    true,
                    found -> last.put(found.path(), found),
                    () -> false);
            open = open.stream()
                    .filter(file -> Optional.ofNullable(last.get(file.path()))
                            .filter(Found::asRead)
                            .isEmpty())
                    .toList();
        }
        return last;
    }

    private static List<String> inTurn(List<String> holders, long turn) {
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
        askEach(files, holders, mayRead, (_, found) -> take.accept(found), enough);
    }

    /** @param take is given the machine too, which is empty for input that every worker can read */
    void askEach(
            List<Wanted> files,
            Function<String, Collection<String>> holders,
            boolean mayRead,
            BiConsumer<String, Found> take,
            BooleanSupplier enough) {
        if (files.isEmpty()) {
            return;
        }
        if (machines.isEmpty()) {
            for (Found found : shared.inspect(new Inspection(root, files, mayRead))) {
                if (found.failure() != null) {
                    throw found.failure().on("");
                }
                take.accept("", found);
            }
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
            replies.next(Long.MAX_VALUE)
                    .ifPresent(reply -> reply.answer().stream()
                            .flatMap(List::stream)
                            .filter(found -> found.failure() == null)
                            .forEach(found -> take.accept(reply.machine(), found)));
        }
    }
}
