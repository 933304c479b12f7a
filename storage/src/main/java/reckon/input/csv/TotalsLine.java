package reckon.input.csv;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import reckon.input.text.TextType;
import reckon.parquet.ByteRange;
import reckon.plan.Type;

/**
 * A record that has a label such as Total, or else only numbers and a gap. A customer may be called Total, so only the
 * other records can show what it is. The more it looks like one of them, the more of them it must be the sum of.
 */
final class TotalsLine {
    private static final String WORD =
            "(grand |sub-?|gesamt|zwischen|end)?(totals?|totale|totaal|totalt|totaux|sum|summe"
                    + "|summa|suma|somme|gesamt\\p{L}*|ergebnis|insgesamt|all|razem|celkem|итого|合計|合计|总计)";
    private static final Pattern BARE_LABEL = Pattern.compile("(?iu)\\W*" + WORD + "\\W*");
    private static final Pattern LABEL = Pattern.compile("(?iu)(?=.{0,80}$)(.*\\P{L})?" + WORD + "([ :(].*|\\W*)");

    /** A sheet adds the values that it holds, and saves those that it shows. */
    private static final double ROUNDING = 1e-3;

    private static final double ROUNDING_WITHOUT_LABEL = 1e-9;

    /** With fewer, a sum is too often chance: 10, 20 and 30. */
    private static final int SURE_ADDENDS = 3;

    /** Credits may take back some of a sum, but not so many times the total. */
    private static final int MAX_TURNOVER = 10;

    private final List<String> fields;
    private final List<TextType> readers;
    private final int label;
    /** Not a number where the field is none. */
    private final double[] numbers;

    private TotalsLine(List<String> fields, List<TextType> readers) {
        this.fields = fields;
        this.readers = readers;
        numbers = positions().mapToDouble(at -> number(at, fields.get(at))).toArray();
        label = positions()
                .filter(at -> !isNumber(at) && LABEL.matcher(fields.get(at)).matches())
                .findFirst()
                .orElse(-1);
    }

    static Optional<TotalsLine> of(List<String> fields, List<TextType> readers) {
        TotalsLine line = new TotalsLine(fields, readers);
        boolean bare = fields.contains("")
                && line.positions()
                        .skip(1)
                        .allMatch(at -> line.isNumber(at) || fields.get(at).isEmpty());
        return Optional.of(line).filter(_ -> (line.label >= 0 || bare) && line.amounts().length > 0);
    }

    static List<TextType> readersOf(CsvDialect dialect) {
        return dialect.columns().stream()
                .map(column -> TextType.of(Type.DOUBLE, column.spelling(), true))
                .toList();
    }

    /**
     * Whether it is the sum of the records in a stretch of the text, or of those after the last subtotal there.
     *
     * @param outermost whether no full record stands on its other side
     */
    boolean isSumOf(ByteRange stretch, boolean outermost, CsvFile file, CsvDialect dialect) {
        boolean mayBeSubtotal = stretch.start() == 0
                && (label == 0
                        ? fields.contains("") || isBare()
                        : label > 0 && fields.getFirst().isEmpty());
        int[] amounts = amounts();
        Sums all = new Sums();
        Sums part = new Sums();
        try (CsvFile.Text text = file.text(new ByteRange(0, file.size()))) {
            TextBuffer buffer = new TextBuffer(text, text.skip(dialect.firstRecord()), Integer.MAX_VALUE);
            Records records = new Records(dialect, buffer, _ -> {});
            while (records.advance(Records.WINDOW_FIELDS)) {
                for (int row = 0; row < records.rows() && records.offsetOf(row) < stretch.end(); row++) {
                    List<String> other = EndLines.fieldsOf(records, row, fields.size());
                    if (LABEL.matcher(other.get(Math.max(0, label))).matches()) {
                        part = new Sums();
                    } else if (records.offsetOf(row) >= stretch.start()) {
                        all.add(other);
                        part.add(other);
                    }
                    if (!mayBeSubtotal && Arrays.stream(amounts).allMatch(all::isFarBeyond)) {
                        return false;
                    }
                }
            }
        }
        return all.areMet(outermost) || (mayBeSubtotal && part.areMet(false));
    }

    private final class Sums {
        private final double[] sums = new double[numbers.length];
        private final double[] turnovers = new double[numbers.length];
        private final long[] addends = new long[numbers.length];
        private final boolean[] differs = new boolean[numbers.length];
        private final boolean[] hasGaps = new boolean[numbers.length];
        private long rows;

        void add(List<String> other) {
            rows++;
            for (int at = 0; at < sums.length; at++) {
                double number = isNumber(at) ? number(at, other.get(at)) : 0;
                if (Math.abs(number) > 0) {
                    sums[at] += number;
                    turnovers[at] += Math.abs(number);
                    addends[at]++;
                }
                differs[at] |= !other.get(at).equals(fields.get(at));
                hasGaps[at] |= other.get(at).isEmpty();
            }
        }

        boolean isFarBeyond(int at) {
            return turnovers[at] >= MAX_TURNOVER * Math.abs(numbers[at]);
        }

        private boolean isSum(int at) {
            return Math.abs(sums[at] - numbers[at])
                    <= Math.abs(numbers[at]) * (label < 0 ? ROUNDING_WITHOUT_LABEL : ROUNDING);
        }

        boolean areMet(boolean ofWholeTable) {
            long count = Arrays.stream(amounts())
                    .filter(this::isSum)
                    .mapToLong(at -> addends[at])
                    .max()
                    .orElse(0);
            // Neither a sum, the count of the records, nor what they all have, as the day of a day's file.
            int[] own = positions()
                    .filter(at -> at != label && !fields.get(at).isEmpty() && differs[at] && numbers[at] != rows)
                    .filter(at -> !isSum(at) || at < amounts()[0])
                    .toArray();
            boolean gap = positions().anyMatch(at -> fields.get(at).isEmpty() && (at == 0 || !hasGaps[at]));
            if (label < 0) {
                int spared = fields.getFirst().isEmpty() ? Math.min(2, fields.size() - 2) : 0;
                return gap && Arrays.stream(own).allMatch(at -> at == 0) && count >= SURE_ADDENDS - spared;
            }
            boolean plain = ofWholeTable && own.length == 0 && isBare();
            return count >= (plain ? 1 : gap ? 2 : SURE_ADDENDS);
        }
    }

    /** Where its numbers are. Beside others, the first field is an id. */
    private int[] amounts() {
        int[] later = positions().skip(1).filter(this::isNumber).toArray();
        return later.length == 0 && label > 0 && isNumber(0) ? new int[] {0} : later;
    }

    private boolean isBare() {
        return BARE_LABEL.matcher(fields.get(label)).matches();
    }

    private IntStream positions() {
        return IntStream.range(0, fields.size());
    }

    private boolean isNumber(int at) {
        return !Double.isNaN(numbers[at]);
    }

    private double number(int at, String text) {
        return readers.get(at)
                .read(text)
                .filter(value -> value.stored() != null)
                .map(value -> Double.valueOf(value.text()))
                .orElse(Double.NaN);
    }
}
