package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reckon.example.Night;
import reckon.example.NightWriter;
import reckon.example.Settlement;
import reckon.plan.Json;
import reckon.plan.StagePlan;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;
import reckon.planner.explain.Explanation;
import tools.jackson.databind.JsonNode;

class SettlementPlanTest {
    /** Spreads a small night as the sizing by cost spreads a large one. */
    private static final PlanOptions SPREAD = InProcess.OPTIONS.withRowsPerTask(1000);

    @TempDir
    static Path folder;

    private static InProcess engine;
    private static String sql;

    @BeforeAll
    static void writeNight() throws IOException {
        engine = new InProcess(folder);
        Night night = new Night(100_000, 1, LocalDate.parse(Night.USUAL_DAY));
        NightWriter.write(night, engine.input(), NightWriter.Format.PARQUET, NightWriter.Share.WHOLE);
        sql = Settlement.sql(false, NightWriter.Format.PARQUET);
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    static Stream<PlanOptions> sizes() {
        return Stream.of(InProcess.OPTIONS, SPREAD);
    }

    @ParameterizedTest
    @MethodSource("sizes")
    void fifteenRoundsBecomeOneAndTheTablesStayEqualToTheReference(PlanOptions options) {
        InProcess.Run naive = engine.check(sql, options.asNaive());
        InProcess.Run chosen = engine.check(sql, options);

        assertThat(naive.planned().rounds()).isEqualTo(15);
        assertThat(engine.plan(sql, options.switchOff(Rule.SKIP_DETERMINED_ROUNDS))
                        .rounds())
                .isBetween(2, 4);
        assertThat(chosen.planned().rounds()).isEqualTo(1);
    }

    @Test
    void eventsAreScannedOnceAndOneExchangeServesTheirThreeDedups() {
        StagePlan plan = engine.plan(sql, SPREAD).plan();

        assertThat(plan.stages())
                .filteredOn(stage -> stage.name().contains("scan events"))
                .hasSize(1);
        assertThat(plan.edges())
                .filteredOn(edge -> edge.routing().columns().stream()
                        .anyMatch(key -> key.name().equals("shipment_id")))
                .singleElement()
                .satisfies(edge -> assertThat(edge.routing().columns()).hasSize(1));
    }

    @Test
    void withoutSealingEveryStepIsAgreedAgain() {
        PlanOptions options = SPREAD.switchOff(Rule.SEAL_KEYED_STEPS, Rule.SKIP_DETERMINED_ROUNDS);

        assertThat(engine.check(sql, options).planned().plan().rounds().stream()
                        .mapToInt(round -> round.items().size())
                        .sum())
                .isGreaterThanOrEqualTo(14);
    }

    @Test
    void aSmallNightTakesFewTasks() {
        assertThat(Explanation.of(engine.plan(sql, InProcess.OPTIONS)).tasks()).isLessThan(24);
    }

    @Test
    void planningTwiceGivesOnePlan() {
        assertThat(engine.plan(sql, SPREAD)).isEqualTo(engine.plan(sql, SPREAD));
    }

    @Test
    void explainShowsBothPlansAsTextAndAsJson() {
        Explanation explanation =
                engine.bound(sql, (pipeline, statistics) -> Explanation.of(pipeline, statistics, SPREAD));

        JsonNode json = Json.TEXT.valueToTree(explanation);
        assertThat(json.get("rounds").asInt()).isEqualTo(1);
        assertThat(json.get("naive").get("rounds").asInt()).isEqualTo(15);
        assertThat(json.get("waits").asInt()).isPositive();
        assertThat(json.get("edges").values())
                .isNotEmpty()
                .allSatisfy(edge -> assertThat(edge.get("mode").asString()).isIn("stream", "keep", "durable"));
        assertThat(Json.TEXT.treeToValue(json, Explanation.class)).isEqualTo(explanation);
        assertThat(explanation.text())
                .containsPattern("consensus rounds +15 +1\n")
                .containsPattern("fetched +[\\d.]+ .B +[\\d.]+ .B\n")
                .containsPattern("dedup by shipment_id +sealed .* already partitioned by shipment_id")
                .containsPattern("dedup[a-z, ]*  +dedup events")
                .contains("stays after the dedup");
    }
}
