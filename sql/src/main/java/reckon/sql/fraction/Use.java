package reckon.sql.fraction;

/** What is done with a DOUBLE, where its last bits can change an amount or a row. */
public enum Use {
    /** Or cast to an exact number. */
    ROUNDED,
    /** The same, where it is divided on one side of a lambda and rounded on the other. */
    ACROSS_A_LAMBDA,
    /** Also as the key of a sort, a join or a group. */
    COMPARED,
    /** Or given to any other function whose result is no DOUBLE. */
    PRINTED;

    /** Hears of each use of a DOUBLE that is neither a true one nor as it was given. */
    public interface Listener {
        /** @param isExact whether the plan now takes the fraction there */
        void used(Use use, Origin origin, boolean isExact);
    }

    /**
     * For a use that is not exact.
     *
     * @param reports whether the statement prints only for people, as a check does
     */
    public boolean isRefused(boolean bills, boolean reports) {
        return this == ACROSS_A_LAMBDA || (bills && !(reports && this == PRINTED));
    }

    /** For a use that is not exact. */
    public String refusal() {
        String accept = ", or write inexact(x) around it to accept a DOUBLE's error";
        String lost =
                " a quotient or another formula of exact numbers that has passed through a list, a struct, a function such as"
                        + " median or product, or a statement that runs whole, where it has lost its exact value";
        return switch (this) {
            case ROUNDED ->
                "this pipeline bills, and rounds or casts" + lost
                        + ", so it could be a cent off; round it and cast it to a DECIMAL before that" + accept;
            case ACROSS_A_LAMBDA ->
                "a quotient is divided outside a lambda and rounded inside it, or the other way round, so it could be a cent"
                        + " off; divide and round inside the lambda" + accept;
            case COMPARED ->
                "this pipeline bills, and compares, sorts, joins or groups by a quotient or another formula whose exact value is not known"
                        + " there, as after a list or median, or in a RANGE with an offset, so equal values could differ;"
                        + " round it first, as with round(x, 12)::DECIMAL(38, 12)" + accept;
            case PRINTED ->
                "this pipeline bills, and makes a text or another value of a quotient or another formula in DOUBLEs that is not rounded, so it could be a"
                        + " cent off; round it first, as in printf('%.2f', round(x, 2))" + accept;
        };
    }
}
