package reckon.acceptance.stored;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.FileUtils;
import reckon.plan.FileRead;
import reckon.plan.Scanned;
import reckon.sql.database.Databases;
import reckon.sql.reference.OutputComparison;
import reckon.sql.reference.ReferenceRun;
import reckon.work.MemoryShelves;
import reckon.work.Scope;
import reckon.work.Shelf;

/**
 * Makes every kind of change once, in a seed's order. After each it may damage the shelf, prepare or lose a node that prepares, and
 * then it runs. Several shelves live through the same story, each with names that lack another part.
 */
final class Story implements AutoCloseable {
    /** Stands for names that lack nothing. */
    static final String WHOLE = "";

    /** @param reads each file's path and stamp, as the run's record would have them */
    private record Outcome(String error, List<String> reads, int reusedFiles) {}

    /** By the part that its names lack, how a shelf has first changed a run. */
    final SortedMap<String, String> faults = new TreeMap<>();

    final Set<Class<?>> named = ConcurrentHashMap.newKeySet();
    int reusedFiles;

    private final Path folder;
    private final Random random;
    private final Depots depots;
    private final Runner runner;
    private final Connection comparer;
    private final SortedMap<String, MemoryShelves> stores = new TreeMap<>();

    Story(long seed, Path folder, List<String> lacking) throws IOException, SQLException {
        this.folder = Files.createDirectories(folder);
        random = new Random(seed);
        depots = new Depots(folder.resolve("input"), random);
        runner = new Runner(Files.createDirectories(folder.resolve("scratch")));
        comparer = Databases.open(Databases.Settings.reading(List.of(folder)));
        lacking.forEach(part -> stores.put(part, new MemoryShelves()));
    }

    void tell() throws IOException, SQLException {
        List<Depots.Change> changes = new ArrayList<>(List.of(Depots.Change.values()));
        Collections.shuffle(changes, random);
        step(Depots.Change.NOTHING);
        for (Depots.Change change : changes) {
            step(change);
        }
        step(Depots.Change.NOTHING);
    }

    private void step(Depots.Change change) throws IOException, SQLException {
        depots.apply(change);
        Path outputs = folder.resolve("outputs");
        FileUtils.deleteDirectory(outputs.toFile());
        long rowsPerTask = List.of(3000, 7000, 100_000).get(random.nextInt(3));
        Outcome expected = run(Shelf.none(), 0, rowsPerTask, outputs.resolve("plain"));
        Path reference = outputs.resolve("reference");
        if (expected.error().isEmpty()) {
            new ReferenceRun(depots.root(), null, depots.variables(), Map.of(), depots.zone(), 1, true)
                    .run(Runner.FILE, depots.sql(), reference);
        }
        long harm = random.nextLong();
        int batches = List.of(0, 0, 0, 20, Integer.MAX_VALUE).get(random.nextInt(5));
        stores.keySet().removeAll(faults.keySet());
        stores.forEach((lacking, store) -> {
            Shelf shelf = shelfOf(lacking);
            damage(store, new Random(harm));
            Path out = outputs.resolve("with-" + lacking);
            Outcome actual = run(shelf, batches, rowsPerTask, out);
            reusedFiles += lacking.equals(WHOLE) ? actual.reusedFiles() : 0;
            differenceOf(expected, actual, reference, out)
                    .ifPresent(fault -> faults.put(lacking, change + ": " + fault));
        });
        if (!expected.error().isEmpty()) {
            depots.mend();
        }
    }

    /** After a preparation, a run opens no Parquet file but to read its rows, and reads none of those. */
    void assertAllIsFound() {
        Shelf shelf = shelfOf(WHOLE);
        stores.get(WHOLE).objects().clear();
        var _ = run(shelf, Integer.MAX_VALUE, 100_000, folder.resolve("prepared"));
        assertThat(run(shelf, 0, 100_000, folder.resolve("last")).reusedFiles())
                .isEqualTo(depots.list().size() + 1);
        assertThat(runner.opened()).as("the CSV file alone").isEqualTo(1);
    }

    private Shelf shelfOf(String lacking) {
        return new Forgetful(stores.get(lacking).shelf(Scope.of("", depots.zone())), lacking, named);
    }

    private static void damage(MemoryShelves store, Random harm) {
        for (String path : List.copyOf(store.objects().keySet())) {
            byte[] bytes = store.objects().get(path);
            switch (harm.nextInt(30)) {
                case 0 -> store.objects().remove(path);
                case 1 -> store.objects().put(path, Arrays.copyOf(bytes, harm.nextInt(bytes.length + 1)));
                case 2 -> {
                    if (bytes.length > 0) {
                        bytes[harm.nextInt(bytes.length)] ^= 4;
                    }
                }
                default -> {}
            }
        }
    }

    private Outcome run(Shelf shelf, int batches, long rowsPerTask, Path out) {
        try {
            List<Scanned> scans = runner.run(depots, shelf, batches, rowsPerTask, out);
            return new Outcome(
                    "",
                    scans.stream()
                            .flatMap(scan -> scan.reads().stream())
                            .map((FileRead read) -> read.path() + " " + read.stamp())
                            .distinct()
                            .sorted()
                            .toList(),
                    (int) scans.stream()
                            .flatMap(scan -> scan.reusedFiles().stream().map(file -> List.of(scan.source(), file)))
                            .distinct()
                            .count());
        } catch (RuntimeException e) {
            return new Outcome(String.valueOf(e.getMessage()), List.of(), 0);
        }
    }

    private Optional<String> differenceOf(Outcome expected, Outcome actual, Path reference, Path out) {
        if (!expected.error().equals(actual.error())) {
            return Optional.of("the error is '" + actual.error() + "' and not '" + expected.error() + "'");
        }
        if (!expected.error().isEmpty()) {
            return Optional.empty();
        }
        return OutputComparison.of(comparer, reference, out).differences().stream()
                .findFirst()
                .or(() -> Optional.of("its record has other versions")
                        .filter(_ -> !expected.reads().equals(actual.reads())));
    }

    @Override
    public void close() throws SQLException {
        try (comparer;
                depots) {
            runner.close();
        }
    }
}
