package reckon.plan;

/** What the ledger knows for certain of a run that has staged files. */
public enum RunFate {
    /** It may yet be published, or this ledger has not heard of it. Its files must stay. */
    OPEN,
    /** None of its files will ever be published. */
    FAILED,
    /** It is visible, so the files that it does not name are waste. */
    PUBLISHED
}
