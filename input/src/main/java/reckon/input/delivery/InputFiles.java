package reckon.input.delivery;

import static reckon.plan.ReckonException.Kind.TRANSIENT;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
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
import java.util.function.Predicate;
import java.util.stream.Collectors;
import reckon.input.format.Pin;
import reckon.input.format.PinnedVersion;
import reckon.input.lines.Unpacked;
import reckon.input.site.InputSite;
import reckon.input.site.Inspection;
import reckon.input.site.Inspection.Found;
import reckon.input.site.Inspection.Wanted;
import reckon.input.site.RemoteSite;
import reckon.input.site.Replies;
import reckon.input.store.ETags;
import reckon.input.store.Fingerprint;
import reckon.input.store.ReadHash;
import reckon.plan.FileRead;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.Mounts;
import reckon.plan.ReckonException;
import reckon.plan.Scanned;
import reckon.plan.Source;
import reckon.plan.Source.PinnedFile;
import reckon.plan.night.InputRecord;
import reckon.s3.S3Address;

/**
 * Answers questions about single files of a run's input, wherever they lie. Its methods block.
 *
 * @param root as in {@link Mounts#root}
 * @param machines none for input that every worker can read. They have no mount's files.
 */
public record InputFiles(String root, InputSite shared, SortedMap<String, RemoteSite> machines) {
    private static final Duration BETWEEN_CHECKS = Duration.ofMillis(200);

    /** Of those that are there. */
    public Map<String, Long> sizesOf(Collection<String> paths) {
        return look(paths, _ -> machines.keySet()).values().stream()
                .collect(Collectors.toMap(Found::path, Found::bytes));
    }

    /** By path, the first copy to be found. */
    public Map<String, Found> look(Collection<String> paths, Function<String, Collection<String>> holders) {
        List<Wanted> wanted =
                paths.stream().map(path -> new Wanted(path, List.of())).toList();
        Map<String, Found> files = new HashMap<>();
        ask(
                wanted,
                holders,
                false,
                found -> files.putIfAbsent(found.path(), found),
                () -> files.size() == paths.size());
        return files;
    }

    /** By path, each pinned copy on a machine that is up, and whether it is being written. */
    Map<String, List<Found>> lookForWriters(Collection<PinnedFile> pinned) {
        SortedMap<String, Collection<String>> holders = new TreeMap<>();
        pinned.forEach(file -> holders.put(file.path(), file.holders()));
        Map<String, RemoteSite> unheard = new TreeMap<>(machines);
        unheard.keySet()
                .retainAll(holders.values().stream().flatMap(Collection::stream).collect(Collectors.toSet()));
        Map<String, List<Found>> copies = new HashMap<>();
        askEach(
                holders.keySet().stream()
                        .map(path -> new Wanted(path, List.of(), "", List.of(), true, null))
                        .toList(),
                path -> holders.getOrDefault(path, List.of()),
                false,
                (machine, found) -> {
                    unheard.remove(machine);
                    copies.computeIfAbsent(found.path(), _ -> new ArrayList<>()).add(found);
                },
                () -> unheard.values().stream().noneMatch(RemoteSite::sendsHeartbeats));
        return copies;
    }

    /**
     * A file whose content is not what a run read. Only files that may have changed are read again.
     *
     * @param pinned the files as they are now, which have the paths and sizes of the record's
     */
    public Optional<String> changedSince(InputRecord record, SortedMap<String, PinnedFile> pinned) {
        return differenceFrom(record, pinned).filter(Difference::isCertain).map(Difference::path);
    }

    /** @param isCertain if not, the file has all that the run read, and nothing tells whether its other bytes are the same */
    public record Difference(String path, boolean isCertain) {}

    /** As {@link #changedSince}, or else a file that cannot be shown to be the same. */
    public Optional<Difference> differenceFrom(InputRecord record, SortedMap<String, PinnedFile> pinned) {
        List<Wanted> doubtful = new ArrayList<>();
        Set<String> withLikeETags = new HashSet<>();
        Mounts former = Mounts.of(record.root());
        Mounts mounts = mounts();
        for (InputRecord.File file : record.files()) {
            String now = Objects.requireNonNull(pinned.get(file.path())).fingerprint();
            String place = mounts.placeOf(file.path());
            String formerPlace = former.placeOf(file.path());
            boolean versioned = S3Address.matches(formerPlace);
            if (!now.equals(file.fingerprint()) && !versioned && !S3Address.matches(place)) {
                return Optional.of(new Difference(file.path(), true));
            }
            if (!versioned || !now.equals(file.fingerprint())) {
                // Another bucket may be encrypted otherwise, and then its ETags are of another kind.
                boolean tells = versioned
                        && (ETags.partsOf(file.fingerprint()) + ETags.partsOf(now) == 0
                                || isInBucketOf(place, formerPlace));
                addIf(tells, file.path(), withLikeETags);
                doubtful.add(new Wanted(file.path(), file.reads(), versioned ? file.fingerprint() : "", List.of()));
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
        doubtful.removeIf(file -> untouched.contains(file.path()));
        Map<String, Found> found = readInTurn(doubtful, pinned, Map.of());
        Optional<Difference> first = found.values().stream()
                .filter(file -> !file.asRead() || file.unread() != ETags.Verdict.SAME)
                .map(file -> new Difference(
                        file.path(),
                        !file.asRead()
                                || (file.unread() == ETags.Verdict.OTHER && withLikeETags.contains(file.path()))))
                .min(Comparator.comparing(Difference::isCertain).reversed().thenComparing(Difference::path));
        if (first.filter(Difference::isCertain).isEmpty()) {
            requireAnswers(doubtful, found);
        }
        return first;
    }

    public Mounts mounts() {
        return Mounts.of(root);
    }

    boolean isInAFolder(String path) {
        return !S3Address.matches(mounts().placeOf(path));
    }

    private static boolean isInBucketOf(String place, String address) {
        return S3Address.matches(place)
                && S3Address.parse(place)
                        .bucket()
                        .equals(S3Address.parse(address).bucket());
    }

    /** A file of which a run read parts under several stamps, and no copy has them all. */
    public Optional<String> mixedIn(InputRecord record, SortedMap<String, PinnedFile> pinned) {
        List<Wanted> files = record.files().stream()
                .filter(this::mayBeMixed)
                .map(file -> new Wanted(file.path(), file.reads()))
                .toList();
        return withoutACopyAsRead(files, pinned, holdersOfMostRead(files, pinned));
    }

    /**
     * By path, the machine from whose copy the most was read, which has the least to read again. After a narrow scan and a
     * wide one on different copies, any other would read the whole file.
     */
    private Map<String, String> holdersOfMostRead(List<Wanted> files, SortedMap<String, PinnedFile> pinned) {
        Map<String, String> holders = new HashMap<>();
        askEach(
                machines.isEmpty() ? List.of() : Lists.map(files, InputFiles::ofMostReadCopy),
                path -> Objects.requireNonNull(pinned.get(path)).holders(),
                false,
                (machine, found) -> holders.compute(found.path(), (_, known) -> found.asRead() ? machine : known),
                () -> holders.size() == files.size());
        return holders;
    }

    private static Wanted ofMostReadCopy(Wanted file) {
        return file.reads().stream()
                .collect(Collectors.groupingBy(FileRead::stamp, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .max(Comparator.comparingLong(
                        reads -> reads.stream().mapToLong(ReadHash::bytesOf).sum()))
                .map(reads -> new Wanted(file.path(), reads))
                .orElse(file);
    }

    /** A file of which a copy has another ETag than was pinned, or another time where that counts. */
    public Optional<String> notAsPinned(List<Source> sources) {
        SortedMap<String, PinnedFile> pinned = InputRecord.pinnedFiles(sources);
        Map<String, List<Long>> times = PinnedCopies.tellingTimes(sources);
        SortedSet<String> others = new TreeSet<>();
        Consumer<Found> take = found -> {
            List<Long> known = times.getOrDefault(found.path(), List.of());
            boolean same = found.version().isEmpty()
                    ? known.isEmpty() || known.contains(Pin.clamped(found.modifiedMillis()))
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

    private boolean mayBeMixed(InputRecord.File file) {
        Set<String> stamps = file.reads().stream().map(FileRead::stamp).collect(Collectors.toSet());
        boolean checkedWhole = file.bytes() <= Fingerprint.WHOLE_BYTES && isInAFolder(file.path());
        return stamps.contains(FileRead.NO_STAMP) || (stamps.size() > 1 && !checkedWhole);
    }

    /**
     * The record, with a hash of all bytes of each large file of a folder that a checkpoint has stood in for. The plan that stored
     * the checkpoint may have left that to another scan, which this plan lacks.
     */
    public InputRecord completed(InputRecord record, List<Source> sources, List<Scanned> scans) {
        Set<String> restored = scans.stream()
                .filter(scan -> scan.fetchedBytes() == 0)
                .flatMap(scan -> scan.reads().stream())
                .map(FileRead::path)
                .collect(Collectors.toSet());
        List<InputRecord.File> partial = Lists.filter(
                record.files(),
                file -> restored.contains(file.path())
                        && file.bytes() > Fingerprint.WHOLE_BYTES
                        && isInAFolder(file.path())
                        && !ReadHash.coverAll(file.reads(), file.bytes()));
        if (partial.isEmpty()) {
            return record;
        }
        Map<String, Found> found = digestsAsRead(partial, _ -> Inspection.Digest.VOUCHER, sources);
        return record.and(new InputRecord(root, Lists.map(partial, file -> {
            String whole = Objects.requireNonNull(found.get(file.path())).checksum();
            return new InputRecord.File(
                    file.path(), file.bytes(), file.fingerprint(), List.of(Json.TEXT.readValue(whole, FileRead.class)));
        })));
    }

    /** By path, each of a copy that is as pinned and has all that the run has read of it. It fails if there is none. */
    Map<String, Found> digestsAsRead(
            List<InputRecord.File> files, Function<String, String> algorithmOf, List<Source> sources) {
        Map<String, PinnedVersion> versions = PinnedCopies.versionsOf(sources);
        List<Wanted> wanted = Lists.map(
                files,
                file -> new Wanted(
                        file.path(),
                        file.reads(),
                        "",
                        List.of(),
                        false,
                        new Inspection.Digest(algorithmOf.apply(file.path()), file.bytes()),
                        versions.get(file.path())));
        Map<String, Found> found = readInTurn(wanted, InputRecord.pinnedFiles(sources), Map.of());
        requireAnswers(wanted, found);
        for (Wanted file : wanted) {
            Found copy = Objects.requireNonNull(found.get(file.path()));
            if (!copy.asRead() || copy.checksum().isEmpty()) {
                throw changed(file.path());
            }
        }
        return found;
    }

    static ReckonException changed(String path) {
        return new ReckonException(
                ReckonException.Kind.DATA,
                path + " has changed since the run began. Repeat the command when the input is complete.");
    }

    /** By path, the starts with these lengths, of the pinned versions. */
    Map<String, List<Unpacked.Start>> startsOf(
            Map<PinnedFile, List<Long>> starts, Function<PinnedFile, PinnedVersion> versionOf) {
        SortedMap<String, PinnedFile> pinned = new TreeMap<>();
        starts.keySet().forEach(file -> pinned.put(file.path(), file));
        List<Wanted> wanted = pinned.values().stream()
                .map(file -> new Wanted(
                        file.path(),
                        List.of(),
                        "",
                        Objects.requireNonNull(starts.get(file)),
                        false,
                        null,
                        versionOf.apply(file)))
                .toList();
        Map<String, Found> found = readInTurn(wanted, pinned, Map.of());
        requireAnswers(wanted, found);
        found.values().stream()
                .filter(Found::isOtherVersion)
                .map(Found::path)
                .min(String::compareTo)
                .ifPresent(path -> {
                    throw changed(path);
                });
        return found.values().stream().collect(Collectors.toMap(Found::path, Found::starts));
    }

    private Optional<String> withoutACopyAsRead(
            List<Wanted> files, SortedMap<String, PinnedFile> pinned, Map<String, String> first) {
        Map<String, Found> found = readInTurn(files, pinned, first);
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
        return machines.isEmpty() || mounts().has(path)
                ? new ReckonException(ReckonException.Kind.DATA, path + " is missing.")
                : new ReckonException(TRANSIENT, "No machine with " + path + " answers and can read it.");
    }

    /**
     * Asks one holder after the other until one has what was read, since the first nearly always settles it.
     *
     * @param first by path, the holder to begin with, where that matters
     */
    private Map<String, Found> readInTurn(
            List<Wanted> files, SortedMap<String, PinnedFile> pinned, Map<String, String> first) {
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
                    path -> inTurn(holders.apply(path), first.getOrDefault(path, ""), path, asked),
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

    private static List<String> inTurn(List<String> holders, String first, String path, int turn) {
        long start = holders.contains(first) ? holders.indexOf(first) : path.hashCode();
        return holders.isEmpty() ? holders : List.of(holders.get(Math.floorMod(start + turn, holders.size())));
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
        Mounts mounts = mounts();
        Predicate<Wanted> isShared = file -> machines.isEmpty() || mounts.has(file.path());
        if (files.stream().anyMatch(isShared)) {
            for (Found found : shared.inspect(new Inspection(root, Lists.filter(files, isShared), mayRead))) {
                if (found.failure() != null) {
                    throw found.failure().on("");
                }
                take.accept("", found);
            }
        }
        SortedMap<String, List<Wanted>> shares = new TreeMap<>();
        for (Wanted file : Lists.filter(files, isShared.negate())) {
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
            replies.next(BETWEEN_CHECKS.toNanos())
                    .ifPresent(reply -> reply.answer().stream()
                            .flatMap(List::stream)
                            .filter(found -> found.failure() == null)
                            .forEach(found -> take.accept(reply.machine(), found)));
        }
    }
}
