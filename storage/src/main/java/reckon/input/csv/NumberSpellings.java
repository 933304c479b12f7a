package reckon.input.csv;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import reckon.plan.night.ColumnSpellings;
import reckon.plan.night.Spellings;

/** Notes how the rows that a scan reads write the numbers of one column. */
final class NumberSpellings {
    private static final int MOST_HELD = 16 * Spellings.MOST;

    private final CsvColumn column;
    private final int position;
    private final Set<String> texts = new HashSet<>();
    private ColumnSpellings soFar;

    NumberSpellings(CsvColumn column, int position, String paths) {
        this.column = column;
        this.position = position;
        soFar = new ColumnSpellings(paths, column.name(), new TreeMap<>(), true);
    }

    void note(Records records, int[] rows, int count) {
        for (int i = 0; i < count; i++) {
            Field field = records.field(rows[i], position, false);
            if (field != null && texts.add(field.toString()) && texts.size() > MOST_HELD) {
                settle();
            }
        }
    }

    Spellings spellings() {
        settle();
        return new Spellings(new TreeMap<>(), new TreeMap<>(), true, List.of(soFar));
    }

    /** A number with an exponent is no code, or detection would have made its column text. */
    private void settle() {
        SortedMap<String, String> met = new TreeMap<>(soFar.files());
        texts.stream()
                .filter(text -> text.indexOf('e') < 0 && text.indexOf('E') < 0)
                .map(text -> text.strip()
                        .replace(column.spelling().thousands(), "")
                        .replace(column.spelling().point(), '.'))
                .forEach(text -> met.put(text, ""));
        texts.clear();
        soFar = new ColumnSpellings(soFar.paths(), soFar.column(), met, soFar.all()).bounded();
    }
}
