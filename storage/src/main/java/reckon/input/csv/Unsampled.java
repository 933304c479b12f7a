package reckon.input.csv;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import reckon.input.text.TypeDetection;
import reckon.plan.Type;
import reckon.sql.Sql;

/**
 * Finds values beyond the sample that would have given a column another type, where the pipeline's result depends on
 * that: numbers in a column of text that it orders, or a second spelling of a number that it groups or matches by.
 */
public final class Unsampled {
    /** Such as -1.5, 0.2, 12.05 or 1234.5, which show that a column holds amounts and not sections such as 1.10. */
    public static final Predicate<String> NO_CODE =
            Pattern.compile("^-|^0\\.|\\.0\\d|\\d{4}\\.").asPredicate();

    private static final Predicate<String> FRACTION =
            Pattern.compile("\\d+\\.\\d+").asMatchPredicate();
    private static final Predicate<String> MISORDERED = Pattern.compile(
                    "-?(0|[1-9]\\d*)([.,]\\d+)*|\\d\\d?[-./]\\d\\d?[-./]\\d{4}( .*)?")
            .asMatchPredicate();

    private final CsvColumn column;
    private final int position;

    /** By a number without the zeros at its end, how the sample spells it. */
    private final Map<String, String> spellings = new HashMap<>();

    private final int leastDecimals;

    /** @param fractions those of the sample */
    Unsampled(CsvColumn column, int position, List<String> fractions) {
        this.column = column;
        this.position = position;
        fractions.forEach(text -> spellings.put(TypeDetection.significantPart(text, '.'), text));
        leastDecimals = fractions.stream().mapToInt(Unsampled::decimalsOf).min().orElse(0);
    }

    private static int decimalsOf(String number) {
        return number.length() - number.indexOf('.') - 1;
    }

    Optional<BadRecord> among(Records records, int[] rows, int count) {
        boolean isText = Type.VARCHAR.equals(column.type());
        for (int i = 0; i < count; i++) {
            Field field = records.field(rows[i], position, false);
            String text = field == null ? "" : field.toString().strip();
            if (isText ? MISORDERED.test(text) : isRespelt(text)) {
                return Optional.of(records.describe(
                        rows[i],
                        column.name(),
                        BadRecord.shown(text) + " stands in the column " + Sql.identifier(column.name())
                                + (isText
                                        ? ", which had no value in the sample and so is text. The pipeline orders it, and as text 9 is more than 10"
                                        : ", which was detected as numbers, but with other decimals than the sample's values have. The pipeline could take two codes such as 1.1 and 1.10 for one")
                                + ". Declare its type with the option types, as VARCHAR if text is meant"));
            }
        }
        return Optional.empty();
    }

    static boolean mayBeCode(String number) {
        return FRACTION.test(number) && !NO_CODE.test(number) && TypeDetection.significantPart(number, '.') != null;
    }

    /** Whether the sample, or a value that no scan sees, may spell it otherwise. {@link NumberSpellings} is for the values that scans do see. */
    private boolean isRespelt(String text) {
        String number = text.replace(column.spelling().point(), '.');
        String significant = TypeDetection.significantPart(number, '.');
        if (significant == null || !mayBeCode(number)) {
            return false;
        }
        String sampled = spellings.get(significant);
        if (sampled != null && !sampled.equals(number)) {
            return true;
        }
        boolean isUsual = sampled != null || decimalsOf(number) == Math.max(leastDecimals, decimalsOf(significant));
        return !isUsual && !Boolean.TRUE.equals(column.onlyGrouped());
    }
}
