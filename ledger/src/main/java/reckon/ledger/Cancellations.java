package reckon.ledger;

import static reckon.ledger.LedgerState.CANCELLED;

import java.util.List;
import java.util.Optional;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Reply.Refused;

/** A cancellation ends all that its key has open, or all of that which is one submitter's, and does so once. */
record Cancellations(Book book, Tickets tickets, Admissions admissions, RunSteps steps) {
    Reply cancel(Command.Cancel cancel) {
        Optional<String> ticket = Optional.ofNullable(cancel.ticket());
        Optional<String> earlierRunId = ticket.flatMap(book::remembered);
        if (earlierRunId.isEmpty()) {
            endSubmissions(cancel);
        }
        Optional<Run> run = earlierRunId.isPresent() ? book.runEver(earlierRunId.get()) : runOf(cancel);
        ticket.ifPresent(own -> book.remember(own, run.map(Run::id).orElse("")));
        return run.map(found -> steps.fail(found.plus(0, found.state().isUndecided() ? 1 : 0), CANCELLED, ""))
                .orElseGet(() -> new Refused(Reason.NO_SUCH_RUN, "There is no run with key '" + cancel.key() + "'"));
    }

    private Optional<Run> runOf(Command.Cancel cancel) {
        return book.run(cancel.key())
                .filter(run ->
                        !run.state().isUndecided() || cancel.mayEnd(run.terms().submitter()));
    }

    private void endSubmissions(Command.Cancel cancel) {
        List<Announcement> announced = book.announced(cancel.key()).stream()
                .filter(submission -> cancel.mayEnd(submission.submitter()))
                .toList();
        announced.forEach(submission -> tickets.end(submission.ticket(), CANCELLED, false));
        cancel.tickets().forEach(ticket -> tickets.end(ticket, CANCELLED, false));
        if (!announced.isEmpty()) {
            var _ = admissions.refuse(
                    new Refusal(cancel.key(), announced.getLast().submittedAtMillis(), CANCELLED), 1);
        }
    }
}
