package reckon.warehouse;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.RunFate;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;
import reckon.plan.published.RunProfile;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/**
 * A run becomes visible by one object, its manifest, which is written only if its key has none. The store may carry out a
 * request at any later time, so that object is never deleted: a marker takes its place, on which such a write fails.
 */
final class S3Warehouse implements Warehouse {
    /** Their names are used again, since a store may forbid deletion. But it takes the writes to one name in turn, and all workers may start at once. */
    private static final int PROBES = 1024;

    private static final String PROBES_FOLDER = "probes";

    /** A placeholder is the marker of this run id. Readers pass over it as over any marker, but it gives way to a run. */
    private static final String NO_RUN = "";

    private static final Logger LOG = LoggerFactory.getLogger(S3Warehouse.class);

    private final S3Store store;
    private final S3Layout layout;
    private final Sweeps sweeps;
    private final LockedObjects objects;

    S3Warehouse(S3Store store, S3Layout layout) {
        this(store, layout, new Sweeps(System::nanoTime));
    }

    S3Warehouse(S3Store store, S3Layout layout, Sweeps sweeps) {
        this.sweeps = sweeps;
        this.store = store;
        this.layout = layout;
        objects = new LockedObjects(store);
    }

    @Override
    public void checkPlaceOf(String key) {
        if (!objects.isFree(layout.manifest(key))) {
            readAny(layout.manifest(key), false).ifPresent(manifest -> manifest.checkHasKey(key, locationOf(key)));
        }
    }

    @Override
    public Receipt publish(Publication committed) {
        Publication publication = claims().takeFrom(committed, layout.here(committed.files()));
        Receipt receipt = publication.receipt();
        S3Address address = layout.manifest(receipt.key());
        Manifest own = new Manifest(receipt, layout.here(publication.files()));
        // Looking first also guards a store that ignores the condition on the write.
        if (!objects.isFree(address) || !objects.create(address, own.bytes())) {
            placeholderAt(address).ifPresent(version -> {
                if (!isWhole(own)) {
                    throw new ReckonException(
                            ReckonException.Kind.TRANSIENT, "Run '" + receipt.key() + "' has lost staged files");
                }
                store.replace(address, version, own.bytes());
            });
            Manifest found = readAny(address, true)
                    .orElseThrow(() -> new ReckonException(
                            ReckonException.Kind.TRANSIENT, address + " exists, but cannot be read"));
            found.checkIsOf(receipt, address.toString());
            // An earlier leader's write can land after the run has lost those files and has been made again.
            if (!found.files().equals(own.files()) && !isWhole(found) && isWhole(own)) {
                rewrite(own);
                return readAny(address, false).orElse(found).receipt();
            }
            return found.receipt();
        }
        return receipt;
    }

    /** Only over the version that was a manifest of this run, and so never over a marker. */
    private void rewrite(Manifest manifest) {
        S3Address address = layout.manifest(manifest.receipt().key());
        store.head(address)
                .filter(_ -> read(address, false)
                        .filter(found -> found.isOf(manifest.receipt()))
                        .isPresent())
                .ifPresent(found -> store.replace(address, found.version(), manifest.bytes()));
    }

    @Override
    public void holdPlace(Receipt run) {
        Receipt none = new Receipt(
                run.ledgerId(),
                run.logIndex(),
                NO_RUN,
                run.key(),
                "",
                false,
                run.admittedAtMillis(),
                new TreeMap<>(),
                new TreeMap<>(),
                "",
                RunProfile.UNRECORDED,
                Retention.RETIRED);
        S3Address address = layout.manifest(run.key());
        if (objects.isFree(address) && honoursIfMatch()) {
            var _ = store.create(address, Manifest.marker(none).bytes());
        }
    }

    /**
     * Only that condition decides between a manifest and a marker that both replace a placeholder. Without it, a late
     * manifest could show numbers that the marker has given back, so such a store's places stay free.
     */
    private boolean honoursIfMatch() {
        S3Address probe = layout.records().resolve(PROBES_FOLDER).resolve(anyProbe());
        var _ = objects.create(probe, new byte[1]);
        return !store.replace(probe, '"' + "0".repeat(32) + '"', new byte[1]);
    }

    private static String anyProbe() {
        return Integer.toString(ThreadLocalRandom.current().nextInt(PROBES));
    }

    /** Its version. The first look gets past a locked manifest, and the second shows that the version is the placeholder's. */
    private Optional<String> placeholderAt(S3Address address) {
        return readAny(address, false)
                .filter(S3Warehouse::isPlaceholder)
                .flatMap(_ -> store.head(address))
                .filter(_ -> readAny(address, false)
                        .filter(S3Warehouse::isPlaceholder)
                        .isPresent())
                .map(found -> found.version());
    }

    private static boolean isPlaceholder(Manifest found) {
        return found.isMarker() && found.receipt().runId().equals(NO_RUN);
    }

    @Override
    public boolean bar(Receipt receipt) {
        S3Address address = layout.manifest(receipt.key());
        placeholderAt(address)
                .ifPresent(version -> store.replace(
                        address,
                        version,
                        Manifest.marker(receipt.withoutNumbers()).bytes()));
        if (readAny(address, false).isEmpty()) {
            var _ = store.create(
                    address, Manifest.marker(receipt.withoutNumbers()).bytes());
        }
        return readAny(address, false)
                .filter(found -> found.isOf(receipt) || found.bars(receipt))
                .orElseThrow(() -> Manifest.inTheWayOfAMarker(address.toString()))
                .isMarker();
    }

    @Override
    public boolean isBarred(Receipt receipt) {
        return readAny(layout.manifest(receipt.key()), false)
                .filter(found -> found.bars(receipt))
                .isPresent();
    }

    @Override
    public boolean shows(Receipt receipt) {
        return read(layout.manifest(receipt.key()), true)
                .filter(manifest -> manifest.receipt().runId().equals(receipt.runId()) && isWhole(manifest))
                .isPresent();
    }

    private boolean isWhole(Manifest manifest) {
        return missing(manifest.receipt().runId(), manifest.files()).isEmpty();
    }

    @Override
    public List<OutputFile> missing(String runId, List<OutputFile> files) {
        return S3Confirmation.missing(store, layout.data(runId), layout.here(files));
    }

    @Override
    public List<Optional<FileVersion>> versionsOf(Published run) {
        return S3Confirmation.versionsOf(store, layout.data(run.receipt().runId()), run.files());
    }

    /** The manifest goes first, so that no reader follows it to a part of the run. */
    @Override
    public void retire(Receipt receipt) {
        new Tombstones(records()).add(receipt);
        mark(receipt);
        // What is left of a void run is waste like any other, and a store that keeps it must not hold the run up.
        if (receipt.retention() == Retention.VOID) {
            tidy(receipt.runId(), List.of());
        } else {
            deleteAllBut(receipt.runId(), List.of());
        }
    }

    private void mark(Receipt receipt) {
        S3Address address = layout.manifest(receipt.key());
        Contents place = contentsOf(List.of(Names.encode(receipt.key())));
        // With a damaged manifest a void run's place is someone else's, and a published run's is its own.
        if (place.receipts().stream().anyMatch(found -> found.runId().equals(receipt.runId()))
                || (place.isDamaged(receipt.key()) && receipt.retention() != Retention.VOID)) {
            store.put(address, Manifest.marker(receipt).bytes());
        } else if (store.head(address).isEmpty()) {
            var _ = store.create(address, Manifest.marker(receipt).bytes());
        }
    }

    @Override
    public Records records() {
        return new S3Records(store, objects, layout.records());
    }

    @Override
    public ClaimFiles claims() {
        return new ClaimFiles(records(), new S3Claims(store, layout.records()));
    }

    @Override
    public String locationOf(String key) {
        return layout.manifest(key).toString();
    }

    @Override
    public Optional<Published> find(String key) {
        return read(layout.manifest(key), true)
                .map(manifest -> new Published(locationOf(key), manifest.receipt(), layout.here(manifest.files())))
                .map(new LateChecksums(records())::addTo);
    }

    @Override
    public Contents placesBeyond(Collection<String> keys) {
        Set<String> known = Contents.namesOf(keys);
        List<String> names = Lists.filter(store.listFolders(layout.warehouse()), name -> !known.contains(name));
        return Contents.read(names, name -> readAny(manifestIn(name), false).flatMap(S3Warehouse::unlessFreeOrVoid));
    }

    /** A backup can have a retired run's marker and lack its tombstone, so the marker alone tells of a retirement that has begun. */
    private static Optional<Manifest> unlessFreeOrVoid(Manifest found) {
        if (isPlaceholder(found) || found.receipt().retention() == Retention.VOID) {
            return Optional.empty();
        }
        return Optional.of(found.isMarker() ? Manifest.marker(found.receipt().with(Retention.RETIRING)) : found);
    }

    /** A run's tombstone takes the place of its marker. */
    @Override
    public Contents contents() {
        Contents all = Warehouse.super.contents();
        Set<String> ended = all.receipts().stream()
                .filter(S3Warehouse::hasNoFiles)
                .map(Receipt::runId)
                .collect(toSet());
        return new Contents(
                Lists.filter(
                        all.receipts(), run -> run.retention() != Retention.RETIRING || !ended.contains(run.runId())),
                all.damaged(),
                all.series());
    }

    private S3Address manifestIn(String name) {
        return layout.warehouse().resolve(name + "/" + Manifest.FILE_NAME);
    }

    private Contents contentsOf(List<String> names) {
        return Contents.read(names, name -> read(manifestIn(name), false));
    }

    @Override
    public boolean hasTraces() {
        int start = layout.records().folderPrefix().length();
        return store.listFolders(layout.data()).stream().anyMatch(name -> !name.equals(Records.FOLDER))
                || store.children(layout.records())
                        .map(key -> key.substring(start))
                        .anyMatch(name -> Logbook.showsUse(name) && !name.equals(PROBES_FOLDER + "/"));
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
        for (Receipt receipt : contents().receipts()) {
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
                tidyPublished(receipt);
            }
            sweeps.putOff(runId);
        }
        // A manifest beside its tombstone: a backup has brought it back.
        returned.forEach(this::mark);
    }

    /** Only the manifest in a run's own place can name its files. What is retired is left to {@link #collect}. */
    @Override
    public void collectAfter(Map<String, String> keysByRunId, Function<String, RunFate> fateOfRunId) {
        keysByRunId.forEach((runId, key) -> {
            RunFate fate = sweeps.isDue(runId) ? fateOfRunId.apply(runId) : RunFate.OPEN;
            if (fate == RunFate.OPEN) {
                return;
            }
            Contents place = contentsOf(List.of(Names.encode(key)));
            Optional<Receipt> own = place.receipts().stream()
                    .filter(receipt -> receipt.runId().equals(runId))
                    .findFirst();
            own.ifPresent(this::tidyPublished);
            if (own.isEmpty() && fate == RunFate.FAILED && place.damaged().isEmpty()) {
                tidy(runId, List.of());
            }
            sweeps.putOff(runId);
        });
    }

    private void tidyPublished(Receipt receipt) {
        S3Address address = layout.manifest(receipt.key());
        try {
            read(address, true)
                    .filter(manifest -> manifest.receipt().runId().equals(receipt.runId()))
                    .ifPresent(manifest -> {
                        Manifest here = new Manifest(manifest.receipt(), layout.here(manifest.files()));
                        // Direct readers of a warehouse that was copied would follow it to the original.
                        if (!here.equals(manifest) && isWhole(here)) {
                            repoint(here);
                        }
                        tidy(receipt.runId(), here.files());
                    });
        } catch (ReckonException e) {
            if (e.kind() != ReckonException.Kind.DATA) {
                throw e;
            }
            LOG.warn("Run {} is left as it is: {}", receipt.key(), e.getMessage());
        }
    }

    /** Only If-Match keeps this write off the marker of a later retirement. */
    private void repoint(Manifest here) {
        if (honoursIfMatch()) {
            rewrite(here);
        } else {
            LOG.warn(
                    "The manifest of {} still names the warehouse's former place, since this store ignores If-Match",
                    here.receipt().key());
        }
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
        Set<String> names = kept.stream().map(file -> nameOf(file.location())).collect(toSet());
        S3Address folder = layout.data(runId);
        List<S3Store.Listed> listed = store.list(folder.bucket(), folder.folderPrefix());
        List<S3Address> waste = listed.stream()
                .map(S3Store.Listed::address)
                .filter(object -> !names.contains(nameOf(object.key())))
                .toList();
        // If a file that is named is not there, the name may be damaged, and the file among the others.
        if (listed.size() - waste.size() < names.size()) {
            return;
        }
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
        Records probes = records().within(PROBES_FOLDER);
        String name = anyProbe();
        // The answer that it exists shows the permission too, and that the store looks at the condition.
        boolean wasFree = probes.create(name, new byte[1]);
        if (wasFree && probes.create(name, new byte[1])) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    "The store of " + layout.warehouse()
                            + " ignores If-None-Match on writes, so two nights could get the same numbers."
                            + " Keep the warehouse in a store that honours it, such as MinIO, or in a shared folder.");
        }
    }

    private Optional<Manifest> read(S3Address address, boolean withFiles) {
        return readAny(address, withFiles).filter(found -> !found.isMarker());
    }

    private Optional<Manifest> readAny(S3Address address, boolean withFiles) {
        return objects.parse(address, in -> Manifest.read(in, address.toString(), withFiles));
    }
}
