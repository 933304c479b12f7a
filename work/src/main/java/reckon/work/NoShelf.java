package reckon.work;

import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;

/** See {@link Shelf#none}. */
enum NoShelf implements Shelf, Bundle {
    INSTANCE;

    @Override
    public boolean keeps() {
        return false;
    }

    @Override
    public Scope scope() {
        return new Scope("", "", "");
    }

    @Override
    public Map<Name, Entry> index(Name group) {
        return Map.of();
    }

    @Override
    public Map<Name, Entry> index(Name group, List<String> bundles) {
        return Map.of();
    }

    @Override
    public Iterator<Optional<byte[]>> read(Name group, List<Entry> entries, LongConsumer fetched) {
        return Collections.nCopies(entries.size(), Optional.<byte[]>empty()).iterator();
    }

    @Override
    public Bundle create(Name group, Path scratch, Mark mark) {
        return this;
    }

    @Override
    public List<String> marked(Name group, Mark mark) {
        return List.of();
    }

    @Override
    public long expire(Instant before, long mostBytes) {
        return 0;
    }

    @Override
    public void add(Name name, byte[] bytes, long count) {}

    @Override
    public long bytes() {
        return 0;
    }

    @Override
    public List<Entry> finish() {
        return List.of();
    }

    @Override
    public void close() {}
}
