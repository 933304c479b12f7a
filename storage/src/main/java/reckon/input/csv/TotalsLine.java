package reckon.input.csv;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import reckon.input.text.TextType;
import reckon.parquet.ByteRange;
import reckon.plan.Type;

/**
 * A record near the end of a file that has only numbers, and a label such as Total or no first field. Its values may
 * fit their columns, and a customer may be called Total, so only the records above can show what it is.
 *
 * @param numbers by position
 */
record TotalsLine(BadRecord record, boolean labelled, SortedMap<Integer, Double> numbers) {
    /** How many of a file's last records may be one, since notes can follow it. */
    static final int LAST_RECORDS = 4;

    private static final Pattern LABEL = Pattern.compile("(?iu)(.*\\P{L})?(grand|sub|gesamt|zwischen|end)?"
            + "(totals?|totale|totaal|totalt|totaux|sum|summe|summa|suma|somme|gesamt\\p{L}*|ergebnis"
            + "|insgesamt|all|razem|celkem|итого|合計|合计|总计)([ :(].*|\\W*)");

    private static final int MAX_LABEL_CHARACTERS = 80;

    /** A sheet adds the values that it holds, and saves those that it shows. */
    private static final double ROUNDING = 1e-3;

    private static final double ROUNDING_WITHOUT_LABEL = 1e-9;

    /** With fewer, a sum is too often chance. */
    private static final int ADDENDS_WITHOUT_LABEL = 3;

    static Optional<TotalsLine> at(Records records, int row, CsvDialect dialect) {
        SortedMap<Integer, Double> numbers = new TreeMap<>();
        boolean labelled = false;
        for (int position = 0; position < dialect.columns().size(); position++) {
            String text = textAt(records, row, position);
            if (isLabel(text)) {
                labelled = true;
            } else if (!text.isEmpty()) {
                if (position == 0) {
                    return Optional.empty();
                }
                int at = position;
                number(reader(dialect, at), text).ifPresent(number -> numbers.put(at, number));
                if (!labelled && !numbers.containsKey(at)) {
                    return Optional.empty();
                }
            }
        }
        return numbers.isEmpty()
                ? Optional.empty()
                : Optional.of(new TotalsLine(
                        records.describe(row, dialect.columns().getFirst().name(), ""), labelled, numbers));
    }

    /** Reads the file once more. Lines of subtotals are not added. */
    boolean addsUp(CsvFile file, CsvDialect dialect) {
        List<Integer> positions = List.copyOf(numbers.keySet());
        List<TextType> readers =
                positions.stream().map(position -> reader(dialect, position)).toList();
        double[] sums = new double[positions.size()];
        long addends = 0;
        try (CsvFile.Text text = file.text(new ByteRange(0, file.size()))) {
            TextBuffer buffer = new TextBuffer(text, text.skip(dialect.firstRecord()), Integer.MAX_VALUE);
            Records above = new Records(dialect, buffer, _ -> {});
            while (above.advance(Records.WINDOW_FIELDS)) {
                for (int row = 0; row < above.rows() && above.offsetOf(row) < record.offset(); row++) {
                    if (!isLabel(textAt(above, row, 0))) {
                        addends++;
                        for (int i = 0; i < sums.length; i++) {
                            sums[i] += number(readers.get(i), textAt(above, row, positions.get(i)))
                                    .orElse(0.0);
                        }
                    }
                }
            }
        }
        int matches = 0;
        for (int i = 0; i < sums.length; i++) {
            double number = numbers.getOrDefault(positions.get(i), 0.0);
            double slack = Math.abs(number) * (labelled ? ROUNDING : ROUNDING_WITHOUT_LABEL);
            matches += Math.abs(sums[i] - number) < slack ? 1 : 0;
        }
        return labelled ? matches > 0 : matches == sums.length && addends >= ADDENDS_WITHOUT_LABEL;
    }

    private static String textAt(Records records, int row, int position) {
        Field field = records.field(row, position, false);
        return field == null ? "" : field.toString().strip();
    }

    private static boolean isLabel(String text) {
        return text.length() <= MAX_LABEL_CHARACTERS && LABEL.matcher(text).matches();
    }

    private static TextType reader(CsvDialect dialect, int position) {
        return TextType.of(Type.DOUBLE, dialect.columns().get(position).spelling(), true);
    }

    private static Optional<Double> number(TextType reader, String text) {
        return reader.read(text).filter(value -> value.stored() != null).map(value -> Double.valueOf(value.text()));
    }
}
