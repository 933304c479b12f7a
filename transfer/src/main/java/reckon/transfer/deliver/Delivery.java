package reckon.transfer.deliver;

import java.util.List;

/**
 * A target's record that it has taken one table of one run.
 *
 * @param replaces the keys of that run's earlier versions
 * @param oldRows as in {@link OldRows#textOf}
 * @param deleted whether a replacement has taken these rows out again
 */
public record Delivery(String key, String runId, long rows, List<String> replaces, String oldRows, boolean deleted) {
    /** A target's column that is given the run's key, by which a replacement finds the old rows. */
    public static final String RUN_KEY = "run_key";

    /** Whether it has the key of one of the run's versions, or corrects one. */
    public boolean concerns(PublishedRun run) {
        return run.keys().contains(key) || replaces.stream().anyMatch(run.keys()::contains);
    }

    /** Whether it is of another run, which only shares its key with one of this run's versions. */
    public boolean isNamesakeOf(PublishedRun run) {
        return run.idOf(key).filter(id -> !id.equals(runId)).isPresent();
    }
}
