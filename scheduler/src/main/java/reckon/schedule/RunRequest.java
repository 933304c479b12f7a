package reckon.schedule;

import java.util.List;
import reckon.plan.RunSettings;
import reckon.plan.StagePlan;

/**
 * A run to start, or to take over from an earlier leader.
 *
 * @param agreed the items that the ledger has accepted for this execution
 */
public record RunRequest(StagePlan plan, RunSettings settings, List<RoundItem> agreed) {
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
