package reckon.plan.night;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.plan.Lists;
import reckon.plan.ReckonException;

/**
 * How scans found fractions written, in CSV columns that were detected as numbers and that the pipeline groups or matches
 * by. They may be codes, and 1.1 must not be taken for 1.10. Each number has one usual spelling, which follows from the
 * sample. An odd one is harmless if it is the only one of its number, which only all scans together can tell.
 *
 * @param usual by text, with a point, where it stands
 * @param odd likewise
 * @param whole false if there were too many to keep
 * @param columns those that a statement which runs whole reads, each of which is judged by itself
 */
public record Spellings(
        SortedMap<String, String> usual, SortedMap<String, String> odd, boolean whole, List<ColumnSpellings> columns) {
    public static final int MOST = 1_000;
    public static final Spellings NONE = new Spellings(new TreeMap<>(), new TreeMap<>(), true, List.of());

    /** @param most how many of each kind to keep */
    public static Spellings of(List<Spellings> parts, int most) {
        TreeMap<String, String> usual = new TreeMap<>();
        TreeMap<String, String> odd = new TreeMap<>();
        boolean whole = true;
        for (Spellings part : parts) {
            part.usual.forEach(usual::putIfAbsent);
            part.odd.forEach(odd::putIfAbsent);
            whole &= part.whole;
        }
        for (TreeMap<String, String> texts : List.of(usual, odd)) {
            while (texts.size() > most) {
                texts.pollLastEntry();
                whole = false;
            }
        }
        return new Spellings(usual, odd, whole, columnsOf(parts));
    }

    private static List<ColumnSpellings> columnsOf(List<Spellings> parts) {
        Map<List<String>, ColumnSpellings> merged = new LinkedHashMap<>();
        parts.stream()
                .flatMap(part -> part.columns.stream())
                .forEach(each -> merged.merge(List.of(each.paths(), each.column()), each, ColumnSpellings::and));
        return List.copyOf(merged.values());
    }

    /** @param file that all of them are in */
    public Spellings in(String file) {
        Spellings named = new Spellings(
                new TreeMap<>(usual), new TreeMap<>(odd), whole, Lists.map(columns, column -> column.in(file)));
        named.usual.replaceAll((_, place) -> place + " of " + file);
        named.odd.replaceAll((_, place) -> place + " of " + file);
        return named;
    }

    /** Fails if a number in an odd spelling has, or may have, another. */
    public static void requireOneEach(List<Spellings> parts) {
        columnsOf(parts).forEach(ColumnSpellings::requireOneEach);
        if (parts.stream().allMatch(part -> part.odd.isEmpty())) {
            return;
        }
        Spellings all = of(parts, Integer.MAX_VALUE);
        Map<String, String> oddByNumber = new HashMap<>();
        all.odd.keySet().forEach(text -> oddByNumber.putIfAbsent(numberOf(text), text));
        for (SortedMap<String, String> texts : List.of(all.usual, all.odd)) {
            texts.forEach((text, place) -> {
                String other = oddByNumber.getOrDefault(numberOf(text), text);
                if (!other.equals(text)) {
                    throw refusal(all.odd.get(other) + " is the same number as " + place);
                }
            });
        }
        if (!all.whole) {
            throw refusal(all.odd.firstEntry().getValue() + " has other decimals than the sample's values");
        }
    }

    private static String numberOf(String fraction) {
        return fraction.replaceFirst("0+$", "");
    }

    private static ReckonException refusal(String fact) {
        return new ReckonException(
                ReckonException.Kind.DATA,
                fact + ". The column was detected as numbers, so the pipeline could take two codes such as 1.1 and 1.10"
                        + " for one. Declare its type with the option types, as VARCHAR if text is meant.");
    }
}
