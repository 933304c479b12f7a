package reckon.coordinator.admission;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.coordinator.member.Majority;
import reckon.coordinator.planning.RequestPlanner;
import reckon.coordinator.records.Unplanned;
import reckon.input.catalog.AdmittedListing;
import reckon.ledger.Command;
import reckon.ledger.Run;
import reckon.plan.ReckonException;

/** Answers a submission whose key has an {@link Unplanned} run, by comparing their requests and listings. Its methods block. */
record WaitingRun(Majority majority, Intake intake, RequestPlanner requests, SameRequest same) {
    private record Found(Run run, byte[] stored) {}

    /** Empty if that run has got its plan or has failed meanwhile. */
    Optional<Run> admit(Ticket ticket, String runId) {
        return majority.read(view -> view.runById(runId)
                        .filter(Run::isUnplanned)
                        .flatMap(run -> view.execution(runId).map(execution -> new Found(run, execution.plan()))))
                .map(found ->
                        attach(ticket, found.run, Unplanned.decode(found.stored).listing()));
    }

    private Run attach(Ticket ticket, Run run, @Nullable AdmittedListing listing) {
        Submission submission = ticket.submission;
        Command.Admit admit = submission.unplanned(run.profile().reads(), listing);
        try {
            if (!admit.digest().equals(run.digest())) {
                refuseOtherInput(submission);
            } else if (listing != null) {
                requireSameFiles(listing, submission);
            }
        } catch (ReckonException e) {
            throw RepeatedRun.notComparable(run, e);
        }
        return intake.record(ticket, admit, null).run();
    }

    /** Other SQL or variables are for the ledger to refuse. */
    private void refuseOtherInput(Submission submission) {
        if (same.repeatsItsRun(submission)) {
            throw new ReckonException(
                    ReckonException.Kind.DATA, "it names another input, and that run has not read its own yet");
        }
    }

    /** Without a plan, nothing tells whether the run would read a file in which the two differ. */
    private void requireSameFiles(AdmittedListing first, Submission repeat) {
        first.differenceFrom(requests.list(repeat.request(), repeat.time())).ifPresent(path -> {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    path + " has come, changed or gone since that run was admitted, and it has no plan yet");
        });
    }
}
