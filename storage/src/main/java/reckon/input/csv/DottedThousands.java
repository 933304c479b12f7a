package reckon.input.csv;

import static reckon.plan.ReckonException.Kind.DATA;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import reckon.plan.ReckonException;
import reckon.plan.Type;
import reckon.sql.Sql;

/** Where spreadsheets part fields with semicolons, they write a thousand as {@code 1.000}, which also fits as one. */
final class DottedThousands {
    private static final Pattern GROUPED = Pattern.compile(" *-?[1-9]\\d{0,2}\\.\\d{3} *");
    private static final Pattern SMALL = Pattern.compile(" *-?\\d{1,3} *");
    private static final Pattern DECIMAL_COMMA = Pattern.compile(" *-?[\\d.]+,\\d+ *");

    private DottedThousands() {}

    /** Refuses a column that has points only where thousands would, beside numbers without one or with a comma. */
    static void check(HeadRecords records, CsvDialect dialect, CsvOptions options) {
        if (options.namesPoint() || !dialect.syntax().delimiter().equals(";")) {
            return;
        }
        int count = dialect.columns().size();
        for (int position = 0; position < count; position++) {
            String name = dialect.columns().get(position).name();
            boolean converted = options.names()
                    .declaredType(name, position)
                    .map(type -> !type.equals(Type.VARCHAR))
                    .orElse(!options.names().isComplete()
                            && !options.candidates().isEmpty());
            if (!converted
                    || !records.texts(position)
                            .allMatch(text ->
                                    isGrouped(text) || SMALL.matcher(text).matches())) {
                continue;
            }
            List<String> grouped =
                    records.texts(position).filter(DottedThousands::isGrouped).toList();
            if (!grouped.isEmpty()
                    && (records.texts(position)
                                    .anyMatch(text ->
                                            !isGrouped(text) && !text.strip().equals("0"))
                            || IntStream.range(0, count)
                                    .boxed()
                                    .flatMap(records::texts)
                                    .anyMatch(DECIMAL_COMMA.asMatchPredicate()))) {
                throw new ReckonException(
                        DATA,
                        "the point of " + BadRecord.shown(grouped.getFirst()) + " in the column " + Sql.identifier(name)
                                + " can mark thousands or decimals. Give thousands = '.' and decimal_separator = ',',"
                                + " or decimal_separator = '.'.");
            }
        }
    }

    private static boolean isGrouped(String text) {
        return GROUPED.matcher(text).matches();
    }
}
