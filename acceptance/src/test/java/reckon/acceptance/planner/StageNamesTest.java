package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.checkpoint.StageNames;
import reckon.plan.Edge;
import reckon.plan.Lists;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;
import reckon.protocol.NamedStage;
import reckon.work.MemoryShelves;
import reckon.work.Scope;

class StageNamesTest {
    private static final PlanOptions SPREAD = InProcess.OPTIONS.withRowsPerTask(10_000);

    private static final String RANKED = """
            CREATE VIEW ranked AS
            SELECT *, row_number() OVER (PARTITION BY shop ORDER BY cents, id) AS place FROM 'sales/*.parquet' WHERE cents > 5;
            CREATE TABLE totals AS SELECT region, sum(place * cents) AS total FROM ranked JOIN 'shops/*.parquet' USING (shop) GROUP BY region;
            """;

    @TempDir
    static Path folder;

    private static InProcess engine;

    @BeforeAll
    static void writeInput() {
        engine = new InProcess(folder);
        engine.write("sales", 4, "SELECT i AS id, i % 997 AS shop, i * 7919 % 1000 AS cents FROM range(40000) t(i)");
        engine.write("returns", 4, "SELECT i AS id, i % 997 AS shop, i * 31 % 1000 AS cents FROM range(40000) t(i)");
        engine.write("shops", 1, "SELECT i AS shop, i % 7 AS region FROM range(997) t(i)");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    private static List<NamedStage> named(StagePlan plan, String zone, String runId, boolean isPrivate) {
        return StageNames.of(
                new MemoryShelves().shelf(Scope.of("", zone)),
                plan,
                engine.input().toString(),
                runId,
                isPrivate);
    }

    private static List<String> names(String sql, PlanOptions options) {
        return Lists.map(named(engine.plan(sql, options).plan(), "UTC", "", false), NamedStage::name);
    }

    @Test
    void idsLabelsAndModesAreNoPartOfAName() {
        String edited = "CREATE TABLE first AS SELECT shop, max(id) AS id FROM 'returns/*.parquet' GROUP BY shop;"
                + RANKED.replace("ranked", "placed");
        assertThat(names(edited, SPREAD.withEdges(Edge.Mode.DURABLE)))
                .containsAll(names(RANKED, SPREAD))
                .hasSizeGreaterThan(3);
    }

    @Test
    void theZoneAndAPrivateRunAre() {
        StagePlan plan = engine.plan(RANKED, SPREAD).plan();
        assertThat(named(plan, "UTC", "one", false)).isEqualTo(named(plan, "UTC", "other", false));
        assertThat(named(plan, "UTC", "one", true)).doesNotContainAnyElementsOf(named(plan, "UTC", "other", true));
        assertThat(named(plan, "UTC", "", false)).doesNotContainAnyElementsOf(named(plan, "Asia/Tokyo", "", false));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "epoch_ms(now())",
                "epoch(current_date)",
                "epoch(today())",
                "epoch(localtimestamp)",
                "epoch(ago(INTERVAL 1 DAY))",
                "epoch(age(make_timestamp(cents)))"
            })
    void soIsTheClockForTheStagesThatReadIt(String time) {
        String early = RANKED.replace("cents > 5", "cents + id > " + time + " % 1000");
        String late = RANKED.replace("sum(place * cents)", "sum(place * cents + " + time + ")");
        List<String> earlyNames = names(early, SPREAD);
        List<String> lateNames = names(late, SPREAD);
        List<String> ofShops = names(RANKED.replace("> 5", "> 6"), SPREAD);
        engine.setClock(Instant.parse("1970-01-02T00:00:00.001Z"));
        try {
            assertThat(Lists.filter(names(early, SPREAD), earlyNames::contains)).isSubsetOf(ofShops);
            assertThat(names(late, SPREAD)).containsAnyElementsOf(lateNames).doesNotContain(lateNames.getLast());
        } finally {
            engine.setClock(Instant.EPOCH);
        }
    }

    /** Each edit changes some rows and keeps others. */
    @Test
    void stagesOfOneNameSendTheSameRows() {
        Map<String, List<Long>> digests = new HashMap<>();
        int shared = 0;
        for (String sql : List.of(
                RANKED,
                RANKED.replace("> 5", "> 6"),
                RANKED.replace("cents, id)", "cents DESC, id)"),
                RANKED.replace("sales/", "returns/"),
                RANKED.replace("sales/*", "sales/[12]"),
                RANKED.replace("place * cents", "place + cents"),
                RANKED.replace("BY shop ORDER BY cents", "BY cents ORDER BY shop"),
                RANKED + "SELECT id FROM ranked WHERE place < 0;")) {
            InProcess.Run run = engine.check(sql, SPREAD);
            for (NamedStage stage : named(run.planned().plan(), "UTC", "", false)) {
                List<Long> sent = sentBy(stage, run);
                shared += digests.containsKey(stage.name()) ? 1 : 0;
                assertThat(digests.computeIfAbsent(stage.name(), _ -> sent))
                        .as(sql)
                        .isEqualTo(sent);
            }
        }
        assertThat(shared).isGreaterThan(7);
    }

    private static List<Long> sentBy(NamedStage stage, InProcess.Run run) {
        List<Long> digests = new ArrayList<>();
        for (int edge : stage.outputs()) {
            run.tasks().stream()
                    .flatMap(task -> task.report().sent().stream())
                    .filter(sent -> sent.edge() == edge)
                    .forEach(sent -> digests.add(sent.digest()));
        }
        return digests;
    }

    @Test
    void nothingThatHasReadAChoiceOrNumbersHasAName() {
        for (String value : List.of("random()", "next_number('A', row_number() OVER (ORDER BY shop))")) {
            String sql = """
                    CREATE TABLE drawn AS SELECT shop, %s AS draw FROM 'shops/*.parquet';
                    CREATE TABLE totals AS SELECT cents, max(draw) AS most FROM 'sales/*.parquet' JOIN drawn USING (shop) GROUP BY cents;
                    """.formatted(value);
            assertThat(names(sql, SPREAD)).as(value).isEmpty();
        }
    }

    @Test
    void aLargeAggregateIsKeptApartFromItsNumberingIfSomethingElseCanFail() {
        String table = """
                CREATE TABLE bills AS SELECT next_number('A', row_number() OVER (ORDER BY kind)) AS no, total
                FROM (SELECT shop % 10 AS kind, sum(cents) AS total FROM 'sales/*.parquet' GROUP BY 1);
                """;
        String checked = table + "SELECT no FROM bills WHERE total < 0;";
        assertThat(names(table, InProcess.OPTIONS)).isEmpty();
        assertThat(names(checked, InProcess.OPTIONS.switchOff(Rule.REUSE))).isEmpty();
        StagePlan plan = engine.plan(checked, InProcess.OPTIONS).plan();
        assertThat(named(plan, "UTC", "", false))
                .singleElement()
                .extracting(stage -> plan.stages().get(stage.id()))
                .extracting(Stage::name)
                .asString()
                .contains("scan", "aggregate");
        var _ = engine.check(checked, InProcess.OPTIONS);
    }
}
