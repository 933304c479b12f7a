package reckon.acceptance.stored;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.acceptance.planner.InProcess;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.plan.ShelfHints;
import reckon.plan.StagePlan;
import reckon.planner.PlanOptions;
import reckon.planner.driver.Planner;
import reckon.task.LocalExecution;
import reckon.task.MemorySplit;
import reckon.work.MemoryShelves;
import reckon.work.Scope;

/** An ordinary run stores only what any other run may take for the whole of the stable scan. */
class WhatIsStoredTest {
    private static final PlanOptions OPTIONS =
            PlanOptions.defaults(new PlanOptions.Cluster(2, 2, 2, 1L << 30)).withRowsPerTask(20_000);
    private static final String RANKED = """
            CREATE TABLE result AS SELECT * FROM (
                SELECT shop, id, rank() OVER (PARTITION BY shop ORDER BY id) AS place FROM 'scans/*.parquet' WHERE tick < 150)
            """;

    private final MemoryShelves store = new MemoryShelves();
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

        StagePlan sieved = run(RANKED + "WHERE shop IN (SELECT shop FROM 'chosen/*.parquet');");
        assertThat(sieved.stages().stream()
                        .flatMap(stage -> stage.steps().stream())
                        .flatMap(step -> step.body().operators()))
                .anyMatch(Rel.Sieve.class::isInstance);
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

    private StagePlan run(String sql) {
        Depots.awaitTick();
        StagePlan plan = engine.bound(
                sql,
                (pipeline, statistics) -> Planner.plan(
                                pipeline.withSources(
                                        Lists.map(pipeline.sources(), source -> source.withHints(ShelfHints.NONE))),
                                statistics,
                                OPTIONS)
                        .plan());
        try (LocalExecution execution = new LocalExecution(
                folder.resolve("worker"), 1, MemorySplit.of(1L << 30, 1), _ -> store.shelf(Scope.of("", "UTC")))) {
            var _ = execution.run(plan, engine.input(), folder.resolve("out-" + System.nanoTime()));
        }
        return plan;
    }
}
