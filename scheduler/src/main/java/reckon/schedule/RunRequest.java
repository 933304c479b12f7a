package reckon.schedule;

import java.util.List;
import reckon.plan.Priority;
import reckon.plan.RunSettings;
import reckon.plan.StagePlan;

/**
 * A run to start, or to take over from an earlier leader.
 *
 * @param agreed the items that the ledger has accepted for this execution
 * @param hasDeadline the director will end it at some time, so it needs no {@link Standstill#LIMIT}
 */
public record RunRequest(
        StagePlan plan,
        RunSettings settings,
        List<RoundItem> agreed,
        boolean hasDeadline,
        Priority priority,
        StoredWork stored) {
    public RunRequest(StagePlan plan, RunSettings settings, List<RoundItem> agreed, boolean hasDeadline) {
        this(plan, settings, agreed, hasDeadline, Priority.NORMAL, StoredWork.NONE);
    }

    public RunRequest(StagePlan plan, RunSettings settings, List<RoundItem> agreed) {
        this(plan, settings, agreed, false);
    }

    public String runId() {
        return settings.runId();
    }

    /** Counts the run's restarts; nothing of another execution is used. */
    int execution() {
        return settings.execution();
    }

    /** The id of the run that workers know by this name. */
    public static String runIdOf(String name) {
        return name.substring(0, name.lastIndexOf('.'));
    }

    /** The name by which workers know it. */
    String name() {
        return runId() + "." + execution();
    }
}
