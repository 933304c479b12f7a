package reckon.exchange;

/** Why a block is sent. On a link with a backlog, the earlier reasons go first. */
enum Haste {
    /** An attempt cannot start or finish without it, or it is a choice that nothing could make again. */
    AWAITED,
    /** Its reader is still to come. */
    AHEAD,
    /** It is read only if another copy is lost. */
    SPARE
}
