package reckon.warehouse;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Gatherers;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Retention;
import reckon.plan.RunFate;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.published.Publication;
import reckon.plan.published.Receipt;

/**
 * Each publisher links the named files into a draft of its own, and renames that into place. A rename onto a folder
 * that has contents fails, so of several publishers exactly one wins, and the others find the same run there.
 * A rename onto a file fails too, so a void run's marker is a file.
 */
final class FolderWarehouse implements Warehouse {
    private static final int FILES_A_THREAD = 64;

    private final FolderLayout layout;
    private final Disk disk;
    private final Drafts drafts;

    FolderWarehouse(Path folder) {
        this(folder, Disk.PLAIN);
    }

    FolderWarehouse(Path folder, Disk disk) {
        this.layout = new FolderLayout(folder);
        this.disk = disk;
        this.drafts = new Drafts(layout, disk);
    }

    @Override
    public void checkPlaceOf(String key) {
        Path place = layout.run(key);
        try {
            markerAt(place).ifPresent(marker -> marker.checkHasKey(key, place.toString()));
            // A rename replaces an empty folder, but no link.
            if (Files.isRegularFile(place)
                    || ((Files.isSymbolicLink(place) || !disk.list(place).isEmpty())
                            && read(place, false).isEmpty())) {
                throw new ReckonException(
                        ReckonException.Kind.USAGE,
                        place + " exists, and is not a published run. Move it away, or use another key.");
            }
            read(place, false).ifPresent(manifest -> manifest.checkHasKey(key, place.toString()));
        } catch (IOException e) {
            throw ReckonException.of("read " + place, e);
        }
    }

    @Override
    public Receipt publish(Publication committed) {
        Receipt receipt = committed.receipt();
        Path target = layout.run(receipt.key());
        try {
            Path staged = layout.staging(receipt.runId());
            Publication publication = claims().takeFrom(
                            committed,
                            Lists.map(
                                    committed.files(),
                                    file -> file.at(sourceOf(staged, file).toString())));
            Optional<Manifest> found = read(target, false);
            if (found.isEmpty()
                    || (isPartial(target, receipt)
                            && missing(receipt.runId(), publication.files()).isEmpty())) {
                draftAndRename(publication, target);
            }
            Manifest shown = read(target, false).orElseThrow(() -> new NoSuchFileException(target.toString()));
            shown.checkIsOf(receipt, target.toString());
            // Also when another publisher renamed it: that one may have died before it synced.
            disk.sync(layout.warehouse());
            disk.sync(Objects.requireNonNull(layout.staging().getParent()));
            return shown.receipt();
        } catch (IOException e) {
            throw ReckonException.of("publish " + target, e);
        }
    }

    private void draftAndRename(Publication publication, Path target) throws IOException {
        Path staged = layout.staging(publication.receipt().runId());
        Path ofRun = layout.drafts(publication.receipt().runId());
        Path draft = ofRun.resolve("draft-" + Names.unique());
        try {
            disk.createFolders(layout.warehouse());
            disk.createFolders(draft);
            fill(draft, staged, publication);
            requireWhole(draft, publication);
            if (isPartial(target, publication.receipt())) {
                disk.rename(target, ofRun.resolve("partial-" + Names.unique()));
            }
            disk.rename(draft, target);
        } catch (IOException e) {
            boolean overtaken = read(target, false).isPresent() && !isPartial(target, publication.receipt());
            disk.deleteTree(draft);
            if (!overtaken) {
                throw e;
            }
            return;
        }
        try {
            requireWhole(target, publication);
        } catch (NoSuchFileException e) {
            // Someone has deleted from the draft itself. The run stays committed, and is linked or made again.
            // After a long pause, though, the key may have gone to another run.
            if (holds(target, publication.receipt(), true)) {
                disk.createFolders(ofRun);
                disk.rename(target, draft);
                throw e;
            }
        }
    }

    @Override
    public boolean bar(Receipt receipt) {
        Path place = layout.run(receipt.key());
        try {
            var _ = records()
                    .createAt(place, Manifest.marker(receipt.withoutNumbers()).bytes());
            boolean isBarred = isBarred(receipt);
            if (!isBarred && !holds(place, receipt, false)) {
                throw Manifest.inTheWayOfAMarker(place.toString());
            }
            return isBarred;
        } catch (IOException e) {
            throw ReckonException.of("read " + place, e);
        }
    }

    @Override
    public boolean isBarred(Receipt receipt) {
        return markerAt(layout.run(receipt.key()))
                .filter(marker -> marker.bars(receipt))
                .isPresent();
    }

    private static Optional<Manifest> markerAt(Path place) {
        if (!Files.isRegularFile(place)) {
            return Optional.empty();
        }
        try (InputStream in = Files.newInputStream(place)) {
            return Optional.of(Manifest.read(in, place.toString(), false)).filter(Manifest::isMarker);
        } catch (ReckonException noMarker) {
            return Optional.empty();
        } catch (IOException e) {
            throw ReckonException.of("read " + place, e);
        }
    }

    /** A publisher that died before it could take a draft back leaves such a run. */
    private boolean isPartial(Path place, Receipt receipt) throws IOException {
        return holds(place, receipt, false) && !shows(receipt);
    }

    @Override
    public boolean shows(Receipt receipt) {
        Path place = layout.run(receipt.key());
        try {
            Optional<Manifest> manifest = holds(place, receipt, false) ? read(place, true) : Optional.empty();
            for (OutputFile file : manifest.map(Manifest::files).orElse(List.of())) {
                if (!hasSize(place.resolve(file.location()), file.bytes())) {
                    return false;
                }
            }
            return manifest.isPresent();
        } catch (IOException e) {
            throw ReckonException.of("read " + place, e);
        }
    }

    /** @param withoutManifest the answer for a folder that has none, or a damaged one */
    private static boolean holds(Path place, Receipt receipt, boolean withoutManifest) throws IOException {
        try {
            return Files.isDirectory(place)
                    && read(place, false)
                            .map(manifest -> manifest.receipt().runId().equals(receipt.runId()))
                            .orElse(withoutManifest);
        } catch (ReckonException damaged) {
            return withoutManifest;
        }
    }

    /** By one listing for each table. */
    private void requireWhole(Path run, Publication publication) throws IOException {
        Set<Path> found = new HashSet<>();
        for (Path child : disk.list(run)) {
            found.add(child);
            if (Files.isDirectory(child)) {
                found.addAll(disk.list(child));
            }
        }
        for (String name : Lists.join(Names.ofParts(publication.files()), List.of(Manifest.FILE_NAME))) {
            if (!found.contains(run.resolve(name))) {
                throw new NoSuchFileException(run.resolve(name).toString());
            }
        }
    }

    private void fill(Path draft, Path staged, Publication publication) throws IOException {
        SortedSet<String> tables = new TreeSet<>();
        List<String> names = Names.ofParts(publication.files());
        List<OutputFile> linked = new ArrayList<>();
        for (OutputFile file : publication.files()) {
            String table = Names.ofTable(file.table());
            if (tables.add(table)) {
                disk.createFolder(draft.resolve(table));
            }
            String name = names.get(linked.size());
            Path source = sourceOf(staged, file);
            if (Files.size(source) != file.bytes()) {
                throw new IOException(source + " no longer has " + file.bytes() + " bytes");
            }
            disk.link(draft.resolve(name), source);
            linked.add(file.at(name));
        }
        Path manifest = draft.resolve(Manifest.FILE_NAME);
        disk.write(manifest, new Manifest(publication.receipt(), linked).bytes());
        disk.sync(manifest);
        for (String table : tables) {
            disk.sync(draft.resolve(table));
        }
        disk.sync(draft);
    }

    /** By name alone, so that a warehouse can be moved with its staging between commit and publication. */
    private static Path sourceOf(Path staged, OutputFile file) {
        return staged.resolve(Path.of(file.location()).getFileName());
    }

    @Override
    public List<OutputFile> missing(String runId, List<OutputFile> files) {
        List<List<OutputFile>> batches =
                files.stream().gather(Gatherers.windowFixed(FILES_A_THREAD)).toList();
        return Requests.forEach(batches, batch -> missingOf(runId, batch)).stream()
                .flatMap(List::stream)
                .toList();
    }

    private List<OutputFile> missingOf(String runId, List<OutputFile> files) {
        try {
            Path staged = layout.staging(runId);
            List<OutputFile> missing = new ArrayList<>();
            for (OutputFile file : files) {
                if (!hasSize(sourceOf(staged, file), file.bytes())) {
                    missing.add(file);
                }
            }
            return missing;
        } catch (IOException e) {
            throw ReckonException.of("examine the staged files of " + layout.warehouse(), e);
        }
    }

    @Override
    public List<Optional<FileVersion>> versionsOf(Published run) {
        List<List<OutputFile>> batches = run.files().stream()
                .gather(Gatherers.windowFixed(FILES_A_THREAD))
                .toList();
        return Requests.forEach(batches, batch -> Lists.map(batch, FolderWarehouse::versionOf)).stream()
                .flatMap(List::stream)
                .toList();
    }

    private static Optional<FileVersion> versionOf(OutputFile file) {
        try {
            BasicFileAttributes found = Files.readAttributes(Path.of(file.location()), BasicFileAttributes.class);
            return Optional.of(new FileVersion(
                    found.size(), Long.toString(found.lastModifiedTime().toMillis())));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw ReckonException.of("examine " + file.location(), e);
        }
    }

    private static boolean hasSize(Path file, long bytes) throws IOException {
        try {
            return Files.size(file) == bytes;
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    @Override
    public void retire(Receipt receipt) {
        Tombstones tombstones = new Tombstones(records());
        try {
            tombstones.add(receipt);
        } catch (ReckonException e) {
            if (e.kind() != ReckonException.Kind.DISK_FULL) {
                throw e;
            }
            // Only the run's own files can make room. Meanwhile the ledger and the logbook have its record.
            delete(receipt);
            tombstones.add(receipt);
        }
        delete(receipt);
    }

    @Override
    public boolean hasRemainsOf(Receipt retired) {
        Path place = layout.run(retired.key());
        try {
            return holds(place, retired, true);
        } catch (IOException e) {
            throw ReckonException.of("read " + place, e);
        }
    }

    /** The run's folder leaves by one rename, so that readers lose all of its tables at once. That needs no room. */
    private void delete(Receipt receipt) {
        Path place = layout.run(receipt.key());
        try {
            Path staged = layout.staging(receipt.runId());
            disk.deleteTree(staged);
            disk.deleteTree(layout.drafts(receipt.runId()));
            // Without its manifest a void run's place is someone else's, and a published run's is its own.
            if (holds(place, receipt, receipt.retention() != Retention.VOID)) {
                disk.createFolders(layout.staging());
                disk.rename(place, staged);
                disk.sync(layout.warehouse());
                disk.deleteTree(staged);
            }
        } catch (IOException e) {
            throw ReckonException.of("delete " + place, e);
        }
    }

    @Override
    public FolderRecords records() {
        return new FolderRecords(layout, layout.records(), disk, drafts);
    }

    @Override
    public ClaimFiles claims() {
        return new ClaimFiles(records(), new FolderClaims(layout, disk));
    }

    @Override
    public String locationOf(String key) {
        return layout.run(key).toString();
    }

    @Override
    public Optional<Published> find(String key) {
        Path folder = layout.run(key);
        if (Files.isRegularFile(folder)) {
            return Optional.empty();
        }
        try {
            return read(folder, true)
                    .map(manifest -> new Published(
                            folder.toString(),
                            manifest.receipt(),
                            manifest.files().stream()
                                    .map(file -> file.at(
                                            folder.resolve(file.location()).toString()))
                                    .toList()))
                    .map(new LateChecksums(records())::addTo);
        } catch (IOException e) {
            throw ReckonException.of("read " + folder, e);
        }
    }

    @Override
    public Contents placesBeyond(Collection<String> keys) {
        Set<String> known = Contents.namesOf(keys);
        try {
            List<String> names = disk.list(layout.warehouse()).stream()
                    .map(child -> String.valueOf(child.getFileName()))
                    .filter(name -> !known.contains(name) && !name.equals(Records.FOLDER))
                    .toList();
            return Contents.read(names, name -> manifestIn(layout.warehouse().resolve(name)));
        } catch (IOException e) {
            throw ReckonException.of("list " + layout.warehouse(), e);
        }
    }

    /** A folder that cannot be examined counts as damaged, or its run's numbers could be drawn again. */
    private static Optional<Manifest> manifestIn(Path place) {
        try {
            return Files.isRegularFile(place) ? Optional.empty() : read(place, false);
        } catch (IOException e) {
            throw new ReckonException(ReckonException.Kind.DATA, "Cannot read " + place + ": " + e, e);
        }
    }

    @Override
    public boolean hasTraces() {
        if (records().names("").stream().anyMatch(name -> Logbook.showsUse(name) && !name.startsWith(Drafts.PREFIX))) {
            return true;
        }
        try {
            for (Path run : foldersIn(layout.warehouse())) {
                for (Path table : foldersIn(run)) {
                    if (disk.list(table).stream().anyMatch(file -> Names.isPart(String.valueOf(file.getFileName())))) {
                        return true;
                    }
                }
            }
            return false;
        } catch (IOException e) {
            throw ReckonException.of("list " + layout.warehouse(), e);
        }
    }

    private List<Path> foldersIn(Path folder) throws IOException {
        return Lists.filter(disk.list(folder), child -> Files.isDirectory(child) && Files.isReadable(child));
    }

    @Override
    public void collect(Function<String, RunFate> fateOfRunId) {
        try {
            List<Path> listing = disk.list(layout.staging());
            for (Path staged : Lists.join(listing, disk.list(layout.drafts()))) {
                if (fateOfRunId.apply(String.valueOf(staged.getFileName())) != RunFate.OPEN) {
                    disk.deleteTree(staged);
                }
            }
            drafts.sweep(listing);
        } catch (IOException e) {
            throw ReckonException.of("collect the staged files of " + layout.warehouse(), e);
        }
    }

    @Override
    public void checkWritable() {
        try {
            var _ = drafts.with(new byte[1], probe -> checkLink(layout.records().resolve(probe.getFileName()), probe));
            disk.createFolders(layout.drafts());
        } catch (IOException e) {
            throw ReckonException.of("write to the warehouse " + layout.warehouse(), e);
        }
    }

    /** Device numbers would not tell: two mounts of one file system share theirs, and no link or rename crosses. */
    private boolean checkLink(Path link, Path probe) throws IOException {
        try {
            disk.link(link, probe);
        } catch (NoSuchFileException e) {
            throw e;
        } catch (FileSystemException e) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    ("Cannot link a file from %s into %s (%s). Both must be on one mount that has hard links, so use a"
                                    + " folder below the mount point as the warehouse.")
                            .formatted(
                                    layout.staging(),
                                    layout.warehouse(),
                                    Objects.toString(e.getReason(), e.toString())),
                    e);
        }
        return disk.deleteTree(link);
    }

    private static Optional<Manifest> read(Path run, boolean withFiles) throws IOException {
        Path file = run.resolve(Manifest.FILE_NAME);
        try (InputStream in = Files.newInputStream(file)) {
            return Optional.of(Manifest.read(in, file.toString(), withFiles));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        }
    }
}
