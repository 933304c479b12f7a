package reckon.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Which published tables a run's tables were computed from. It names paths and a moment instead of runs, so its size does
 * not grow with the history. It is a stored format.
 *
 * @param seen the turn of the last commit before the run started; 0 until it starts
 * @param accepted by their runs' keys, the stale tables that {@code --allow-stale} let it read
 * @param repairs of a replacement that only repeats a stale run, the turn of the correction or late night that had made that
 *     stale; {@link #OWN_CHANGE} for any other replacement; null if it is none, and up to stored format 9
 */
public record Provenance(
        List<Reading> readings,
        long seen,
        SortedMap<String, List<String>> accepted,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long repairs) {
    public static final long OWN_CHANGE = -1;

    public Provenance(List<Reading> readings, long seen, SortedMap<String, List<String>> accepted) {
        this(readings, seen, accepted, null);
    }

    /** Of a run that has not started. */
    public static Provenance of(List<Reading> readings) {
        return new Provenance(readings, 0, Collections.emptySortedMap());
    }
}
