package reckon.input.csv;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import reckon.input.csv.TextReason.Content;
import reckon.input.site.Layout;
import reckon.input.store.OpenFile;
import reckon.input.text.DayOrder;
import reckon.input.text.Notation;
import reckon.input.text.PointDoubt;
import reckon.input.text.TextType;
import reckon.input.text.TypeDetection;
import reckon.plan.Lists;
import reckon.plan.Type;

/** Detects the types of a file's columns from its first records. */
public final class ColumnTypes {
    /** Such as Total, or Sum of depot 7. */
    private static final Pattern LABEL = Pattern.compile("\\s*\\p{L}{3,}+([ :.].*)?");

    /** A single letter is a code. A date of zeros stands for none, as a word does. */
    private static final Pattern WORD = Pattern.compile("(?!\\p{L}$)\\D*|0+[-./]0+[-./]0+( [0:]+)?");

    /** Such as the postcode SW1A 1AA among those of digits. No number or time is mistyped so, as one is in 12kg or x7. */
    private static final Pattern CODE = Pattern.compile("\\p{L}+\\d[\\d -]*\\p{L}[\\p{L}\\d -]*");

    /** A number that needs an option, or has more than digits: 12,50, (45.10), $5 or 5 kg. */
    private static final Pattern AMOUNT = Pattern.compile(
            "(?!\\d+$)[-( ]*\\p{Sc}? ?-?(0|[1-9]\\d{0,2}([.,'\\h]\\d{3}){1,9}|[1-9]\\d*)([.,]\\d+)?(\\h?[-)%\\p{Sc}]|\\h\\p{L}{1,4})?");

    /** As programs write a large number. Its last digits may be lost. */
    private static final Pattern EXPONENT = Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?[eE]\\+?\\d+");

    /** Among texts that all have its length, 1E2 is a code and no such number. */
    private static final Pattern CODE_WITH_E = Pattern.compile("\\d+E\\d+");

    /** A day, month or time that needs a format: 04.01.27, Jan 4, 2027, Jan-27, 12/2026, 25:10, or one with a zone. */
    private static final Pattern DATE = Pattern.compile(
            ("(?i)([0-3]?\\d[-./ ]+([0-3]?\\d|\\p{L}{3,9})[-./ ]+YEAR|(\\p{L}{3},? )?MONTH [0-3]?\\d,?( YEAR)?|\\d{4}-\\d\\d-\\d\\d)"
                            + "([ T,]+\\d\\d?[:.].*)?|MONTH[- ]YEAR|[01]?\\d[./]20\\d\\d|\\d+(:[0-5]\\d){1,2}")
                    .replace("YEAR", "(19|20)?\\d\\d")
                    .replace("MONTH", "(jan|feb|m[aä]r|apr|ma[iy]|ju[nl]|aug|sep|o[ck]t|nov|de[cz])\\p{L}{0,6}\\.?"));

    /** Among fewer numbers, a text such as 12a shows that they are codes too. */
    private static final int VALUES_FOR_AN_ODD_ONE = 10;

    /** These show the type of most columns, and the others need only be compared with it. */
    private static final int FIRST_VALUES = 32;

    /** The first in their order, so that those of two files have some in common. */
    private static final int KEPT_FRACTIONS = 64;

    private final String path;
    private final CsvOptions options;
    private final CsvDialect dialect;
    private final HeadRecords records;

    private ColumnTypes(String path, CsvFile.Head head, CsvDialect dialect, CsvOptions options) {
        this.path = path;
        this.options = options;
        this.dialect = dialect;
        records = new HeadRecords(head, dialect, dialect.firstRecord());
    }

    /** The layout of one file. A column without a value has no vote. */
    public static Layout detect(String path, OpenFile file, CsvDialect dialect, CsvOptions options, int bytes) {
        CsvFile.Head head = new CsvFile(file, options.rules().encoding()).head(0, bytes);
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
        return new Layout(fields, new TreeMap<>(), dialect);
    }

    private Layout.Field detect(CsvColumn column, int position) {
        List<String> first = records.texts(position)
                .limit(Math.min(FIRST_VALUES, options.sampleRows()))
                .toList();
        if (first.isEmpty()) {
            TextReason empty = new TextReason(Content.NOTHING, path + " has no value in it", List.of());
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
        if (type.equals(Type.VARCHAR) && mayHaveBadRows) {
            Predicate<String> isBad =
                    text -> ((options.storesRejects() && !CODE.matcher(text).matches())
                                    || LABEL.matcher(text).matches())
                            && !detection.isValue(text);
            List<String> good = all.stream().filter(isBad.negate()).toList();
            // A few bad rows, or a line of totals, must be found by the scan instead of turning the column into text.
            type = good.size() * 2 >= all.size() ? detection.typeOf(good) : type;
        }
        TextReason reason = type.equals(Type.VARCHAR)
                ? new TextReason(
                        contentOf(all, detection, column.spelling().point()),
                        place(detection.firstMisfit(all), position),
                        Notation.allIn(all))
                : type.equals(Type.BOOLEAN)
                        ? new TextReason(
                                Content.NOTHING,
                                "other files have texts",
                                Notation.allIn(Lists.map(all, String::strip)))
                        : null;
        List<String> fractions = type.isFloatingPoint() || type.scale() > 0
                ? all.stream()
                        .map(String::strip)
                        .filter(text -> detection.hasFraction(text)
                                || text.endsWith(column.spelling().point() + "00"))
                        .distinct()
                        .sorted()
                        .limit(KEPT_FRACTIONS)
                        .toList()
                : List.of();
        return new Layout.Field(
                column.name(),
                type,
                1,
                0,
                null,
                reason,
                fractions.stream()
                        .map(text -> text.replace(column.spelling().point(), '.'))
                        .toList());
    }

    private static Content contentOf(List<String> texts, TypeDetection detection, char point) {
        int words = 0;
        int amounts = 0;
        int values = 0;
        int respelt = 0;
        int odd = 0;
        int exponents = 0;
        boolean oneLength = texts.stream().map(String::length).distinct().count() == 1;
        for (String text : new HashSet<>(texts)) {
            if (WORD.matcher(text).matches() && !text.matches("(?i)true|false")) {
                words++;
            } else if (!detection.typeOf(List.of(text)).equals(Type.VARCHAR)) {
                values++;
                respelt += TextReason.AS_IN_SQL.test(text) ? 0 : 1;
            } else if (EXPONENT.matcher(text).matches()
                    && !(oneLength && CODE_WITH_E.matcher(text).matches())) {
                values++;
                exponents++;
            } else if (AMOUNT.matcher(text).matches() || DATE.matcher(text).matches()) {
                amounts++;
            } else if (detection.isValue(text)) {
                return Content.CODES;
            } else {
                odd++;
            }
        }
        boolean twoSpellings = !TypeDetection.namesakes(texts, point).isEmpty();
        if ((words + amounts + exponents + odd == 0 && !twoSpellings)
                || odd * VALUES_FOR_AN_ODD_ONE > values + amounts) {
            return Content.CODES;
        }
        return words > values + amounts
                ? Content.WORDS
                : respelt + amounts > 0 ? Content.OTHER_SPELLING : Content.VALUES;
    }

    private String place(String text, int position) {
        int row = IntStream.range(0, records.rows())
                .filter(each -> text.equals(records.text(each, position)))
                .findFirst()
                .orElseThrow();
        return path + ": line " + records.lineOf(row) + " has " + BadRecord.shown(text);
    }
}
