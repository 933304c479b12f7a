package reckon.coordinator;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import reckon.api.PipelineRequest;
import reckon.ledger.Command;
import reckon.ledger.LedgerView;
import reckon.ledger.Reply;
import reckon.ledger.Run;
import reckon.plan.ReckonException;
import reckon.planner.Planned;

/** Turns a request into a run in the ledger, for one term. Its methods block. */
final class Admission {
    private static final Duration LONGEST_WAIT_FOR_EARLIER_RUNS = Duration.ofHours(1);

    private final Services services;
    private final Publisher publisher;
    private final SchedulerHost scheduler;
    /** Held to admit a run that draws numbers. It is fair, so that nights are numbered in the order of their arrival. */
    private final Lock numbering = new ReentrantLock(true);

    Admission(Services services, Publisher publisher, SchedulerHost scheduler) {
        this.services = services;
        this.publisher = publisher;
        this.scheduler = scheduler;
    }

    Run admit(PipelineRequest request) {
        Submission submission = Submission.of(request, Instant.now());
        publisher.requireInStep();
        services.warehouse().checkPlaceOf(submission.key());
        Planned planned = plan(submission);
        return planned.plan().drawsNumbers()
                ? attach(submission, planned).orElseGet(() -> admitInTurn(submission, planned))
                : record(submission, planned);
    }

    /**
     * The run that the key already has. An entry would find it too, but would start the key anew if that run had just
     * failed, and then out of turn.
     */
    private Optional<Run> attach(Submission submission, Planned planned) {
        Optional<Run> run = services.majority()
                .read(view -> view.unfailedRun(submission.key()))
                .flatMap(_ -> services.majority().readFresh(view -> view.unfailedRun(submission.key())));
        if (run.isPresent() && !run.get().digest().equals(submission.digest(planned.plan()))) {
            throw Majority.asMistake(Reply.Refused.keyTaken(submission.key()));
        }
        return run;
    }

    private Run admitInTurn(Submission submission, Planned planned) {
        takeTurn(submission);
        try {
            if (planned.plan().sources().stream()
                    .noneMatch(source -> source.spec().published())) {
                return record(submission, planned);
            }
            // It may leave out what was already billed, so it must see every run that numbers before it.
            awaitEarlierRuns(submission);
            return attach(submission, planned).orElseGet(() -> recordPinnedAnew(submission));
        } finally {
            numbering.unlock();
        }
    }

    private void takeTurn(Submission submission) {
        try {
            if (!numbering.tryLock(patienceOf(submission).toMillis(), TimeUnit.MILLISECONDS)) {
                throw tooLate();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw services.majority().notLeader();
        }
    }

    private void awaitEarlierRuns(Submission submission) {
        services.majority().apply(new Command.NoOp());
        var _ = services.changes()
                .await(
                        patienceOf(submission),
                        () -> publisher.isClosed()
                                || services.majority()
                                        .read(view -> isSettled(view)
                                                || view.unfailedRun(submission.key())
                                                        .isPresent()));
        requireSameTerm();
    }

    private Run recordPinnedAnew(Submission submission) {
        if (!services.majority().read(Admission::isSettled)) {
            throw tooLate();
        }
        return record(submission, plan(submission));
    }

    private Planned plan(Submission submission) {
        return services.planning().with(submission.request(), submission.time(), scheduler, Planning::plan);
    }

    private Run record(Submission submission, Planned planned) {
        Command admit = submission.command(planned);
        requireSameTerm();
        return ((Reply.Admitted) services.majority().require(admit)).run();
    }

    /** This coordinator may lead again by now, after others have published runs that the plan has not seen. */
    private void requireSameTerm() {
        if (publisher.isClosed()) {
            throw services.majority().notLeader();
        }
    }

    private static boolean isSettled(LedgerView view) {
        return view.unpublished().isEmpty() && view.undecided().stream().noneMatch(Run::drawsNumbers);
    }

    private static Duration patienceOf(Submission submission) {
        return submission.deadlineMillis() == 0
                ? LONGEST_WAIT_FOR_EARLIER_RUNS
                : Duration.ofMillis(submission.deadlineMillis() - System.currentTimeMillis());
    }

    private static ReckonException tooLate() {
        return new ReckonException(
                ReckonException.Kind.DATA,
                "the run has to wait for earlier runs, and one of those was not published in time");
    }
}
