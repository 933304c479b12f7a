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

    private record Present(Store.Entry entry, List<FileRead> reads) {}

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
        List<Present> present = Parallel.map(files, store.parallelism(), file -> find(store, file)).stream()
                .flatMap(Optional::stream)
                .toList();
        check.accept(present.stream().map(Present::entry).toList());
        return Parallel.map(present, store.parallelism(), file -> compare(store, file.entry(), file.reads()));
    }

    private static Optional<Present> find(Store store, Wanted wanted) {
        return Failures.reading(wanted.path(), () -> store.find(wanted.path()))
                .map(entry -> new Present(entry, wanted.reads()));
    }

    private Found compare(Store store, Store.Entry entry, List<FileRead> reads) {
        boolean asRead = reads.isEmpty() || Failures.reading(entry.path(), () -> isAsRead(store, entry, reads));
        return new Found(entry.path(), entry.bytes(), asRead);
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
