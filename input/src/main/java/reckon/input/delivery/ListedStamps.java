package reckon.input.delivery;

import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import reckon.input.Failures;
import reckon.input.Parallel;
import reckon.input.pin.Pins;
import reckon.input.store.Fingerprint;
import reckon.input.store.Origin;
import reckon.input.store.Store;
import reckon.plan.FileRead;
import reckon.plan.Lists;
import reckon.plan.Mounts;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.Source.PinnedFile;
import reckon.plan.SourceSpec;
import reckon.s3.S3Address;

/**
 * The large files of one source in a shared folder. A correction can keep the size, the time and the fingerprint of such a
 * file, but not its stamp, and the pinning has a sum of the stamps that the listing saw.
 */
final class ListedStamps {
    private final InputFiles input;
    private final Source source;
    private final List<PinnedFile> large;

    ListedStamps(InputFiles input, Source source) {
        this.input = input;
        this.source = source;
        Mounts mounts = input.mounts();
        large = source.spec() instanceof SourceSpec.Files
                ? Lists.filter(
                        source.files(),
                        file -> file.bytes() > Fingerprint.WHOLE_BYTES
                                && file.holders().isEmpty()
                                && !S3Address.matches(mounts.placeOf(file.path())))
                : List.of();
    }

    Set<String> paths() {
        return large.stream().map(PinnedFile::path).collect(Collectors.toSet());
    }

    /** Empty if all still have the stamps of the listing. Otherwise the one that was touched last. It blocks. */
    Optional<String> touched() {
        if (large.isEmpty()) {
            return Optional.empty();
        }
        Store store = Store.at(input.root(), false);
        List<String> stamps = Parallel.map(large, store.parallelism(), file -> stampOf(store, file));
        SortedMap<String, String> now = new TreeMap<>();
        large.forEach(file -> now.put(file.path(), stamps.get(now.size())));
        // A stamp begins with the time of the last change.
        return areListed(now)
                ? Optional.empty()
                : now.entrySet().stream()
                        .max(Map.Entry.comparingByValue(
                                Comparator.comparing(String::isEmpty).thenComparing(Comparator.naturalOrder())))
                        .map(Map.Entry::getKey);
    }

    /** @param reads by path */
    boolean wereReadAsListed(Map<String, List<FileRead>> reads) {
        SortedMap<String, String> read = new TreeMap<>();
        for (PinnedFile file : large) {
            List<String> stamps =
                    Lists.distinct(Lists.map(reads.getOrDefault(file.path(), List.of()), FileRead::stamp));
            read.put(file.path(), stamps.size() == 1 ? stamps.getFirst() : FileRead.NO_STAMP);
        }
        return large.isEmpty() || areListed(read);
    }

    private boolean areListed(SortedMap<String, String> stamps) {
        long sum = stamps.entrySet().stream()
                .mapToLong(file -> Pins.shareOfStamps(file.getKey(), Origin.hashOf(file.getValue())))
                .sum();
        return Pins.stampsOf(source).equals(Optional.of(Long.toHexString(sum)));
    }

    private static String stampOf(Store store, PinnedFile file) {
        try {
            return store.stamp(new Store.Entry(file.path(), file.bytes(), 0, ""));
        } catch (UncheckedIOException e) {
            if (e.getCause() instanceof NoSuchFileException) {
                return FileRead.NO_STAMP;
            }
            throw Failures.of(file.path(), ReckonException.Kind.DATA, e);
        }
    }
}
