package reckon.coordinator.admission;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import reckon.api.NotLeaderException;
import reckon.api.PipelineRequest;
import reckon.coordinator.commit.Chores;
import reckon.coordinator.member.Majority;
import reckon.coordinator.records.AdmittedPlan;
import reckon.coordinator.records.Unplanned;
import reckon.input.store.StoreRefusal;
import reckon.ledger.Command;
import reckon.ledger.Execution;
import reckon.ledger.LedgerView;
import reckon.ledger.Run;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.schedule.Standstill;

/**
 * Plans a queued run again when its turn has come, and {@code published/} no longer shows what its plan has seen. Also
 * a run that is to be made again, and has the plan of another release.
 */
public final class Replanning implements Chores.Chore {
    private static final int MOST_TRIES = 10;

    /** Tries are a second apart, so a machine with input may be away for as long as during a run. */
    private static final int MOST_TRIES_ON_WORKERS = 16;

    /** A leader that its warehouse refuses has handed over long before. */
    private static final int MOST_REFUSED_TRIES = 45;

    private record Tries(AtomicInteger failed, Standstill since) {}

    private final Majority majority;
    private final RunPlanner planner;
    private final Holds holds;
    private final CommittedPlans committed;
    private final long term;
    private final Map<String, Tries> failures = new ConcurrentHashMap<>();

    public Replanning(Majority majority, RunPlanner planner, Holds holds, CommittedPlans committed, long term) {
        this.committed = committed;
        this.majority = majority;
        this.planner = planner;
        this.holds = holds;
        this.term = term;
    }

    @Override
    public List<Run> due(LedgerView view) {
        List<Run> undecided = view.undecided();
        List<Run> remaking = view.remaking();
        List<Run> due = Stream.concat(
                        undecided.stream()
                                .filter(run -> run.state() == Run.State.QUEUED
                                        && view.obstacleOf(run).isEmpty()),
                        remaking.stream()
                                .filter(run -> view.execution(run.id())
                                        .filter(execution -> !AdmittedPlan.isOfThisRelease(execution.plan()))
                                        .isPresent()))
                .toList();
        // A run that has started or lost its turn is tried afresh at its next.
        failures.keySet().retainAll(Lists.map(due, Run::id));
        return due;
    }

    @Override
    public void perform(Run run) {
        Execution execution = majority.read(view -> view.execution(run.id())).orElse(null);
        if (execution == null) {
            return;
        }
        PipelineRequest request = null;
        boolean needsWorkersDisks = false;
        try {
            request = run.isUnplanned()
                    ? Unplanned.decode(execution.plan()).request()
                    : AdmittedPlan.requestOf(execution.plan());
            needsWorkersDisks = request.inputOnWorkers();
            Command.Admit plan = planOf(run, execution, request);
            // All input has been found, so no machine that returns can change the ledger's answer.
            needsWorkersDisks = false;
            majority.require(new Command.Replan(run.id(), term, plan));
        } catch (NotLeaderException e) {
            throw e;
        } catch (RuntimeException e) {
            Tries tries = failures.computeIfAbsent(
                    run.id(),
                    _ -> new Tries(
                            new AtomicInteger(),
                            new Standstill(run.deadlineMillis() != 0, System.currentTimeMillis())));
            boolean isHeld = request != null && !run.state().isCommitted() && holds.isHeldAtItsTurn(request, e);
            if (isHeld
                    ? !tries.since().isTooLong(System.currentTimeMillis())
                    : tries.failed().incrementAndGet() < triesAfter(e, needsWorkersDisks)) {
                throw e;
            }
            String error = e instanceof ReckonException known ? known.getMessage() : e.toString();
            majority.apply(
                    e instanceof ReckonException known
                                    && known.kind() == ReckonException.Kind.USAGE
                                    && !run.state().isCommitted()
                            ? new Command.TurnAway(run.id(), term, error)
                            : new Command.Fail(run.id(), term, execution.number(), error, ""));
        }
    }

    private Command.Admit planOf(Run run, Execution execution, PipelineRequest request) {
        Submission submission = submissionOf(run, request);
        if (run.state().isCommitted()) {
            return committed.planOf(run, submission, execution.seen());
        }
        return planner.planAgain(
                submission,
                run.isUnplanned()
                        ? Optional.ofNullable(Unplanned.decode(execution.plan()).listing())
                                .map(PinnedInput::new)
                                .orElse(null)
                        : new PinnedInput(
                                AdmittedPlan.decode(execution.plan()).stages().sources()));
    }

    /** A machine that is away takes its files along, which can show as any mistake in the input. */
    private static int triesAfter(RuntimeException failure, boolean readsWorkersDisks) {
        if (StoreRefusal.caused(failure)) {
            return MOST_REFUSED_TRIES;
        }
        if (readsWorkersDisks) {
            return MOST_TRIES_ON_WORKERS;
        }
        return failure instanceof ReckonException known && !known.kind().isTransient() ? 1 : MOST_TRIES;
    }

    private static Submission submissionOf(Run run, PipelineRequest request) {
        return new Submission(run.key(), request, Instant.ofEpochMilli(run.admittedAtMillis()), run.deadlineMillis());
    }
}
