package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.plan.Edge;
import reckon.plan.Lists;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.plan.revise.Inheritance;
import reckon.plan.revise.Made;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;
import reckon.planner.revise.Revisable;
import reckon.planner.revise.Reviser;
import reckon.planner.revise.Surprises;

/** The sample sees only the label 'early', so a filter on 'late' is taken to keep a few dozen of two million rows. */
class ReviserTest {
    private static final String VIEWS = """
            CREATE VIEW events AS FROM 'events/*.parquet';
            CREATE VIEW late AS FROM events WHERE label = 'late';
            """;

    private static InProcess engine;

    @BeforeAll
    static void write(@TempDir Path folder) {
        engine = new InProcess(folder);
        engine.write("events", 20, """
                SELECT i AS id, i * 7919 % 2000000 AS ref, i % 1000 AS shop,
                       CASE WHEN i % 100000 >= 3000 THEN 'late' ELSE 'early' END AS label
                FROM range(2000000) t(i) ORDER BY i""");
        engine.write("shops", 1, "SELECT i AS shop, i % 7 AS region FROM range(1000) t(i)");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @Test
    void aSingleTaskThatWouldGetMillionsOfRowsBecomesMany() {
        String sql = """
                CREATE TABLE t AS SELECT region, sum(n) AS n
                FROM (SELECT *, rank() OVER (ORDER BY ref) AS n FROM late JOIN 'shops/*.parquet' USING (shop)) GROUP BY region;
                """;
        Revisable.Plan first = plan(sql, InProcess.OPTIONS);
        InProcess.Run before = engine.run(first.planned());

        Revisable.Plan next = revise(first, scans(before), InProcess.OPTIONS).orElseThrow();

        InProcess.Run after = engine.run(next.planned());
        engine.assertSameRows(before, after);
        assertThat(before.mostRowsInOneTask()).isGreaterThan(1_500_000);
        assertThat(after.mostRowsInOneTask()).isLessThan(400_000);
        assertThat(next.revisable().revisions().getFirst().cause()).contains("scan events", "rows, not");
        assertThat(revise(next, scans(after), InProcess.OPTIONS)).isEmpty();
    }

    @Test
    void aCountAboveAJoinCorrectsTheFilterBelowIt() {
        Revisable.Plan first = plan(
                "CREATE TABLE t AS SELECT region, rank() OVER (ORDER BY ref) AS n FROM late JOIN 'shops/*.parquet' USING (shop);",
                InProcess.OPTIONS);
        Revisable.Plan next = revise(first, scans(engine.run(first.planned())), InProcess.OPTIONS)
                .orElseThrow();

        assertThat(next.planned().operators())
                .filteredOn(operator -> operator.text().equals("filter on label"))
                .singleElement()
                .matches(filter -> filter.rows() > 1_500_000);
    }

    @Test
    void aBroadcastThatDoesNotFitIsPartitioned() {
        PlanOptions small = InProcess.OPTIONS.withCluster(new PlanOptions.Cluster(4, 4, 8, 16 << 20));
        String sql = "CREATE TABLE t AS SELECT sum(b.shop) AS n FROM events a LEFT JOIN late b ON a.ref = b.id;";
        Revisable.Plan first = plan(sql, small);
        InProcess.Run before = engine.run(first.planned());
        Made firstStage =
                Revised.made(first.planned().plan(), Lists.filter(before.tasks(), task -> task.stage() == 0), null);

        Revisable.Plan next = revise(first, firstStage, small).orElseThrow();

        assertThat(first.planned().plan().edges()).anyMatch(ReviserTest::isBroadcast);
        assertThat(next.planned().plan().edges()).noneMatch(ReviserTest::isBroadcast);
        engine.assertSameRows(before, engine.run(next.planned()));
    }

    /** By its estimates it would be over before a change could pay. */
    @Test
    void aShortPlanIsSpreadOverNewWorkersOnceItsTasksTurnOutSlow() {
        String sql =
                "CREATE TABLE t AS SELECT max(n) AS n FROM (SELECT count(*) OVER (PARTITION BY ref) AS n FROM events);";
        Revisable.Plan first = plan(sql, InProcess.OPTIONS.withCluster(new PlanOptions.Cluster(4, 4, 4, 1L << 30)));
        PlanOptions grown = InProcess.OPTIONS.withCluster(new PlanOptions.Cluster(16, 16, 16, 1L << 30));
        Made quick = Revised.made(first.planned().plan(), List.of(), null);
        var slow = new Made(
                quick.finished(),
                quick.firstAreDone(),
                quick.spilledBytes(),
                quick.edges(),
                null,
                List.of(),
                quick.scratch(),
                50);
        var surprises = new Surprises(first.planned().plan(), first.revisable().cluster());

        assertThat(revise(first, quick, grown)).isEmpty();
        assertThat(revise(first, slow, grown)).isPresent();
        assertThat(surprises.in(quick, 16).text()).isEqualTo("the slots have grown from 4 to 16");
        assertThat(surprises.in(slow, 16).text()).endsWith("tasks take 50 times their estimate");
        assertThat(surprises.in(slow, 16).isEmpty()).isTrue();
        assertThat(surprises.in(slow, 17).isEmpty()).isFalse();
    }

    @Test
    void itsNotesGiveALaterRunTheRevisedStagesOnAnotherCluster() {
        String sql = "CREATE TABLE t AS SELECT id, rank() OVER (ORDER BY ref) AS n FROM late;";
        Revisable.Plan first = plan(sql, InProcess.OPTIONS);
        Revisable.Plan revised = revise(first, scans(engine.run(first.planned())), InProcess.OPTIONS)
                .orElseThrow();
        PlanOptions other = InProcess.OPTIONS.withCluster(new PlanOptions.Cluster(1, 1, 1, 1L << 30));

        Revisable.Plan noted = engine.bound(
                VIEWS + sql,
                (pipeline, sample) -> Revisable.plan(
                        pipeline, sample, other, revised.revisable().notes()));

        assertThat(noted.planned().plan().stages())
                .isEqualTo(revised.planned().plan().stages())
                .isNotEqualTo(plan(sql, other).planned().plan().stages());
    }

    @Test
    void aPlanForOneWorkerGetsMoreTasksWhenOthersReturn() {
        String sql = "CREATE TABLE t AS SELECT id, rank() OVER (ORDER BY ref) AS n FROM events;";
        Revisable.Plan first = plan(sql, InProcess.OPTIONS.withCluster(new PlanOptions.Cluster(1, 1, 1, 1L << 30)));

        Revisable.Plan next = revise(first, Revised.made(first.planned().plan(), List.of(), null), InProcess.OPTIONS)
                .orElseThrow();

        assertThat(widest(first)).isLessThan(8);
        assertThat(widest(next)).isGreaterThanOrEqualTo(8);
    }

    @Test
    void aKeyThatTurnsOutHotIsSpread() {
        String sql = "CREATE TABLE t AS SELECT a.id, b.shop FROM events a JOIN events b ON a.ref = b.id;";
        PlanOptions options = InProcess.OPTIONS
                .switchOff(Rule.BROADCAST_JOINS)
                .withCluster(new PlanOptions.Cluster(8, 8, 32, 1L << 30));
        Revisable.Plan first = plan(sql, options);
        Made even = scans(engine.run(first.planned()));
        assertThat(news(first, even, options).isEmpty()).isTrue();

        Made lopsided = withFlows(even, flow -> new Made.Flow(50 * flow.rows(), flow.bytes(), 25 * flow.rows(), true));

        assertThat(news(first, lopsided, options).text()).contains("sent 50% of its rows to one of");
        assertThat(revise(first, lopsided, options).orElseThrow().planned().operators())
                .anyMatch(operator -> operator.how().contains("hot"));
    }

    @Test
    void aStageThatRanOutOfMemoryIsCutFinerOrTheRunFails() {
        PlanOptions small = InProcess.OPTIONS.withCluster(new PlanOptions.Cluster(1, 1, 1, 64 << 20));
        Revisable.Plan lists = plan("CREATE TABLE t AS SELECT shop, list(id) AS ids FROM events GROUP BY shop;", small);
        Revisable.Plan scan = plan("CREATE TABLE t AS FROM events;", small);

        assertThat(widest(revise(lists, failedAtItsEnd(lists), small).orElseThrow()))
                .isGreaterThan(widest(lists));
        assertThat(revise(scan, failedAtItsEnd(scan), small)).isEmpty();
    }

    @Test
    void groupsThatRanOutOfMemoryInTheirScansTasksAreMoved() {
        PlanOptions small = InProcess.OPTIONS.withCluster(new PlanOptions.Cluster(1, 1, 2, 512 << 20));
        engine.write("lines", 6, "SELECT range // 3 AS basket, range AS id FROM range(1200000) ORDER BY id");
        Revisable.Plan first = plan(
                "CREATE TABLE t AS SELECT basket, arg_max([id], id) AS ids FROM 'lines/*.parquet' GROUP BY basket;",
                small);

        assertThat(first.planned().operators())
                .anyMatch(operator -> operator.how().contains("clustered"));
        assertThat(revise(first, failedAtItsEnd(first), small)
                        .orElseThrow()
                        .planned()
                        .operators())
                .noneMatch(operator -> operator.how().contains("clustered"));
    }

    @Test
    void aSingleTaskWhoseJoinFilledItsMemoryIsSpread() {
        Revisable.Plan first = plan("""
                CREATE TABLE t AS SELECT a.shop + b.shop AS k, list(b.region) AS regions
                FROM 'shops/*.parquet' a JOIN 'shops/*.parquet' b USING (region) GROUP BY k;""", InProcess.OPTIONS);

        assertThat(widest(first)).isEqualTo(1);
        assertThat(widest(
                        revise(first, failedAtItsEnd(first), InProcess.OPTIONS).orElseThrow()))
                .isGreaterThanOrEqualTo(8);
    }

    @Test
    void onlyEqualStagesAreInherited() {
        String sql = """
                CREATE TABLE s AS SELECT shop, count(*) AS n FROM events WHERE id %% 3 = %s GROUP BY shop;
                CREATE TABLE t AS SELECT region, max(%s) AS n FROM 'shops/*.parquet' GROUP BY region;
                """;
        StagePlan plan =
                plan(sql.formatted(1, "shop"), InProcess.OPTIONS).planned().plan();

        assertThat(kept(plan, sql.formatted(1, "shop"))).hasSameSizeAs(plan.stages());
        assertThat(kept(plan, sql.formatted(2, "shop")))
                .singleElement()
                .asString()
                .contains("shops");
        assertThat(kept(plan, sql.formatted(1, "shop + 1"))).isNotEmpty().noneMatch(name -> name.contains("shops"));
        StagePlan drawn =
                plan(sql.formatted(1, "random()"), InProcess.OPTIONS).planned().plan();
        assertThat(kept(drawn, sql.formatted(1, "random()"))).noneMatch(name -> name.contains("write t"));
    }

    @Test
    void aPlanStaysOnlyIfItIsToldTo() {
        String frames =
                "CREATE TABLE t AS SELECT %s(ref::DOUBLE) OVER (ORDER BY id ROWS 5 PRECEDING) AS v FROM events;";

        assertThat(plan(frames.formatted("sum"), InProcess.OPTIONS).revisable().mayChange())
                .isTrue();
        assertThat(plan(frames.formatted("stddev"), InProcess.OPTIONS)
                        .revisable()
                        .mayChange())
                .isTrue();
        assertThat(plan(frames.formatted("sum"), InProcess.OPTIONS.switchOff(Rule.REVISE_PLANS))
                        .revisable()
                        .mayChange())
                .isFalse();
    }

    private static Revisable.Plan plan(String sql, PlanOptions options) {
        return engine.bound(VIEWS + sql, (pipeline, sample) -> Revisable.plan(pipeline, sample, options));
    }

    private static Surprises.News news(Revisable.Plan plan, Made made, PlanOptions now) {
        return new Surprises(plan.planned().plan(), plan.revisable().cluster())
                .in(made, now.cluster().slots());
    }

    private static Optional<Revisable.Plan> revise(Revisable.Plan plan, Made made, PlanOptions now) {
        Surprises.News news = news(plan, made, now);
        return news.isEmpty()
                ? Optional.empty()
                : new Reviser(plan.planned().plan(), plan.revisable())
                        .revise(made, now.cluster(), news)
                        .better();
    }

    /** The first task of each scan has finished. */
    private static Made scans(InProcess.Run run) {
        StagePlan plan = run.planned().plan();
        return Revised.made(
                plan,
                Lists.filter(
                        run.tasks(),
                        task -> task.task() == 0
                                && plan.stages().get(task.stage()).source().isPresent()),
                null);
    }

    private static Made failedAtItsEnd(Revisable.Plan plan) {
        StagePlan stages = plan.planned().plan();
        return Revised.made(stages, List.of(), stages.stages().getLast().id());
    }

    private static Made withFlows(Made made, UnaryOperator<Made.Flow> change) {
        return new Made(
                made.finished(),
                made.firstAreDone(),
                made.spilledBytes(),
                Lists.map(made.edges(), change),
                null,
                List.of(),
                made.scratch(),
                1);
    }

    private static List<String> kept(StagePlan plan, String otherSql) {
        Inheritance inheritance = Inheritance.between(
                plan, plan(otherSql, InProcess.OPTIONS).planned().plan());
        return Lists.map(Lists.filter(plan.stages(), stage -> inheritance.keeps(stage.id())), Stage::name);
    }

    private static int widest(Revisable.Plan plan) {
        return plan.planned().plan().stages().getLast().tasks();
    }

    private static boolean isBroadcast(Edge edge) {
        return edge.routing() instanceof Edge.Routing.Broadcast;
    }
}
