package reckon.coordinator;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import reckon.api.NotLeaderException;
import reckon.ledger.Command;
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
            majority.read(view -> view.execution(run.id())).ifPresent(execution -> {
                AdmittedPlan first = AdmittedPlan.decode(execution.plan());
                Submission submission = new Submission(
                        run.key(), first.request(), Instant.ofEpochMilli(run.admittedAtMillis()), run.deadlineMillis());
                majority.require(new Command.Replan(run.id(), term, admission.planAgain(submission, first.stages())));
            });
        } catch (NotLeaderException e) {
            throw e;
        } catch (RuntimeException e) {
            boolean lasting = e instanceof ReckonException known && known.kind() != ReckonException.Kind.TRANSIENT;
            if (!lasting && failures.merge(run.id(), 1, Integer::sum) < MOST_TRIES) {
                throw e;
            }
            String error = e instanceof ReckonException known ? known.getMessage() : e.toString();
            majority.apply(new Command.Fail(run.id(), term, error, ""));
        }
    }
}
