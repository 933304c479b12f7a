package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reckon.plan.Edge;
import reckon.plan.Source;
import reckon.plan.StagePlan;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;
import reckon.planner.Statistics;
import reckon.planner.driver.Planner;
import reckon.planner.stage.Planned;

/** Rows that move once into ranges, the steps that then run in place, and the small values that their tasks derive. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("RangesTest")
class RangesTest {
    private static final int ROWS = 12_000;

    /** A large cluster, on which a wait is dear. */
    private static final PlanOptions SPREAD = PlanOptions.defaults(new PlanOptions.Cluster(200, 200, 200, 1L << 30))
            .withRowsPerTask(1000);

    private static final String SALES = """
            CREATE VIEW sales AS SELECT * FROM read_parquet('sales/*.parquet')
            QUALIFY row_number() OVER (PARTITION BY id ORDER BY amount) = 1;
            CREATE VIEW shops AS SELECT * FROM read_parquet('shops/*.parquet');
            """;

    private static final String STATEMENTS = SALES + """
            CREATE VIEW totals AS SELECT shop, sum(amount) AS total FROM sales GROUP BY shop;
            CREATE TABLE heads AS SELECT shop, total, row_number() OVER (PARTITION BY region ORDER BY shop) AS place
            FROM totals JOIN shops USING (shop);
            CREATE TABLE lines AS SELECT id, row_number() OVER (PARTITION BY shop ORDER BY tick, id) AS line FROM sales;
            """;

    @TempDir
    static Path folder;

    private static InProcess engine;

    /** One shop has a third of the sales and NULL a tenth. Some shops have none, and some sales no shop. */
    @BeforeAll
    static void writeInput() {
        engine = new InProcess(folder);
        engine.write("sales", 6, """
                SELECT i - (i %% 50 = 0)::INT AS id,
                       CASE WHEN hash(i) %% 10 = 0 THEN NULL WHEN hash(i) %% 10 < 4 THEN 77 ELSE hash(i, 1) %% 5000 END::INT AS shop,
                       (hash(i, 2) %% 300)::INT AS tick, (i * 7919 %% 12007 * 0.1)::DECIMAL(9, 2) AS amount,
                       'k' || hash(i, 4) %% 3 AS kind
                FROM range(%d) t(i)""".formatted(ROWS));
        engine.write("shops", 2, "SELECT i::INT AS shop, 'r' || i % 4 AS region FROM range(20, 6000) t(i)");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @Test
    void rowsMoveOnceForTheirTotalsAndTheirWindowAndAHotKeyIsSpread() {
        InProcess.Run once = engine.check(STATEMENTS, SPREAD);
        InProcess.Run often = engine.check(STATEMENTS, SPREAD.switchOff(Rule.MOVE_ROWS_ONCE));

        assertThat(hows(once.planned()))
                .anyMatch(how -> how.startsWith("already in ranges of shop"))
                .filteredOn(how -> how.startsWith("already in ranges of its order"))
                .hasSize(2);
        assertThat(once.hashKeys()).containsExactly(List.of("id"));
        assertThat(once.planned().waits()).isLessThan(often.planned().waits());
        assertThat(once.mostRowsInOneTask()).isLessThan(ROWS / 3);
    }

    @Test
    void aWindowInAnotherOrderThanTheRangesIsNotRunInPlace() {
        InProcess.Run run = engine.check(STATEMENTS + """
                CREATE TABLE dearest AS SELECT id, rank() OVER (PARTITION BY shop ORDER BY amount DESC) AS r FROM sales;
                CREATE TABLE backwards AS SELECT shop, row_number() OVER (ORDER BY shop DESC) AS r FROM totals;
                """, SPREAD);

        assertThat(hows(run.planned()))
                .filteredOn(how -> how.startsWith("cut into ranges"))
                .hasSize(2);
    }

    @Test
    void rowsThatOnlyOneStepWantsByKeyDoNotMoveEarly() {
        Planned planned = engine.plan(SALES + """
                CREATE TABLE kinds AS SELECT kind, count(*) AS n FROM sales GROUP BY kind;
                CREATE TABLE lines AS SELECT id, row_number() OVER (PARTITION BY shop ORDER BY tick, id) AS line FROM sales;
                """, SPREAD);

        assertThat(hows(planned)).noneMatch(how -> how.startsWith("already in ranges"));
    }

    @Test
    void cutsOffsetsAndTotalsHaveNoStagesOfTheirOwn() {
        String sql = """
                CREATE VIEW sales AS SELECT * FROM read_parquet('sales/*.parquet');
                CREATE TABLE ranked AS SELECT id, rank() OVER (ORDER BY amount) AS r FROM sales;
                CREATE TABLE above AS SELECT id FROM sales WHERE amount > (SELECT avg(amount) FROM sales);
                """;
        InProcess.Run derived = engine.check(sql, SPREAD);
        InProcess.Run staged = engine.check(sql, SPREAD.switchOff(Rule.DERIVE_SMALL_VALUES));

        assertThat(derived.planned().plan().stages()).allMatch(stage -> stage.tasks() > 1);
        assertThat(derived.planned().waits()).isEqualTo(2);
        assertThat(staged.planned().waits()).isEqualTo(4);
    }

    @Test
    void aValueWhoseInputsWouldBeSlowToReachEverybodyGetsAStage() {
        // Few slots stand for slow links, and make these few rows as dear as a large night's.
        PlanOptions slow = PlanOptions.defaults(new PlanOptions.Cluster(5000, 5000, 5, 1L << 30))
                .withRowsPerTask(300);
        InProcess.Run run = engine.check("""
                CREATE TABLE tiers AS SELECT shop, ntile(10) OVER (ORDER BY total DESC, shop) AS tier
                FROM (SELECT id // 3 AS shop, sum(amount) AS total FROM read_parquet('sales/*.parquet') GROUP BY 1);
                """, slow);

        assertThat(run.planned().plan().stages())
                .anyMatch(stage -> stage.tasks() == 1 && stage.name().contains("aggregate tiers; cut tiers"));
    }

    @Test
    void oneTaskJoinsTheSmallBlocksThatAThousandWouldBroadcast() {
        assertThat(mostSendersOfABroadcast(100)).isGreaterThan(100);
        assertThat(mostSendersOfABroadcast(2000)).isOne();
    }

    /** Planned as if the first file of sales were there 10,000 times, with 2 million rows in each. */
    private static int mostSendersOfABroadcast(int workers) {
        String sql = """
                CREATE VIEW sales AS SELECT * FROM read_parquet('sales/*.parquet');
                CREATE TABLE peers AS SELECT a.id, b.tick
                FROM sales a JOIN (FROM sales WHERE id = 7 AND tick = 7 AND shop = 7 AND amount = 7 AND kind = 'x') b USING (shop);
                """;
        PlanOptions options = PlanOptions.defaults(new PlanOptions.Cluster(workers, workers, workers, 3L << 30));
        StagePlan plan = engine.bound(sql, (pipeline, _) -> {
            Source small = pipeline.sources().getFirst();
            var file = new Source.PinnedFile(small.files().getFirst().path(), 1 << 20, "", 2_000_000, 1, List.of());
            var large = new Source(small.spec(), small.fields(), Collections.nCopies(10_000, file), small.pinning());
            return Planner.plan(pipeline.withSources(List.of(large)), Statistics.NONE, options)
                    .plan();
        });
        return plan.edges().stream()
                .filter(edge -> edge.routing() instanceof Edge.Routing.Broadcast)
                .mapToInt(edge -> plan.stages().get(edge.producer()).tasks())
                .max()
                .orElseThrow();
    }

    @Test
    void aValueThatDrawsNumbersIsNotDerived() {
        InProcess.Run run = engine.check("""
                CREATE VIEW sales AS SELECT * FROM read_parquet('sales/*.parquet');
                CREATE VIEW batch AS SELECT next_number('B', row_number() OVER ()) AS no, n FROM (SELECT count(*) AS n FROM sales);
                CREATE TABLE stamped AS SELECT id, no, n FROM sales, batch;
                """, SPREAD);

        assertThat(run.tasks().stream().flatMap(task -> task.report().drawn().stream()))
                .hasSize(1);
    }

    @Test
    void cutsOfTotalsComeFromASampleOfTheirKeys() {
        InProcess.Run run = engine.check("""
                CREATE TABLE tiers AS SELECT shop, ntile(10) OVER (ORDER BY total DESC, shop) AS tier
                FROM (SELECT id // 3 AS shop, sum(amount) AS total FROM read_parquet('sales/*.parquet') GROUP BY 1);
                """, SPREAD.withRowsPerTask(300));

        assertThat(run.planned().plan().edges()).noneMatch(edge -> edge.routing() instanceof Edge.Routing.Forward);
    }

    static IntStream seeds() {
        int first = Integer.getInteger("ranges.seed", 0);
        return IntStream.range(first, first + Integer.getInteger("ranges.count", 25));
    }

    /** Random steps on rows in ranges, and on the totals whose cut keys lie apart. */
    @ParameterizedTest
    @MethodSource("seeds")
    void stepsOnRangesGiveTheReferenceRows(int seed) {
        Random random = new Random(seed);
        String keys = pick(random, "shop", "shop", "shop", "shop, kind", "kind, shop");
        String order = pick(random, "tick, id", "tick DESC, id", "amount", "tick NULLS FIRST, id");
        String sql = SALES
                + """
                CREATE VIEW totals AS SELECT %1$s, sum(amount) AS total, avg(tick) AS mean, min(id) AS least FROM sales GROUP BY ALL;
                CREATE VIEW facts AS %2$s;
                CREATE TABLE lines AS SELECT id, amount, %3$s OVER (PARTITION BY %1$s ORDER BY %4$s) AS w FROM facts;
                CREATE VIEW heads AS %5$s;
                CREATE TABLE placed AS SELECT *, %6$s AS w FROM heads;
                CREATE TABLE again AS %7$s;
                """.formatted(
                        keys,
                        pick(
                                random,
                                "FROM sales",
                                "SELECT s.* FROM sales s JOIN totals USING (" + keys + ") WHERE total > 300",
                                "SELECT s.* FROM sales s LEFT JOIN totals USING (" + keys
                                        + ") WHERE least IS DISTINCT FROM id",
                                "FROM sales UNION ALL SELECT -1 - shop, shop, 5, -shop, 'k1' FROM shops WHERE shop % 7 = 0",
                                "FROM sales WHERE shop IN (SELECT shop FROM totals WHERE mean > 100)"),
                        pick(
                                random,
                                "row_number()",
                                "rank()",
                                "dense_rank()",
                                "sum(tick)",
                                "lag(id)",
                                "cume_dist()",
                                "ntile(3)"),
                        order,
                        pick(
                                random,
                                "SELECT *, 'r' AS region FROM totals",
                                "FROM totals JOIN shops USING (shop)",
                                "SELECT totals.*, region FROM shops JOIN totals USING (shop)",
                                "FROM totals LEFT JOIN shops USING (shop)",
                                "SELECT *, 'r' AS region FROM totals ANTI JOIN shops USING (shop)",
                                "SELECT *, 'a' AS region FROM totals UNION ALL SELECT *, 'b' FROM totals WHERE total > 500"),
                        pick(random, "rank()", "dense_rank()", "sum(total)", "count(*)", "percent_rank()", "max(least)")
                                + " OVER ("
                                + pick(random, "", "PARTITION BY region ", "PARTITION BY shop ")
                                + pick(
                                        random,
                                        "ORDER BY " + keys,
                                        "ORDER BY " + keys + ", total",
                                        "ORDER BY total DESC, " + keys,
                                        "")
                                + ")",
                        pick(
                                random,
                                "SELECT id, w FROM sales JOIN placed USING (" + keys + ")",
                                "SELECT id, w FROM sales LEFT JOIN placed USING (" + keys + ")",
                                "SELECT a.shop, b.w FROM totals a JOIN placed b USING (" + keys + ")",
                                "SELECT shop, count(*) AS n FROM placed GROUP BY shop",
                                "SELECT id, shop IN (SELECT shop FROM placed) AS known FROM sales"));
        engine.check(sql, SPREAD.withRowsPerTask(300 + random.nextInt(1200)));
    }

    private static String pick(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private static List<String> hows(Planned planned) {
        return planned.operators().stream().map(Planned.Operator::how).toList();
    }
}
