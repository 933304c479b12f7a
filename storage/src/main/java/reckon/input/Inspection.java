package reckon.input;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import reckon.plan.night.FileRead;

/**
 * Asks a site whether it has some files, and whether they are still what a run read.
 *
 * @param mayRead false to go by stamps alone
 */
public record Inspection(String root, List<Wanted> files, boolean mayRead) {
    public record Wanted(String path, List<FileRead> reads) {}

    /** @param asRead without reading, whether the run read this very copy; else whether it has every byte that the run read */
    public record Found(String path, long bytes, boolean asRead) {}

    /** The most that the site may have to read. */
    public long bytesToRead() {
        return !mayRead
                ? 0
                : files.stream()
                        .flatMap(file -> file.reads().stream())
                        .mapToLong(ReadHash::bytesOf)
                        .sum();
    }

    /** @param check throws if the root or one of these files is off limits */
    List<Found> answer(Store store, Consumer<List<Store.Entry>> check) {
        check.accept(List.of());
        return Parallel.map(
                        files,
                        store.parallelism(),
                        file -> Failures.reading(file.path(), () -> find(store, file, check)))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private Optional<Found> find(Store store, Wanted wanted, Consumer<List<Store.Entry>> check) {
        return store.find(wanted.path()).map(entry -> {
            check.accept(List.of(entry));
            return new Found(
                    entry.path(), entry.bytes(), wanted.reads().isEmpty() || isAsRead(store, entry, wanted.reads()));
        });
    }

    private boolean isAsRead(Store store, Store.Entry entry, List<FileRead> reads) {
        String stamp = store.stamp(entry);
        List<FileRead> ofOtherCopies =
                reads.stream().filter(read -> !read.stamp().equals(stamp)).toList();
        if (!mayRead) {
            return ofOtherCopies.size() < reads.size();
        }
        try (OpenFile file = store.open(entry)) {
            return ofOtherCopies.stream().allMatch(read -> ReadHash.matches(read, file));
        }
    }
}
