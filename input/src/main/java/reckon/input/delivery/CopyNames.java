package reckon.input.delivery;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Source.PinnedFile;

/** Finds the files of one source whose names suggest that one is a copy of the other. */
final class CopyNames {
    /** What browsers and file managers add to the name of a file or folder. */
    private static final Pattern MARK = Pattern.compile(
            "(?i)(?<=^|/)copy of |( ?\\(\\d+\\)|[- _]+(copy|kopie|copie)( \\d+)?| \\([^/)]*\\bcopy\\b[^/)]*\\))+(?=[./]|$)");

    /** Of so many files that differ only in their marks, each is simply compared with each. */
    private static final int SMALL_FAMILY = 16;

    /** The same for those that also begin alike. The comparisons grow with the square, so more are refused. */
    private static final int MOST_ALIKE = 256;

    private static final int BITS_A_FILE = 64;
    private static final long[] NONE = {};

    record Pair(PinnedFile original, PinnedFile copy) {}

    private record Named(PinnedFile file, Words words) {}

    private CopyNames() {}

    /**
     * Those that differ only in marks, and those of which one has the other's words and some more in one place.
     *
     * @param split gives the groups of a large family within which one file may be a copy of another
     */
    static List<Pair> among(
            List<PinnedFile> files,
            Function<PinnedFile, String> pathOf,
            Function<List<PinnedFile>, List<List<PinnedFile>>> split) {
        List<Named> named = Lists.map(files, file -> new Named(file, new Words(pathOf.apply(file))));
        Set<Pair> pairs = new LinkedHashSet<>();
        addLonger(named, pairs);
        List<Named> unmarked = Lists.map(named, each -> withoutMarks(each, pathOf));
        BitSet repeated = new BitSet();
        BitSet seen = new BitSet();
        for (Named each : unmarked) {
            int bit = bitOf(each.words.hash(), files.size());
            (seen.get(bit) ? repeated : seen).set(bit);
        }
        Lists.grouped(
                        Lists.filter(unmarked, each -> repeated.get(bitOf(each.words.hash(), files.size()))),
                        each -> each.words.list())
                .stream()
                .filter(family -> family.size() > 1)
                .map(family -> Lists.map(family, Named::file))
                .flatMap(family -> family.size() <= SMALL_FAMILY ? Stream.of(family) : split.apply(family).stream())
                .forEach(family -> addPairs(new ArrayList<>(family), pairs));
        return List.copyOf(pairs);
    }

    private static Named withoutMarks(Named named, Function<PinnedFile, String> pathOf) {
        // Every mark has one of these.
        return named.file.path().contains("(") || named.words.contains("copy") || named.words.contains("opie")
                ? new Named(
                        named.file,
                        new Words(MARK.matcher(pathOf.apply(named.file)).replaceAll("")))
                : named;
    }

    /** Its place in a sieve that few other hashes pass. */
    private static int bitOf(long hash, int files) {
        return (int) Math.unsignedMultiplyHigh(hash, (long) BITS_A_FILE * files);
    }

    /** Pairs each name with those that it becomes without some words in a row. */
    private static void addLonger(List<Named> named, Set<Pair> pairs) {
        BitSet lengths = new BitSet();
        named.forEach(each -> lengths.set(each.words.count()));
        if (lengths.cardinality() <= 1) {
            return;
        }
        Map<Long, List<Named>> byHash = named.stream().collect(Collectors.groupingBy(each -> each.words.hash()));
        BitSet sieve = new BitSet();
        byHash.keySet().forEach(hash -> sieve.set(bitOf(hash, named.size())));
        for (Named longer : named) {
            for (int added = 1; added <= longer.words.count(); added++) {
                long[] rests = lengths.get(longer.words.count() - added) ? longer.words.hashesWithout(added) : NONE;
                for (int at = 0; at < rests.length; at++) {
                    if (sieve.get(bitOf(rests[at], named.size())) && byHash.containsKey(rests[at])) {
                        List<String> rest = longer.words.list();
                        rest.subList(at, at + added).clear();
                        byHash.get(rests[at]).stream()
                                .filter(original -> original.words.list().equals(rest))
                                .forEach(original -> pairs.add(new Pair(original.file, longer.file)));
                    }
                }
            }
        }
    }

    private static void addPairs(List<PinnedFile> family, Set<Pair> pairs) {
        if (family.size() > MOST_ALIKE) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    ("%d files, such as %s and %s, are named as copies of one another and begin alike. No more than %d can be"
                                    + " compared. Remove the copies, or give the files names of their own.")
                            .formatted(
                                    family.size(),
                                    family.getFirst().path(),
                                    family.getLast().path(),
                                    MOST_ALIKE));
        }
        family.sort(Comparator.comparingLong(PinnedFile::bytes).thenComparing(PinnedFile::fingerprint));
        for (int i = 0; i < family.size(); i++) {
            PinnedFile one = family.get(i);
            for (PinnedFile other : family.subList(0, i)) {
                pairs.add(other.path().length() <= one.path().length() ? new Pair(other, one) : new Pair(one, other));
            }
        }
    }
}
