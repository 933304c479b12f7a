package reckon.warehouse;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import reckon.plan.Publication;
import reckon.plan.Receipt;
import reckon.plan.ReckonException;
import reckon.plan.RunFate;
import reckon.plan.TaskReport.OutputFile;

/**
 * Each publisher links the named files into a draft of its own, and renames that into place. A rename onto a folder
 * that has contents fails, so of several publishers exactly one wins, and the others find the same run there.
 */
final class FolderWarehouse implements Warehouse {
    private final FolderLayout layout;
    private final Disk disk;

    FolderWarehouse(Path folder) {
        this(folder, Disk.PLAIN);
    }

    FolderWarehouse(Path folder, Disk disk) {
        this.layout = new FolderLayout(folder);
        this.disk = disk;
    }

    @Override
    public void checkPlaceOf(String key) {
        Path place = layout.run(key);
        try {
            if (Files.isRegularFile(place)
                    || (!disk.list(place).isEmpty() && read(place, false).isEmpty())) {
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
    public void publish(Publication publication) {
        Receipt receipt = publication.receipt();
        Path target = layout.run(receipt.key());
        try {
            if (read(target, false).isEmpty()) {
                draftAndRename(publication, target);
            }
            read(target, false)
                    .orElseThrow(() -> new NoSuchFileException(target.toString()))
                    .checkIsOf(receipt, target.toString());
            // Also when another publisher renamed it: that one may have died before it synced.
            disk.sync(layout.warehouse());
            disk.sync(Objects.requireNonNull(layout.staging().getParent()));
        } catch (IOException e) {
            throw ReckonException.of("publish " + target, e);
        }
    }

    private void draftAndRename(Publication publication, Path target) throws IOException {
        Path staged = layout.staging(publication.receipt().runId());
        Path draft = staged.resolve("draft-" + Names.unique());
        try {
            disk.createFolders(layout.warehouse());
            disk.createFolders(draft);
            fill(draft, staged, publication);
            disk.rename(draft, target);
        } catch (IOException e) {
            boolean overtaken = read(target, false).isPresent();
            disk.deleteTree(draft);
            if (!overtaken) {
                throw e;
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
            // By name alone, so that a warehouse can be moved with its staging between commit and publication.
            Path source = staged.resolve(Path.of(file.location()).getFileName());
            if (Files.size(source) != file.bytes()) {
                throw new IOException(source + " no longer has " + file.bytes() + " bytes");
            }
            disk.link(draft.resolve(name), source);
            linked.add(new OutputFile(file.table(), name, file.rows(), file.bytes()));
        }
        Path manifest = draft.resolve(Manifest.FILE_NAME);
        disk.write(manifest, new Manifest(publication.receipt(), linked).bytes());
        disk.sync(manifest);
        for (String table : tables) {
            disk.sync(draft.resolve(table));
        }
        disk.sync(draft);
    }

    @Override
    public String locationOf(String key) {
        return layout.run(key).toString();
    }

    @Override
    public Optional<Published> find(String key) {
        Path folder = layout.run(key);
        try {
            return read(folder, true)
                    .map(manifest -> new Published(
                            folder.toString(),
                            manifest.receipt(),
                            manifest.files().stream()
                                    .map(file -> new OutputFile(
                                            file.table(),
                                            folder.resolve(file.location()).toString(),
                                            file.rows(),
                                            file.bytes()))
                                    .toList()));
        } catch (IOException e) {
            throw ReckonException.of("read " + folder, e);
        }
    }

    @Override
    public List<Receipt> receipts() {
        try {
            List<Receipt> receipts = new ArrayList<>();
            for (Path child : disk.list(layout.warehouse())) {
                // A folder that cannot be examined must fail the listing, or its run's numbers could be drawn again.
                if (!Files.isRegularFile(child)) {
                    read(child, false).ifPresent(manifest -> receipts.add(manifest.receipt()));
                }
            }
            return receipts;
        } catch (IOException e) {
            throw ReckonException.of("list " + layout.warehouse(), e);
        }
    }

    @Override
    public void collect(Function<String, RunFate> fateOfRunId) {
        try {
            for (Path staged : disk.list(layout.staging())) {
                if (fateOfRunId.apply(String.valueOf(staged.getFileName())) != RunFate.OPEN) {
                    disk.deleteTree(staged);
                }
            }
        } catch (IOException e) {
            throw ReckonException.of("collect the staged files of " + layout.warehouse(), e);
        }
    }

    @Override
    public void checkWritable() {
        try {
            disk.createFolders(layout.warehouse());
            Path staging = layout.staging();
            disk.createFolders(staging);
            if (!Files.getAttribute(staging, "unix:dev").equals(Files.getAttribute(layout.warehouse(), "unix:dev"))) {
                throw new IOException(staging + " is on another file system. Use a folder below the mount point.");
            }
            if (!Files.isWritable(layout.warehouse())) {
                throw new IOException("permission denied");
            }
            Path probe = staging.resolve("probe-" + Names.unique());
            disk.createFolder(probe);
            try {
                disk.write(probe.resolve("file"), new byte[1]);
                disk.link(probe.resolve("link"), probe.resolve("file"));
            } finally {
                disk.deleteTree(probe);
            }
        } catch (IOException e) {
            throw ReckonException.of("write to the warehouse " + layout.warehouse(), e);
        }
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
