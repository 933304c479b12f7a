package reckon.warehouse;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import reckon.plan.Publication;
import reckon.plan.Receipt;
import reckon.plan.RunFate;
import reckon.plan.TaskReport.OutputFile;

/**
 * The published runs. Any thread of any process may call; every call blocks on I/O, reports failure by a
 * {@link reckon.plan.ReckonException}, and can be repeated.
 */
public interface Warehouse {
    /**
     * A visible run.
     *
     * @param location its folder, or its manifest on an object store
     * @param files at the places where readers find them
     */
    record Published(String location, Receipt receipt, List<OutputFile> files) {}

    /** @param address a folder or an {@code s3://} address */
    static Warehouse open(String address) {
        return new FolderWarehouse(Path.of(address));
    }

    /** Refuses a key under which nothing could be published. To be called before admission. */
    static void checkKey(String key) {
        Names.checked("run key", key);
    }

    /** Makes a committed run visible, whole and durably, unless it already is. */
    void publish(Publication publication);

    /** Where a key's run is or will be. It does no I/O. */
    String locationOf(String key);

    Optional<Published> find(String key);

    /** Of every visible run. */
    List<Receipt> receipts();

    /** Deletes the staged files that no run will ever publish, and never those of an open run. */
    void collect(Function<String, RunFate> fateOfRunId);

    /** Fails unless files can be staged and published from this machine. */
    void checkWritable();
}
