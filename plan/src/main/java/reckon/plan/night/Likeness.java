package reckon.plan.night;

/** What the samples show of a source of one run beside a source of another, from the most alike to the least. */
public enum Likeness {
    /** Mostly the same files, whole rows or published runs. */
    SAME,
    /** The pipeline reads the same of each row, and only times or unread columns are new: a resend, or fixed fees. */
    SAME_VALUES,
    /** The same ids or times with other values: a correction, or tonight's readings. */
    SAME_KEYS,
    /** Too little can be compared. */
    UNKNOWN,
    /** An id, the times or the values are new, which a correction could also bring. */
    CHANGED,
    /** Every id is new. */
    OTHER,
    /** They hold other kinds of things. */
    UNRELATED;

    public boolean isAtLeastAsAlikeAs(Likeness other) {
        return compareTo(other) <= 0;
    }

    Likeness orCloser(Likeness other) {
        return isAtLeastAsAlikeAs(other) ? this : other;
    }
}
