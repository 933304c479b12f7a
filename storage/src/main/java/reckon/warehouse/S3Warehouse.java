package reckon.warehouse;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.plan.Publication;
import reckon.plan.Receipt;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.RunFate;
import reckon.plan.TaskReport.OutputFile;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/** A run becomes visible by one object, its manifest, which is written only if its key has none. */
final class S3Warehouse implements Warehouse {
    private static final Logger LOG = LoggerFactory.getLogger(S3Warehouse.class);

    private final S3Store store;
    private final S3Layout layout;
    private final Sweeps sweeps;

    S3Warehouse(S3Store store, S3Layout layout) {
        this(store, layout, new Sweeps(System::nanoTime));
    }

    S3Warehouse(S3Store store, S3Layout layout, Sweeps sweeps) {
        this.sweeps = sweeps;
        this.store = store;
        this.layout = layout;
    }

    @Override
    public void checkPlaceOf(String key) {
        read(layout.manifest(key), false).ifPresent(manifest -> manifest.checkHasKey(key, locationOf(key)));
    }

    @Override
    public void publish(Publication publication) {
        Receipt receipt = publication.receipt();
        S3Address address = layout.manifest(receipt.key());
        // Looking first also guards a store that ignores the condition on the write.
        if (read(address, false).isPresent()
                || !store.create(address, new Manifest(receipt, publication.files()).bytes())) {
            read(address, false)
                    .orElseThrow(() -> new ReckonException(
                            ReckonException.Kind.TRANSIENT, address + " exists, but cannot be read"))
                    .checkIsOf(receipt, address.toString());
        }
    }

    @Override
    public List<OutputFile> missing(String runId, List<OutputFile> files) {
        return S3Confirmation.missing(store, layout.data(runId), files);
    }

    /** The manifest goes first, so that no reader follows it to a part of the run. */
    @Override
    public void retire(Receipt receipt) {
        new Tombstones(records()).add(receipt);
        deleteManifest(receipt);
        // What is left of a void run is waste like any other, and a store that keeps it must not hold the run up.
        if (receipt.retention() == Retention.VOID) {
            tidy(receipt.runId(), List.of());
        } else {
            deleteAllBut(receipt.runId(), List.of());
        }
    }

    private void deleteManifest(Receipt receipt) {
        S3Address address = layout.manifest(receipt.key());
        if (read(address, false)
                .filter(manifest -> manifest.receipt().runId().equals(receipt.runId()))
                .isPresent()) {
            store.delete(address);
        }
    }

    @Override
    public Records records() {
        return new S3Records(store, layout.records());
    }

    @Override
    public String locationOf(String key) {
        return layout.manifest(key).toString();
    }

    @Override
    public Optional<Published> find(String key) {
        return read(layout.manifest(key), true)
                .map(manifest -> new Published(locationOf(key), manifest.receipt(), manifest.files()));
    }

    @Override
    public List<Receipt> receipts() {
        Stream<Receipt> visible = Requests.forEach(
                        store.listFolders(layout.warehouse()),
                        run -> read(layout.warehouse().resolve(run + "/" + Manifest.FILE_NAME), false))
                .stream()
                .flatMap(Optional::stream)
                .map(Manifest::receipt);
        // After the runs, since a tombstone is written before its run goes.
        return Stream.concat(visible, new Tombstones(records()).receipts().stream())
                .toList();
    }

    /** These files are the published data itself, so the ledger and the manifests must both call a file waste. */
    @Override
    public void collect(Function<String, RunFate> fateOfRunId) {
        List<String> ended = store.listFolders(layout.data()).stream()
                .filter(runId -> !runId.equals(Records.FOLDER))
                .filter(runId -> sweeps.isDue(runId) && fateOfRunId.apply(runId) != RunFate.OPEN)
                .toList();
        if (ended.isEmpty()) {
            return;
        }
        Map<String, Receipt> byRunId = new HashMap<>();
        List<Receipt> returned = new ArrayList<>();
        for (Receipt receipt : receipts()) {
            if (byRunId.put(receipt.runId(), receipt) != null && hasNoFiles(receipt)) {
                returned.add(receipt);
            }
        }
        for (String runId : ended) {
            Receipt receipt = byRunId.get(runId);
            if (receipt == null ? fateOfRunId.apply(runId) == RunFate.FAILED : hasNoFiles(receipt)) {
                tidy(runId, List.of());
                continue;
            }
            if (receipt != null) {
                find(receipt.key())
                        .filter(run -> run.receipt().runId().equals(runId))
                        .ifPresent(run -> tidy(runId, run.files()));
            }
            sweeps.putOff(runId);
        }
        // A manifest beside its tombstone: a request that lost its race was carried out after the run had gone.
        returned.forEach(this::deleteManifest);
    }

    private static boolean hasNoFiles(Receipt receipt) {
        return receipt.retention() == Retention.RETIRED || receipt.retention() == Retention.VOID;
    }

    /** Nobody reads waste, so a store that forbids deletion only keeps more than it needs. */
    private void tidy(String runId, List<OutputFile> kept) {
        try {
            deleteAllBut(runId, kept);
        } catch (ReckonException e) {
            if (e.kind() != ReckonException.Kind.DATA) {
                throw e;
            }
            LOG.warn("Unused files stay in {}: {}", layout.data(runId), e.getMessage());
            sweeps.putOff(runId);
        }
    }

    private void deleteAllBut(String runId, List<OutputFile> kept) {
        // By name alone, so that a warehouse that was copied to another bucket keeps its files.
        Set<String> names = kept.stream().map(file -> nameOf(file.location())).collect(toSet());
        S3Address folder = layout.data(runId);
        List<S3Address> waste = store.list(folder.bucket(), folder.folderPrefix()).stream()
                .map(S3Store.Listed::address)
                .filter(object -> !names.contains(nameOf(object.key())))
                .toList();
        var _ = Requests.forEach(waste, object -> {
            store.delete(object);
            return object;
        });
    }

    private static String nameOf(String location) {
        return location.substring(location.lastIndexOf('/') + 1);
    }

    @Override
    public void checkWritable() {
        // One name for all, since the store may forbid deletion. The answer that it exists shows the permission too.
        var _ = records().create("probe", new byte[1]);
    }

    private Optional<Manifest> read(S3Address address, boolean withFiles) {
        return store.parse(address, in -> Manifest.read(in, address.toString(), withFiles));
    }
}
