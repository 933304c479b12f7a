package reckon.raft;

import reckon.ledger.Reply;

/** What became of a submitted command. */
public sealed interface Outcome {
    /** It is on a majority and applied here. The reply may be the ledger's refusal. */
    record Applied(Reply reply) implements Outcome {}

    /** It has changed nothing, and never will. */
    record NotSubmitted(String reason) implements Outcome {}

    /** It is too large or cannot be stored, so there is no use in submitting it again. */
    record Rejected(String reason) implements Outcome {}

    /** It may be applied, now or later. Nothing may be cleaned up on the strength of this. */
    record Unknown(String reason) implements Outcome {}
}
