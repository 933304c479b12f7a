package reckon.plan;

import java.util.SortedMap;

/**
 * What admission fixes besides the plan, and what a task needs to know of its run.
 *
 * @param runId unique in the ledger, and safe in a file name
 * @param input what input paths are relative to, as in {@link Mounts#root}
 * @param warehouse the folder or {@code s3://} address under which runs are published
 * @param series the last published number of every series of its project that has one, by its short name
 * @param execution counts restarts, each of which makes the choices anew, so nothing cached may outlive one
 * @param project whose stored work it may use
 * @param refers whether its scans may send references to regrouped rows, in place of the rows
 */
public record RunSettings(
        String runId,
        String input,
        String warehouse,
        String timeZone,
        SortedMap<String, Long> series,
        int execution,
        String project,
        boolean refers) {
    public RunSettings(
            String runId,
            String input,
            String warehouse,
            String timeZone,
            SortedMap<String, Long> series,
            int execution,
            String project) {
        this(runId, input, warehouse, timeZone, series, execution, project, true);
    }

    /** Outside all projects. */
    public RunSettings(
            String runId,
            String input,
            String warehouse,
            String timeZone,
            SortedMap<String, Long> series,
            int execution) {
        this(runId, input, warehouse, timeZone, series, execution, Project.NONE);
    }
}
