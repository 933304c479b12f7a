package reckon.ledger;

/** A copy of the ledger, on which the leader judges a command. Only what comes of that enters the log. */
public final class Draft {
    private final Book before;

    Draft(Book before) {
        this.before = before;
    }

    public Proposal decide(long term, Command command) {
        Proposal proposal = decide(term, command, 1);
        // A run counts its log entries, and their number is known only now.
        return proposal.parts() == 1 || proposal.parts() > Replica.MAX_PARTS
                ? proposal
                : decide(term, command, proposal.parts());
    }

    private Proposal decide(long term, Command command, int entries) {
        Book book = before.copy();
        long number = book.appliedIndex() + 1;
        Reply reply = new LedgerState(book).apply(number, term, command, entries);
        return new Proposal(new Decision(term, number, book.changes()), reply);
    }
}
