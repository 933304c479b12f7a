package reckon.sql.builtin;

import reckon.sql.Sql;

/** The macro that raises if a variance is not finite, and the names of the functions behind it. */
public final class VarianceGuard {
    /** A function of {@link ReleasedNumbers}, which returns its argument or raises. */
    static final String CHECK = "checked variance";

    /** Another, which also raises for a value whose squares could add up to an infinity. */
    public static final String CHECK_VALUE = "checked observation";

    public static final String GUARD = "finite variance";

    static final String MACRO = "CREATE MACRO %1$s(v) AS %2$s(v), (x, v) AS CASE WHEN %2$s(v) < 'inf' THEN x END"
            .formatted(Sql.identifier(GUARD), Sql.identifier(CHECK));

    private VarianceGuard() {}
}
