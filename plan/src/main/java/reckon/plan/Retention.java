package reckon.plan;

/** Whether a published run still has its files. It is a stored format. */
public enum Retention {
    KEPT,
    /** No run that starts from now on sees it. Its files stay for those that are reading them. */
    RETIRING,
    /** Only its record is left, so its key and numbers stay used. */
    RETIRED,
    /** It was committed but never visible, and an operator gave it up. It billed nothing, and its numbers stay used. */
    VOID
}
