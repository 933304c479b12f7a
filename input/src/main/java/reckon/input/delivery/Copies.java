package reckon.input.delivery;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reckon.input.delivery.CopyNames.Pair;
import reckon.input.folders.HivePartitions;
import reckon.input.format.AgreedFile;
import reckon.input.format.FaultyFiles;
import reckon.input.format.FaultyFiles.Fault;
import reckon.input.format.FolderKeys;
import reckon.input.lines.Unpacked.Start;
import reckon.input.store.Glob;
import reckon.plan.Format;
import reckon.plan.Lists;
import reckon.plan.Source.PinnedFile;

/**
 * Sees to it that one source reads a file once, however it is packed or copied. Equal bytes are other rows only where
 * their folders give a column of the source other values.
 */
public final class Copies {
    /** Nearly all files that differ do so within their first bytes. */
    private static final long START_BYTES = 16 << 10;

    /** So many equal rows show a copy, even if the last one then goes on otherwise. */
    private static final int TELLING_ROWS = 10;

    private static final int MOST_NAMED = 8;

    static final String IF_BOTH_COUNT = "list both with --expect, or read the column that filename = true adds";

    private record Starts(Pair pair, Start original, Start copy) {
        boolean haveOneLength() {
            return original.bytes() == copy.bytes();
        }

        boolean agree() {
            return original.digest().equals(copy.digest())
                    && (original.endsInsideALine() == copy.endsInsideALine() || mayBeCutShort(pair));
        }
    }

    /** Gives by path the starts with these lengths, of the pinned versions. */
    private interface Reader {
        Map<String, List<Start>> startsOf(Map<PinnedFile, List<Long>> lengths);
    }

    private Copies() {}

    static boolean isPacked(String path) {
        return Glob.unpacked(path).length() < path.length();
    }

    private static boolean hasKeysOf(String outer, String inner) {
        return FolderKeys.keysOf(outer)
                .entrySet()
                .containsAll(FolderKeys.keysOf(inner).entrySet());
    }

    /** Packing or unpacking a file often leaves both forms. */
    public static void refusePacked(List<AgreedFile> files) {
        if (files.stream().noneMatch(file -> isPacked(file.file().path()))) {
            return;
        }
        Map<String, String> byPlainName = new HashMap<>();
        List<Fault> faults = new ArrayList<>();
        for (AgreedFile file : files) {
            String path = file.file().path();
            String other = byPlainName.put(Glob.unpacked(path), path);
            if (other != null) {
                // The packed one stays, since it cannot be cut short unnoticed.
                faults.add(new Fault(
                        other,
                        "One source has both " + other + " and " + path + ", which by name are one file."
                                + " Remove one, or rename it if its rows are others."));
            }
        }
        FaultyFiles.refuse(faults);
    }

    /**
     * @param toldApart whether the run says that each file counts, so that it takes a name or a hard link to doubt one
     * @param counts whether a file may have a row that the pipeline takes
     */
    public static void refuse(
            List<AgreedFile> all,
            HivePartitions.Keys keys,
            Format format,
            boolean toldApart,
            Predicate<PinnedFile> counts,
            InputFiles inputFiles) {
        List<AgreedFile> files = all.stream().filter(AgreedFile::hasRows).toList();
        Map<String, List<Long>> times = new HashMap<>();
        Reader input = lengths -> {
            if (times.isEmpty() && !lengths.isEmpty()) {
                files.forEach(file -> times.put(file.file().path(), file.times()));
            }
            return inputFiles.startsOf(
                    lengths,
                    file -> PinnedCopies.versionOf(file, Objects.requireNonNull(times.get(file.path())), format));
        };
        Map<String, String> folders = new HashMap<>();
        Function<PinnedFile, String> pathOf = file -> {
            if (file.path().indexOf('=') < 0) {
                return file.path();
            }
            int name = file.path().lastIndexOf('/') + 1;
            return folders.computeIfAbsent(
                            file.path().substring(0, name), folder -> HivePartitions.respelt(folder, keys))
                    + file.path().substring(name);
        };
        refuseRelated(files, pathOf, format, counts, input);
        if (!toldApart) {
            refuseEqual(
                    files,
                    file -> keys.fields().isEmpty() ? Map.of() : FolderKeys.keysOf(pathOf.apply(file)),
                    counts,
                    input);
        }
    }

    private static void refuseEqual(
            List<AgreedFile> files,
            Function<PinnedFile, Map<String, String>> keysOf,
            Predicate<PinnedFile> counts,
            Reader input) {
        Set<Long> repeated = repeatedGlimpses(files);
        List<List<PinnedFile>> groups = Lists.grouped(
                        Lists.filter(
                                files, file -> repeated.contains(file.origin().glimpse())),
                        file -> List.of(file.origin().glimpse(), keysOf.apply(file.file())))
                .stream()
                .filter(group -> group.size() > 1)
                .map(group -> Lists.map(group, AgreedFile::file))
                .toList();
        List<Fault> faults = new ArrayList<>();
        withEqualStarts(withEqualStarts(groups, START_BYTES, input), Long.MAX_VALUE, input).stream()
                .filter(equal -> counts.test(equal.getFirst()))
                .forEach(equal -> faults.addAll(allButTheFirstOf(equal)));
        FaultyFiles.refuse(faults);
    }

    private static Set<Long> repeatedGlimpses(List<AgreedFile> files) {
        long[] sorted = files.stream()
                .mapToLong(file -> file.origin().glimpse())
                .sorted()
                .toArray();
        return IntStream.range(1, sorted.length)
                .filter(i -> sorted[i] != 0 && sorted[i] == sorted[i - 1])
                .mapToObj(i -> sorted[i])
                .collect(Collectors.toSet());
    }

    private static List<Fault> allButTheFirstOf(List<PinnedFile> equal) {
        List<String> paths = Lists.map(equal, PinnedFile::path);
        String more = String.join(", ", paths.subList(2, Math.min(MOST_NAMED, paths.size())));
        return Lists.map(
                paths.subList(1, paths.size()),
                copy -> new Fault(
                        copy,
                        copy + " is a copy of " + paths.getFirst()
                                + ", so its rows would count twice. Remove one. If they should, " + IF_BOTH_COUNT + "."
                                + (more.isEmpty() || !copy.equals(paths.get(1))
                                        ? ""
                                        : " The same holds for " + more + ".")));
    }

    private static List<List<PinnedFile>> withEqualStarts(List<List<PinnedFile>> groups, long bytes, Reader input) {
        Map<String, List<Start>> starts = input.startsOf(
                groups.stream().flatMap(List::stream).collect(Collectors.toMap(file -> file, _ -> List.of(bytes))));
        return groups.stream()
                .flatMap(group -> groupsOf(group, file -> Objects.requireNonNull(starts.get(file.path()))))
                .toList();
    }

    /** Those of two files or more. */
    private static Stream<List<PinnedFile>> groupsOf(List<PinnedFile> files, Function<PinnedFile, Object> key) {
        return files.stream()
                .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .filter(group -> group.size() > 1);
    }

    /** Where a name or a hard link suggests a copy, the bytes decide, however few they are. */
    private static void refuseRelated(
            List<AgreedFile> files,
            Function<PinnedFile, String> pathOf,
            Format format,
            Predicate<PinnedFile> counts,
            Reader input) {
        List<Pair> named = CopyNames.among(
                Lists.map(files, AgreedFile::file), pathOf, family -> thatBeginAlike(family, format, input));
        List<Pair> pairs = Stream.concat(named.stream(), hardLinks(files, pathOf))
                .filter(pair -> hasKeysOf(pathOf.apply(pair.original()), pathOf.apply(pair.copy()))
                        || hasKeysOf(pathOf.apply(pair.copy()), pathOf.apply(pair.original())))
                .filter(pair -> format.isText()
                        || pair.original().bytes() == pair.copy().bytes())
                .toList();
        Map<String, Fault> faults = new LinkedHashMap<>();
        List<Pair> likely = alike(startsOf(pairs, _ -> START_BYTES, input), input);
        for (Starts both : startsOf(likely, _ -> Long.MAX_VALUE, input)) {
            Pair pair = both.pair();
            if (faults.containsKey(pair.original().path())
                    || faults.containsKey(pair.copy().path())) {
                continue;
            }
            if (!alike(List.of(both), input).isEmpty() && counts.test(pair.original()) && counts.test(pair.copy())) {

                boolean equal = both.haveOneLength();
                String shorter = (both.original().bytes() < both.copy().bytes() ? pair.original() : pair.copy()).path();
                faults.put(
                        shorter,
                        new Fault(
                                shorter,
                                pair.copy().path() + " is a copy of "
                                        + pair.original().path()
                                        + (equal ? "" : ", but for the last rows of the longer one")
                                        + ", so its rows would count twice. Remove one."
                                        + " If they should, make it a file of its own, with a name that does not contain the other's, and "
                                        + IF_BOTH_COUNT + "."));
            }
        }
        FaultyFiles.refuse(List.copyOf(faults.values()));
    }

    /** The groups of two files or more that agree as far as the shortest of the family goes. Only there can one be a copy of another. */
    private static List<List<PinnedFile>> thatBeginAlike(List<PinnedFile> family, Format format, Reader input) {
        if (!format.isText()) {
            return withEqualStarts(groupsOf(family, PinnedFile::bytes).toList(), Long.MAX_VALUE, input);
        }
        long shortest = input
                .startsOf(family.stream().collect(Collectors.toMap(file -> file, _ -> List.of(START_BYTES))))
                .values()
                .stream()
                .mapToLong(starts -> starts.getFirst().bytes())
                .reduce(START_BYTES, Math::min);
        Map<String, List<Start>> starts =
                input.startsOf(family.stream().collect(Collectors.toMap(file -> file, _ -> List.of(shortest))));
        return groupsOf(
                        family,
                        file -> Objects.requireNonNull(starts.get(file.path()))
                                .getFirst()
                                .digest())
                .toList();
    }

    private static Stream<Pair> hardLinks(List<AgreedFile> files, Function<PinnedFile, String> pathOf) {
        Map<List<Object>, PinnedFile> first = new HashMap<>();
        List<Pair> pairs = new ArrayList<>();
        for (AgreedFile file : Lists.filter(files, each -> each.origin().stamp() != 0)) {
            PinnedFile other = first.putIfAbsent(
                    List.of(file.origin().stamp(), FolderKeys.keysOf(pathOf.apply(file.file()))), file.file());
            if (other != null) {
                pairs.add(new Pair(other, file.file()));
            }
        }
        return pairs.stream();
    }

    /** Those that agree as far as the shorter start goes. Only reading shows how long a packed file is. */
    private static List<Pair> alike(List<Starts> found, Reader input) {
        Map<Pair, Long> shorter = new LinkedHashMap<>();
        for (Starts starts : Lists.filter(found, each -> !each.haveOneLength())) {
            shorter.put(
                    starts.pair(),
                    Math.min(starts.original().bytes(), starts.copy().bytes()));
        }
        List<Starts> cut = startsOf(List.copyOf(shorter.keySet()), pair -> shorter.getOrDefault(pair, 0L), input);
        return Stream.concat(found.stream(), cut.stream())
                .filter(Starts::agree)
                .map(Starts::pair)
                .toList();
    }

    private static List<Starts> startsOf(List<Pair> pairs, Function<Pair, Long> bytes, Reader input) {
        Map<PinnedFile, List<Long>> starts = new HashMap<>();
        for (Pair pair : pairs) {
            for (PinnedFile file : List.of(pair.original(), pair.copy())) {
                List<Long> lengths = starts.computeIfAbsent(file, _ -> new ArrayList<>());
                if (!lengths.contains(bytes.apply(pair))) {
                    lengths.add(bytes.apply(pair));
                }
            }
        }
        Map<String, List<Start>> found = input.startsOf(starts);
        BiFunction<PinnedFile, Pair, Start> start = (file, pair) -> Objects.requireNonNull(found.get(file.path()))
                .get(Objects.requireNonNull(starts.get(file)).indexOf(bytes.apply(pair)));
        return Lists.map(
                pairs, pair -> new Starts(pair, start.apply(pair.original(), pair), start.apply(pair.copy(), pair)));
    }

    /** The shorter file ends inside a line of the longer. That can also be another value, as 100 is beside 1000. */
    private static boolean mayBeCutShort(Pair pair) {
        long rows = Math.min(pair.original().rows(), pair.copy().rows());
        return rows >= TELLING_ROWS
                || (rows > 1 && pair.original().rows() != pair.copy().rows());
    }
}
