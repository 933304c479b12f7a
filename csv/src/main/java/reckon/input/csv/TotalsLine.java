package reckon.input.csv;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.input.lines.TextBuffer;
import reckon.input.lines.TextFile;
import reckon.parquet.ByteRange;

/**
 * A record that may be the sum of the others. A customer may be called Total, so only they can show what it is. The
 * more it looks like one of them, the more of them it must be the sum of.
 */
public final class TotalsLine {
    static final String WORD = "(grand |sub-?|gesamt|zwischen|end)?(totals?|totale|totaal|totalt|totaux|sum|summe"
            + "|summa|suma|somme|gesamt\\p{L}*|ergebnis|insgesamt|razem|celkem|итого|合計|合计|总计)";

    private static final Pattern BARE_LABEL = Pattern.compile("(?iu)\\W*(all|" + WORD + ")\\W*");
    private static final Pattern LABEL = Pattern.compile("(?iu)all|(?=.{0,80}$)(.*\\P{L})?" + WORD + "([ :(_].*|\\W*)");

    /** Each label in ASCII has one of these. Looking for them is many times as fast as the pattern. */
    private static final List<String> STEMS =
            List.of("all", "tota", "sum", "somme", "gesamt", "ergeb", "razem", "celk");

    private record Judged(String text, boolean isLabel, boolean isBare) {}

    /** A customer such as Total Oil may stand in every record. Any thread may replace any of these. */
    private static final @Nullable Judged[] RECENT = new Judged[256];

    private static final Pattern DECIMAL_COMMA = Pattern.compile(",(\\d\\d?|\\d{4,})\\b");
    private static final Pattern COMMA_EXTRAS = Pattern.compile("[.'\\h\\p{Sc}]");
    private static final Pattern POINT_EXTRAS = Pattern.compile("[,'\\h\\p{Sc}]");
    private static final Pattern NUMBER = Pattern.compile("[-+]?\\d+(\\.\\d+)?([eE][-+]?\\d+)?");

    /** A sheet adds the values that it holds, and saves those that it shows. */
    private static final double ROUNDING = 1e-3;

    private static final double ROUNDING_WITHOUT_LABEL = 1e-9;

    /** With fewer, a sum is too often chance: 10, 20 and 30. */
    private static final int ADDENDS = 3;

    /** One count among a record's values is often the sum of a few others. */
    private static final int ADDENDS_BESIDE_OWN_VALUES = 10;

    /** How far a first subtotal without a label is sought. */
    private static final int ROWS_OF_A_GROUP = 1_000;

    /** A line is no sum of so many times its amounts, unless credits cancel them. */
    private static final int MAX_TURNOVER = 10;

    /** How far credits are sought for a label with further words, which is more often a name. */
    private static final int CANCELLED_BYTES = 1 << 20;

    private final List<String> fields;
    private final CsvDialect dialect;
    /** Not a number where the field is none. */
    private final double[] numbers;

    private final int label;

    /** Where its numbers are. Beside others, the first field is an id. */
    private final int[] amounts;

    TotalsLine(List<String> fields, CsvDialect dialect) {
        this.fields = fields;
        this.dialect = dialect;
        numbers = new double[fields.size()];
        int[] later = new int[numbers.length];
        int count = 0;
        int firstLabel = -1;
        for (int at = 0; at < numbers.length; at++) {
            numbers[at] = number(fields.get(at), dialect);
            if (isNumber(at) && at > 0) {
                later[count++] = at;
            } else if (firstLabel < 0 && isLabel(fields.get(at))) {
                firstLabel = at;
            }
        }
        label = firstLabel;
        amounts = count == 0 && label > 0 && isNumber(0) ? new int[] {0} : Arrays.copyOf(later, count);
    }

    static boolean isLabel(String text) {
        return mayBeLabel(text) && judged(text).isLabel();
    }

    private static Judged judged(String text) {
        int slot = text.hashCode() & (RECENT.length - 1);
        Judged known = RECENT[slot];
        if (known == null || !known.text().equals(text)) {
            known = new Judged(
                    text,
                    LABEL.matcher(text).matches(),
                    BARE_LABEL.matcher(text).matches());
            RECENT[slot] = known;
        }
        return known;
    }

    private static boolean mayBeLabel(String text) {
        for (int at = 0; at < text.length(); at++) {
            if (text.charAt(at) > Byte.MAX_VALUE) {
                return true;
            }
        }
        String lower = text.toLowerCase(Locale.ROOT);
        for (String stem : STEMS) {
            if (lower.contains(stem)) {
                return true;
            }
        }
        return false;
    }

    static boolean isBareLabel(String text) {
        return judged(text).isBare();
    }

    static boolean isNearLabelled(double sum, double total) {
        return Math.abs(sum - total) <= Math.abs(total) * ROUNDING;
    }

    /** Whether it has numbers, and a label or else only gaps. */
    boolean isSuspect() {
        int gaps = 0;
        for (int at = 1; at < numbers.length; at++) {
            gaps += fields.get(at).isEmpty() ? 1 : 0;
        }
        return amounts.length > 0
                && (label >= 0 || (fields.contains("") && 1 + gaps + amounts.length == fields.size()));
    }

    /**
     * Whether it is the sum of the records in a stretch of the text, or of those after the last subtotal there.
     *
     * @param outermost whether no full record stands on its other side
     */
    boolean isSumOf(ByteRange stretch, boolean outermost, TextFile file) {
        return isSumOf(stretch, outermost, 0, file);
    }

    /** False if {@link #isSubtotalAt} would be. For most records, a file's first few show that they are too small for a sum. */
    boolean mayBeSubtotalAt(long offset, RecordsAbove above) {
        if (above.show(() -> isSmall(above) && !mayEndGroup(above) && !mayBeCancelled(offset, above), offset)) {
            return false;
        }
        return !isSmall(above)
                || Arrays.stream(amounts)
                        .anyMatch(at -> (mayEndGroup(above)
                                        && above.addendsOfGroup(label, at) > 1
                                        && isNear(above.sumOfGroup(label, at), numbers[at]))
                                || (mayBeCancelled(offset, above) && above.addUpTo(at, numbers[at])));
    }

    private boolean isSmall(RecordsAbove above) {
        for (int at : amounts) {
            if (above.turnover(at) < MAX_TURNOVER * Math.abs(numbers[at])) {
                return false;
            }
        }
        return true;
    }

    private boolean mayEndGroup(RecordsAbove above) {
        return label >= 0
                && fields.contains("")
                && (!above.haveMissed(fields.get(label)) || isBareLabel(fields.get(label)))
                && positions()
                        .filter(at -> at != label && (at < amounts[0] || !isNumber(at)))
                        .noneMatch(at -> !fields.get(at).isEmpty() && above.haveOtherThan(at, fields.get(at)));
    }

    private boolean mayBeCancelled(long offset, RecordsAbove above) {
        return label >= 0 && !above.haveMissed(fields.get(label)) && mayBeCancelled(offset);
    }

    /** Whether it is compared with the sum of so many bytes of records, however large those are. */
    private boolean mayBeCancelled(long bytes) {
        return label >= 0 && (bytes <= CANCELLED_BYTES || isBareLabel(fields.get(label)));
    }

    /** Every record with a gap is a suspect here, so over a night's files a sum of a few would be met by chance. */
    boolean isSubtotalAt(long offset, TextFile file) {
        return isSumOf(new ByteRange(0, offset), false, label < 0 ? ADDENDS_BESIDE_OWN_VALUES : 0, file);
    }

    private boolean isSumOf(ByteRange stretch, boolean outermost, int leastAddends, TextFile file) {
        boolean mayCancel = mayBeCancelled(Math.min(stretch.end(), file.size()) - stretch.start());
        boolean mayBeSubtotal = stretch.start() == 0 && label >= 0 && fields.contains("");
        Sums all = new Sums();
        Sums part = new Sums();
        // With the records whose label is a name, such as Total Oil.
        Sums named = new Sums();
        // Subtotals without a label have some of its gaps.
        Sums full = new Sums();
        Groups groups = new Groups(label < 0 && stretch.start() == 0 && leastAddends == 0);
        try (TextFile.Text text = stretch.start() == 0 ? file.again() : file.text(new ByteRange(0, file.size()))) {
            TextBuffer buffer = new TextBuffer(text, text.skip(dialect.firstRecord()), Integer.MAX_VALUE);
            Records records = new Records(dialect, buffer, _ -> {});
            while (buffer.offset < stretch.end() && records.advance(Records.WINDOW_FIELDS)) {
                for (int row = 0; row < records.rows() && records.offsetOf(row) < stretch.end(); row++) {
                    List<String> other = EndLines.fieldsOf(records, row, fields.size());
                    if (isLabel(other.get(Math.max(0, label)))) {
                        part = new Sums();
                        if (records.offsetOf(row) >= stretch.start()) {
                            named.add(other);
                        }
                    } else if (records.offsetOf(row) >= stretch.start()) {
                        named.add(other);
                        all.add(other);
                        part.add(other);
                        groups.add(other);
                        if (positions()
                                .noneMatch(at -> fields.get(at).isEmpty()
                                        && other.get(at).isEmpty())) {
                            full.add(other);
                        }
                    }
                    if (!mayCancel
                            && !groups.mayAddUp()
                            && (!mayBeSubtotal || all.hasOwnText())
                            && Arrays.stream(amounts).allMatch(all::isFarBeyond)) {
                        return false;
                    }
                }
            }
        }
        int least = all.lackNothingThatItLacks() ? Math.min(ADDENDS, leastAddends) : leastAddends;
        return (all.addendsOfASum() >= least && all.areMet(outermost))
                || (label >= 0
                        && named.rows > all.rows
                        && named.addendsOfASum() >= ADDENDS_BESIDE_OWN_VALUES
                        && named.areMet(outermost))
                || groups.addUp()
                || (fields.getFirst().isEmpty() && full.addendsOfASum() >= leastAddends && full.areMet(outermost))
                || (mayBeSubtotal && !all.hasOwnText() && part.areMet(false));
    }

    /** In a report, every line with these gaps is the sum of the records since the last one. Two such sums are no chance. */
    private final class Groups {
        private boolean possible;
        private Sums group = new Sums();
        private long sumsOfSeveral;

        Groups(boolean possible) {
            this.possible = possible;
        }

        void add(List<String> other) {
            if (!possible) {
                return;
            }
            if (positions()
                    .allMatch(at -> fields.get(at).isEmpty() == other.get(at).isEmpty())) {
                possible = closesGroup(other);
                sumsOfSeveral += group.rows > 1 ? 1 : 0;
                group = new Sums();
            } else {
                group.add(other);
                possible = group.rows <= ROWS_OF_A_GROUP;
            }
        }

        private boolean closesGroup(List<String> line) {
            return Arrays.stream(amounts)
                    .allMatch(at -> group.addends[at] > 0 && isNear(group.sums[at], number(line.get(at), dialect)));
        }

        boolean mayAddUp() {
            return possible;
        }

        boolean addUp() {
            return possible && sumsOfSeveral >= (group.rows > 1 ? 1 : 2) && closesGroup(fields);
        }
    }

    private boolean isNear(double sum, double total) {
        return label < 0
                ? Math.abs(sum - total) <= Math.abs(total) * ROUNDING_WITHOUT_LABEL
                : isNearLabelled(sum, total);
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
                double number = isNumber(at) ? number(other.get(at), dialect) : 0;
                if (Math.abs(number) > 0) {
                    sums[at] += number;
                    turnovers[at] += Math.abs(number);
                    addends[at]++;
                }
                differs[at] |= !other.get(at).equals(fields.get(at));
                hasGaps[at] |= other.get(at).isEmpty();
            }
        }

        /** Whether it is the first line without its first field, and the first with each of its other gaps. */
        boolean lackNothingThatItLacks() {
            return fields.getFirst().isEmpty()
                    && positions().noneMatch(at -> fields.get(at).isEmpty() && hasGaps[at]);
        }

        boolean isFarBeyond(int at) {
            return turnovers[at] >= MAX_TURNOVER * Math.abs(numbers[at]);
        }

        private boolean isSum(int at) {
            return at >= amounts[0] && isNear(sums[at], numbers[at]);
        }

        /** Neither a sum, the count of the records, nor what they all have, as the day of a day's file. */
        private boolean isOwn(int at) {
            return at != label && !fields.get(at).isEmpty() && differs[at] && numbers[at] != rows && !isSum(at);
        }

        boolean hasOwnText() {
            return positions().anyMatch(at -> (at < amounts[0] || !isNumber(at)) && isOwn(at));
        }

        long addendsOfASum() {
            return Arrays.stream(amounts)
                    .filter(this::isSum)
                    .mapToLong(at -> addends[at])
                    .max()
                    .orElse(0);
        }

        boolean areMet(boolean ofWholeTable) {
            long count = addendsOfASum();
            boolean gap = positions().anyMatch(at -> fields.get(at).isEmpty() && (at == 0 || !hasGaps[at]));
            boolean bare = ofWholeTable && label >= 0 && isBareLabel(fields.get(label));
            if (bare
                    && label == 0
                    && gap
                    && rows >= ADDENDS
                    && !hasOwnText()
                    && Arrays.stream(amounts).anyMatch(at -> Math.abs(numbers[at]) * 2 > turnovers[at])
                    && !fields.getFirst().equalsIgnoreCase("all")) {
                // A sheet with hidden rows shows another sum than it saves.
                return true;
            }
            if (positions().skip(1).anyMatch(this::isOwn)) {
                return count >= ADDENDS_BESIDE_OWN_VALUES && (label >= 0 || gap);
            }
            if (label < 0) {
                int fewer = isOwn(0) ? 0 : Math.min(2, fields.size() - 2);
                // No other record lacks its first field, and it is more than a small count.
                boolean alone = ofWholeTable
                        && fields.getFirst().isEmpty()
                        && !hasGaps[0]
                        && Arrays.stream(amounts).anyMatch(at -> isSum(at) && Math.abs(numbers[at]) >= 10);
                return gap && (count >= ADDENDS - fewer || (count > 1 && alone));
            }
            return count >= (isOwn(0) ? ADDENDS : bare ? 1 : gap ? 2 : ADDENDS);
        }
    }

    private IntStream positions() {
        return IntStream.range(0, fields.size());
    }

    private boolean isNumber(int at) {
        return !Double.isNaN(numbers[at]);
    }

    /** In any usual spelling, since a pipeline may read amounts as text and convert them itself. */
    static double number(String text, CsvDialect dialect) {
        int digits = 0;
        int points = 0;
        for (int at = 0; at < text.length(); at++) {
            char next = text.charAt(at);
            if (Character.isLetter(next) && next != 'e' && next != 'E') {
                return Double.NaN;
            }
            boolean isDigit = next >= '0' && next <= '9';
            if (digits > 0 && (next == '-' || next == '/' || next == ':') && Character.isDigit(text.charAt(at - 1))) {
                return Double.NaN;
            }
            digits += isDigit ? 1 : 0;
            points += next == '.' ? 1 : 0;
        }
        if (digits == 0) {
            return Double.NaN;
        }
        boolean hasPlainPoint = points == 1
                && text.charAt(0) != '.'
                && !text.endsWith(".")
                && dialect.columns().getFirst().spelling().point() != ',';
        if (digits + (hasPlainPoint ? 1 : 0) == text.length()) {
            return Double.parseDouble(text);
        }
        boolean comma = dialect.columns().getFirst().spelling().point() == ','
                || DECIMAL_COMMA.matcher(text).find();
        String plain = (comma ? COMMA_EXTRAS : POINT_EXTRAS)
                .matcher(text)
                .replaceAll("")
                .replace(',', '.');
        return NUMBER.matcher(plain).matches() ? Double.parseDouble(plain) : Double.NaN;
    }
}
