package reckon.coordinator.records;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reckon.input.Parallel;
import reckon.plan.Scanned;

/**
 * Makes the record of a run's input when its scans end, so that the commit need not. It holds that of the latest run
 * only. Nothing is written, and a failure is left for the commit to meet again.
 */
public final class EarlyRecords {
    private record Early(String runId, List<Scanned> scans, CompletableFuture<Optional<byte[]>> bytes) {}

    private volatile @Nullable Early latest;

    public void begin(String runId, List<Scanned> scans, Supplier<byte[]> make) {
        latest = new Early(
                runId,
                scans,
                Parallel.start("input-record", () -> Optional.of(make.get())).exceptionally(_ -> Optional.empty()));
    }

    /** Blocks while it is being made. Empty unless it was made from just these scans. */
    public Optional<byte[]> recordOf(String runId, List<Scanned> scans) {
        return Optional.ofNullable(latest)
                .filter(early -> early.runId().equals(runId) && early.scans().equals(scans))
                .flatMap(early -> early.bytes().join());
    }
}
