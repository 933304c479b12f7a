package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.table;
import static reckon.acceptance.nights.Claim.on;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import reckon.acceptance.cluster.Manual;
import reckon.acceptance.cluster.Reckon;
import reckon.acceptance.cluster.RunningCluster;
import tools.jackson.databind.JsonNode;

/** The examples bill once, as they stand. */
@ExtendWith(Office.Opener.class)
class ExamplesTest {
    @Test
    void theSettlementIsRefusedAfterALateDepotFileUntilItReplacesItsDay(Office office) throws IOException {
        Reckon.call("generate", office.input, "--events", "2e4").expect(0);
        String sql = Manual.text("examples/settlement/settlement.sql");
        Path depot = office.input.resolve("events/depot-007-000.parquet");
        Path late = Files.move(depot, office.input.resolve("late"));
        long last = office.publish("first", sql, on(4)).at("/series/JRN/last").asLong();

        Files.move(late, depot);
        assertThat(office.refusal("first", sql, on(4))).contains("--replaces");
        assertThat(office.run("second", sql, "--set", "day=2027-01-04", "--again")
                        .expect(2)
                        .err())
                .contains("settled_days", "(2027-01-04) by '" + office.key("first") + "'", "--replaces");
        JsonNode corrected = office.publish("second", sql, on(4, "replaces", office.key("first")));
        assertThat(corrected.at("/series/JRN/first").asLong()).isEqualTo(last + 1);
    }

    @Test
    void theManyNightSettlementBillsEachShipmentOnceAndEqualsTheReference(Office office) throws IOException {
        // The other example has its series on this cluster.
        String sql = Manual.text("examples/settlement/many-nights.sql").replace("next_number('", "next_number('many-");
        Path file = Files.writeString(office.input.resolve("many-nights.sql"), sql);
        Map<String, String> series = new TreeMap<>();
        for (int day = 4; day <= 6; day++) {
            Path night = office.input.resolve("night-" + day);
            Path expected = office.input.resolve("expected-" + day);
            Reckon.call("generate", night, "--events", "1e5", "--rising-ids", "--day", "2027-01-0" + day)
                    .expect(0);
            List<Object> reference = new ArrayList<>(List.of("reference", file, "--input", night, "--out", expected));
            reference.addAll(List.of("--warehouse", office.warehouse(), "--set", "day=2027-01-0" + day));
            series.forEach((name, last) -> reference.add("--last=" + name + "=" + last));
            Reckon.call(reference.toArray()).expect(0);

            JsonNode run = office.publish("night-" + day, sql, on(day, "input", night.toString()));
            assertThat(run.path("rounds").asInt()).isEqualTo(1);
            Reckon.call("compare", expected, run.path("output").asString()).expect(0);
            run.path("series")
                    .forEachEntry(
                            (name, drawn) -> series.put(name, drawn.path("last").asString()));
        }
        String tables = """
                WITH freight AS (FROM '$published/invoice_lines/*.parquet' WHERE kind = 'FREIGHT'),
                suspense AS (FROM '$published/suspense/*.parquet' WHERE event_type = 'DELIVERED'),
                deliveries AS (
                    SELECT *, regexp_extract(filename, 'night-(.)', 1)::INT AS night
                    FROM read_parquet('$input/night-*/events/*.parquet', filename = true) WHERE event_type = 'DELIVERED'),
                shipments AS (
                    SELECT shipment_id, count(DISTINCT night) AS nights, count(DISTINCT leg) AS legs, min(night) > max(day(event_time)) AS late
                    FROM deliveries GROUP BY shipment_id HAVING bool_and(status = 'OK'))
                """.replace("$published", office.warehouse() + "/" + office.key("night-*"))
                .replace("$input", office.input.toString());
        assertThat(RunningCluster.rows(tables + "SELECT shipment_id FROM freight GROUP BY ALL HAVING count(*) > 1"))
                .isEmpty();
        assertThat(
                        RunningCluster.rows(
                                tables
                                        + "FROM shipments ANTI JOIN freight USING (shipment_id) ANTI JOIN suspense USING (shipment_id)"))
                .isEmpty();
        for (String kind : List.of("late", "nights > 1 AND legs = 1", "nights > 1 AND legs > 1")) {
            assertThat(RunningCluster.rows(
                            tables + "FROM shipments SEMI JOIN freight USING (shipment_id) WHERE " + kind))
                    .as(kind)
                    .hasSizeGreaterThan(10);
        }
    }

    @Test
    void theFirstPipelineBillsEachOrderOnce(Office office) {
        String sql = Manual.blocks("docs/getting-started.md", "sh")
                .getFirst()
                .split("invoices.sql <<'END'\n|\nEND\n\n", -1)[1];
        String orders =
                "SELECT range AS order_id, 1 AS revision, 'Acme' AS customer, 1.50 AS amount FROM range(%d, %d)";
        office.write("orders/a.csv", orders.formatted(0, 2));
        office.publish("first", sql);
        office.assertClaimed(sql);
        office.write("orders/a.csv", orders.formatted(2, 4));
        assertThat(table(office.publish("second", sql), "invoices")).containsExactly("2,Acme,3.00");
    }
}
