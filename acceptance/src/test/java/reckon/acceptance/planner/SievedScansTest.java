package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.input.store.ReadHash;
import reckon.plan.FileRead;
import reckon.plan.Rel;
import reckon.plan.Source;
import reckon.plan.Stage;
import reckon.planner.PlanOptions;

/** What is read of files that several stages scan, one of them behind a Bloom filter. */
class SievedScansTest {
    private static final PlanOptions SPREAD = InProcess.OPTIONS.withRowsPerTask(1000);

    private static final String BILLED = """
            CREATE VIEW billed AS SELECT id, shop, tick, remark FROM (FROM read_parquet('scans/*.parquet')
                QUALIFY row_number() OVER (PARTITION BY id ORDER BY revision DESC) = 1) WHERE billable;
            """;

    @TempDir
    static Path folder;

    private static InProcess engine;

    /** Ids rise through the files, and only the first file has billable rows. Nothing reads the note. */
    @BeforeAll
    static void writeInput() {
        engine = new InProcess(folder);
        engine.write("chosen", 1, "SELECT (i * 250)::INT AS shop FROM range(20) t(i)");
        engine.write("scans", 4, """
                SELECT i - (i % 50 = 1)::INT AS id, (i % 50 = 1)::INT AS revision, i < 100000 AND i % 10 = 0 AS billable,
                       (hash(i) % 5000)::INT AS shop, (hash(i, 2) % 300)::INT AS tick,
                       repeat('wide', 40) || i % 7 AS remark, md5(i::VARCHAR) AS note
                FROM range(400000) t(i)""");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @Test
    void everyByteIsHashedButThoseThatNothingDecodesOnlyOnce() {
        InProcess.Run run = engine.check(BILLED + "CREATE TABLE result AS FROM billed", InProcess.OPTIONS);
        assertThat(run.uses(Rel.Sieve.class)).isTrue();
        for (Source.PinnedFile file : run.planned().plan().sources().getFirst().files()) {
            List<FileRead> reads = readsOf(run, file).toList();
            assertThat(ReadHash.coverAll(reads, file.bytes())).isTrue();
            assertThat(reads.stream().mapToLong(ReadHash::bytesOf).sum()).isLessThan(file.bytes() * 3 / 2);
        }
    }

    @Test
    void aScanThatMayStopEarlyIsNotReliedOnForTheHash() {
        InProcess.Run run = engine.check("""
                CREATE TABLE few AS SELECT count(*) AS n, count(note) AS m FROM (FROM read_parquet('scans/*.parquet') WHERE tick >= 0 LIMIT 1);
                CREATE TABLE total AS SELECT sum(tick) AS ticks FROM read_parquet('scans/*.parquet');
                """, InProcess.OPTIONS);
        assertThat(run.planned().plan().sources().getFirst().files())
                .allMatch(file -> ReadHash.coverAll(readsOf(run, file).toList(), file.bytes()));
    }

    @Test
    void cutsAreSampledAheadThroughTheFilterThatTheKeysPassed() {
        InProcess.Run run = engine.check(BILLED + """
                CREATE TABLE totals AS SELECT shop, max(remark) AS remark FROM billed GROUP BY shop;
                CREATE TABLE lines AS SELECT id, remark, row_number() OVER (PARTITION BY shop ORDER BY tick, id) AS line FROM billed;
                """, SPREAD.withRowsPerTask(200));
        assertThat(run.uses(Rel.Sieve.class)).isTrue();
        assertThat(run.planned().plan().stages())
                .filteredOn(stage -> stage.source().isPresent())
                .anyMatch(Stage::onlySamples);
    }

    @Test
    void wholeNumbersAreSentAsTheyAreAndSieveTheScanBelowAWindow() {
        InProcess.Run run = engine.check(
                """
                CREATE TABLE result AS SELECT * FROM (
                    SELECT shop, id, note, rank() OVER (PARTITION BY shop ORDER BY id) AS place FROM 'scans/*.parquet')
                WHERE shop IN (SELECT shop FROM 'chosen/*.parquet');
                """,
                PlanOptions.defaults(new PlanOptions.Cluster(2, 2, 2, 1L << 30)).withRowsPerTask(100_000));

        assertThat(run.uses(Rel.Sieve.class)).isTrue();
        assertThat(run.uses(Rel.SieveBits.class)).isFalse();
        assertThat(run.rowsSent()).isLessThan(10_000);
    }

    private static Stream<FileRead> readsOf(InProcess.Run run, Source.PinnedFile file) {
        return run.tasks().stream()
                .flatMap(task -> task.report().scans().stream())
                .filter(scan -> !scan.isSample())
                .flatMap(scan -> scan.reads().stream())
                .filter(read -> read.path().equals(file.path()));
    }
}
