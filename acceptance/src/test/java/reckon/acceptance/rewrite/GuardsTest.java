package reckon.acceptance.rewrite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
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
