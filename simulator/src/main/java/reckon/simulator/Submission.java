package reckon.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reckon.ledger.Execution;
import reckon.ledger.Terms;
import reckon.plan.StagePlan;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.plan.index.IndexUse;
import reckon.plan.published.RunProfile;
import reckon.schedule.AttemptView;
import reckon.schedule.RunFigures;
import reckon.schedule.RunRequest;
import reckon.schedule.direct.Inquest;

/** One key, from its client's point of view. */
final class Submission {
    final String key;
    /** Of its first plan. */
    final TaskModel tasks;

    final boolean drawsNumbers;
    final Terms terms;
    final double submittedSeconds;
    /** Why each of its runs failed. */
    final List<String> failures = new ArrayList<>();

    /** The ledger holds a plan as its place in this list. */
    private final List<TaskModel> plans = new ArrayList<>();

    private final Map<String, SortedMap<Integer, TaskModel>> executions = new HashMap<>();
    private final Map<Integer, Inquest> inquests = new HashMap<>();
    private final Map<String, Long> lastNumbers = new HashMap<>();

    /** From submit to publication, or to the end of a trial; negative until then. */
    double seconds = -1;

    @Nullable
    RunFigures figures;

    List<AttemptView> timeline = List.of();
    int reusedTasks;
    int checks;
    int restarts;
    int revisions;
    /** Committed and never visible: void, or lost together with the ledger. */
    boolean isGivenUp;

    Submission(String key, StagePlan plan, boolean drawsNumbers, String series, Terms terms, double nowSeconds) {
        this.terms = terms;
        this.key = key;
        this.tasks = new TaskModel(plan, drawsNumbers, series);
        plans.add(tasks);
        this.drawsNumbers = drawsNumbers;
        this.submittedSeconds = nowSeconds;
    }

    byte[] encode(StagePlan revised, @Nullable Inquest inquest) {
        Optional.ofNullable(inquest).ifPresent(open -> inquests.put(plans.size(), open));
        plans.add(new TaskModel(revised, drawsNumbers, tasks.series));
        return new byte[] {(byte) (plans.size() - 1)};
    }

    Optional<Inquest> inquestOf(Execution execution) {
        return Optional.ofNullable(inquests.get(placeOf(execution)));
    }

    private static int placeOf(Execution execution) {
        return execution.plan().length == 0 ? 0 : execution.plan()[0];
    }

    /** The plan that the ledger has for an execution. */
    StagePlan begin(String runId, Execution execution) {
        TaskModel model = plans.get(placeOf(execution));
        TaskModel other =
                executions.computeIfAbsent(runId, _ -> new TreeMap<>()).put(execution.number(), model);
        if (other != null && !other.equals(model)) {
            throw new BrokenPromise("An execution has had two plans");
        }
        return model.plan;
    }

    /** @param runName by which workers know an execution */
    TaskModel tasksOf(String runName) {
        int execution = Integer.parseInt(runName.substring(runName.lastIndexOf('.') + 1));
        return Objects.requireNonNull(executionsOf(RunRequest.runIdOf(runName)).get(execution));
    }

    TaskModel lastTasksOf(String runId) {
        return executionsOf(runId).lastEntry().getValue();
    }

    private SortedMap<Integer, TaskModel> executionsOf(String runId) {
        return Objects.requireNonNull(executions.get(runId));
    }

    void noteLastNumber(String runId, int execution, long number) {
        lastNumbers.put(runId + "." + execution, number);
    }

    long lastNumber(String runName) {
        return lastNumbers.getOrDefault(runName, 0L);
    }

    /** It names its series, so that it can run beside those of another. */
    RunProfile profile() {
        var use = new IndexUse(List.of(), List.of(), List.of(tasks.series), List.of(), new Waivers(false, true));
        return new RunProfile(true, List.of("t"), List.of(), null, null, drawsNumbers ? use : null);
    }

    boolean isPublished() {
        return seconds >= 0;
    }
}
