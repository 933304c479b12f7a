package reckon.iceberg.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.slf4j.LoggerFactory;
import reckon.input.Failures;
import reckon.input.Parallel;
import reckon.input.Scratch;
import reckon.input.pin.PublishedFile;
import reckon.input.store.OpenFile;
import reckon.input.store.Store;
import reckon.parquet.AddedColumn;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.warehouse.Records;
import reckon.warehouse.Warehouse;

/**
 * The files that readers are given: a copy of each published one, with its run's key as a column. pyiceberg takes a column
 * that a file lacks for NULL in a filter, unless it is selected too, whatever the file's partition says.
 *
 * <p>A copy's name and bytes follow from its original, so any leader can make it, or go on where another has stopped. One whose
 * original is lost or damaged is left out. That fails the readers of its table, and no others.
 */
record KeyedCopies(Warehouse warehouse, String address, Records folder) {
    /** A glob for Parquet files that enters hidden folders must not meet each row twice. */
    private static final String ENDING = ".keyed";

    private static final int AT_ONCE = 4;
    private static final int STRIDE_BYTES = 4 << 20;

    /** The lengths of the copies that exist, by their addresses. */
    record Made(KeyedCopies copies, Map<String, Long> bytes) {
        /** @param original its address in a manifest */
        String uriOf(String runId, String original) {
            return copies.isCopy(original) ? original : copies.uriOf(nameOf(runId, original));
        }

        long bytesOf(String uri, long ofOriginal) {
            return bytes.getOrDefault(uri, ofOriginal);
        }
    }

    private record Wanted(String name, PublishedFile file) {}

    private static String prefixOf(String runId) {
        return UUID.nameUUIDFromBytes(runId.getBytes(UTF_8)) + "_";
    }

    private static String prefixIn(String name) {
        return name.substring(0, name.indexOf('_') + 1);
    }

    private static String nameOf(String runId, String original) {
        return prefixOf(runId) + UUID.nameUUIDFromBytes(original.getBytes(UTF_8)) + ENDING;
    }

    private String uriOf(String name) {
        return Manifests.uriOf(folder.locationOf(name));
    }

    boolean isCopy(String uri) {
        return uri.endsWith(ENDING);
    }

    /**
     * Makes those that are lacking.
     *
     * @param runs their keys, by their ids
     */
    Made make(Map<String, String> runs) {
        List<Wanted> wanted = Parallel.map(List.copyOf(runs.entrySet()), AT_ONCE, this::filesOf).stream()
                .flatMap(List::stream)
                .toList();
        Set<String> present = wanted.isEmpty() ? Set.of() : Set.copyOf(folder.names(""));
        requireRoom(Lists.filter(wanted, copy -> !present.contains(copy.name)));
        Store store = Store.at(address, true);
        List<Optional<Long>> lengths =
                Parallel.map(wanted, AT_ONCE, copy -> unlessLost(() -> make(store, copy, present.contains(copy.name))));
        Map<String, Long> bytes = new HashMap<>();
        for (int i = 0; i < wanted.size(); i++) {
            String uri = uriOf(wanted.get(i).name);
            lengths.get(i).ifPresent(length -> bytes.put(uri, length));
        }
        return new Made(this, bytes);
    }

    private List<Wanted> filesOf(Map.Entry<String, String> run) {
        return unlessLost(() -> PublishedFile.allOf(warehouse, run.getValue(), run.getKey())).orElse(List.of()).stream()
                .filter(file -> file.written().rows() > 0)
                .map(file -> new Wanted(
                        nameOf(run.getKey(), Manifests.uriOf(file.written().location())), file))
                .toList();
    }

    /** The copies must not take the room that the next nights need. */
    private void requireRoom(List<Wanted> lacking) {
        long bytes =
                lacking.stream().mapToLong(copy -> copy.file.written().bytes()).sum();
        if (bytes > 0 && folder.freeBytes() / 2 < bytes) {
            throw new ReckonException(
                    ReckonException.Kind.TRANSIENT,
                    "Serving these runs takes a copy of %d MiB, which is more than half of the warehouse's free space. Make room, or retire runs."
                            .formatted(Math.ceilDiv(bytes, 1 << 20)));
        }
    }

    private static <T> Optional<T> unlessLost(Supplier<T> reading) {
        try {
            return Optional.of(reading.get());
        } catch (ReckonException e) {
            if (e.kind() != ReckonException.Kind.DATA) {
                throw e;
            }
            LoggerFactory.getLogger(KeyedCopies.class)
                    .warn("A served table lacks rows, so its readers fail: {}", e.getMessage());
            return Optional.empty();
        }
    }

    /** Returns its length. */
    private long make(Store store, Wanted copy, boolean exists) {
        PublishedFile file = copy.file;
        return Failures.reading(file.path(), () -> {
            try (OpenFile open = store.open(file.entryIn(store))) {
                AddedColumn keyed = AddedColumn.to(open, Fields.RUN_KEY.name(), file.key());
                if (!exists) {
                    Path spool = Scratch.newPath(ENDING);
                    try {
                        folder.store(copy.name, spool, out -> write(file, open, keyed, out));
                    } finally {
                        Scratch.delete(spool);
                    }
                }
                return keyed.fileBytes();
            }
        });
    }

    /** A copy of damaged bytes would outlast their repair. */
    private static void write(PublishedFile file, OpenFile open, AddedColumn keyed, OutputStream out)
            throws IOException {
        CRC32C sum = new CRC32C();
        for (long at = 0; at < open.size(); at += STRIDE_BYTES) {
            byte[] bytes = open.read(at, (int) Math.min(STRIDE_BYTES, open.size() - at));
            sum.update(bytes);
            out.write(bytes, 0, Math.clamp(keyed.keptBytes() - at, 0, bytes.length));
        }
        out.write(keyed.end());
        Integer published = file.written().checksum();
        file.require(() -> published == null || published == (int) sum.getValue());
    }

    /** Makes the copies that these runs lack, as far as their originals can be read. Returns whether it has made any. */
    boolean mend(List<History.Member> runs) {
        Map<String, Long> counts = counts();
        Map<String, String> lacking = runs.stream()
                .filter(run -> counts.getOrDefault(prefixOf(run.id()), 0L)
                        < run.parts().values().stream()
                                .mapToLong(History.Part::files)
                                .sum())
                .collect(Collectors.toMap(History.Member::id, History.Member::key, (key, _) -> key));
        return !lacking.isEmpty() && !make(lacking).bytes().isEmpty() && !counts().equals(counts);
    }

    private Map<String, Long> counts() {
        return folder.names("").stream()
                .filter(this::isCopy)
                .collect(Collectors.groupingBy(KeyedCopies::prefixIn, Collectors.counting()));
    }

    /**
     * Of these files, those of other runs, and what a killed leader has left of a copy that is whole by now.
     *
     * @param needed the ids of runs
     */
    static List<String> wasteAmong(List<String> names, Set<String> needed) {
        Set<String> prefixes = needed.stream().map(KeyedCopies::prefixOf).collect(Collectors.toSet());
        Set<String> all = Set.copyOf(names);
        return Lists.filter(
                names,
                name -> !prefixes.contains(prefixIn(name))
                        || all.contains(name.substring(0, Math.max(0, name.lastIndexOf('.')))));
    }
}
