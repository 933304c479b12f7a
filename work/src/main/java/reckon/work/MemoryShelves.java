package reckon.work;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** A store in memory, for tests and rehearsals. */
public final class MemoryShelves implements ShelfObjects {
    private final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();

    public Shelf shelf(Scope scope) {
        return new BundleShelf(this, scope);
    }

    /** By {@code group/bundle}. A caller may remove or damage them. */
    public NavigableMap<String, byte[]> objects() {
        return objects;
    }

    /** At once, so that a seed replays its story. */
    @Override
    public void later(Runnable storing) {
        storing.run();
    }

    @Override
    public List<String> list(String group, String start) {
        return objects.keySet().stream()
                .filter(path -> path.startsWith(group.isEmpty() ? "" : group + "/" + start))
                .toList();
    }

    @Override
    public byte[] read(String path, long offset, int length) throws IOException {
        byte[] bytes = objects.get(path);
        if (bytes == null || bytes.length < offset + length) {
            throw new EOFException(path);
        }
        return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
    }

    @Override
    public void write(String path, byte[] bytes) {
        objects.put(path, bytes);
    }

    @Override
    public void write(String path, Path file) throws IOException {
        write(path, Files.readAllBytes(file));
    }

    @Override
    public void delete(String path) {
        objects.remove(path);
    }
}
