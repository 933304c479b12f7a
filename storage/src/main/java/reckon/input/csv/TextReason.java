package reckon.input.csv;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import reckon.input.text.Notation;
import reckon.sql.Sql;

/**
 * Why a file's column was detected as text.
 *
 * @param fact such as {@code a.csv: line 3 has 'n/a'}
 * @param notations of its values, if DuckDB would detect another type
 */
public record TextReason(Content content, String fact, List<Notation> notations) {
    public static final Predicate<String> AS_IN_SQL = Pattern.compile(
                    "-?\\d+(\\.\\d+)?|\\d{4}-\\d\\d-\\d\\d([ T][\\d:.]+)?|true|false")
            .asMatchPredicate();

    /** From the likeliest to be meant as another type. */
    public enum Content {
        /** Numbers or times in a spelling such as {@code 12,50} or {@code 04.01.27}. */
        OTHER_SPELLING,
        /** Numbers or times, but for a few words such as {@code n/a}. */
        VALUES,
        NOTHING,
        CODES,
        WORDS
    }

    public String sentence(String column) {
        return "The column " + Sql.identifier(column) + " is text, since " + fact + ". ";
    }
}
