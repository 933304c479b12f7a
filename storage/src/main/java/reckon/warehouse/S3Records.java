package reckon.warehouse;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.function.IOConsumer;
import reckon.plan.ReckonException;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/** A record is an object that is written on the condition that there is none. */
record S3Records(S3Store store, LockedObjects objects, S3Address folder) implements Records {
    @Override
    public boolean create(String name, byte[] bytes) {
        return objects.create(folder.resolve(name), bytes);
    }

    @Override
    public void store(String name, Path spool, IOConsumer<OutputStream> writer) {
        try {
            try (OutputStream out = Files.newOutputStream(spool)) {
                writer.accept(out);
            }
            store.upload(spool, folder.resolve(name));
        } catch (IOException e) {
            throw ReckonException.of("write " + locationOf(name), e);
        }
    }

    @Override
    public boolean isFree(String name) {
        return objects.isFree(folder.resolve(name));
    }

    @Override
    public boolean exists(String name) {
        return objects.exists(folder.resolve(name));
    }

    @Override
    public <T> Optional<T> parse(String name, S3Store.Parser<T> parser) {
        return Logbook.owns(name)
                ? objects.parseAndKeep(folder.resolve(name), parser)
                : objects.parse(folder.resolve(name), parser);
    }

    @Override
    public List<String> names(String prefix) {
        return namesOf(store.list(folder.bucket(), folder.resolve(prefix).key()));
    }

    @Override
    public List<String> namesAfter(String prefix, String name) {
        return namesOf(store.listFrom(
                folder.bucket(),
                folder.resolve(prefix).key(),
                folder.resolve(name).key()));
    }

    private List<String> namesOf(List<S3Store.Listed> objects) {
        return objects.stream()
                .map(object ->
                        object.address().key().substring(folder.folderPrefix().length()))
                .sorted()
                .toList();
    }

    @Override
    public void delete(String name) {
        store.delete(folder.resolve(name));
    }

    @Override
    public String locationOf(String name) {
        return folder.resolve(name).toString();
    }

    @Override
    public Records within(String name) {
        return new S3Records(store, objects, folder.resolve(name));
    }
}
