package reckon.commit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reckon.plan.TaskReport.OutputFile;

/** The files that were found a moment ago, so that their publication need not look again. */
final class Confirmations {
    static final long FRESH_MILLIS = 1000;

    private record Found(List<OutputFile> files, long millis) {
        boolean isFreshAt(long nowMillis) {
            return nowMillis - millis < FRESH_MILLIS;
        }
    }

    private final Map<String, Found> byRunId = new HashMap<>();

    void add(String runId, List<OutputFile> files, long nowMillis) {
        byRunId.values().removeIf(found -> !found.isFreshAt(nowMillis));
        byRunId.put(runId, new Found(files, nowMillis));
    }

    boolean has(String runId, long nowMillis) {
        Found found = byRunId.get(runId);
        return found != null && found.isFreshAt(nowMillis);
    }

    /** True once. When a run is made again, the ledger still names its lost files after the new ones were found. */
    boolean take(String runId, List<OutputFile> files, long nowMillis) {
        Found found = byRunId.get(runId);
        return found != null
                && found.files().equals(files)
                && byRunId.remove(runId, found)
                && found.isFreshAt(nowMillis);
    }
}
