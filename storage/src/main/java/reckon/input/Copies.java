package reckon.input;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.input.CopyNames.Pair;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Source.PinnedFile;
import reckon.plan.SourceSpec.Format;

/**
 * Sees to it that one source reads a file once, however it is linked, packed or copied. Equal bytes in folders with other
 * keys are other rows.
 */
final class Copies {
    private static final Pattern PACKED = Pattern.compile("(?i)\\.(gz|zst)\\z");

    /** Nearly all files that differ do so within their first bytes. */
    private static final long START_BYTES = 16 << 10;

    private Copies() {}

    static boolean isPacked(String path) {
        return PACKED.matcher(path).find();
    }

    static String unpacked(String path) {
        return PACKED.matcher(path).replaceFirst("");
    }

    /** Keeps of the paths to one file its own, or else the first. */
    static List<AgreedFile> withoutLinked(List<AgreedFile> files) {
        if (files.stream().allMatch(file -> file.origin().target().isEmpty())) {
            return files;
        }
        Map<String, List<String>> kept = new HashMap<>();
        files.stream()
                .filter(file -> file.origin().target().isEmpty())
                .forEach(file -> kept.put(
                        file.file().path(), new ArrayList<>(List.of(file.file().path()))));
        List<AgreedFile> once = new ArrayList<>();
        for (AgreedFile file : files) {
            String path = file.file().path();
            if (!file.origin().target().isEmpty()) {
                List<String> others = kept.computeIfAbsent(file.origin().target(), _ -> new ArrayList<>());
                if (others.stream().anyMatch(other -> hasKeysOf(other, path))) {
                    continue;
                }
                others.add(path);
            }
            once.add(file);
        }
        return once;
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

    /** Two depots may send equal files, so it takes a name or a hard link that says so too. Then the bytes decide. */
    static void refuse(List<AgreedFile> all, Format format, InputFiles input) {
        List<AgreedFile> files = all.stream().filter(AgreedFile::hasRows).toList();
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
                                + " If they should, make it a file of its own, with a name that does not contain the other's.");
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
        Map<String, List<String>> digests = input.digestsOf(starts);
        BiFunction<PinnedFile, Pair, String> digest = (file, pair) -> Objects.requireNonNull(digests.get(file.path()))
                .get(Objects.requireNonNull(starts.get(file)).indexOf(Math.min(mostBytes, commonBytes(pair))));
        return pairs.stream()
                .filter(pair -> digest.apply(pair.original(), pair).equals(digest.apply(pair.copy(), pair)))
                .toList();
    }

    private static long commonBytes(Pair pair) {
        return isPacked(pair.original().path()) || isPacked(pair.copy().path())
                ? Long.MAX_VALUE
                : Math.min(pair.original().bytes(), pair.copy().bytes());
    }
}
