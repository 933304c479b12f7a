package reckon.input.csv;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reckon.input.format.Kept;
import reckon.input.lines.BadRecord;
import reckon.input.lines.TextFile;

/** Finds the lines of totals that a report puts between its records. {@link EndLines} has those at its ends. */
final class Subtotals implements AutoCloseable {
    /** With a gap beside it, it needs no sum to show what it is, unless more words may make it a name. */
    private static final Pattern SURE_LABEL = Pattern.compile(
            "(?iu)\\W*(sub[- ]?total|grand total|(zwischen|gesamt|end)summe|sous-total)(?<rest>[ :(].*|\\W*)");

    /** The word's meaning in medicine, or a company of just that name. Any other words may be those of a group. */
    private static final Pattern NAME =
            Pattern.compile("(?iu)(.*(e[ck]tom(y|ie)|resection|occlusion)| (ltd|inc|llc|plc|gmbh|ag))\\.?");

    /** Each test of a sum reads the file again, slowly. Only a line that is large beside all above it needs one, so few do. */
    private static final int MOST_TESTS = 500;

    private final TextFile file;
    private final CsvDialect dialect;
    private final Records records;
    private final Runnable doubt;
    private int tests;
    private @Nullable RecordsAbove above;

    /** @param doubt is run at each suspect */
    Subtotals(TextFile file, CsvDialect dialect, Records records, Runnable doubt) {
        this.doubt = doubt;
        this.file = file;
        this.dialect = dialect;
        this.records = records;
    }

    /** @param rows those of the window that have passed the filters */
    Optional<BadRecord> among(int[] rows, int count, Kept kept) {
        IntStream.Builder found = IntStream.builder();
        for (int i = 0; i < count; i++) {
            if (hasLabelOrGap(rows[i]) && mayBeOne(rows[i])) {
                found.add(rows[i]);
            }
        }
        int[] suspects = found.build().toArray();
        for (int row : suspects.length == 0 ? suspects : kept.among(suspects).get()) {
            List<String> fields = fieldsOf(row);
            if (++tests > MOST_TESTS) {
                return refusal(
                        row, "one of over " + MOST_TESTS + " lines that look like totals, which are too many to check");
            }
            if (isSure(fields) || new TotalsLine(fields, dialect).isSubtotalAt(records.offsetOf(row), file)) {
                return refusal(row, "the total of the lines above it");
            }
        }
        return Optional.empty();
    }

    private Optional<BadRecord> refusal(int row, String kind) {
        return Optional.of(EndLines.refusal(records.describe(row, "", ""), kind));
    }

    private List<String> fieldsOf(int row) {
        return EndLines.fieldsOf(records, row, dialect.columns().size());
    }

    /** It is asked of every row, so it makes no text. */
    private boolean hasLabelOrGap(int row) {
        return LabelStarts.anyIn(records.lineOf(row)) || records.field(row, 0, false) == null;
    }

    private boolean mayBeOne(int row) {
        List<String> fields = fieldsOf(row);
        TotalsLine totals = new TotalsLine(fields, dialect);
        if (!totals.isSuspect()) {
            return false;
        }
        doubt.run();
        if (isSure(fields)) {
            return true;
        }
        above = above == null ? new RecordsAbove(file, dialect) : above;
        return totals.mayBeSubtotalAt(records.offsetOf(row), above);
    }

    private static boolean isSure(List<String> fields) {
        if (fields.getFirst().isEmpty() || !fields.contains("")) {
            return false;
        }
        Matcher label = SURE_LABEL.matcher(fields.getFirst());
        return label.matches() && !NAME.matcher(label.group("rest")).matches();
    }

    @Override
    public void close() {
        if (above != null) {
            above.close();
        }
    }
}
