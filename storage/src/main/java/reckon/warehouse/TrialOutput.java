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
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport.OutputFile;
import reckon.plan.Trials;
import reckon.plan.index.Claims;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/**
 * The tables of one trial. They stay in its staging, where no reader of the warehouse finds them, and go when that is
 * collected. Any thread may call; calls block on I/O.
 */
public sealed interface TrialOutput {
    String MANIFEST = "_" + Trials.LABEL + ".json";

    /** The records that the warehouse would keep of a real run. */
    String ACCOUNT = "account.bin";

    String INPUT = "input.bin";

    /** @param location its folder, or its manifest on an object store */
    record Found(String location, List<OutputFile> files) {}

    /** @param files in a folder, relative to the trial's; on an object store, whole addresses */
    record Listing(String notice, List<OutputFile> files) {}

    static TrialOutput of(String warehouse, String runId) {
        return S3Address.matches(warehouse)
                ? new InBucket(S3Store.shared(), S3Layout.of(warehouse), runId)
                : new InFolder(new FolderLayout(Path.of(warehouse)), runId);
    }

    /** Where the tables are now that {@link #show} has put in that place. It blocks only if the warehouse is elsewhere. */
    static String placeOf(String shown, String warehouse, String runId) {
        return shown.startsWith(warehouse + ".staging/")
                ? shown
                : of(warehouse, runId).location();
    }

    /** Shows all of the tables at once, unless an earlier call has. Returns their location. */
    String show(List<OutputFile> staged);

    /** As {@link #show}, for files in another run's staging, which may go afterwards. */
    String showCopiesOf(List<OutputFile> staged);

    Optional<Found> find();

    String location();

    /** A later execution replaces it. */
    void keep(String record, byte[] bytes);

    Optional<byte[]> read(String record);

    private static List<OutputFile> withoutClaims(List<OutputFile> files) {
        return Lists.filter(files, file -> !Claims.isTable(file.table()));
    }

    private static byte[] manifestOf(List<OutputFile> files) {
        return Json.TEXT.writerWithDefaultPrettyPrinter().writeValueAsBytes(new Listing(Trials.NOTICE, files));
    }

    private static List<OutputFile> filesIn(InputStream manifest) {
        return Json.TEXT.readValue(manifest, Listing.class).files();
    }

    final class InBucket implements TrialOutput {
        private final S3Store store;
        private final S3Layout layout;
        private final S3Address folder;

        InBucket(S3Store store, S3Layout layout, String runId) {
            this.store = store;
            this.layout = layout;
            folder = layout.data(runId);
        }

        @Override
        public String location() {
            return folder.resolve(MANIFEST).toString();
        }

        @Override
        public void keep(String record, byte[] bytes) {
            store.put(folder.resolve(record), bytes);
        }

        @Override
        public Optional<byte[]> read(String record) {
            return store.parse(folder.resolve(record), InputStream::readAllBytes);
        }

        @Override
        public String show(List<OutputFile> staged) {
            S3Address manifest = folder.resolve(MANIFEST);
            var _ = store.create(manifest, manifestOf(withoutClaims(staged)));
            return manifest.toString();
        }

        @Override
        public String showCopiesOf(List<OutputFile> staged) {
            return show(Requests.forEach(staged, file -> {
                S3Address copy = folder.resolve(Names.ofTable(file.table()))
                        .resolve(Trials.LABEL + "-" + ClaimFiles.nameOf(file));
                store.copy(S3Address.parse(file.location()), copy);
                return file.at(copy.toString());
            }));
        }

        @Override
        public Optional<Found> find() {
            S3Address manifest = folder.resolve(MANIFEST);
            return new LockedObjects(store)
                    .parse(manifest, TrialOutput::filesIn)
                    .map(files -> new Found(manifest.toString(), layout.here(files)));
        }
    }

    final class InFolder implements TrialOutput {
        private final Disk disk = Disk.PLAIN;
        private final FolderLayout layout;
        private final String runId;

        InFolder(FolderLayout layout, String runId) {
            this.layout = layout;
            this.runId = runId;
        }

        @Override
        public String show(List<OutputFile> staged) {
            try {
                Path folder = folder();
                Path draft = folder.resolveSibling("draft-" + Names.unique());
                try {
                    fill(draft, withoutClaims(staged));
                    disk.rename(draft, folder);
                } catch (IOException e) {
                    disk.deleteTree(draft);
                    if (!Files.exists(folder.resolve(MANIFEST))) {
                        throw e;
                    }
                }
                disk.sync(layout.staging(runId));
                return folder.toString();
            } catch (IOException e) {
                throw ReckonException.of("lay out the tables of trial " + runId, e);
            }
        }

        @Override
        public String showCopiesOf(List<OutputFile> staged) {
            try {
                Path own = layout.staging(runId);
                disk.createFolders(own);
                for (OutputFile file : staged) {
                    Path link = own.resolve(ClaimFiles.nameOf(file));
                    if (!Files.exists(link)) {
                        disk.link(link, Path.of(file.location()));
                    }
                }
            } catch (IOException e) {
                throw ReckonException.of("lay out the tables of trial " + runId, e);
            }
            return show(staged);
        }

        private void fill(Path draft, List<OutputFile> files) throws IOException {
            disk.createFolders(draft);
            List<String> parts = Names.ofParts(files);
            List<OutputFile> linked = new ArrayList<>();
            for (OutputFile file : files) {
                String name = parts.get(linked.size()).replace("/part-", "/" + Trials.LABEL + "-");
                disk.createFolders(Objects.requireNonNull(draft.resolve(name).getParent()));
                disk.link(
                        draft.resolve(name),
                        draft.resolveSibling(Path.of(file.location()).getFileName()));
                linked.add(file.at(name));
            }
            disk.write(draft.resolve(MANIFEST), manifestOf(linked));
            for (Path child : disk.list(draft)) {
                disk.sync(child);
            }
            disk.sync(draft);
        }

        @Override
        public Optional<Found> find() {
            try (InputStream in = Files.newInputStream(folder().resolve(MANIFEST))) {
                Path folder = folder();
                return Optional.of(new Found(
                        folder.toString(),
                        Lists.map(
                                filesIn(in),
                                file -> file.at(folder.resolve(file.location()).toString()))));
            } catch (NoSuchFileException e) {
                return Optional.empty();
            } catch (IOException e) {
                throw ReckonException.of("read the tables of trial " + runId, e);
            }
        }

        @Override
        public void keep(String record, byte[] bytes) {
            try {
                Path draft = layout.staging(runId).resolve("draft-" + Names.unique());
                disk.createFolders(layout.staging(runId));
                disk.write(draft, bytes);
                disk.sync(draft);
                disk.rename(draft, draft.resolveSibling(record));
            } catch (IOException e) {
                throw ReckonException.of("keep the record of trial " + runId, e);
            }
        }

        @Override
        public Optional<byte[]> read(String record) {
            try {
                return Optional.of(Files.readAllBytes(layout.staging(runId).resolve(record)));
            } catch (NoSuchFileException e) {
                return Optional.empty();
            } catch (IOException e) {
                throw ReckonException.of("read the record of trial " + runId, e);
            }
        }

        @Override
        public String location() {
            try {
                return folder().toString();
            } catch (IOException e) {
                throw ReckonException.of("find the tables of trial " + runId, e);
            }
        }

        private Path folder() throws IOException {
            return layout.staging(runId).resolve(Trials.LABEL);
        }
    }
}
