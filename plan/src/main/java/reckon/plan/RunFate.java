package reckon.plan;

/** What the ledger knows for certain of a run that has staged files. */
public enum RunFate {
    /** It may yet be published, or this ledger has not heard of it. Its files must stay. */
    OPEN,
    /** None of its files will ever be published. */
    FAILED,
    /** A ledger that a recovery has fenced out admitted it, and this one has not learnt it. That one may have published it. */
    ABANDONED,
    /** It is visible, so the files that it does not name are waste. */
    PUBLISHED
}
