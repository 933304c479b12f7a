package reckon.acceptance.rewrite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.planner.InProcess;
import reckon.planner.PlanOptions;

/** No rule drops the row that a call of {@code error} is there for. Shipment 7 goes to Rome, which has no tariff. */
class GuardsTest {
    private static final String VIEWS = """
            CREATE VIEW shipments AS FROM 'shipments/*.parquet';
            CREATE VIEW tariffs AS FROM 'tariffs/*.parquet';
            CREATE VIEW due AS FROM 'due/*.parquet';
            CREATE MACRO known(x) AS coalesce(x, error('no tariff'));
            CREATE VIEW joined AS FROM shipments LEFT JOIN tariffs USING (lane);
            CREATE VIEW priced AS SELECT *, known(per_kg) * kg + base_fee AS charge FROM joined;
            CREATE VIEW checked AS FROM joined WHERE CASE WHEN per_kg IS NULL THEN error('no tariff') ELSE true END;
            CREATE VIEW routed AS SELECT id, kg, if(lane = 'rome', error('no tariff'), lane) AS lane FROM shipments;
            CREATE TABLE result AS\s""";
    private static final List<PlanOptions> PLANS =
            List.of(InProcess.OPTIONS, InProcess.OPTIONS.withRowsPerTask(100_000));

    /** Each keeps the columns of v and needs its charge, and none has a condition of its own that leaves shipment 7 out. */
    private static final List<String> STEPS = List.of(
            "FROM v WHERE charge > 0",
            "FROM v WHERE kg < 9",
            "FROM v WHERE charge > 9 OR kg = 1",
            "SELECT * REPLACE (if(base_fee > 0, charge, 0) AS charge) FROM v",
            "SELECT * REPLACE (coalesce(kg, charge) AS charge) FROM v",
            "SELECT v.* FROM v JOIN due USING (id)",
            "SELECT v.* FROM due LEFT JOIN v ON due.id = v.id",
            "SELECT v.* FROM v JOIN tariffs USING (lane)",
            "SELECT v.* FROM v LEFT JOIN tariffs t USING (lane) WHERE t.per_kg > 0",
            "FROM v WHERE id IN (FROM due)",
            "FROM v ANTI JOIN due USING (id)",
            "FROM v WHERE EXISTS (FROM tariffs t WHERE t.base_fee = v.base_fee)",
            "SELECT id, lane, kg, base_fee, sum(charge) AS charge FROM v GROUP BY ALL",
            "SELECT DISTINCT * FROM v",
            "SELECT * REPLACE (max(charge) OVER (PARTITION BY lane, kg) AS charge) FROM v",
            "FROM v QUALIFY row_number() OVER (PARTITION BY kg ORDER BY charge) = 1",
            "FROM v ORDER BY charge LIMIT 5",
            "FROM v UNION ALL FROM v WHERE kg = 1");

    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder);
        engine.write(
                "shipments",
                3,
                "SELECT i AS id, if(i = 7, 'rome', 'kiel') AS lane, 1 + i % 10 AS kg FROM range(300000) r(i)");
        engine.write("tariffs", 1, "FROM (VALUES ('kiel', 2, 5), ('ulm', 3, 6)) v(lane, per_kg, base_fee)");
        engine.write("due", 1, "SELECT i AS id FROM range(250000, 250003) r(i)");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, charge FROM priced WHERE charge > 0",
                "SELECT count(*) FROM priced WHERE charge > 0",
                "SELECT id FROM joined WHERE known(per_kg) * kg + base_fee > 0",
                "SELECT id FROM joined WHERE list_transform([per_kg], lambda p: known(p))[1] + base_fee > 0",
                "SELECT id, charge FROM priced WHERE CASE WHEN base_fee > 0 THEN charge > 0 END",
                "SELECT id, charge FROM priced WHERE (base_fee = 5 AND charge > 9) OR (base_fee = 6 AND charge > 20)",
                "SELECT CASE WHEN base_fee > 0 THEN charge ELSE 0 END FROM priced",
                "SELECT id, charge FROM priced JOIN tariffs USING (base_fee)",
                "SELECT id, charge FROM priced JOIN tariffs USING (lane)",
                "SELECT id, charge FROM priced JOIN (FROM tariffs WHERE lane LIKE '%l%') USING (lane)",
                "SELECT id, charge FROM priced WHERE base_fee IN (SELECT base_fee FROM tariffs)",
                "SELECT id, charge FROM priced JOIN due USING (id)",
                "SELECT id, lane FROM routed JOIN due USING (id)",
                "SELECT id, lane FROM due LEFT JOIN routed USING (id)",
                "FROM (SELECT id, sum(charge) FROM priced GROUP BY id) JOIN due USING (id)",
                "SELECT id FROM checked JOIN tariffs USING (base_fee)",
                "SELECT id FROM checked JOIN due USING (id)",
                "SELECT id FROM (FROM shipments WHERE if(lane = 'rome', error('no tariff'), true)) JOIN due USING (id)",
                "FROM (FROM routed QUALIFY row_number() OVER (PARTITION BY id ORDER BY lane) = 1) WHERE kg = 1"
            })
    void anUnpricedShipmentFailsTheRun(String query) {
        for (PlanOptions plan : PLANS) {
            assertThatThrownBy(() -> engine.run(VIEWS + query, plan), query).hasMessageContaining("no tariff");
        }
    }

    static Stream<String> randomSteps() {
        Random random = new Random(0);
        return Stream.generate(() -> random.ints(3, 0, STEPS.size())
                        .mapToObj(STEPS::get)
                        .reduce(
                                "SELECT id, lane, kg, base_fee, charge FROM priced",
                                (rows, step) -> "WITH v AS (" + rows + ") " + step))
                .limit(Integer.getInteger("fuzz.seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("randomSteps")
    void whateverStepsFollow(String query) {
        anUnpricedShipmentFailsTheRun(query);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT sum(charge) FROM priced WHERE id < 2",
                "SELECT sum(charge) FROM priced WHERE charge > 0 AND id < 2",
                "SELECT sum(charge) FROM priced JOIN tariffs USING (lane) WHERE id::INTEGER < 2",
                "SELECT sum(per_kg * kg + base_fee) FROM checked WHERE id < 2",
                "SELECT sum(charge) FROM (FROM priced WHERE id = 0 UNION ALL FROM priced WHERE id = 1)",
                "SELECT avg(charge)::INTEGER FROM (FROM priced WHERE id < 7 UNION ALL FROM priced WHERE id > 7)"
            })
    void unlessAConditionOnOtherValuesLeavesItOut(String query) {
        for (PlanOptions plan : PLANS) {
            Path output = engine.run(VIEWS + query, plan).output();
            assertThat(RunningCluster.rows("FROM '" + output + "/result/*.parquet'"))
                    .containsExactly("16");
        }
    }
}
