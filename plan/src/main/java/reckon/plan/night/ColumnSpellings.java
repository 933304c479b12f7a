package reckon.plan.night;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import reckon.plan.ReckonException;

/**
 * How scans found the numbers of one undeclared CSV column written, which a statement that runs whole reads.
 *
 * @param paths of its source
 * @param files by a text, whose point is a full stop, a file that has it
 * @param all false if there were too many to keep
 */
public record ColumnSpellings(String paths, String column, SortedMap<String, String> files, boolean all) {
    private static final Comparator<String> BY_DECIMALS =
            Comparator.comparingInt(text -> text.length() - text.indexOf('.'));

    ColumnSpellings and(ColumnSpellings other) {
        SortedMap<String, String> both = new TreeMap<>(other.files);
        both.putAll(files);
        return new ColumnSpellings(paths, column, both, all && other.all).bounded();
    }

    ColumnSpellings in(String file) {
        SortedMap<String, String> named = new TreeMap<>(files);
        named.replaceAll((_, _) -> file);
        return new ColumnSpellings(paths, column, named, all);
    }

    /** Keeps the first texts in their order, and the two that show whether any fraction can have a second spelling. */
    public ColumnSpellings bounded() {
        if (files.size() <= Spellings.MOST) {
            return this;
        }
        SortedMap<String, String> kept = new TreeMap<>();
        Stream.of(files.keySet().stream().limit(Spellings.MOST), shortest().stream(), longestPadded().stream())
                .flatMap(texts -> texts)
                .forEach(text -> kept.put(text, files.get(text)));
        return new ColumnSpellings(paths, column, kept, false);
    }

    void requireOneEach() {
        Map<String, String> byNumber = new HashMap<>();
        for (String text : files.keySet()) {
            String other = byNumber.put(numberOf(text), text);
            if (other != null) {
                throw refusal("spells one number in two ways", other, text);
            }
        }
        Optional<String> padded = longestPadded();
        if (!all && padded.isPresent() && BY_DECIMALS.compare(shortest().orElseThrow(), padded.get()) < 0) {
            throw refusal(
                    "fills only some of its many fractions with zeros",
                    shortest().orElseThrow(),
                    padded.get());
        }
    }

    private Optional<String> shortest() {
        return fractions().min(BY_DECIMALS);
    }

    private Optional<String> longestPadded() {
        return fractions().filter(text -> text.endsWith("0")).max(BY_DECIMALS);
    }

    private Stream<String> fractions() {
        return files.keySet().stream().filter(text -> numberOf(text).contains("."));
    }

    private static String numberOf(String text) {
        int point = text.indexOf('.');
        int end = text.length();
        while (point >= 0 && end > point && (end - 1 == point || text.charAt(end - 1) == '0')) {
            end--;
        }
        return text.substring(0, end);
    }

    private ReckonException refusal(String fault, String one, String other) {
        String name = "'" + column.replace("'", "''") + "'";
        return new ReckonException(
                ReckonException.Kind.DATA,
                ("The column %s %s: %s in %s, and %s in %s. A statement that runs whole could take two codes for one."
                                + " Give read_csv types = {%1$s: 'VARCHAR'} for codes, or types = {%1$s: 'DECIMAL(18,%7$d)'} for amounts.")
                        .formatted(name, fault, one, files.get(one), other, files.get(other), mostDecimals()));
    }

    private int mostDecimals() {
        return files.keySet().stream()
                .filter(text -> text.contains("."))
                .mapToInt(text -> text.length() - text.indexOf('.') - 1)
                .max()
                .orElse(0);
    }
}
