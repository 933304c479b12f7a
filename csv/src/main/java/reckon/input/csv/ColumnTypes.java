package reckon.input.csv;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import reckon.input.format.Layout;
import reckon.input.lines.TextFile;
import reckon.input.store.OpenFile;
import reckon.input.text.Content;
import reckon.input.text.DayOrder;
import reckon.input.text.Guess;
import reckon.input.text.PointDoubt;
import reckon.input.text.TextType;
import reckon.input.text.TypeDetection;
import reckon.plan.Type;

/** Detects the types of a file's columns from its first records. */
public final class ColumnTypes {
    /** Such as Total, or Sum of depot 7. */
    private static final Pattern LABEL = Pattern.compile("\\s*\\p{L}{3,}+([ :.].*)?");

    /** Such as the postcode SW1A 1AA among those of digits. No number or time is mistyped so, as one is in 12kg or x7. */
    private static final Pattern CODE = Pattern.compile("\\p{L}+\\d[\\d -]*\\p{L}[\\p{L}\\d -]*");

    /** These show the type of most columns, and the others need only be compared with it. */
    private static final int FIRST_VALUES = 32;

    private final String path;
    private final CsvOptions options;
    private final CsvDialect dialect;
    private final HeadRecords records;

    private ColumnTypes(String path, TextFile.Head head, CsvDialect dialect, CsvOptions options) {
        this.path = path;
        this.options = options;
        this.dialect = dialect;
        records = new HeadRecords(head, dialect, dialect.firstRecord());
    }

    /** The layout of one file. A column without a value has no vote. */
    public static Layout detect(String path, OpenFile file, CsvDialect dialect, CsvOptions options, int bytes) {
        TextFile.Head head = new TextFile(file, options.rules().encoding()).head(0, bytes);
        return new ColumnTypes(path, head, dialect, options).layout();
    }

    private Layout layout() {
        List<Layout.Field> fields = new ArrayList<>();
        for (CsvColumn column : dialect.columns()) {
            int position = fields.size();
            fields.add(options.fixedType(column, position)
                    .map(type -> new Layout.Field(column.name(), type, 1, 0, null, null))
                    .orElseGet(() -> detect(column, position)));
        }
        return new Layout(fields, dialect);
    }

    private Layout.Field detect(CsvColumn column, int position) {
        List<String> first = records.texts(position)
                .limit(Math.min(FIRST_VALUES, options.sampleRows()))
                .toList();
        if (first.isEmpty()) {
            Guess empty = new Guess(Content.NOTHING, path + " has no value in it", List.of());
            return new Layout.Field(column.name(), Type.VARCHAR, 0, 0, null, empty);
        }
        // Dates whose order is open are dates all the same, and a scan asks for their format.
        DayOrder order = DayOrder.shownBy(records.texts(position).iterator());
        TypeDetection detection = new TypeDetection(
                column.spelling().with(order == DayOrder.UNKNOWN ? DayOrder.DAY_FIRST : order, PointDoubt.NONE),
                options.candidates());
        boolean mayHaveBadRows =
                options.storesRejects() || (position == 0 && dialect.columns().size() > 1);
        Type guess = detection.typeOf(first);
        boolean settled = guess.equals(Type.VARCHAR)
                ? !mayHaveBadRows && first.stream().distinct().count() > 1
                : !guess.isFloatingPoint() && records.isUsual(position, TextType.of(guess, column.spelling(), false));
        List<String> all = settled
                ? first
                : records.texts(position).limit(options.sampleRows()).toList();
        Type type = detection.typeOf(all);
        List<String> deciding = all;
        if (type.equals(Type.VARCHAR) && mayHaveBadRows) {
            Predicate<String> isBad =
                    text -> ((options.storesRejects() && !CODE.matcher(text).matches())
                                    || LABEL.matcher(text).matches())
                            && !detection.isValue(text);
            List<String> good = all.stream().filter(isBad.negate()).toList();
            // A few bad rows, or a line of totals, must be found by the scan instead of turning the column into text.
            type = good.size() * 2 >= all.size() ? detection.typeOf(good) : type;
            deciding = type.equals(Type.VARCHAR) ? all : good;
        }
        List<String> texts = deciding;
        boolean isText = type.equals(Type.VARCHAR);
        Optional<Guess> doubt = Guess.of(
                texts,
                type,
                column.spelling(),
                () -> place(isText ? detection.firstMisfit(texts) : Guess.telling(texts), position));
        return new Layout.Field(column.name(), type, 1, 0, null, doubt.orElse(null));
    }

    private String place(String text, int position) {
        int row = IntStream.range(0, records.rows())
                .filter(each -> text.equals(records.text(each, position)))
                .findFirst()
                .orElseThrow();
        return path + ": line " + records.lineOf(row) + " has " + TextFile.shown(text);
    }
}
