package reckon.input.csv;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Tells which of the lines that a filter drops from one window are plainly no records, so that their fields need not fit the
 * columns. A label or a gap counts only if the records do not have it in that column too.
 */
final class Additions {
    private static final Predicate<String> CONTROL_RECORD =
            Pattern.compile("[HTFZ]|HDR|TRLR?|FTR|99+|00+|(?i:header)").asMatchPredicate();

    private final Records records;
    private final int columns;
    private final BitSet passed;
    private final boolean startsFile;
    private final boolean mayEndFile;
    private final Runnable doubt;

    /** By column, how often the records have each text. They are the rows that have passed, or all if none has. */
    private final Map<Integer, Map<String, Long>> counts = new HashMap<>();

    /** @param doubt is run when a line is judged by the others */
    Additions(Records records, int columns, BitSet passed, boolean startsFile, boolean mayEndFile, Runnable doubt) {
        this.doubt = doubt;
        this.records = records;
        this.columns = columns;
        this.passed = passed;
        this.startsFile = startsFile;
        this.mayEndFile = mayEndFile;
    }

    boolean has(int row) {
        List<String> fields = EndLines.fieldsOf(records, row, columns);
        String all = String.join("", fields);
        if (EndLines.isAlone(fields) || EndLines.DASHES.test(all)) {
            return true;
        }
        doubt.run();
        IntPredicate isOdd = column -> isOdd(column, fields.get(column));
        boolean hasGap = IntStream.range(0, columns)
                .filter(at -> fields.get(at).isEmpty())
                .anyMatch(isOdd);
        boolean hasLabel = IntStream.range(0, columns)
                .filter(at -> isLabel(fields.get(at)))
                .anyMatch(isOdd);
        String first = fields.getFirst();
        boolean startsWithMark = (isLabel(first) || CONTROL_RECORD.test(first)) && isOdd.test(0);
        boolean onlyWords = !EndLines.HAS_DIGIT.test(all);
        return hasGap
                ? hasLabel
                        || startsWithMark
                        || onlyWords
                        || (isAtAnEnd(row) && !EndLines.HAS_DIGIT.test(first) && isOdd.test(0))
                : (startsWithMark && isAtAnEnd(row)) || (onlyWords && startsFile && row == 0);
    }

    private boolean isAtAnEnd(int row) {
        return (startsFile && row < EndLines.FIRST_RECORDS && passed.previousSetBit(row) < 0)
                || (mayEndFile && row >= records.rows() - EndLines.LAST_RECORDS && passed.nextSetBit(row) < 0);
    }

    private static boolean isLabel(String field) {
        return EndLines.LABEL.test(field) || TotalsLine.isLabel(field);
    }

    private boolean isOdd(int column, String text) {
        Map<String, Long> ofColumn = counts.computeIfAbsent(
                column,
                _ -> (passed.isEmpty() ? IntStream.range(0, records.rows()) : passed.stream())
                        .boxed()
                        .collect(Collectors.groupingBy(
                                row -> EndLines.fieldOf(records, row, column), Collectors.counting())));
        long count = ofColumn.getOrDefault(text, 0L);
        // All rows include the additions themselves, which are the fewer.
        return passed.isEmpty() ? count == 1 || 2 * count <= records.rows() : count == 0;
    }
}
