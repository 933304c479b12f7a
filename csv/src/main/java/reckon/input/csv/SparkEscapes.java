package reckon.input.csv;

import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import reckon.input.lines.BadRecord;
import reckon.input.lines.TextFile;

/**
 * For a pipeline that gives no escape. Spark writes {@code "c:\\dir, x"} for one backslash, which is also a well-formed
 * field with two. A field with a backslash or a quote by itself, as a Windows share or JSON has, is not of Spark.
 */
final class SparkEscapes {
    static final String ADVICE = "If Spark wrote the file, give escape = '\\'";

    private static final Predicate<String> ALL_ESCAPED =
            Pattern.compile("[^\\\\\"]*+(?:\\\\[\\\\\"][^\\\\\"]*+)++").asMatchPredicate();

    private SparkEscapes() {}

    static Optional<BadRecord> among(Records records, int column, int[] rows, int count) {
        for (int i = 0; records.hasBackslash() && i < count; i++) {
            Field field = records.field(rows[i], column, true);
            if (field != null && field.quoted && field.has((byte) '\\') && ALL_ESCAPED.test(field.toString())) {
                return Optional.of(records.describe(
                        rows[i],
                        "",
                        TextFile.shown(field.toString()) + " has backslashes that can be escapes or text. " + ADVICE
                                + "; if they are text, escape = '\"'"));
            }
        }
        return Optional.empty();
    }
}
