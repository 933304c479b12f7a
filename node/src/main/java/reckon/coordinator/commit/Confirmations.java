package reckon.coordinator.commit;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import reckon.plan.TaskReport.OutputFile;

/** The files that were found a moment ago, so that their publication need not look again. Safe for any thread. */
final class Confirmations {
    private static final Duration FRESH = Duration.ofSeconds(1);

    private record Found(List<OutputFile> files, long nanos) {}

    private final Map<String, Found> byRunId = new ConcurrentHashMap<>();
    private final LongSupplier nanos;

    Confirmations(LongSupplier nanos) {
        this.nanos = nanos;
    }

    void add(String runId, List<OutputFile> files) {
        byRunId.values().removeIf(found -> !isFresh(found));
        byRunId.put(runId, new Found(files, nanos.getAsLong()));
    }

    boolean has(String runId) {
        Found found = byRunId.get(runId);
        return found != null && isFresh(found);
    }

    /** True once. When a run is made again, the ledger still names its lost files after the new ones were found. */
    boolean take(String runId, List<OutputFile> files) {
        Found found = byRunId.get(runId);
        return found != null && found.files().equals(files) && byRunId.remove(runId, found) && isFresh(found);
    }

    private boolean isFresh(Found found) {
        return nanos.getAsLong() - found.nanos() < FRESH.toNanos();
    }
}
