package reckon.input.delivery;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.input.store.Glob;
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

    record Pair(PinnedFile original, PinnedFile copy) {}

    private enum Symbol {
        LETTER,
        DIGIT,
        OTHER
    }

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
        Map<String, List<PinnedFile>> byWords = HashMap.newHashMap(files.size());
        Map<String, List<PinnedFile>> byUnmarkedWords = LinkedHashMap.newLinkedHashMap(files.size());
        BitSet lengths = new BitSet();
        for (PinnedFile file : files) {
            List<String> words = wordsOf(pathOf.apply(file));
            lengths.set(words.size());
            String name = String.join(" ", words);
            // Every mark has one of these.
            boolean mayBeMarked = file.path().contains("(") || name.contains("copy") || name.contains("opie");
            String unmarked = mayBeMarked
                    ? String.join(" ", wordsOf(MARK.matcher(pathOf.apply(file)).replaceAll("")))
                    : name;
            byWords.computeIfAbsent(name, _ -> new ArrayList<>()).add(file);
            byUnmarkedWords.computeIfAbsent(unmarked, _ -> new ArrayList<>()).add(file);
        }
        Set<Pair> pairs = new LinkedHashSet<>();
        for (PinnedFile file : lengths.cardinality() > 1 ? files : List.<PinnedFile>of()) {
            List<String> words = wordsOf(pathOf.apply(file));
            for (int added = 1; added <= words.size(); added++) {
                for (int at = 0; lengths.get(words.size() - added) && at + added <= words.size(); at++) {
                    String rest =
                            String.join(" ", Lists.join(words.subList(0, at), words.subList(at + added, words.size())));
                    byWords.getOrDefault(rest, List.of()).forEach(original -> pairs.add(new Pair(original, file)));
                }
            }
        }
        byUnmarkedWords.values().stream()
                .filter(family -> family.size() > 1)
                .flatMap(family -> family.size() <= SMALL_FAMILY ? Stream.of(family) : split.apply(family).stream())
                .forEach(family -> addPairs(new ArrayList<>(family), pairs));
        return List.copyOf(pairs);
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

    /** The runs of letters, and those of digits. */
    private static List<String> wordsOf(String path) {
        String text = Glob.unpacked(path).toLowerCase(Locale.ROOT);
        List<String> words = new ArrayList<>();
        for (int start = 0, end = 0; start < text.length(); start = end) {
            Symbol kind = kindOf(text.codePointAt(start));
            while (end < text.length() && kindOf(text.codePointAt(end)) == kind) {
                end += Character.charCount(text.codePointAt(end));
            }
            if (kind != Symbol.OTHER) {
                words.add(text.substring(start, end));
            }
        }
        return words;
    }

    private static Symbol kindOf(int symbol) {
        return switch (Character.getType(symbol)) {
            case Character.DECIMAL_DIGIT_NUMBER, Character.LETTER_NUMBER, Character.OTHER_NUMBER -> Symbol.DIGIT;
            case Character.NON_SPACING_MARK, Character.COMBINING_SPACING_MARK, Character.ENCLOSING_MARK ->
                Symbol.LETTER;
            default -> Character.isLetter(symbol) ? Symbol.LETTER : Symbol.OTHER;
        };
    }
}
