package reckon.audit;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.IOFunction;

/** A folder that all shards share. */
record FolderStore() implements Store {
    private static final String DRAFT = ".draft";

    @Override
    public void put(Path file, String address) throws IOException {
        publish(address, draft -> Files.copy(file, draft));
    }

    @Override
    public void put(byte[] bytes, String address) throws IOException {
        publish(address, draft -> Files.write(draft, bytes));
    }

    private static void publish(String address, IOFunction<Path, Path> write) throws IOException {
        Path draft = Path.of(address + "." + UUID.randomUUID() + DRAFT);
        PathUtils.createParentDirectories(draft);
        Files.move(write.apply(draft), Path.of(address), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public boolean exists(String address) {
        return Files.exists(Path.of(address));
    }

    @Override
    public List<String> list(String folder) throws IOException {
        if (!exists(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(Path.of(folder))) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> !name.endsWith(DRAFT))
                    .sorted()
                    .toList();
        }
    }

    @Override
    public Optional<byte[]> read(String address) throws IOException {
        Path file = Path.of(address);
        return Files.exists(file) ? Optional.of(Files.readAllBytes(file)) : Optional.empty();
    }

    @Override
    public boolean fetch(String address, Path into) throws IOException {
        Path file = Path.of(address);
        if (!Files.exists(file)) {
            return false;
        }
        Files.copy(file, into, StandardCopyOption.REPLACE_EXISTING);
        return true;
    }

    @Override
    public void fetch(String address, long position, long bytes, Path into) throws IOException {
        try (InputStream in = Files.newInputStream(Path.of(address));
                OutputStream out = Files.newOutputStream(into)) {
            in.skipNBytes(position);
            if (IOUtils.copyLarge(in, out, 0, bytes) < bytes) {
                throw new EOFException(address + " is shorter than its index says");
            }
        }
    }

    @Override
    public void delete(String address) throws IOException {
        Files.deleteIfExists(Path.of(address));
    }
}
