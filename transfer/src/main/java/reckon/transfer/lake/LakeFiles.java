package reckon.transfer.lake;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.Uncheck;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import reckon.iceberg.scan.Locations;
import reckon.input.Lasting;
import reckon.plan.ReckonException;
import reckon.s3.S3Address;
import reckon.s3.S3Store;

/** A lake's files, in folders or on this process's store. The library reads and writes only manifests through it, which fit in memory. */
record LakeFiles(Supplier<S3Store> store) implements FileIO {
    @Override
    public InputFile newInputFile(String location) {
        String place = plain(location);
        return new InMemoryInputFile(
                location,
                S3Address.matches(place)
                        ? store.get()
                                .parse(S3Address.parse(place), InputStream::readAllBytes)
                                .orElseThrow(() -> new NotFoundException("%s is missing", location))
                        : Uncheck.apply(Files::readAllBytes, Path.of(place)));
    }

    @Override
    public OutputFile newOutputFile(String location) {
        return new Output(this, location);
    }

    /** A commit whose outcome is unknown may name any file that was written. So the lake's own removal of orphans clears up. */
    @Override
    public void deleteFile(String location) {}

    @Override
    public Map<String, String> properties() {
        return Map.of();
    }

    boolean has(String location) {
        String place = plain(location);
        return S3Address.matches(place)
                ? store.get().head(S3Address.parse(place)).isPresent()
                : Files.exists(Path.of(place));
    }

    void store(Path file, String location) throws IOException {
        String place = plain(location);
        if (S3Address.matches(place)) {
            store.get().upload(file, S3Address.parse(place));
        } else {
            Lasting.syncUpwards(Files.copy(file, withParents(place)));
        }
    }

    private void store(byte[] bytes, String location) throws IOException {
        String place = plain(location);
        if (S3Address.matches(place)) {
            store.get().put(S3Address.parse(place), bytes);
        } else {
            Lasting.syncUpwards(Files.write(withParents(place), bytes));
        }
    }

    private static Path withParents(String place) throws IOException {
        PathUtils.createParentDirectories(Path.of(place));
        return Path.of(place);
    }

    private static String plain(String location) {
        String place = Locations.plain(location);
        if (!S3Address.matches(place) && !place.startsWith("/")) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE, "a lake must lie in a folder or on S3, unlike " + location);
        }
        return place;
    }

    private record Output(LakeFiles files, String location) implements OutputFile {
        @Override
        public PositionOutputStream create() {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            return new PositionOutputStream() {
                private boolean closed;

                @Override
                public long getPos() {
                    return bytes.size();
                }

                @Override
                public void write(int next) {
                    bytes.write(next);
                }

                @Override
                public void write(byte[] more, int start, int length) {
                    bytes.write(more, start, length);
                }

                @Override
                public void close() throws IOException {
                    if (!closed) {
                        files.store(bytes.toByteArray(), location);
                        closed = true;
                    }
                }
            };
        }

        @Override
        public PositionOutputStream createOrOverwrite() {
            return create();
        }

        @Override
        public InputFile toInputFile() {
            return files.newInputFile(location);
        }
    }
}
