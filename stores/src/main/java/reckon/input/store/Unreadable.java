package reckon.input.store;

import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import reckon.plan.ReckonException;

/**
 * A file that a site cannot describe. It matters only if the run wants it, which one that came after its admission it does not.
 *
 * @param path empty if it is not even known which files are there
 * @param ofThisCopy whether the cause is its disk or its permissions, so that another machine's copy may serve
 * @param refused whether it is a {@link StoreRefusal}
 * @param isAbsent whether only its checksum is there
 */
public record Unreadable(
        String path, ReckonException.Kind kind, String message, boolean ofThisCopy, boolean refused, boolean isAbsent) {
    public Unreadable(String path, ReckonException.Kind kind, String message, boolean ofThisCopy, boolean refused) {
        this(path, kind, message, ofThisCopy, refused, false);
    }

    /** A failure that may pass, and is not that of a disk, is thrown. */
    public static <T> Optional<T> unless(String path, Supplier<T> reading, Consumer<Unreadable> onFailure) {
        try {
            return Optional.of(reading.get());
        } catch (ReckonException e) {
            boolean ofThisCopy = e.getCause() instanceof UncheckedIOException;
            if (!ofThisCopy && (path.isEmpty() || e.kind() != ReckonException.Kind.DATA)) {
                throw e;
            }
            onFailure.accept(new Unreadable(path, e.kind(), e.getMessage(), ofThisCopy, StoreRefusal.caused(e)));
            return Optional.empty();
        }
    }

    /** What the readable ones give, in their order. */
    public static <T> List<T> without(
            Store store,
            List<Store.Entry> entries,
            Function<Store.Entry, T> read,
            Runnable onFile,
            List<Unreadable> others) {
        SortedMap<String, Unreadable> failed = new ConcurrentSkipListMap<>();
        List<Optional<T>> results = store.readEach(entries, entry -> {
            Optional<T> result = unless(entry.path(), () -> read.apply(entry), copy -> failed.put(copy.path(), copy));
            onFile.run();
            return result;
        });
        others.addAll(failed.values());
        return results.stream().flatMap(Optional::stream).toList();
    }

    /** @param machine empty for input that every worker can read */
    public ReckonException on(String machine) {
        String text = machine.isEmpty() ? message : "On " + machine + ": " + message;
        return refused
                ? new ReckonException(kind, text, new AccessDeniedException(path))
                : new ReckonException(kind, text);
    }
}
