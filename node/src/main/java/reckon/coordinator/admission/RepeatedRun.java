package reckon.coordinator.admission;

import java.util.Locale;
import java.util.Optional;
import reckon.api.RunStandsException;
import reckon.coordinator.checks.RunChecks;
import reckon.coordinator.commit.Publisher;
import reckon.coordinator.member.Majority;
import reckon.input.store.StoreRefusal;
import reckon.ledger.Command;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.plan.ReckonException;

/**
 * Answers a submission whose key has a planned run. It is planned for that run's time and snapshots, and compared with it.
 * What keeps it from being compared is no failure of that run. Its methods block.
 */
record RepeatedRun(
        Majority majority,
        Publisher publisher,
        Intake intake,
        Preflight preflight,
        RunPlanner planner,
        SameRequest same,
        RunChecks checks) {
    /** The cause of the failure of SQL that was admitted once. It is no bad pipeline, even if what it reads is gone now. */
    private static final class NoLongerBinds extends Exception {
        private static final long serialVersionUID = 1;

        NoLongerBinds(ReckonException cause) {
            super(cause);
        }
    }

    /** Empty if that run has failed meanwhile, since a new one has its own time and snapshots. */
    Optional<Run> admit(Ticket ticket, String runId) {
        intake.enter(ticket);
        RunPlanner.Planned planned;
        try {
            planned = preflight.around(ticket, () -> plan(ticket));
        } catch (ReckonException e) {
            RuntimeException failure = sparingItsRun(ticket, e);
            return Optional.of(withoutPlan(ticket, e).orElseThrow(() -> failure));
        }
        if (runOf(ticket).filter(run -> run.id().equals(runId)).isEmpty()) {
            return Optional.empty();
        }
        Command.Admit admit = planned.admit();
        planned.repeats().refuseOtherFiles(ticket.submission, admit.profile());
        Reply.Admitted admitted = intake.record(ticket, admit, runId);
        Run run = requireWhole(admitted.run());
        try {
            return Optional.of(
                    admitted.attached()
                            ? ticket.laps.time(
                                    "comparing",
                                    () -> planned.repeats().attach(run, admit.digest(), publisher::isClosed))
                            : run);
        } catch (ReckonException e) {
            throw sparingItsRun(ticket, e);
        }
    }

    private RunPlanner.Planned plan(Ticket ticket) {
        try {
            return planner.plan(ticket);
        } catch (ReckonException e) {
            throw e.kind() == ReckonException.Kind.USAGE && same.repeatsItsRun(ticket.submission)
                    ? new ReckonException(ReckonException.Kind.DATA, e.getMessage(), new NoLongerBinds(e))
                    : e;
        }
    }

    private Optional<Run> withoutPlan(Ticket ticket, ReckonException failure) {
        return failure.getCause() instanceof NoLongerBinds && !ticket.isCancelled()
                ? new UnboundRepeats(majority, same)
                        .repeatedBy(ticket.submission, failure)
                        .map(this::requireWhole)
                : Optional.empty();
    }

    private RuntimeException sparingItsRun(Ticket ticket, ReckonException failure) {
        return runOf(ticket)
                .filter(run -> run.state() != Run.State.VOID)
                .filter(_ -> failure.kind() != ReckonException.Kind.USAGE && !ticket.isCancelled())
                .<RuntimeException>map(run -> notComparable(run, failure))
                .orElse(failure);
    }

    /** A file that is gone or damaged is the answer. A store that is away, or refuses, is no news of the run. */
    private Run requireWhole(Run run) {
        try {
            return run.state() != Run.State.PUBLISHED
                    ? run
                    : publisher.reading(() -> {
                        checks.requireUnchanged(run);
                        return run;
                    });
        } catch (ReckonException e) {
            throw e.kind().isTransient() || StoreRefusal.caused(e) ? notComparable(run, e) : e;
        }
    }

    private Optional<Run> runOf(Ticket ticket) {
        return majority.read(view -> view.unfailedRun(ticket.submission.key()));
    }

    static RunStandsException notComparable(Run run, ReckonException cause) {
        return new RunStandsException(
                "Key '%s' has a run, which is %s. This request cannot be compared with it now: %s"
                        .formatted(run.key(), run.state().name().toLowerCase(Locale.ROOT), cause.getMessage()),
                cause);
    }
}
