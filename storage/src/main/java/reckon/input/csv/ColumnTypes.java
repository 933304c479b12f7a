package reckon.input.csv;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import reckon.input.Layout;
import reckon.input.OpenFile;
import reckon.input.text.DayOrder;
import reckon.input.text.TextType;
import reckon.input.text.TypeDetection;
import reckon.plan.Type;

/** Detects the types of a file's columns from its first records. */
public final class ColumnTypes {
    /** Such as Total, or Sum of depot 7. */
    private static final Pattern LABEL = Pattern.compile("\\s*\\p{L}{3,}+([ :.].*)?");

    /** These show the type of most columns, and the others need only be compared with it. */
    private static final int FIRST_VALUES = 32;

    private final String path;
    private final CsvOptions options;
    private final CsvDialect dialect;
    private final HeadRecords records;
    private final FirstLines lines;

    private ColumnTypes(String path, CsvFile.Head head, CsvDialect dialect, CsvOptions options) {
        this.path = path;
        this.options = options;
        this.dialect = dialect;
        records = new HeadRecords(head, dialect, dialect.firstRecord());
        lines = new FirstLines(head, options);
    }

    /**
     * The layout of one file, whose {@link Layout#options} say for each column that is detected as text which value made
     * it so. A column without a value has no vote, and an empty reason.
     */
    public static Layout detect(String path, OpenFile file, CsvDialect dialect, CsvOptions options, int bytes) {
        CsvFile.Head head = new CsvFile(file, options.rules().encoding()).head(0, bytes);
        return new ColumnTypes(path, head, dialect, options).layout();
    }

    private Layout layout() {
        List<Layout.Field> fields = new ArrayList<>();
        SortedMap<String, String> reasons = new TreeMap<>();
        for (CsvColumn column : dialect.columns()) {
            Optional<Type> declared = options.names().declaredType(column.name(), fields.size());
            fields.add(
                    declared.isPresent()
                                    || options.names().isComplete()
                                    || options.candidates().isEmpty()
                            ? new Layout.Field(column.name(), declared.orElse(Type.VARCHAR), 1, 0)
                            : detect(column, fields.size(), reasons));
        }
        return new Layout(fields, reasons, dialect);
    }

    private Layout.Field detect(CsvColumn column, int position, SortedMap<String, String> reasons) {
        List<String> first = records.texts(position)
                .limit(Math.min(FIRST_VALUES, options.sampleRows()))
                .toList();
        if (first.isEmpty()) {
            reasons.put(Layout.keyOf(column.name()), "");
            return new Layout.Field(column.name(), Type.VARCHAR, 0, 0);
        }
        // Dates whose order is open are dates all the same, and a scan asks for their format.
        DayOrder order = DayOrder.shownBy(records.texts(position).iterator());
        TypeDetection detection = new TypeDetection(
                column.spelling().with(order == DayOrder.UNKNOWN ? DayOrder.DAY_FIRST : order), options.candidates());
        boolean mayHaveBadRows =
                storesRejects() || (position == 0 && dialect.columns().size() > 1);
        Type guess = detection.typeOf(first);
        boolean settled = guess.equals(Type.VARCHAR)
                ? !mayHaveBadRows
                : !guess.isFloatingPoint() && records.isUsual(position, TextType.of(guess, column.spelling(), false));
        List<String> all = settled
                ? first
                : records.texts(position).limit(options.sampleRows()).toList();
        Type type = detection.typeOf(all);
        if (type.equals(Type.VARCHAR) && mayHaveBadRows) {
            Predicate<String> isBad =
                    text -> (storesRejects() || LABEL.matcher(text).matches()) && !detection.isValue(text);
            List<String> good = all.stream().filter(isBad.negate()).toList();
            // A few bad rows, or a line of totals, must be found by the scan instead of turning the column into text.
            type = good.size() * 2 >= all.size() ? detection.typeOf(good) : type;
        }
        if (type.equals(Type.VARCHAR)) {
            reasons.put(Layout.keyOf(column.name()), place(detection.firstMisfit(all), position));
        }
        return new Layout.Field(column.name(), type, 1, 0);
    }

    private boolean storesRejects() {
        return options.rules().rejects() != CsvDialect.Rejects.FAIL;
    }

    private String place(String text, int position) {
        int row = IntStream.range(0, records.rows())
                .filter(each -> text.equals(records.text(each, position)))
                .findFirst()
                .orElseThrow();
        return path + ": line " + lines.numberOf(records.offsetOf(row)) + " has " + BadRecord.shown(text);
    }
}
