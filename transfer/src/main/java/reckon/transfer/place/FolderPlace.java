package reckon.transfer.place;

import static reckon.input.Lasting.sync;
import static reckon.input.Lasting.syncUpwards;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.IOConsumer;
import reckon.input.Lasting;

/** The folder is made beside its place and renamed, which fails if another has come first. */
final class FolderPlace extends Place {
    private final Path folder;

    FolderPlace(Path named) throws IOException {
        folder = named.toFile().getCanonicalFile().toPath();
    }

    @Override
    Optional<Contents> finished() throws IOException {
        if (!Files.exists(folder) || PathUtils.isEmptyDirectory(folder)) {
            return Optional.empty();
        }
        Path record = folder.resolve(Contents.RECORD);
        if (!Files.exists(record)) {
            throw notEmpty();
        }
        Draft.sweep(placeOfDrafts());
        syncUpwards(placeOfDrafts());
        return Optional.of(Contents.read(Files.readAllBytes(record), record));
    }

    @Override
    void offer(Draft draft, Contents contents) throws IOException {
        for (Contents.File file : contents.files()) {
            sync(draft.localOf(file));
        }
        Path whole = Files.createDirectory(draft.folder().resolve("whole"));
        for (Contents.File file : contents.files()) {
            Path named = whole.resolve(file.path());
            PathUtils.createParentDirectories(named);
            Files.move(draft.localOf(file), named);
        }
        sync(Files.write(whole.resolve(Contents.RECORD), contents.bytes()));
        sync(Files.write(whole.resolve(Contents.LIST), contents.listBytes()));
        try (Stream<Path> all = Files.walk(whole)) {
            IOConsumer.forEach(all.filter(Files::isDirectory), Lasting::sync);
        }
        try {
            Files.move(whole, folder, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            if (finished().isEmpty()) {
                throw new IOException("Cannot put a folder at " + folder + ". Name one below it. " + e.getMessage(), e);
            }
        }
    }

    @Override
    Path placeOfDrafts() {
        return folder.resolve("..").normalize();
    }

    @Override
    public String toString() {
        return folder.toString();
    }
}
