package reckon.transfer.place;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.commons.codec.digest.DigestUtils;
import reckon.input.OwnedFolder;

/** One attempt's files. They lie in a hidden folder under names without an ending, so that no glob takes them for data. */
public final class Draft implements AutoCloseable {
    private static final String PREFIX = ".reckon-draft-";

    private final OwnedFolder folder;
    private final SortedMap<String, Path> files = new TreeMap<>();
    private final SortedMap<String, Long> tables = new TreeMap<>();

    Draft(Path parent) throws IOException {
        folder = new OwnedFolder(Files.createDirectories(parent), PREFIX);
        folder.make();
    }

    /** Deletes those of attempts that were killed. */
    static void sweep(Path parent) {
        new OwnedFolder(parent, PREFIX).sweep();
    }

    /** To begin again. */
    public void clear() throws IOException {
        for (Path file : files.values()) {
            Files.deleteIfExists(file);
        }
        files.clear();
        tables.clear();
    }

    public Path folder() {
        return folder.path;
    }

    /** Where to write the file that will have this path in the place. */
    public Path add(String path) {
        Path file = folder.path.resolve(Integer.toString(files.size()));
        files.put(path, file);
        return file;
    }

    public void count(String table, long rows) {
        tables.put(table, rows);
    }

    Path localOf(Contents.File file) {
        return Objects.requireNonNull(files.get(file.path()));
    }

    Contents contents(SortedMap<String, String> request) throws IOException {
        List<Contents.File> summed = new ArrayList<>();
        for (var file : files.entrySet()) {
            try (InputStream in = Files.newInputStream(file.getValue())) {
                summed.add(new Contents.File(file.getKey(), Files.size(file.getValue()), DigestUtils.sha256Hex(in)));
            }
        }
        return new Contents(UUID.randomUUID().toString(), request, tables, summed);
    }

    @Override
    public void close() {
        folder.remove();
    }
}
