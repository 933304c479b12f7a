package reckon.warehouse;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Gatherers;
import reckon.plan.Publication;
import reckon.plan.Receipt;
import reckon.plan.ReckonException;
import reckon.plan.RunFate;
import reckon.plan.TaskReport.OutputFile;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/** A run becomes visible by one object, its manifest, which is written only if its key has none. */
final class S3Warehouse implements Warehouse {
    private static final int PARALLEL_REQUESTS = 16;

    private final S3Store store;
    private final S3Layout layout;
    /** A published run's files stay for good, so each is looked through only once in the life of a process. */
    private final Set<String> tidiedRunIds = ConcurrentHashMap.newKeySet();

    S3Warehouse(S3Store store, S3Layout layout) {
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
        return store.listFolders(layout.warehouse()).stream()
                .map(run -> layout.warehouse().resolve(run + "/" + Manifest.FILE_NAME))
                .gather(Gatherers.mapConcurrent(PARALLEL_REQUESTS, address -> read(address, false)))
                .flatMap(Optional::stream)
                .map(Manifest::receipt)
                .toList();
    }

    /** These files are the published data itself, so the ledger and the manifests must both call a file waste. */
    @Override
    public void collect(Function<String, RunFate> fateOfRunId) {
        List<String> ended = store.listFolders(layout.data()).stream()
                .filter(runId -> !tidiedRunIds.contains(runId) && fateOfRunId.apply(runId) != RunFate.OPEN)
                .toList();
        if (ended.isEmpty()) {
            return;
        }
        Map<String, String> keysByRunId =
                receipts().stream().collect(toMap(Receipt::runId, Receipt::key, (one, _) -> one));
        for (String runId : ended) {
            String key = keysByRunId.get(runId);
            if (key != null) {
                find(key).ifPresent(run -> deleteAllBut(runId, run.files()));
                tidiedRunIds.add(runId);
            } else if (fateOfRunId.apply(runId) == RunFate.FAILED) {
                deleteAllBut(runId, List.of());
            } else {
                tidiedRunIds.add(runId);
            }
        }
    }

    private void deleteAllBut(String runId, List<OutputFile> kept) {
        // By name alone, so that a warehouse that was copied to another bucket keeps its files.
        Set<String> names = kept.stream().map(file -> nameOf(file.location())).collect(toSet());
        S3Address folder = layout.data(runId);
        var _ = store.list(folder.bucket(), folder.folderPrefix()).stream()
                .map(S3Store.Listed::address)
                .filter(object -> !names.contains(nameOf(object.key())))
                .gather(Gatherers.mapConcurrent(PARALLEL_REQUESTS, object -> {
                    store.delete(object);
                    return object;
                }))
                .toList();
    }

    private static String nameOf(String location) {
        return location.substring(location.lastIndexOf('/') + 1);
    }

    @Override
    public void checkWritable() {
        S3Address probe = layout.data().resolve("probe-" + Names.unique());
        store.create(probe, new byte[1]);
        store.delete(probe);
    }

    private Optional<Manifest> read(S3Address address, boolean withFiles) {
        return store.parse(address, in -> Manifest.read(in, address.toString(), withFiles));
    }
}
