package reckon.checkpoint;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import reckon.plan.StoredFormat;
import reckon.work.Bundle;
import reckon.work.Name;
import reckon.work.Shelf;

/** One small value on the shelf, of which the newest counts. Its methods block. */
public record Latest<T>(Shelf shelf, Record what, Class<T> type) {
    private static final StoredFormat FORMAT = new StoredFormat(1);

    public Optional<T> get() {
        Name name = shelf.name(what);
        return Optional.ofNullable(shelf.index(name).get(name))
                .flatMap(entry -> shelf.read(name, List.of(entry)).next())
                .map(bytes -> FORMAT.unpack(bytes, type, "Stored work"));
    }

    public void put(T value, Path scratch) {
        Name name = shelf.name(what);
        try (Bundle bundle = shelf.create(name, scratch)) {
            bundle.add(name, FORMAT.pack(value));
            var _ = bundle.finishOrDrop();
        }
    }
}
