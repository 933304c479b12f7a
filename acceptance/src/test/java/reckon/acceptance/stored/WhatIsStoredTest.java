package reckon.acceptance.stored;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.planner.InProcess;
import reckon.input.stored.StoredFiles;
import reckon.plan.Lists;
import reckon.plan.Pipeline;
import reckon.plan.Rel;
import reckon.plan.Scanned;
import reckon.plan.Source;
import reckon.planner.PlanOptions;
import reckon.planner.driver.Planner;
import reckon.planner.driver.Rewriter;
import reckon.planner.stage.Planned;
import reckon.task.LocalExecution;
import reckon.task.MemorySplit;
import reckon.task.Preparation;
import reckon.work.MemoryShelves;
import reckon.work.Scope;
import reckon.work.Shelf;

/** An ordinary run stores only what any other run may take for the whole of the stable scan. */
class WhatIsStoredTest {
    private static final PlanOptions OPTIONS =
            PlanOptions.defaults(new PlanOptions.Cluster(2, 2, 2, 1L << 30)).withRowsPerTask(20_000);
    private static final String RANKED = """
            CREATE TABLE result AS SELECT * FROM (
                SELECT shop, id, rank() OVER (PARTITION BY shop ORDER BY id) AS place FROM 'scans/*.parquet' WHERE tick < 150)
            """;

    private final MemoryShelves store = new MemoryShelves();
    private final Shelf shelf = store.shelf(Scope.of("", "UTC"));
    private Path folder;
    private InProcess engine;

    @BeforeEach
    void open(@TempDir Path own) {
        folder = own;
        engine = new InProcess(folder);
    }

    @AfterEach
    void close() {
        engine.close();
    }

    @Test
    void rowsThatHavePassedASieveAreNot() {
        engine.write("chosen", 1, "SELECT (i * 250)::INT AS shop FROM range(20) t(i)");
        engine.write("scans", 4, """
                SELECT i AS id, (hash(i) % 5000)::INT AS shop, (hash(i, 2) % 300)::INT AS tick, md5(i::VARCHAR) AS note
                FROM range(400000) t(i)""");

        InProcess.Run sieved = run(RANKED + "WHERE shop IN (SELECT shop FROM 'chosen/*.parquet');");
        assertThat(sieved.uses(Rel.Sieve.class)).isTrue();
        assertThat(store.objects()).isEmpty();

        run(RANKED + ";");
        assertThat(store.objects()).isNotEmpty();
    }

    @Test
    void norRowsThatSaveLittle() {
        engine.write("scans", 4, "SELECT i % 100 AS tick, md5(i::VARCHAR) AS note FROM range(100000) t(i)");

        run("CREATE TABLE result AS SELECT max(note) FROM 'scans/*.parquet' WHERE tick < 90;");
        assertThat(store.objects()).isEmpty();
    }

    @Test
    void norATotalThatOnlyALaterStepOfThisRunDrops() throws IOException {
        String records = IntStream.range(0, 2000)
                .mapToObj(row -> "depot-%d,%d,1\n".formatted(row, row % 50))
                .collect(Collectors.joining());
        Path file = Files.createDirectories(engine.input()).resolve("a.csv");
        String sql = """
                CREATE TABLE result AS SELECT sum(kg)
                FROM read_csv('a.csv', header = true, columns = {depot: 'VARCHAR', kind: 'INTEGER', kg: 'INTEGER'})
                WHERE kind = 7 AND md5(depot) <> md5('Total');
                """;

        Files.writeString(file, "depot,kind,kg\n" + records + "Total,7,2000\n");
        run(sql);
        assertThat(store.objects()).isEmpty();

        Files.writeString(file, "depot,kind,kg\n" + records);
        run(sql);
        assertThat(store.objects()).isNotEmpty();
    }

    /** A scan tests only its first few suspects. For the reader of kind 7 alone, the true total is the first. */
    @Test
    void norALineThatANarrowerScanWouldRefuse() throws IOException {
        String records = IntStream.range(0, 1000)
                .mapToObj(row -> "depot-%d,%d,1\n".formatted(row, row % 50))
                .collect(Collectors.joining());
        Files.writeString(
                Files.createDirectories(engine.input()).resolve("a.csv"),
                "depot,kind,kg\n" + records + "Total Oil,8,3\n".repeat(5) + records + "Total,7,2000\n" + records);
        String sql = """
                CREATE TABLE sevens AS SELECT sum(kg) FROM read_csv('a.csv', header = true) WHERE kind = 7;
                CREATE TABLE eights AS SELECT sum(kg) FROM read_csv('a.csv', header = true) WHERE kind = 8;
                """;
        String refusal = "line 2007: 'Total,7,2000' is the total of the lines above it";
        assertThatThrownBy(() -> run(sql)).hasMessageContaining(refusal);

        prepare(sql);
        assertThatThrownBy(() -> run(sql)).hasMessageContaining(refusal);
    }

    /** The filter may not pass the dedup. Only the first legs have passing rows, until a late file has one more. */
    @Test
    void aSieveFetchesOnlyThePilesOfItsValuesAndTheirRowsStillDisplaceOthers() {
        String events = """
                SELECT i AS id, (hash(i) %% 6000)::INT AS parcel, (hash(-i) %% 20)::INT AS leg, (hash(3 * i) %% 4)::INT AS revision,
                       CASE WHEN leg %s AND hash(5 * i + 1) %% 2 = 0 THEN 'billed' ELSE 'seen' END AS kind, md5(i::VARCHAR) AS note
                FROM range(%s) t(i)""";
        String sql = """
                CREATE VIEW scans AS FROM 'scans/*/*.parquet';
                CREATE TABLE result AS SELECT * FROM (
                    SELECT * FROM scans QUALIFY row_number() OVER (PARTITION BY parcel, leg ORDER BY revision DESC, id) = 1)
                WHERE kind = 'billed';
                """;
        engine.write("scans/early", 4, events.formatted("< 2", "400000"));
        prepare(sql);
        long shelved = store.objects().values().stream()
                .mapToLong(bytes -> bytes.length)
                .sum();
        engine.write("scans/late", 1, events.formatted("= 17", "400000, 402000"));
        InProcess.Run plain = engine.check(sql, OPTIONS);

        InProcess.Run close = run(sql);
        engine.assertSameRows(plain, close);
        assertThat(close.uses(Rel.Sieve.class)).isTrue();
        assertThat(fetchedBy(close)).isLessThan(shelved / 3);

        StoredFiles stored = StoredFiles.find(
                shelf,
                engine.input().toString(),
                close.planned().plan().sources().getFirst());
        assertThat(IntStream.range(0, 4).mapToLong(stored::bytesOf).sum()).isBetween(shelved * 99 / 100, shelved);

        // The pile that is most wanted ends where its entry begins.
        StoredFiles.Part first = stored.partsOf(0).getFirst();
        store.objects().values().iterator().next()[(int) first.offset() - 1] ^= 1;
        InProcess.Run damaged = run(sql);
        engine.assertSameRows(plain, damaged);
        assertThat(fetchedBy(damaged)).isGreaterThan(fetchedBy(close));
    }

    private static long fetchedBy(InProcess.Run run) {
        return run.tasks().stream()
                .flatMap(task -> task.report().scans().stream())
                .mapToLong(Scanned::fetchedBytes)
                .sum();
    }

    private void prepare(String sql) {
        Depots.awaitTick();
        for (Source source :
                engine.bound(sql, (bound, _) -> Rewriter.withStableScans(bound).sources())) {
            List<Integer> files =
                    IntStream.range(0, source.files().size()).boxed().toList();
            var _ = Preparation.store(
                    shelf, engine.input().toString(), source, files, Map.of(), folder, 1 << 28, () -> false);
        }
    }

    private InProcess.Run run(String sql) {
        Depots.awaitTick();
        Planned planned = engine.bound(sql, (bound, statistics) -> {
            Pipeline pipeline = Rewriter.withStableScans(bound);
            List<Source> hinted = Lists.map(
                    pipeline.sources(),
                    source -> source.withHints(
                            StoredFiles.find(shelf, engine.input().toString(), source)
                                    .hints()));
            return Planner.plan(pipeline.withSources(hinted), statistics, OPTIONS);
        });
        Path output = folder.resolve("out-" + System.nanoTime());
        try (LocalExecution execution =
                new LocalExecution(folder.resolve("worker"), 1, MemorySplit.of(1L << 30, 1), _ -> shelf)) {
            return new InProcess.Run(planned, execution.run(planned.plan(), engine.input(), output), output);
        }
    }
}
