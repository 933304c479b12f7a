package reckon.coordinator.planning;

import java.util.List;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.protocol.WorkerInfo;
import reckon.task.MemorySplit;

/** A worker keeps a note of each file that it has read until the run ends, and needs twice as much again to report them. */
final class TableRoom {
    private static final int HEAP_SHARE = 4;

    /** Beside its path. */
    private static final int BYTES_PER_FILE = 100;

    private TableRoom() {}

    /** Refuses Iceberg scans whose notes would end the workers. */
    static void check(List<Source> sources, List<WorkerInfo> workers) {
        List<Source> tables = Lists.filter(sources, source -> source.spec() instanceof SourceSpec.Table);
        long bytes = tables.stream()
                .flatMap(table -> table.files().stream())
                .filter(file -> file.pieces() > 0)
                .mapToLong(file -> file.path().length() + BYTES_PER_FILE)
                .sum();
        long roomBytes = workers.stream()
                .mapToLong(worker -> MemorySplit.heapBytesOf(worker.memoryBytes()) / HEAP_SHARE)
                .sum();
        if (bytes > roomBytes) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    ("The list of the files to scan in %s takes %d MiB, and the workers have room for %d MiB. Add workers or"
                                    + " memory, filter by partitions, or compact the table, as Spark's rewrite_data_files can.")
                            .formatted(
                                    String.join(
                                            ", ",
                                            Lists.map(
                                                    tables,
                                                    table ->
                                                            table.spec().globs().getFirst())),
                                    Math.ceilDiv(bytes, 1 << 20),
                                    roomBytes >> 20));
        }
    }
}
