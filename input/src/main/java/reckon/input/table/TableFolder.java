package reckon.input.table;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import reckon.input.Failures;
import reckon.input.delivery.InputFiles;
import reckon.input.pin.TableFile;
import reckon.input.site.Inspection;
import reckon.input.store.OpenFile;
import reckon.input.store.Store;
import reckon.plan.Lists;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/** Each file is looked for through the site first, which refuses what lies beyond the node's roots. */
public record TableFolder(InputFiles input) implements TableStore {
    @Override
    public String root() {
        return input.root();
    }

    @Override
    public void makeRoom(int files) {
        input.shared().makeRoom(files);
    }

    @Override
    public List<String> list(String folder) {
        var _ = input.sizesOf(List.of(folder));
        return Lists.map(Failures.reading(folder, () -> namesIn(folder)), name -> folder + "/" + name);
    }

    private List<String> namesIn(String folder) {
        String place = input.mounts().placeOf(folder);
        String within = input.mounts().within(folder);
        if (S3Address.matches(place)) {
            S3Address address = S3Address.parse(place).resolve(within);
            return S3Store.shared().list(address.bucket(), address.folderPrefix()).stream()
                    .map(object -> object.address()
                            .key()
                            .substring(address.folderPrefix().length()))
                    .filter(name -> !name.contains("/"))
                    .toList();
        }
        try (Stream<Path> files = Files.list(Path.of(place, within))) {
            return files.map(file -> String.valueOf(file.getFileName())).toList();
        } catch (NoSuchFileException | NotDirectoryException e) {
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public byte[] read(String path) {
        Inspection.Found found = find(List.of(path)).getFirst();
        Store.Entry entry = new Store.Entry(path, found.bytes(), found.modifiedMillis(), found.version());
        return Failures.reading(path, () -> {
            try (OpenFile file = Store.at(root(), false).open(entry)) {
                return file.read(0, Math.toIntExact(file.size()));
            }
        });
    }

    List<Inspection.Found> find(List<String> paths) {
        Map<String, Inspection.Found> found = input.look(paths, _ -> List.of());
        return Lists.map(
                paths, path -> Optional.ofNullable(found.get(path)).orElseThrow(() -> TableFile.missing(path)));
    }
}
