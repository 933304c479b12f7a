package reckon.protocol;

/** How far a worker is behind with sending, on most of its links. A few such links may be slow at their other ends. */
public enum Lag {
    NONE,
    /** It makes blocks faster than it sends them. A task that it took from another worker would only add to them. */
    BACKLOG,
    /** Its peers wait for those blocks. Even its own tasks would take the processors that it needs for sending. */
    AWAITED
}
