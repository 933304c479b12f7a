package reckon.input.catalog;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.input.catalog.CopyNames.Pair;
import reckon.input.csv.Unpacked.Start;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Source.PinnedFile;
import reckon.plan.SourceSpec.Format;

/**
 * Sees to it that one source reads a file once, however it is linked, packed or copied. Equal bytes in folders with other
 * keys are other rows.
 */
public final class Copies {
    /** Nearly all files that differ do so within their first bytes. */
    private static final long START_BYTES = 16 << 10;

    /** Fewer rows can be equal in two files by themselves, as the fixed fees of two depots are. */
    private static final int TELLING_ROWS = 10;

    private static final String IF_BOTH_COUNT = "list both with --expect, or read the column that filename = true adds";

    private Copies() {}

    static boolean isPacked(String path) {
        return unpacked(path).length() < path.length();
    }

    public static String unpacked(String path) {
        int dot = path.lastIndexOf('.');
        String ending = path.substring(dot + 1);
        return dot >= 0 && (ending.equalsIgnoreCase("gz") || ending.equalsIgnoreCase("zst"))
                ? path.substring(0, dot)
                : path;
    }

    /** Keeps of the paths to one file its own, or else the first. Links that may each stand for a delivery are refused. */
    static List<AgreedFile> withoutLinked(List<AgreedFile> files) {
        if (files.stream().allMatch(file -> file.origin().target().isEmpty())) {
            return files;
        }
        Map<String, List<AgreedFile>> kept = new HashMap<>();
        Set<String> dropped = new HashSet<>();
        Comparator<AgreedFile> directFirst = Comparator.<AgreedFile, Boolean>comparing(
                        file -> !file.origin().target().isEmpty())
                .thenComparing(file -> !file.origin().link().isEmpty());
        for (AgreedFile file : files.stream().sorted(directFirst).toList()) {
            String path = file.file().path();
            List<AgreedFile> others = kept.computeIfAbsent(
                    file.origin().target().isEmpty() ? path : file.origin().target(), _ -> new ArrayList<>());
            others.stream()
                    .filter(other -> hasKeysOf(other.file().path(), path))
                    .findFirst()
                    .ifPresentOrElse(
                            other -> {
                                requireAlias(file, other);
                                dropped.add(path);
                            },
                            () -> others.add(file));
        }
        return Lists.filter(files, file -> !dropped.contains(file.file().path()));
    }

    /** As {@code latest.csv} is of the file beside it, and {@code depot8.csv} is not of {@code depot7.csv}. */
    private static void requireAlias(AgreedFile file, AgreedFile kept) {
        String link = file.origin().link();
        String path = file.file().path();
        String other = kept.file().path();
        boolean peers =
                !kept.origin().link().isEmpty() || path.replaceAll("\\d+", "0").equals(other.replaceAll("\\d+", "0"));
        if (file.hasRows() && !link.isEmpty() && !link.equals(kept.origin().link()) && peers) {
            throw new ReckonException(
                    DATA,
                    path + " is a link to the same file as " + other
                            + ", so its rows can count once or twice. Remove one. If they should count twice, make each a file of its own, and "
                            + IF_BOTH_COUNT + ".");
        }
    }

    private static boolean hasKeysOf(String outer, String inner) {
        return HivePartitions.keysOf(outer)
                .entrySet()
                .containsAll(HivePartitions.keysOf(inner).entrySet());
    }

    /** Packing or unpacking a file often leaves both forms. */
    static void refusePacked(List<AgreedFile> files) {
        Map<String, String> byPlainName = new HashMap<>();
        for (AgreedFile file : files) {
            String path = file.file().path();
            String other = byPlainName.put(unpacked(path), path);
            if (other != null) {
                throw new ReckonException(
                        DATA,
                        "One source has both " + other + " and " + path + ", which by name are one file."
                                + " Remove one, or rename it if its rows are others.");
            }
        }
    }

    /** @param toldApart whether the run says that each file counts, so that it takes a name or a hard link to doubt one */
    static void refuse(List<AgreedFile> all, Format format, boolean toldApart, InputFiles input) {
        List<AgreedFile> files = all.stream().filter(AgreedFile::hasRows).toList();
        refuseRelated(files, format, input);
        if (!toldApart) {
            refuseEqual(files, input);
        }
    }

    private static void refuseEqual(List<AgreedFile> files, InputFiles input) {
        Map<List<Object>, List<PinnedFile>> byGlimpse = new LinkedHashMap<>();
        for (AgreedFile file : files) {
            if (file.file().rows() >= TELLING_ROWS && file.origin().glimpse() != 0) {
                byGlimpse
                        .computeIfAbsent(
                                List.of(
                                        file.origin().glimpse(),
                                        HivePartitions.keysOf(file.file().path())),
                                _ -> new ArrayList<>())
                        .add(file.file());
            }
        }
        List<List<PinnedFile>> groups = byGlimpse.values().stream()
                .flatMap(group -> {
                    boolean packed = group.stream().anyMatch(file -> isPacked(file.path()));
                    return groupsOf(group, file -> packed ? 0 : file.bytes());
                })
                .toList();
        for (List<PinnedFile> group : withEqualStarts(groups, START_BYTES, input)) {
            // Two settle most groups, and spare reading the rest.
            for (List<PinnedFile> some :
                    List.of(group.subList(0, 2), group).stream().distinct().toList()) {
                withEqualStarts(List.of(some), Long.MAX_VALUE, input).stream()
                        .findFirst()
                        .ifPresent(equal -> {
                            throw new ReckonException(
                                    DATA,
                                    equal.get(1).path() + " is a copy of "
                                            + equal.getFirst().path()
                                            + ", so its rows would count twice. Remove one. If they should, "
                                            + IF_BOTH_COUNT + ".");
                        });
            }
        }
    }

    private static List<List<PinnedFile>> withEqualStarts(List<List<PinnedFile>> groups, long bytes, InputFiles input) {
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
    private static void refuseRelated(List<AgreedFile> files, Format format, InputFiles input) {
        List<Pair> pairs = Stream.concat(CopyNames.among(Lists.map(files, AgreedFile::file)).stream(), hardLinks(files))
                .filter(pair -> hasKeysOf(pair.original().path(), pair.copy().path())
                        || hasKeysOf(pair.copy().path(), pair.original().path()))
                .filter(pair -> format == Format.CSV
                        || pair.original().bytes() == pair.copy().bytes())
                .toList();
        for (Pair pair : alike(pairs, START_BYTES, input)) {
            if (!alike(List.of(pair), Long.MAX_VALUE, input).isEmpty()) {
                boolean equal = pair.original().bytes() == pair.copy().bytes() || commonBytes(pair) == Long.MAX_VALUE;
                throw new ReckonException(
                        DATA,
                        pair.copy().path() + " is a copy of " + pair.original().path()
                                + (equal ? "" : ", but for the last rows of the longer one")
                                + ", so its rows would count twice. Remove one."
                                + " If they should, make it a file of its own, with a name that does not contain the other's, and "
                                + IF_BOTH_COUNT + ".");
            }
        }
    }

    private static Stream<Pair> hardLinks(List<AgreedFile> files) {
        Map<List<Object>, PinnedFile> first = new HashMap<>();
        List<Pair> pairs = new ArrayList<>();
        for (AgreedFile file : files) {
            PinnedFile other = first.putIfAbsent(
                    List.of(
                            file.origin().stamp(),
                            HivePartitions.keysOf(file.file().path())),
                    file.file());
            if (other != null && file.origin().stamp() != 0) {
                pairs.add(new Pair(other, file.file()));
            }
        }
        return pairs.stream();
    }

    /** Those whose files agree in so many bytes, or as far as the shorter goes. */
    private static List<Pair> alike(List<Pair> pairs, long mostBytes, InputFiles input) {
        Map<PinnedFile, List<Long>> starts = new HashMap<>();
        for (Pair pair : pairs) {
            for (PinnedFile file : List.of(pair.original(), pair.copy())) {
                List<Long> lengths = starts.computeIfAbsent(file, _ -> new ArrayList<>());
                if (!lengths.contains(Math.min(mostBytes, commonBytes(pair)))) {
                    lengths.add(Math.min(mostBytes, commonBytes(pair)));
                }
            }
        }
        Map<String, List<Start>> found = input.startsOf(starts);
        BiFunction<PinnedFile, Pair, Start> start = (file, pair) -> Objects.requireNonNull(found.get(file.path()))
                .get(Objects.requireNonNull(starts.get(file)).indexOf(Math.min(mostBytes, commonBytes(pair))));
        return pairs.stream()
                .filter(pair -> {
                    Start one = start.apply(pair.original(), pair);
                    Start other = start.apply(pair.copy(), pair);
                    return one.digest().equals(other.digest())
                            && (one.endsInsideALine() == other.endsInsideALine() || mayBeCutShort(pair));
                })
                .toList();
    }

    /** The shorter file ends inside a line of the longer. That can also be another value, as 100 is beside 1000. */
    private static boolean mayBeCutShort(Pair pair) {
        long rows = Math.min(pair.original().rows(), pair.copy().rows());
        return rows >= TELLING_ROWS
                || (rows > 1 && pair.original().rows() != pair.copy().rows());
    }

    private static long commonBytes(Pair pair) {
        return isPacked(pair.original().path()) || isPacked(pair.copy().path())
                ? Long.MAX_VALUE
                : Math.min(pair.original().bytes(), pair.copy().bytes());
    }
}
