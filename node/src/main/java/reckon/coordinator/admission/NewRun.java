package reckon.coordinator.admission;

import java.util.Optional;
import reckon.coordinator.member.Majority;
import reckon.coordinator.records.Unplanned;
import reckon.coordinator.running.SchedulerHost;
import reckon.ledger.Command;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.plan.Priority;

/** Admits a submission whose key is free: with a plan, or as {@link Unplanned} if it reads what an open run has yet to publish. */
record NewRun(
        Majority majority,
        SchedulerHost scheduler,
        Intake intake,
        Holds holds,
        Preflight preflight,
        RunPlanner planner) {
    /** Empty if an equal submission has taken the key meanwhile, with whose run this one has to be compared. Blocks. */
    Optional<Run> admit(Ticket ticket) {
        Submission submission = ticket.submission;
        Priority priority = submission.terms().priority();
        // Clients repeat a submission until there is room, and each would be planned in vain.
        majority.read(view -> view.unlessRoomFor(priority, submission.request().project()))
                .ifPresent(Intake::admitted);
        scheduler.expect(priority);
        announceBehindFailedRun(ticket);
        intake.enter(ticket);
        Command.Admit admit = holds.outlast(ticket, () -> preflight.around(ticket, () -> planner.planOrWait(ticket)));
        if (majority.read(view -> view.unfailedRun(submission.key())).isPresent()) {
            return Optional.empty();
        }
        scheduler.plans().expect(admit.plan());
        return Optional.of(intake.record(ticket, admit, null))
                .filter(admitted -> !admitted.attached())
                .map(Reply.Admitted::run);
    }

    /** A cancellation at the next leader would otherwise report that run as ended, and leave this submission alive. */
    private void announceBehindFailedRun(Ticket ticket) {
        if (!ticket.submission.request().dryRun()
                && majority.read(view -> !view.knowsSubmission(ticket.id)
                        && view.run(ticket.submission.key())
                                .filter(run -> run.state() == Run.State.FAILED)
                                .isPresent())) {
            majority.apply(new Command.Announce(ticket.announcement()));
        }
    }
}
