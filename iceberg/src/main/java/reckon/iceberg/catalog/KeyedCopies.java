package reckon.iceberg.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reckon.input.Failures;
import reckon.input.Parallel;
import reckon.input.Scratch;
import reckon.input.pin.PublishedFile;
import reckon.input.store.OpenFile;
import reckon.input.store.ReadHash;
import reckon.input.store.Store;
import reckon.parquet.AddedColumn;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport.OutputFile;
import reckon.warehouse.Records;
import reckon.warehouse.Warehouse;

/**
 * The files that readers are given: a copy of each published one, with its run's key as a column. pyiceberg takes a column
 * that a file lacks for NULL in a filter, unless it is selected too, whatever the file's partition says.
 *
 * <p>A copy's name, bytes and checksum follow from its original, so any leader can make it, or go on where another has stopped.
 * One that cannot be made is left out. That fails the readers of its rows, and no others.
 *
 * @param path of the folder in the warehouse
 */
record KeyedCopies(Warehouse warehouse, String address, Records folder, String path) {
    private static final Logger LOG = LoggerFactory.getLogger(KeyedCopies.class);

    /** A glob for Parquet files that enters hidden folders must not meet each row twice. */
    private static final String ENDING = ".keyed";

    private static final int AT_ONCE = 4;
    private static final int STRIDE_BYTES = 4 << 20;

    /**
     * @param bytes the lengths of the copies, by their addresses, unless their originals are lost
     * @param trouble why copies of sound originals are still lacking
     */
    record Made(KeyedCopies copies, Map<String, Long> bytes, Optional<ReckonException> trouble) {
        /** @param original its address in a manifest */
        String uriOf(String runId, String original) {
            return copies.isCopy(original) ? original : copies.uriOf(nameOf(runId, original));
        }

        long bytesOf(String uri, long ofOriginal) {
            return bytes.getOrDefault(uri, ofOriginal);
        }
    }

    private record Wanted(String name, PublishedFile file) {}

    /** @param copy as if it had been published */
    private record Planned(Wanted wanted, PublishedFile copy) {}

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
        List<Planned> planned = plan(Parallel.map(List.copyOf(runs.entrySet()), AT_ONCE, this::filesOf).stream()
                .flatMap(List::stream)
                .toList());
        Map<String, Long> bytes = planned.stream()
                .collect(Collectors.toMap(
                        one -> uriOf(one.wanted.name), one -> one.copy.written().bytes()));
        Set<String> present = planned.isEmpty() ? Set.of() : Set.copyOf(folder.names(""));
        List<Wanted> lacking = Lists.filter(Lists.map(planned, Planned::wanted), copy -> !present.contains(copy.name));
        try {
            requireRoom(lacking);
            var _ = Parallel.map(lacking, AT_ONCE, this::store);
            return new Made(this, bytes, Optional.empty());
        } catch (ReckonException e) {
            return new Made(this, bytes, Optional.of(e));
        }
    }

    /** Makes those copies of a run again that exist and are damaged. Its own files must be sound. */
    void check(String runId, String key, Predicate<List<PublishedFile>> areSound) {
        Set<String> present = Set.copyOf(folder.names(prefixOf(runId)));
        if (present.isEmpty()) {
            return;
        }
        List<Planned> planned = plan(Lists.filter(filesOf(Map.entry(runId, key)), copy -> present.contains(copy.name)));
        if (areSound.test(Lists.map(planned, Planned::copy))) {
            return;
        }
        for (Planned one : planned) {
            if (!areSound.test(List.of(one.copy)) && folder.exists(one.wanted.name)) {
                LOG.warn(
                        "The served copy {} is damaged, and is made again",
                        one.copy.written().location());
                folder.delete(one.wanted.name);
                var _ = store(one.wanted);
            }
        }
    }

    private List<Planned> plan(List<Wanted> wanted) {
        return Parallel.map(wanted, AT_ONCE, one -> withOriginal(one, (open, keyed) -> plan(one, open, keyed))).stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private Planned plan(Wanted wanted, OpenFile open, AddedColumn keyed) {
        OutputFile original = wanted.file.written();
        byte[] footer = open.read(keyed.keptBytes(), (int) (open.size() - keyed.keptBytes()));
        Integer published = original.checksum();
        var copy = new OutputFile(
                original.table(),
                folder.locationOf(wanted.name),
                original.rows(),
                keyed.fileBytes(),
                null,
                published == null ? null : ReadHash.withOtherEnd(published, footer, keyed.end()),
                null,
                null,
                null,
                List.of());
        return new Planned(wanted, new PublishedFile(wanted.file.key(), path + "/" + wanted.name, copy));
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
            LOG.warn("A served table lacks rows, so its readers fail: {}", e.getMessage());
            return Optional.empty();
        }
    }

    private <T> Optional<T> withOriginal(Wanted copy, BiFunction<OpenFile, AddedColumn, T> use) {
        Store store = Store.at(address, true);
        PublishedFile file = copy.file;
        return unlessLost(() -> Failures.reading(file.path(), () -> {
            try (OpenFile open = store.open(file.entryIn(store))) {
                return use.apply(open, AddedColumn.to(open, Fields.RUN_KEY.name(), file.key()));
            }
        }));
    }

    private Optional<Wanted> store(Wanted copy) {
        return withOriginal(copy, (open, keyed) -> {
            Path spool = Scratch.newPath(ENDING);
            try {
                folder.store(copy.name, spool, out -> write(copy.file, open, keyed, out));
                return copy;
            } finally {
                Scratch.delete(spool);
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

    /** Those of these runs that have fewer copies than files. */
    List<History.Member> lackingAmong(List<History.Member> runs) {
        Map<String, Long> counts = counts();
        return Lists.filter(
                runs,
                run -> counts.getOrDefault(prefixOf(run.id()), 0L)
                        < run.parts().values().stream()
                                .mapToLong(History.Part::files)
                                .sum());
    }

    Made make(List<History.Member> runs) {
        return make(runs.stream().collect(Collectors.toMap(History.Member::id, History.Member::key, (key, _) -> key)));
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
