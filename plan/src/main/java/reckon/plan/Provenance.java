package reckon.plan;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;

/**
 * Which published tables a run's tables were computed from. It names paths and a moment instead of runs, so its size does
 * not grow with the history. It is a stored format.
 *
 * @param seen the turn of the last commit before the run started; 0 until it starts
 * @param accepted by their runs' keys, the stale tables that {@code --allow-stale} let it read
 */
public record Provenance(List<Reading> readings, long seen, SortedMap<String, List<String>> accepted) {
    /** Of a run that has not started. */
    public static Provenance of(List<Reading> readings) {
        return new Provenance(readings, 0, Collections.emptySortedMap());
    }
}
