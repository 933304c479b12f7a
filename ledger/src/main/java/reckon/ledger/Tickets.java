package reckon.ledger;

import java.util.Optional;
import reckon.ledger.Reply.Reason;
import reckon.ledger.Reply.Refused;

/** The rule that a submission which has failed, or was cancelled, does not start its key again by being repeated. */
record Tickets(Book book) {
    Reply submit(Command.Submit submit, Admissions admissions, int entries) {
        return answerTo(submit.ticket(), submit.admit().key()).orElseGet(() -> {
            if (submit.repeats() != null
                    && book.unfailedRun(submit.admit().key())
                            .filter(run -> run.id().equals(submit.repeats()))
                            .isEmpty()) {
                return new Refused(
                        Reason.STALE_EXECUTION,
                        "the key's run has failed meanwhile, so this request needs a plan of its own");
            }
            Reply reply = book.unlessComparedHere(submit.admit().key(), submit.comparedWith())
                    .<Reply>map(refused -> refused)
                    .orElseGet(() -> admissions.admit(submit.admit(), entries));
            if (reply instanceof Reply.Admitted(Run run, boolean attached)) {
                book.note(new TicketRecord(submit.ticket(), run.id(), !attached, null, false));
            }
            return reply;
        });
    }

    Reply announce(Announcement submission) {
        if (!book.knowsSubmission(submission.ticket())) {
            book.note(new TicketRecord(submission.ticket(), "", false, null, false, submission));
        }
        return new Reply.Done();
    }

    /** The first end stands, and one that started a run ends with that. */
    void end(String ticket, String error, boolean mistake) {
        if (book.ticket(ticket)
                .filter(known -> known.started() || known.error() != null)
                .isEmpty()) {
            book.note(new TicketRecord(
                    ticket, "", false, Run.Result.failure(error, "").error(), mistake));
        }
    }

    /** Without a ticket, a new submission cannot be told from the next poll of the one that was cancelled. */
    boolean meetsCancellation(String ticket, String key) {
        return ticket.startsWith(Command.Submit.NO_TICKET, ticket.indexOf('/') + 1)
                && book.run(key)
                        .filter(run -> run.result().error().equals(LedgerState.CANCELLED))
                        .isPresent();
    }

    Optional<Reply> answerTo(String ticket, String key) {
        if (meetsCancellation(ticket, key)) {
            return Optional.of(new Refused(Reason.ENDED, LedgerState.CANCELLED));
        }
        return book.ticket(ticket).filter(known -> known.announced() == null).flatMap(known -> {
            String error = known.error();
            if (error != null) {
                // It can start nothing while its key is committed, and may be compared with that run.
                return book.run(key).filter(run -> run.state().isCommitted()).isPresent()
                        ? Optional.empty()
                        : Optional.of(new Refused(known.mistake() ? Reason.INVALID : Reason.ENDED, error));
            }
            Optional<Run> run = book.runEver(known.runId());
            if (run.isEmpty()) {
                return Optional.of(new Refused(Reason.ENDED, "Run " + known.runId() + " has failed"));
            }
            return run.filter(found -> known.started() || found.state() == Run.State.FAILED)
                    .map(found -> new Reply.Admitted(found, false));
        });
    }
}
