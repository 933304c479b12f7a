package reckon.plan;

import java.util.List;
import java.util.Optional;

/**
 * A CSV column that was detected as numbers may hold codes, and 1.1 must not be taken for 1.10. Where that matters,
 * admission gives the source one more field, which tells how each number of the column is written. A grouping of that field
 * finds any number with two spellings.
 */
public final class Spellings {
    private static final String PREFIX = "reckon spellings of ";
    private static final String SEPARATOR = "\t";

    private Spellings() {}

    public static Source.Field fieldFor(Source.Field column) {
        return new Source.Field(PREFIX + column.name(), Type.VARCHAR, column.bytes());
    }

    /** Empty unless the field tells of spellings. */
    public static Optional<String> columnOf(String field) {
        return field.startsWith(PREFIX) ? Optional.of(field.substring(PREFIX.length())) : Optional.empty();
    }

    /** A value of such a field. */
    public static String of(String number, String text, String file) {
        return number + SEPARATOR + text + SEPARATOR + file;
    }

    public static Expr numberIn(Expr spelling) {
        return part(spelling, 1);
    }

    /** Given the least and the greatest value for one number. */
    public static Expr differ(Expr least, Expr greatest) {
        return new Expr.Compare(Expr.Comparison.NOT_EQUAL, part(least, 2), part(greatest, 2));
    }

    /** What to say if they differ. */
    public static Expr refusal(String column, Type detected, Expr least, Expr greatest) {
        return new Expr.Call(
                "format",
                List.of(
                        text(
                                "The column {0} spells one number in two ways: {1} in {2}, and {3} in {4}."
                                        + " The pipeline could take two codes for one."
                                        + " Give read_csv types = {{{0}: 'VARCHAR'}} for codes, or types = {{{0}: '{5}'}} for numbers."),
                        text("'" + column.replace("'", "''") + "'"),
                        part(least, 2),
                        part(least, 3),
                        part(greatest, 2),
                        part(greatest, 3),
                        text(detected.sql())),
                Type.VARCHAR,
                false);
    }

    private static Expr part(Expr spelling, int position) {
        return Expr.call("split_part", Type.VARCHAR, spelling, text(SEPARATOR), Expr.bigint(position));
    }

    private static Expr text(String text) {
        return new Expr.Literal(Type.VARCHAR, text);
    }
}
