package reckon.input.csv;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import reckon.plan.ReckonException;
import reckon.plan.Type;
import reckon.sql.Sql;

/** Where spreadsheets part fields with semicolons, they write a thousand as {@code 1.000}, which also fits as one. */
final class DottedThousands {
    private static final Predicate<String> GROUPED =
            Pattern.compile(" *-?[1-9]\\d{0,2}\\.\\d{3} *").asMatchPredicate();
    private static final Predicate<String> SMALL =
            Pattern.compile(" *-?\\d{1,3} *").asMatchPredicate();
    private static final Pattern DECIMAL_COMMA = Pattern.compile(" *-?[\\d.]+,\\d+ *");

    private DottedThousands() {}

    /** Refuses a column that has points only where thousands would, beside numbers without one or with a comma. */
    static void check(HeadRecords records, CsvDialect dialect, CsvOptions options) {
        if (options.namesPoint() || !dialect.syntax().delimiter().equals(";")) {
            return;
        }
        List<CsvColumn> columns = dialect.columns();
        for (int position = 0; position < columns.size(); position++) {
            Optional<String> grouped =
                    options.fixedType(columns.get(position), position).equals(Optional.of(Type.VARCHAR))
                                    || !records.texts(position).allMatch(GROUPED.or(SMALL))
                            ? Optional.empty()
                            : records.texts(position).filter(GROUPED).findFirst();
            if (grouped.isPresent()
                    && (records.texts(position)
                                    .filter(SMALL)
                                    .anyMatch(text -> !text.strip().equals("0"))
                            || IntStream.range(0, columns.size())
                                    .boxed()
                                    .flatMap(records::texts)
                                    .anyMatch(DECIMAL_COMMA.asMatchPredicate()))) {
                throw new ReckonException(
                        DATA,
                        "the point of " + BadRecord.shown(grouped.get()) + " in the column "
                                + Sql.identifier(columns.get(position).name())
                                + " can mark thousands or decimals. Give thousands = '.' and decimal_separator = ',',"
                                + " or decimal_separator = '.'.");
            }
        }
    }
}
