package reckon.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import reckon.iceberg.catalog.NamespaceStatus;
import reckon.net.Release;

/**
 * The cluster as its leader sees it, confirmed by a majority.
 *
 * @param prepared the latest pass over each night that this leader has prepared
 * @param error why runs and series are unknown; they are then empty
 */
public record ClusterStatus(
        List<Coordinator> coordinators,
        List<Worker> workers,
        List<RunStatus> runs,
        List<Refusal> refusals,
        List<Readiness> prepared,
        SortedMap<String, Long> series,
        List<NamespaceStatus> namespaces,
        Warehouse warehouse,
        @Nullable String error) {
    /**
     * @param id null until the ledger has taken the warehouse over
     * @param problem why some run, or every one, cannot be published
     * @param inStep whether it is known to be this ledger's, and neither ahead of it nor behind. Else nothing is published.
     */
    public record Warehouse(
            String address,
            @Nullable String id,
            long epoch,
            @Nullable String problem,
            boolean inStep) {}

    /** One of the latest submissions that were turned away, also under a key that has a run. */
    public record Refusal(String key, String submitted, String error) {}

    public record Coordinator(String id, String address, boolean leader) {}

    /**
     * @param attempts those that it is running or about to run
     * @param waitingFor why it is kept out, or gets no work
     */
    public record Worker(
            String id,
            String machine,
            @Nullable String zone,
            String address,
            int slots,
            long memoryBytes,
            long pid,
            String dir,
            boolean alive,
            int attempts,
            @Nullable String waitingFor) {}

    /**
     * One coordinator as it describes itself, with or without a majority.
     *
     * @param waitingFor what keeps it from being ready
     * @param blocked whether that needs other coordinators to return, or the operator
     */
    public record Self(
            String id,
            String address,
            long pid,
            double cpuSeconds,
            String dir,
            @Nullable String waitingFor,
            boolean blocked,
            @Nullable String otherLeader) {
        @JsonProperty
        public String release() {
            return Release.VERSION;
        }
    }
}
