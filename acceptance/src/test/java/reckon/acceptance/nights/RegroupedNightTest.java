package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.table;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import reckon.plan.Lists;
import reckon.plan.ShelfHints;
import reckon.warehouse.Warehouse;
import tools.jackson.databind.JsonNode;

/** A night with so many stored rows that {@code prepare} regroups them, on real processes. */
@ExtendWith(Office.Opener.class)
class RegroupedNightTest {
    private static final int FILES = 12;
    private static final long ROWS = 600_000;

    /** The seals only make the rows wide. */
    private static final String NIGHT = """
            CREATE TABLE total AS SELECT count(seal) AS events, count(other_seal) AS sealed, sum(cents)::BIGINT AS cents
            FROM (FROM read_parquet('events/*.parquet')
                  QUALIFY row_number() OVER (PARTITION BY shipment, kind ORDER BY cents DESC) = 1)
            WHERE kind = 1""";

    @Test
    void itsStoredRowsPassThroughNoExchangeAndDamageOnlyCostsTime(Office office) throws IOException {
        IntStream.range(0, FILES).forEach(file -> write(office, file));
        List<Path> before = largeBundles(office);
        while (prepare(office).path("prepared_files").asInt() < FILES) {
            // The last file was still too young.
        }
        List<Path> made = Lists.filter(largeBundles(office), bundle -> !before.contains(bundle));
        office.remove("events/0.parquet");
        write(office, FILES);

        JsonNode night = office.publish("night", NIGHT);
        JsonNode plain = office.publish("plain", NIGHT, "without", List.of("reuse"));
        assertThat(table(night, "total")).containsExactly(expected());
        assertThat(night.path("reused_files").asInt()).isEqualTo(FILES - 1);
        assertThat(night.path("shuffled_bytes").asLong())
                .isLessThan(plain.path("shuffled_bytes").asLong() / 4);

        Path regrouped = made.stream()
                .filter(RegroupedNightTest::isRegrouped)
                .findFirst()
                .orElseThrow();
        flipABit(regrouped);
        assertThat(table(
                        office.publish("damaged", NIGHT.replace("AS sealed", "AS sealed, 1 + 0 * min(cents) AS one")),
                        "total"))
                .containsExactly(expected().replaceFirst(",(?=[^,]*$)", ",1,"));
        assertThat(regrouped).doesNotExist();
    }

    @Test
    void aShelfThatIsEmptiedWhileItIsRegroupedCostsOnlyTime(Office office) throws IOException {
        IntStream.range(0, FILES).forEach(file -> write(office, file));
        List<Path> before = largeBundles(office);
        List<Path> others = bundles(office);
        Process pass = office.start("prepare", office.file(NIGHT), "--input", office.input);
        while (pass.isAlive() && ProcessHandle.allProcesses().noneMatch(any -> regroups(any, office))) {
            Thread.onSpinWait();
        }
        Lists.filter(bundles(office), bundle -> !others.contains(bundle))
                .forEach(bundle -> FileUtils.deleteQuietly(bundle.toFile()));
        assertThat(pass.onExit().join().exitValue()).isZero();

        while (prepare(office).path("prepared_files").asInt() < FILES) {
            // The last file was still too young.
        }
        assertThat(largeBundles(office)).anyMatch(bundle -> !before.contains(bundle) && isRegrouped(bundle));
    }

    /** Whether it has the file of a lot open, beside the office's warehouse. */
    private static boolean regroups(ProcessHandle process, Office office) {
        String cluster = Path.of(office.warehouse()).getParent().toString();
        if (process.info().commandLine().filter(line -> line.contains(cluster)).isEmpty()) {
            return false;
        }
        try (Stream<Path> open = Files.list(Path.of("/proc/" + process.pid() + "/fd"))) {
            return open.anyMatch(file ->
                    Uncheck.apply(Files::readSymbolicLink, file).toString().contains("/slices-"));
        } catch (IOException | UncheckedIOException closedMeanwhile) {
            return false;
        }
    }

    /** Its index has an entry for each slice. */
    private static boolean isRegrouped(Path bundle) {
        return Integer.parseInt(bundle.toString().replaceAll(".*-", ""), 16) > ShelfHints.SLICES;
    }

    private static JsonNode prepare(Office office) throws IOException {
        return office.call(List.of("prepare", office.file(NIGHT), "--input", office.input, "--json"))
                .expect(0)
                .json();
    }

    private static void write(Office office, int file) {
        office.write(
                "events/" + file + ".parquet",
                "SELECT i * 19 // 20 AS shipment, (shipment %% 3)::INTEGER AS kind, i AS cents, (hash(i) >> 1)::BIGINT AS seal, (hash(-i) >> 1)::BIGINT AS other_seal FROM range(%d, %d) t(i)"
                        .formatted(file * ROWS, (file + 1) * ROWS));
    }

    /** Of every file but the first. The last row of a shipment wins. */
    private static String expected() {
        var winners = LongStream.range(ROWS, (FILES + 1) * ROWS)
                .filter(i -> i * 19 / 20 % 3 == 1 && (i + 1) * 19 / 20 != i * 19 / 20)
                .summaryStatistics();
        return winners.getCount() + "," + winners.getCount() + "," + winners.getSum();
    }

    private static List<Path> largeBundles(Office office) throws IOException {
        return Lists.filter(bundles(office), bundle -> bundle.toFile().length() > 16 << 20);
    }

    private static List<Path> bundles(Office office) throws IOException {
        Path shelf = Path.of(Warehouse.shelfOf(office.warehouse()));
        if (Files.notExists(shelf)) {
            return List.of();
        }
        try (Stream<Path> all = Files.walk(shelf)) {
            return all.filter(Files::isRegularFile).toList();
        }
    }

    private static void flipABit(Path bundle) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(bundle.toFile(), "rw")) {
            file.seek(file.length() / 2);
            int value = file.read();
            file.seek(file.length() / 2);
            file.write(value ^ 1);
        }
    }
}
