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

    /** Tries are a second apart, so a machine with input may be away for as long as during a run. */
    private static final int MOST_TRIES_ON_WORKERS = 16;

    /** A leader that its warehouse refuses has handed over long before. */
    private static final int MOST_REFUSED_TRIES = 45;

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
        Execution execution = majority.read(view -> view.execution(run.id())).orElse(null);
        if (execution == null) {
            return;
        }
        boolean readsWorkersDisks = false;
        try {
            AdmittedPlan first = Unplanned.is(run) ? null : AdmittedPlan.decode(execution.plan());
            PipelineRequest request = first == null ? Unplanned.decode(execution.plan()) : first.request();
            readsWorkersDisks = request.inputOnWorkers();
            Command.Admit plan = admission.planAgain(
                    submissionOf(run, request),
                    first == null ? null : new PinnedInput(first.stages().sources()));
            majority.require(new Command.Replan(run.id(), term, plan));
        } catch (NotLeaderException e) {
            throw e;
        } catch (RuntimeException e) {
            if (failures.merge(run.id(), 1, Integer::sum) < triesAfter(e, readsWorkersDisks)) {
                throw e;
            }
            String error = e instanceof ReckonException known ? known.getMessage() : e.toString();
            majority.apply(
                    e instanceof ReckonException known && known.kind() == ReckonException.Kind.USAGE
                            ? new Command.TurnAway(run.id(), term, error)
                            : new Command.Fail(run.id(), term, error, ""));
        }
    }

    /** A machine that is away takes its files along, which can show as any mistake in the input. */
    private static int triesAfter(RuntimeException failure, boolean readsWorkersDisks) {
        if (StoreRefusal.caused(failure)) {
            return MOST_REFUSED_TRIES;
        }
        if (readsWorkersDisks) {
            return MOST_TRIES_ON_WORKERS;
        }
        return failure instanceof ReckonException known && known.kind() != ReckonException.Kind.TRANSIENT
                ? 1
                : MOST_TRIES;
    }

    private static Submission submissionOf(Run run, PipelineRequest request) {
        return new Submission(run.key(), request, Instant.ofEpochMilli(run.admittedAtMillis()), run.deadlineMillis());
    }
}
