package reckon.warehouse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import reckon.plan.Comparisons;
import reckon.plan.ReckonException;
import reckon.plan.RunFate;
import reckon.plan.SourceSpec;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.Trials;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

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
    record Published(String location, Receipt receipt, List<OutputFile> files) {
        /** For each file, the path that it has in a folder: {@code run/table/part-00000.parquet}. */
        public List<String> paths() {
            String run = Names.encode(receipt.key()) + "/";
            return Names.ofParts(files).stream().map(run::concat).toList();
        }
    }

    /** @param address a folder or an {@code s3://} address */
    static Warehouse open(String address) {
        return S3Address.matches(address) ? open(address, S3Store.shared()) : new FolderWarehouse(Path.of(address));
    }

    /** @param address an {@code s3://} address */
    static Warehouse open(String address, S3Store store) {
        return new S3Warehouse(store, S3Layout.of(address));
    }

    /** What the paths of a source of earlier runs are relative to. */
    static String rootOf(SourceSpec spec, String address) {
        return Comparisons.tableOf(spec)
                        .filter(table -> Trials.isTrial(table.runId()))
                        .isPresent()
                ? stagingOf(address)
                : address;
    }

    /** The folder or prefix that has the files of runs that are not published. */
    static String stagingOf(String address) {
        return privatePlacesOf(address).getFirst();
    }

    /** The folder or prefix of stored work. It lies beside the warehouse, and may be deleted at any time. */
    static String shelfOf(String address) {
        return privatePlacesOf(address).getLast();
    }

    /** The staging, any other place of such files, and the shelf. */
    static List<String> privatePlacesOf(String address) {
        if (S3Address.matches(address)) {
            S3Layout layout = S3Layout.of(address);
            return List.of(layout.data().toString(), layout.shelf().toString());
        }
        try {
            FolderLayout layout = new FolderLayout(Path.of(address));
            return List.of(
                    layout.staging().toString(),
                    layout.drafts().toString(),
                    layout.shelf().toString());
        } catch (IOException e) {
            throw ReckonException.of("find the warehouse " + address, e);
        }
    }

    /** Refuses a key under which nothing could be published. To be called before admission. */
    static void checkKey(String key) {
        Names.checkKey(key);
    }

    /** Refuses a key whose place holds anything but its own run, for a new run could commit but never be seen. */
    void checkPlaceOf(String key);

    /** Those of a run's staged files that are not there with their size. */
    List<OutputFile> missing(String runId, List<OutputFile> files);

    /** For each of the run's files, what is in its place now. It opens none. */
    List<Optional<FileVersion>> versionsOf(Published run);

    /** Whether the run is visible, with every file that its manifest names. */
    boolean shows(Receipt receipt);

    /**
     * Makes a committed run visible, whole and durably, unless it already is. The {@link Logbook} must have it first. Returns
     * the receipt that is visible, which for a run that was made again can be that of another execution.
     */
    Receipt publish(Publication publication);

    /**
     * Puts a marker into a committed run's place, so that no write or rename that comes late can make it visible. Returns
     * false if the run's manifest came first, and fails if something else is there.
     */
    boolean bar(Receipt receipt);

    /** Keeps a write that comes late from showing the lost files of a run that is about to be made again. A rename brings its files along. */
    default void holdPlace(Receipt receipt) {}

    /** Whether the run's place holds its marker, or that of another void run of its key. */
    boolean isBarred(Receipt receipt);

    /** Records a run as retired or void, as its receipt says, and then deletes whatever is left of its files. */
    void retire(Receipt receipt);

    /** Whether files of a retired run are back where {@link #collect} does not look. */
    default boolean hasRemainsOf(Receipt retired) {
        return false;
    }

    Records records();

    ClaimFiles claims();

    /** Where a key's run is or will be. It does no I/O. */
    String locationOf(String key);

    Optional<Published> find(String key);

    /** The visible runs, but for those in the places of these keys. With all keys known it takes one listing. */
    Contents placesBeyond(Collection<String> keys);

    /** Likewise the retired runs. */
    default Contents retiredBeyond(Collection<String> keys) {
        return new Tombstones(records()).retiredBeyond(keys);
    }

    /** Every run that is visible, retired or void. */
    default Contents contents() {
        // In this order, since a tombstone is written before its run goes.
        return placesBeyond(List.of()).plus(new Tombstones(records()).contents());
    }

    /** Those of the {@link #contents}, for a reader without a ledger. It fails if a manifest cannot be read. */
    default List<Receipt> receipts() {
        Contents contents = contents();
        contents.damageBeyond(List.of()).ifPresent(cause -> {
            throw new ReckonException(ReckonException.Kind.DATA, cause);
        });
        return contents.receipts();
    }

    /** Whether it has a file of any run, or a record beyond those of a founding. A restore may bring these first. */
    boolean hasTraces();

    /** Deletes the staged files that no run will ever publish, and never those of an open run. */
    void collect(Function<String, RunFate> fateOfRunId);

    /**
     * As {@link #collect}, at a cost that does not grow with the warehouse, and perhaps only for these runs.
     *
     * @param keysByRunId of the latest runs
     */
    default void collectAfter(Map<String, String> keysByRunId, Function<String, RunFate> fateOfRunId) {
        collect(fateOfRunId);
    }

    /** Fails unless files can be staged and published from this machine, and a write that must not replace a file never does. */
    void checkWritable();
}
