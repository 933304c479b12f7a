package reckon.coordinator;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import reckon.api.NotLeaderException;
import reckon.api.PipelineRequest;
import reckon.ledger.Command;
import reckon.ledger.Execution;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.ReckonException;

/** Plans a queued run again when its turn has come, and {@code published/} no longer shows what its plan has seen. */
final class Replanning implements Chores.Chore {
    private static final int MOST_TRIES = 10;

    private final Majority majority;
    private final Admission admission;
    private final long term;
    private final Map<String, Integer> failures = new ConcurrentHashMap<>();

    Replanning(Majority majority, Admission admission, long term) {
        this.majority = majority;
        this.admission = admission;
        this.term = term;
    }

    @Override
    public List<Run> due(LedgerView view) {
        List<Run> undecided = view.undecided();
        failures.keySet().retainAll(undecided.stream().map(Run::id).toList());
        return undecided.stream()
                .filter(run ->
                        run.state() == Run.State.QUEUED && view.obstacleOf(run).isEmpty())
                .toList();
    }

    @Override
    public void perform(Run run) {
        try {
            majority.read(view -> view.execution(run.id()))
                    .ifPresent(
                            execution -> majority.require(new Command.Replan(run.id(), term, planOf(run, execution))));
        } catch (NotLeaderException e) {
            throw e;
        } catch (RuntimeException e) {
            boolean lasting = e instanceof ReckonException known && known.kind() != ReckonException.Kind.TRANSIENT;
            if (!lasting && failures.merge(run.id(), 1, Integer::sum) < MOST_TRIES) {
                throw e;
            }
            String error = e instanceof ReckonException known ? known.getMessage() : e.toString();
            majority.apply(
                    e instanceof ReckonException known && known.kind() == ReckonException.Kind.USAGE
                            ? new Command.TurnAway(run.id(), term, error)
                            : new Command.Fail(run.id(), term, error, ""));
        }
    }

    private Command.Admit planOf(Run run, Execution execution) {
        if (Unplanned.is(run)) {
            return admission.planAgain(submissionOf(run, Unplanned.decode(execution.plan())), null);
        }
        AdmittedPlan first = AdmittedPlan.decode(execution.plan());
        return admission.planAgain(
                submissionOf(run, first.request()),
                new PinnedInput(first.stages().sources()));
    }

    private static Submission submissionOf(Run run, PipelineRequest request) {
        return new Submission(run.key(), request, Instant.ofEpochMilli(run.admittedAtMillis()), run.deadlineMillis());
    }
}
