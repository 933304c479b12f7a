package reckon.coordinator.admission;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.api.CompareAgainException;
import reckon.api.NotLeaderException;
import reckon.api.QueueFullException;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.member.Majority;
import reckon.ledger.Command;
import reckon.ledger.LedgerState;
import reckon.ledger.Reply;

/** The submissions that are on their way to the ledger, and their last step. Safe for any thread; recording blocks. */
final class Intake {
    private final Majority majority;
    private final Publisher publisher;
    private final Queue<Ticket> tickets = new ConcurrentLinkedQueue<>();

    Intake(Majority majority, Publisher publisher) {
        this.majority = majority;
        this.publisher = publisher;
    }

    /** From now on status shows it, and a cancellation finds it. */
    void enter(Ticket ticket) {
        if (!tickets.contains(ticket)) {
            tickets.add(ticket);
        }
    }

    void leave(Ticket ticket) {
        tickets.remove(ticket);
    }

    List<Ticket> underWay() {
        return List.copyOf(tickets);
    }

    void stopCancelled() {
        tickets.stream()
                .filter(ticket -> majority.read(view -> view.isCancelled(ticket.id)))
                .forEach(Ticket::cancel);
    }

    /**
     * A cancelled submission can start nothing, but may still be compared with a committed run.
     *
     * @param repeatedRunId of the run whose time and snapshots its plan has
     */
    Reply.Admitted record(Ticket ticket, Command.Admit admit, @Nullable String repeatedRunId) {
        Supplier<Reply.Admitted> submit = () -> submit(ticket, admit, repeatedRunId);
        Reply.Admitted admitted = ticket.unlessCancelled(submit)
                .or(() -> majority.read(view -> view.run(admit.key()))
                        .filter(run -> run.state().isCommitted())
                        .map(_ -> submit.get()))
                .orElseThrow(() -> Ticket.ended(LedgerState.CANCELLED));
        leave(ticket);
        return admitted;
    }

    private Reply.Admitted submit(Ticket ticket, Command.Admit admit, @Nullable String repeatedRunId) {
        if (publisher.isClosed()) {
            throw majority.notLeader();
        }
        var submit = new Command.Submit(
                ticket.id,
                admit.on(ticket.submission.terms().by(ticket.submitter)),
                repeatedRunId,
                ticket.comparedWith);
        return admitted(ticket.laps.time("ledger", () -> majority.apply(submit)));
    }

    static Reply.Admitted admitted(Reply reply) {
        if (reply instanceof Reply.Refused refused) {
            throw switch (refused.reason()) {
                case ENDED -> Ticket.ended(refused.message());
                case STALE_EXECUTION -> new NotLeaderException(refused.message(), null);
                case COMPARED_ELSEWHERE -> new CompareAgainException(refused.message());
                case TOO_MANY_RUNS -> new QueueFullException(refused.message());
                default -> Majority.asMistake(refused);
            };
        }
        return (Reply.Admitted) reply;
    }
}
