package reckon.sql.builtin;

/** Makes the cast of an id in a spreadsheet's notation fail, since its last digits are gone. */
public final class LostDigits {
    public static final String COMPLAINT = "(a spreadsheet has dropped its last digits) ";

    /** What follows a text in a call of regexp_replace that spoils an id in a spreadsheet's notation. */
    public static final String ARGUMENTS = ", '^\\s*-?\\d\\.\\d{1,9}E\\+(1[1-9]|[2-9]\\d)', '" + COMPLAINT + "\\0')";

    /** For SQL that runs as it is written. */
    static final String MACRO = "CREATE MACRO \"all digits\"(x) AS CASE WHEN typeof(x) = 'VARCHAR'"
            + " THEN cast_to_type(regexp_replace(CAST(x AS VARCHAR)" + ARGUMENTS
            + ", coalesce(x, '')) ELSE x END";

    private LostDigits() {}
}
