package reckon.duck;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Vector;
import reckon.plan.ReckonException;
import reckon.plan.ReckonException.Kind;
import reckon.plan.Type;
import reckon.sql.Sql;
import reckon.sql.database.Databases;

class DatabaseTest {
    private static final List<Type> NUMBER = List.of(Type.BIGINT);

    @TempDir
    Path folder;

    private Database database;

    @BeforeEach
    void open() throws IOException {
        Path allowed = Files.createDirectory(folder.resolve("allowed"));
        database = Database.open(new Databases.Settings(
                1, 48 << 20, folder.resolve("spill"), "Asia/Tokyo", List.of(allowed), Databases.PLANNED_SQL_DISABLES));
    }

    @AfterEach
    void close() {
        database.close();
    }

    @Test
    void anErrorAfterManyRowsIsNotTakenForTheEnd() {
        BatchStream rows = database.query(
                "SELECT CAST(CASE WHEN i = 9000000 THEN 'x' ELSE '1' END AS BIGINT) FROM range(10000000) t(i)", NUMBER);
        assertThat(rows.next()).isNotNull();
        assertFails(Kind.DATA, "Could not convert string 'x'", () -> {
            while (rows.next() != null) {}
        });
    }

    @Test
    void aFlippedBitInSpilledRowsFailsTheAttemptAndNotTheRun() throws IOException {
        database.execute("CREATE TABLE held AS SELECT hash(i) AS h FROM range(7000000) t(i)", List.of());
        File[] spilled = folder.resolve("spill").toFile().listFiles(file -> file.length() > 1 << 20);
        assertThat(spilled).isNotEmpty();
        for (File file : spilled) {
            try (RandomAccessFile bytes = new RandomAccessFile(file, "rw")) {
                bytes.seek(5000);
                int flipped = bytes.read() ^ 1;
                bytes.seek(5000);
                bytes.write(flipped);
            }
        }
        assertFails(
                Kind.TRANSIENT, "came back damaged", () -> database.execute("SELECT bit_xor(h) FROM held", List.of()));
    }

    @Test
    void aSecondScanOfRowsThatAreReadOnceFails() {
        assertThatThrownBy(() -> numbers("FROM reckon_input(0) UNION ALL SELECT -v FROM reckon_input(0)", range(3)))
                .hasMessageContaining("twice");
    }

    @Test
    void aCountOverAPartitionScansOnce() {
        assertThat(numbers("SELECT count(*) OVER (PARTITION BY v % 2) FROM reckon_input(0)", range(3)))
                .containsExactlyInAnyOrder(2, 2, 1);
    }

    @Test
    void anInputsFailureReachesTheCallerAsItIs() {
        OutOfMemoryError failure = new OutOfMemoryError("planted");
        Input failing = Input.once(List.of("v"), NUMBER, () -> {
            throw failure;
        });
        try {
            numbers("FROM reckon_input(0)", failing);
            throw new AssertionError("The query did not fail");
        } catch (OutOfMemoryError e) {
            assertThat(e).isSameAs(failure);
        }
        assertThat(numbers("FROM reckon_input(0)", range(2))).containsExactly(0, 1);
    }

    @Test
    void aQueryCanReadAnotherAndRunAgain() {
        Input input = new Input(List.of("v"), NUMBER, () -> database.query("FROM range(100000)", NUMBER));
        try (Query query = database.prepare("SELECT sum(v)::BIGINT FROM reckon_input(0)", NUMBER, List.of(input))) {
            for (int run = 0; run < 3; run++) {
                assertThat(((Vector.Longs) query.next().vector(0)).values()).containsExactly(4_999_950_000L);
                query.restart();
            }
        }
    }

    @Test
    void aResultOfAnotherTypeIsNotRead() {
        assertThatThrownBy(() -> numbers("SELECT 'text'")).hasMessageContaining("not of type BIGINT");
    }

    @Test
    void aSortSpillsAndAListDoesNotFit() {
        assertThat(numbers(
                        "SELECT max(n) FROM (SELECT row_number() OVER (ORDER BY hash(i)) n FROM range(5000000) t(i))"))
                .containsExactly(5_000_000);
        assertFails(Kind.MEMORY, "Out of Memory", () -> numbers("SELECT len(list(i)) FROM range(50000000) t(i)"));
    }

    @Test
    void anInputThatDoesNotFitFailsTheQueryAndNotTheProcess() {
        Vector text = new Vector.Bytes(new byte[50 << 20], new int[] {0, 50 << 20}, null);
        Vector list = new Vector.Lists(new int[] {0, 1}, text, null);
        for (Vector vector : List.of(text, list)) {
            Type type = vector instanceof Vector.Lists ? Type.listOf(Type.VARCHAR) : Type.VARCHAR;
            Input input =
                    Input.once(List.of("v"), List.of(type), Batches.stream(List.of(new Batch(1, List.of(vector)))));
            assertFails(Kind.MEMORY, "Out of Memory", () -> numbers("SELECT len(v) FROM reckon_input(0)", input));
        }
        assertThat(numbers("FROM reckon_input(0)", range(2))).containsExactly(0, 1);
    }

    @Test
    void aFullDiskIsToldByTheErrorsClassAndNotByTheData() {
        assertThat(Errors.of("IO Error: Could not write file \"a\": No space left on device")
                        .kind())
                .isEqualTo(Kind.DISK_FULL);
        assertFails(Kind.DATA, "No space", () -> numbers("SELECT 'No space left on device'::BIGINT"));
    }

    @Test
    void anInterruptEndsAQueryThatReadsNothing() {
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            timer.scheduleWithFixedDelay(database::interrupt, 100, 20, TimeUnit.MILLISECONDS);
            assertFails(Kind.TRANSIENT, "INTERRUPT", () -> numbers("SELECT max(i) FROM range(1000000000000000) t(i)"));
        }
        // The connection is used again.
        assertThat(numbers("FROM reckon_input(0)", range(2))).containsExactly(0, 1);
    }

    @Test
    void filesOutsideItsFoldersAreRefused() throws IOException {
        Path inside = Files.writeString(folder.resolve("allowed/a.csv"), "v\n7\n");
        Path outside = Files.writeString(folder.resolve("b.csv"), "v\n8\n");
        assertThat(numbers("FROM read_csv(" + Sql.literal(inside.toString()) + ")"))
                .containsExactly(7);
        assertFails(Kind.DATA, "Permission", () -> numbers("FROM read_csv(" + Sql.literal(outside.toString()) + ")"));
    }

    @Test
    void theTimeZoneIsTheGivenOne() {
        assertThat(numbers("SELECT hour(TIMESTAMPTZ '2027-01-04 00:00:00+00')")).containsExactly(9);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void itStartsNoThreads() throws IOException {
        long before = threads();
        try (Database _ = Database.open(Databases.Settings.reading(List.of()))) {
            // The JVM may start a few of its own.
            assertThat(threads()).isLessThan(before + 16);
        }
    }

    private static long threads() throws IOException {
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            return threads.filter(thread -> !comesAndGoes(thread)).count();
        }
    }

    /** The JVM starts collectors and compilers when it needs them, and on a large machine dozens at once. */
    private static boolean comesAndGoes(Path thread) {
        try {
            return Files.readString(thread.resolve("comm")).matches("(?s)(VM Thread|GC Thread|G1 |C[12] Compiler).*");
        } catch (IOException ended) {
            return true;
        }
    }

    private static Input range(int rows) {
        Batch batch = new Batch(
                rows, List.of(new Vector.Longs(LongStream.range(0, rows).toArray(), null)));
        return Input.once(List.of("v"), NUMBER, Batches.stream(List.of(batch)));
    }

    private long[] numbers(String sql, Input... inputs) {
        Batch batch = Batches.collect(database.prepare(sql, NUMBER, List.of(inputs)), NUMBER);
        return Arrays.copyOf(((Vector.Longs) batch.vector(0)).values(), batch.rows());
    }

    private static void assertFails(Kind kind, String cause, Runnable work) {
        assertThatThrownBy(work::run)
                .hasMessageContaining(cause)
                .isInstanceOfSatisfying(
                        ReckonException.class, e -> assertThat(e.kind()).isEqualTo(kind));
    }
}
