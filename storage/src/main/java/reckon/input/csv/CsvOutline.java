package reckon.input.csv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static reckon.plan.ReckonException.Kind.DATA;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import reckon.input.site.Origin;
import reckon.input.store.OpenFile;
import reckon.input.text.DayOrder;
import reckon.input.text.PointDoubt;
import reckon.plan.Plural;
import reckon.plan.ReckonException;

/**
 * What the start of one file shows. Every file has its own, so none is read by the looks of another.
 *
 * @param rows an estimate, but 0 only if it is sure
 * @param glimpse a hash of the start of its text
 */
public record CsvOutline(CsvDialect dialect, long rows, int pieces, long glimpse) {
    private static final int HEAD_BYTES = 32 << 10;
    private static final int MAX_HEAD_BYTES = 8 << 20;
    private static final int ENOUGH_ROWS = 2;
    private static final long PIECE_BYTES = 32 << 20;

    private static final Predicate<String> DECIMAL_POINT =
            Pattern.compile(" *-?\\d+\\.\\d+ *").asMatchPredicate();
    private static final Predicate<String> DECIMAL_COMMA =
            Pattern.compile(" *-?[\\d.]+,\\d+ *").asMatchPredicate();
    private static final Predicate<String> DOTTED_DATE =
            Pattern.compile(" *\\d\\d?\\.\\d\\d?\\.(\\d\\d){1,2}( .*)?").asMatchPredicate();
    private static final Pattern QUOTED_COMMA = Pattern.compile("\"-?[\\d.]+,\\d\\d?\"");
    private static final Predicate<String> BELOW_THOUSAND =
            Pattern.compile(" *-?[1-9]\\d{0,2} *").asMatchPredicate();

    public static CsvOutline of(OpenFile stored, CsvOptions options) {
        CsvFile file = new CsvFile(stored, options.rules().encoding());
        for (int bytes = HEAD_BYTES; ; bytes *= 16) {
            CsvFile.Head head = file.head(0, bytes);
            Optional<CsvDialect> found = TableStart.find(head, options);
            if (found.isPresent()) {
                CsvDialect dialect = found.get();
                HeadRecords records = new HeadRecords(head, dialect, dialect.firstRecord());
                if (records.lines() >= ENOUGH_ROWS || head.isWhole() || bytes >= MAX_HEAD_BYTES) {
                    if (options.storesRejects() && head.isWhole()) {
                        checkIsData(dialect, records);
                    }
                    boolean cut = file.isPlain() && dialect.canBeCut();
                    return new CsvOutline(
                            withSpellings(dialect, head, records, options),
                            head.isWhole() ? records.lines() : (long) (Math.max(1, records.lines()) / head.share()),
                            cut ? (int) Math.max(1, Math.ceilDiv(stored.size(), PIECE_BYTES)) : 1,
                            Origin.hashOf(head.text()));
                }
            } else if (bytes >= MAX_HEAD_BYTES) {
                throw new ReckonException(DATA, "no header or record ends within its first 8 MiB.");
            }
        }
    }

    /** Else an error page would be one reject, and its depot would go unbilled. */
    private static void checkIsData(CsvDialect dialect, HeadRecords records) {
        if (dialect.header().isEmpty() && records.rows() == 0 && records.lines() > 0) {
            throw new ReckonException(
                    DATA,
                    "it has neither a header nor a line of "
                            + Plural.of(dialect.columns().size(), "field") + ".");
        }
    }

    /** As in {@code "3,50"}. It makes no texts of fields, since it is asked of every usual file. */
    private static boolean hasQuotedComma(CsvFile.Head head) {
        String text = new String(head.text(), ISO_8859_1);
        Matcher number = QUOTED_COMMA.matcher(text);
        for (int at = text.indexOf('"'); at >= 0; at = text.indexOf('"', at + 1)) {
            if (number.region(at, text.length()).lookingAt()) {
                return true;
            }
        }
        return false;
    }

    private static CsvDialect withSpellings(
            CsvDialect dialect, CsvFile.Head head, HeadRecords records, CsvOptions options) {
        Predicate<Predicate<String>> hasAny =
                test -> IntStream.range(0, dialect.columns().size())
                        .anyMatch(position -> records.texts(position).anyMatch(test));
        String delimiter = dialect.syntax().delimiter();
        boolean commas = delimiter.equals(",");
        if (options.namesPoint()) {
            // The options hold for all files, and the delimiter of this one may belong to the other custom.
            String thousands = options.spelling().thousands();
            boolean foreign = options.delimiters().size() > 1
                    && (commas
                            ? thousands.equals(".") && !hasQuotedComma(head)
                            : delimiter.equals(";") && thousands.equals(",") && !hasAny.test(DECIMAL_POINT));
            return withSpellings(dialect, records, _ -> foreign ? PointDoubt.ALWAYS : PointDoubt.NONE);
        }
        boolean showsDelimiter =
                dialect.columns().size() > 1 || records.texts(0).noneMatch(BELOW_THOUSAND);
        boolean pointIsSure = (commas && showsDelimiter && !hasQuotedComma(head))
                || hasAny.test(DECIMAL_POINT.and(text -> !PointDoubt.mayBeGrouped(text)));
        boolean hasDottedDates = !pointIsSure && !commas && hasAny.test(DOTTED_DATE);
        boolean hasCommas = !pointIsSure && hasAny.test(DECIMAL_COMMA);
        return withSpellings(dialect, records, position -> {
            // Weights in grams have three decimals throughout, and such a type says that they are expected.
            boolean expected = !(delimiter.equals(";") || hasDottedDates)
                    || options.fixedType(dialect.columns().get(position), position)
                            .filter(type -> type.scale() >= 3)
                            .isPresent();
            return pointIsSure
                    ? PointDoubt.NONE
                    : expected && !hasCommas && records.texts(position).noneMatch(BELOW_THOUSAND)
                            ? PointDoubt.WITH_FEW_DECIMALS
                            : PointDoubt.ALWAYS;
        });
    }

    private static CsvDialect withSpellings(CsvDialect dialect, HeadRecords records, IntFunction<PointDoubt> doubts) {
        List<CsvColumn> columns = new ArrayList<>();
        for (CsvColumn column : dialect.columns()) {
            DayOrder order = DayOrder.shownBy(records.texts(columns.size()).iterator());
            columns.add(column.with(null, column.spelling().with(order, doubts.apply(columns.size()))));
        }
        return dialect.with(columns);
    }
}
