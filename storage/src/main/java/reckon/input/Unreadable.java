package reckon.input;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import reckon.plan.ReckonException;

/**
 * A copy that its disk or its permissions keep from being read. Another machine's may serve.
 *
 * @param path empty if it is not even known which files are there
 */
public record Unreadable(String path, ReckonException.Kind kind, String message) {
    /** Any failure but that of the copy is thrown. */
    static <T> Optional<T> unless(String path, Supplier<T> reading, Consumer<Unreadable> onFailure) {
        try {
            return Optional.of(reading.get());
        } catch (ReckonException e) {
            if (!(e.getCause() instanceof UncheckedIOException)) {
                throw e;
            }
            onFailure.accept(new Unreadable(path, e.kind(), e.getMessage()));
            return Optional.empty();
        }
    }

    /** What the readable ones give, in their order. */
    static <T> List<T> without(
            Store store, List<Store.Entry> entries, Function<Store.Entry, T> read, List<Unreadable> others) {
        SortedMap<String, Unreadable> failed = new ConcurrentSkipListMap<>();
        List<Optional<T>> results = Parallel.map(
                entries,
                store.parallelism(),
                entry -> unless(entry.path(), () -> read.apply(entry), copy -> failed.put(copy.path(), copy)));
        others.addAll(failed.values());
        return results.stream().flatMap(Optional::stream).toList();
    }

    /** @param machine empty for input that every worker can read */
    ReckonException on(String machine) {
        return new ReckonException(kind, machine.isEmpty() ? message : "On " + machine + ": " + message);
    }
}
