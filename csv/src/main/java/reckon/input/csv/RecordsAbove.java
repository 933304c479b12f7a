package reckon.input.csv;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.input.lines.TextBuffer;
import reckon.input.lines.TextFile;

/** Sums of a file's first records. It reads on only as far as a question needs, and no record twice. */
final class RecordsAbove implements AutoCloseable {
    /** A label such as Total Oil is a name once so many of its lines were no sums. Some later one will be, by chance. */
    private static final int MISSES_OF_A_NAME = 4;

    /** Any further label stays a suspect. */
    private static final int MOST_NAMES = 10_000;

    private final Map<String, Integer> misses = new HashMap<>();
    private final CsvDialect dialect;
    private final TextFile.Text text;
    private final Records records;
    private final double[] turnovers;
    private final double[] sums;
    private final long[] addends;
    /** Of the records without a label. */
    private final double[] plainSums;

    /** By column, those two as they were at its last label. */
    private final double[][] sumsAtLabel;

    private final long[][] addendsAtLabel;
    private final boolean[] varies;
    private @Nullable List<String> first;
    private int row;

    RecordsAbove(TextFile file, CsvDialect dialect) {
        this.dialect = dialect;
        int columns = dialect.columns().size();
        turnovers = new double[columns];
        sums = new double[columns];
        plainSums = new double[columns];
        addends = new long[columns];
        sumsAtLabel = new double[columns][];
        addendsAtLabel = new long[columns][];
        Arrays.fill(sumsAtLabel, sums.clone());
        Arrays.fill(addendsAtLabel, addends.clone());
        varies = new boolean[columns];
        text = file.again();
        records = new Records(
                dialect, new TextBuffer(text, text.skip(dialect.firstRecord()), Integer.MAX_VALUE), _ -> {});
    }

    /** Returns whether the records before this offset are enough to show it. Offsets must ascend. */
    boolean show(BooleanSupplier fact, long offset) {
        while (!fact.getAsBoolean()) {
            while (row >= records.rows()) {
                row = 0;
                if (!records.advance(Records.WINDOW_FIELDS)) {
                    return false;
                }
            }
            if (records.offsetOf(row) >= offset) {
                return false;
            }
            add(EndLines.fieldsOf(records, row++, sums.length));
        }
        return true;
    }

    private void add(List<String> fields) {
        first = first == null ? fields : first;
        double[] numbers = fields.stream()
                .mapToDouble(field -> TotalsLine.number(field, dialect))
                .toArray();
        int[] labels = IntStream.range(0, sums.length)
                .filter(at -> TotalsLine.isLabel(fields.get(at)))
                .toArray();
        for (int label : labels) {
            String name = fields.get(label);
            if ((misses.size() < MOST_NAMES || misses.containsKey(name)) && isNoSum(label, numbers)) {
                misses.merge(name, 1, Integer::sum);
            }
        }
        for (int at = 0; at < sums.length; at++) {
            if (Math.abs(numbers[at]) > 0) {
                turnovers[at] += Math.abs(numbers[at]);
                sums[at] += numbers[at];
                plainSums[at] += labels.length == 0 ? numbers[at] : 0;
                addends[at]++;
            }
            varies[at] |= !fields.get(at).equals(first.get(at));
        }
        for (int label : labels) {
            sumsAtLabel[label] = sums.clone();
            addendsAtLabel[label] = addends.clone();
        }
    }

    private boolean isNoSum(int label, double[] numbers) {
        return Arrays.stream(numbers).anyMatch(number -> Math.abs(number) > 0)
                && IntStream.range(0, sums.length)
                        .noneMatch(at -> addendsOfGroup(label, at) > 0
                                && TotalsLine.isNearLabelled(sumOfGroup(label, at), numbers[at]));
    }

    /** Whether the amount is the sum of several that credits have made small. */
    boolean addUpTo(int at, double amount) {
        return addends[at] > 1
                && (TotalsLine.isNearLabelled(sums[at], amount) || TotalsLine.isNearLabelled(plainSums[at], amount));
    }

    /** Whether enough lines with this label were no sums. */
    boolean haveMissed(String label) {
        return misses.getOrDefault(label, 0) >= MISSES_OF_A_NAME;
    }

    double turnover(int at) {
        return turnovers[at];
    }

    /** Since the last label in the given column. */
    double sumOfGroup(int label, int at) {
        return sums[at] - sumsAtLabel[label][at];
    }

    long addendsOfGroup(int label, int at) {
        return addends[at] - addendsAtLabel[label][at];
    }

    boolean haveOtherThan(int at, String field) {
        return varies[at] || (first != null && !first.get(at).equals(field));
    }

    @Override
    public void close() {
        text.close();
    }
}
