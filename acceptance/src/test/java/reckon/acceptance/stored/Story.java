package reckon.acceptance.stored;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.Uncheck;
import reckon.acceptance.stored.Depots.Change;
import reckon.acceptance.stored.Runner.Way;
import reckon.input.store.Fingerprint;
import reckon.plan.FileRead;
import reckon.plan.Lists;
import reckon.plan.Scanned;
import reckon.sql.Sql;
import reckon.sql.database.Databases;
import reckon.sql.reference.OutputComparison;
import reckon.sql.reference.ReferenceRun;
import reckon.task.LocalExecution.Shortcut;
import reckon.work.MemoryShelves;
import reckon.work.Shelf;

/** Changes an input and its pipeline, and compares runs that have a shelf with the reference and with a run that has none. */
final class Story implements AutoCloseable {
    private static final int ALL = Integer.MAX_VALUE;

    /**
     * A part of a name without which a run goes wrong after the change.
     *
     * @param backing other parts that would stand in for it. Without only those, the run must still go right.
     */
    record Omission(String part, Change change, Set<String> backing, boolean checkpoints) {
        Set<String> lacking() {
            return Stream.concat(Stream.of(part), backing.stream()).collect(Collectors.toSet());
        }
    }

    /** @param reads each file's path and stamp, as the run's record would have them */
    private record Outcome(String error, List<String> reads, int reusedFiles) {}

    final Set<Class<?>> named = ConcurrentHashMap.newKeySet();
    final EarlyTasks early;

    private final Path outputs;
    private final Random random;
    private final Depots depots;
    private final Runner runner;
    private final Connection comparer;
    private final Map<Set<String>, MemoryShelves> stores = new HashMap<>();
    private Outcome expected = new Outcome("", List.of(), 0);
    private int runs;
    private int reusedFiles;

    Story(long seed, Path folder) throws IOException, SQLException {
        this(seed, folder, Path::toString);
    }

    /** @param addressOf where runs find the present files of a folder. The reference reads the folder itself. */
    Story(long seed, Path folder, Function<Path, String> addressOf) throws IOException, SQLException {
        early = new EarlyTasks(new Random(seed));
        outputs = Files.createDirectories(folder).resolve("outputs");
        random = new Random(seed);
        depots = new Depots(folder.resolve("input"), addressOf, random);
        runner = new Runner(Files.createDirectories(folder.resolve("scratch")));
        comparer = Databases.open(Databases.Settings.reading(List.of(folder)));
    }

    /**
     * Makes every kind of change once, in the seed's order. After each it may damage the shelves, prepare or lose a node that
     * prepares, and then it runs, perhaps with checkpoints. Scans begin early, and more is damaged while they wait.
     *
     * @param shelves what the names of each lack
     * @return what went wrong
     */
    List<String> tell(List<Set<String>> shelves) throws IOException, SQLException {
        List<Change> changes = new ArrayList<>(List.of(Change.values()));
        Collections.shuffle(changes, random);
        List<String> faults = new ArrayList<>();
        for (Change change : Lists.join(List.of(Change.NOTHING), changes)) {
            depots.sumUp(random.nextBoolean());
            make(change, true);
            long harm = random.nextLong();
            Way way = new Way(
                    List.of(0, 0, 0, 20, ALL).get(random.nextInt(5)),
                    List.of(3000, 7000, 100_000).get(random.nextInt(3)),
                    random.nextBoolean());
            for (Set<String> lacking : shelves) {
                Random dice = new Random(harm);
                Runnable damage = () -> damage(storeOf(lacking), dice);
                damage.run();
                faultOf(lacking, way, early.whileWaiting(damage), false)
                        .ifPresent(fault -> faults.add(change + " " + lacking + ": " + fault));
            }
            depots.mend();
        }
        assertThat(reusedFiles).isPositive();
        assertThat(runner.restored()).isPositive();
        return faults;
    }

    /** Makes each change between a preparation and a run, on new shelves. Returns the omissions that were not shown, and why. */
    List<String> unshown(List<Omission> omissions) throws IOException, SQLException {
        List<String> unshown = new ArrayList<>();
        for (List<Omission> alike : Lists.grouped(omissions, each -> List.of(each.change, each.checkpoints))) {
            Change change = alike.getFirst().change;
            boolean checkpoints = alike.getFirst().checkpoints;
            Way way = new Way(0, checkpoints ? 3000 : 100_000, checkpoints);
            // The stories show that whole names go right.
            Set<Set<String>> backed = alike.stream()
                    .map(Omission::backing)
                    .filter(parts -> !parts.isEmpty())
                    .collect(Collectors.toSet());
            stores.clear();
            for (Set<String> lacking : Lists.join(List.copyOf(backed), Lists.map(alike, Omission::lacking))) {
                if (!stores.containsKey(lacking)) {
                    fill(shelfOf(lacking), change, way);
                }
            }
            make(change, change.mayFail());
            boolean mustMiss = change == Change.PROJECT || change == Change.BUILD;
            backed.forEach(lacking -> faultOf(lacking, way, Shortcut.NONE, mustMiss)
                    .ifPresent(fault -> unshown.add(lacking + " is not backed: " + fault)));
            alike.stream()
                    .filter(each -> faultOf(each.lacking(), way, Shortcut.NONE, mustMiss)
                            .isEmpty())
                    .forEach(each -> unshown.add(each + " goes right"));
            depots.mend();
        }
        return unshown;
    }

    /** Only a run stores checkpoints, and the parts of a file. */
    private void fill(Shelf shelf, Change change, Way way) {
        if (way.checkpoints() || change == Change.NOTHING) {
            var _ = run(shelf, way.checkpoints() ? way : new Way(0, 500, false), nextOutput());
        } else {
            var _ = runner.admit(depots, shelf, ALL);
        }
    }

    /** @param runsPlain whether a run without a shelf is to say which error and record are right */
    private void make(Change change, boolean runsPlain) throws IOException, SQLException {
        depots.apply(change);
        FileUtils.deleteDirectory(outputs.toFile());
        expected = runsPlain ? run(Shelf.none(), new Way(0, 7000, false), nextOutput()) : new Outcome("", List.of(), 0);
        if (expected.error().isEmpty()) {
            new ReferenceRun(depots.root(), null, depots.variables(), Map.of(), depots.zone(), 1, true)
                    .run(Runner.FILE, depots.referenceSql(), outputs.resolve("reference"));
        }
        assertThat(expected.error().isEmpty() || change.mayFail())
                .as(change + ": " + expected.error())
                .isTrue();
    }

    /** @param mustMiss whether the same rows would be wrong too, as those of another project are */
    private Optional<String> faultOf(Set<String> lacking, Way way, Shortcut computing, boolean mustMiss) {
        Path out = nextOutput();
        Outcome actual = run(shelfOf(lacking), way, computing, out);
        reusedFiles += actual.reusedFiles();
        return mustMiss && actual.reusedFiles() > 0
                ? Optional.of("it has used the work of others")
                : differenceOf(expected, actual, outputs.resolve("reference"), out);
    }

    private Path nextOutput() {
        return outputs.resolve("run-" + runs++);
    }

    /** A preparation reads no file for its checksum alone. Then a run opens no Parquet file but to read its rows, and reads none of those. */
    void assertAllIsFound() {
        Shelf shelf = shelfOf(Set.of());
        storeOf(Set.of()).objects().clear();
        int files = runner.admit(depots, shelf, ALL).sources().stream()
                .mapToInt(source -> source.files().size())
                .sum();
        assertThat(runner.opened()).isEqualTo(files);
        assertThat(run(shelf, new Way(0, 100_000, false), nextOutput()).reusedFiles())
                .isEqualTo(files);
        assertThat(runner.opened()).isEqualTo(Depots.OTHER_FILES);
    }

    private MemoryShelves storeOf(Set<String> lacking) {
        return stores.computeIfAbsent(lacking, _ -> new MemoryShelves());
    }

    private Shelf shelfOf(Set<String> lacking) {
        return new Forgetful(storeOf(lacking).shelf(depots.scope()), lacking, named);
    }

    private static void damage(MemoryShelves store, Random harm) {
        for (var object : List.copyOf(store.objects().entrySet())) {
            String path = object.getKey();
            byte[] bytes = object.getValue();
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

    private Outcome run(Shelf shelf, Way way, Path out) {
        return run(shelf, way, Shortcut.NONE, out);
    }

    private Outcome run(Shelf shelf, Way way, Shortcut computing, Path out) {
        try {
            List<Scanned> scans = runner.run(depots, shelf, way, computing, out);
            return new Outcome(
                    "",
                    scans.stream()
                            .flatMap(scan -> scan.reads().stream())
                            .map(this::versionOf)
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

    /** A checkpoint knows a small file by its bytes. So it may come from an earlier copy, if it has read just the present ones. */
    private String versionOf(FileRead read) {
        return expected.reads().stream()
                .filter(version ->
                        version.startsWith(read.path() + " ") && runner.hasRestored(read) && hasPresentBytes(read))
                .findFirst()
                .orElse(read.path() + " " + read.stamp());
    }

    private boolean hasPresentBytes(FileRead read) {
        File file = depots.root().resolve(read.path()).toFile();
        return file.length() <= Fingerprint.WHOLE_BYTES
                && read.crc()
                        == (int) Uncheck.apply(FileUtils::checksum, file, new CRC32C())
                                .getValue();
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
                .or(() ->
                        Optional.of("a file has several partitions").filter(_ -> hasMixedFile(out.resolve("charges"))))
                .or(() -> Optional.of("its record has other versions")
                        .filter(_ ->
                                !expected.reads().isEmpty() && !expected.reads().equals(actual.reads())));
    }

    private boolean hasMixedFile(Path table) {
        String query = "SELECT filename FROM read_parquet(%s) GROUP BY filename HAVING count(DISTINCT [%s]) > 1"
                .formatted(Sql.literal(table + "/*.parquet"), depots.partitions());
        try (Statement statement = comparer.createStatement();
                ResultSet files = statement.executeQuery(query)) {
            return files.next();
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void close() throws SQLException {
        try (comparer;
                depots) {
            runner.close();
        }
    }
}
