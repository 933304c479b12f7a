package reckon.ledger;

import java.util.ArrayList;
import java.util.List;

/** A copy of the ledger, on which the leader judges commands. Only what comes of that enters the log. */
public final class Draft {
    private final Book before;

    Draft(Book before) {
        this.before = before;
    }

    public Proposal decide(long term, Command command) {
        return decide(term, List.of(command));
    }

    /** Judges them in order, each on what the one before has left. It fails as a whole if one cannot be stored. */
    public Proposal decide(long term, List<Command> commands) {
        Proposal proposal = decide(term, commands, 1);
        // A run counts its log entries, and their number is known only now.
        return proposal.parts() == 1 || proposal.parts() > Replica.MAX_PARTS || commands.size() > 1
                ? proposal
                : decide(term, commands, proposal.parts());
    }

    private Proposal decide(long term, List<Command> commands, int entries) {
        Book book = before.copy();
        LedgerState rules = new LedgerState(book);
        long first = book.appliedIndex() + 1;
        long next = first;
        List<Change> changes = new ArrayList<>();
        List<Reply> replies = new ArrayList<>();
        for (Command command : commands) {
            if (command instanceof Command.NoOp) {
                replies.add(new Reply.Done());
                continue;
            }
            replies.add(rules.apply(next, term, command, entries));
            next += changes.addAll(book.changes()) ? 1 : 0;
        }
        return new Proposal(new Decision(term, first, changes, Math.max(0, next - first - 1)), replies);
    }
}
