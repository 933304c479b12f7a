package reckon.acceptance.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import reckon.acceptance.cluster.RunningCluster;
import reckon.plan.Installation;
import tools.jackson.databind.JsonNode;

/** The example settles one day alone. Each shipment's number says what happens to it over two nights. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("SettlementAcrossNightsTest")
class SettlementAcrossNightsTest {
    private static final String PLAIN = "1";
    private static final String WITHOUT_CARRIER = "2";
    private static final String MOVED = "3";
    private static final String DELIVERED_AGAIN = "4";
    private static final String LATE = "5";

    private static final List<String> BILLED = new ArrayList<>();
    private static final List<String> IN_SUSPENSE = new ArrayList<>();

    @BeforeAll
    static void settleTwoNights(@TempDir Path folder) throws IOException {
        try (RunningCluster cluster = startedWithOneCustomer(folder)) {
            settle(cluster, "2027-01-04", """
                    (1, 1, 0, 7, '2027-01-04 10:00'), (2, 1, 0, NULL, '2027-01-04 10:00'),
                    (3, 1, 0, 7, '2027-01-04 23:50'), (4, 1, 0, 7, '2027-01-04 12:00')""");
            settle(cluster, "2027-01-05", """
                    (3, 1, 1, 7, '2027-01-05 00:10'), (4, 2, 0, 7, '2027-01-05 12:00'), (5, 1, 0, 7, '2027-01-04 23:59')""");
        }
    }

    @Test
    void aDeliveryWithoutACarrierIsInSuspense() {
        assertThat(BILLED).containsOnlyOnce(PLAIN).doesNotContain(WITHOUT_CARRIER);
        assertThat(IN_SUSPENSE).contains(WITHOUT_CARRIER + ",NO_CARRIER");
    }

    @Test
    void aShipmentThatIsMovedToTheNextDayIsBilledOnce() {
        assertThat(BILLED).contains(MOVED);
        ExpectedToFail.because(
                "it is billed on both nights", () -> assertThat(BILLED).containsOnlyOnce(MOVED));
    }

    @Test
    void aShipmentThatIsDeliveredAgainOnTheNextDayIsBilledOnce() {
        assertThat(BILLED).contains(DELIVERED_AGAIN);
        ExpectedToFail.because(
                "it is billed on both nights", () -> assertThat(BILLED).containsOnlyOnce(DELIVERED_AGAIN));
    }

    @Test
    void anEventThatComesWithTheNextNightsFilesIsBilledOrListed() {
        ExpectedToFail.because(
                "it is passed over",
                () -> assertThat(BILLED.contains(LATE)
                                || IN_SUSPENSE.stream().anyMatch(row -> row.startsWith(LATE + ",")))
                        .isTrue());
    }

    @Test
    void theExampleForManyNightsRemembersAVoid(@TempDir Path folder) throws IOException {
        try (RunningCluster cluster = startedWithOneCustomer(folder)) {
            String first = "(2, 1, 0, 7, '2027-01-04 10:00')";
            deliver(
                    cluster,
                    first + ", (2, 1, 1, 7, '2027-01-04 11:00'), (1, 1, 0, 7, '2027-01-04 10:00')",
                    "if(revision = 1, 'VOID', 'OK')");
            assertThat(amountsBilled(cluster, "monday")).containsExactly("1,5.51");
            deliver(cluster, first + ", (3, 1, 0, 7, '2027-01-05 10:00')", "'OK'");
            assertThat(amountsBilled(cluster, "tuesday")).containsExactly("3,5.51");
        }
    }

    /** The late shipment's carrier is the 101st by punctuality, so it gets no 2% more. */
    @Test
    void aLateDepotIsPricedByTheWholeDaysRanks(@TempDir Path folder) throws IOException {
        try (RunningCluster cluster = startedWithOneCustomer(folder)) {
            String punctual = IntStream.rangeClosed(1, 100)
                    .mapToObj("(%d, 1, 0, %1$d, '2027-01-04 10:00')"::formatted)
                    .collect(Collectors.joining(", "));
            deliver(cluster, punctual, "'OK'");
            assertThat(amountsBilled(cluster, "monday")).hasSize(100);
            deliver(cluster, punctual + ", (101, 1, 0, 101, '2027-01-10 10:00')", "'OK'");
            assertThat(amountsBilled(cluster, "monday-late")).containsExactly("101,5.40");
        }
    }

    private static List<String> amountsBilled(RunningCluster cluster, String key) throws IOException {
        String sql = Files.readString(Installation.home().resolve("examples/settlement/many-nights.sql"));
        JsonNode run =
                cluster.run(key, sql, "--set", "day=2027-01-04").expect(0).json();
        return RunningCluster.rows(
                "SELECT shipment_id, amount FROM '" + run.path("output").asString() + "/invoice_lines/*.parquet'");
    }

    private static void settle(RunningCluster cluster, String day, String deliveries) throws IOException {
        deliver(cluster, deliveries, "'OK'");
        String sql = Files.readString(Installation.home().resolve("examples/settlement/settlement.sql"));
        JsonNode run = cluster.run(day, sql, "--set", "day=" + day).expect(0).json();
        String output = run.path("output").asString();
        BILLED.addAll(RunningCluster.rows("SELECT shipment_id FROM '" + output + "/invoice_lines/*.parquet'"));
        IN_SUSPENSE.addAll(RunningCluster.rows("SELECT shipment_id, reason FROM '" + output + "/suspense/*.parquet'"));
    }

    private static RunningCluster startedWithOneCustomer(Path folder) throws IOException {
        RunningCluster cluster = new RunningCluster(folder, "--workers", 1, "--worker-memory", "600m", "--slots", 1);
        cluster.writeInput("customers/a.parquet", """
                    SELECT 1::BIGINT AS customer_id, 'Acme' AS name, 'E01' AS entity, 0.19 AS vat_rate, false AS on_hold,
                           TIMESTAMP '2027-01-01' AS updated_at""");
        cluster.writeInput("rates/a.parquet", """
                    SELECT 'STANDARD' AS service, 1 AS origin_zone, 1 AS dest_zone, DATE '2026-01-01' AS valid_from,
                           5.00 AS base_fee, 0.1 AS per_kg""");
        return cluster;
    }

    private static void deliver(RunningCluster cluster, String deliveries, String status) throws IOException {
        cluster.writeInput("events/a.parquet", """
                SELECT concat_ws('-', shipment, leg, revision) AS event_id, shipment::BIGINT AS shipment_id,
                       'DELIVERED' AS event_type, leg, revision, %s AS status, 1 AS depot_id, 1::BIGINT AS customer_id,
                       carrier_id, 'STANDARD' AS service, 1 AS origin_zone, 1 AS dest_zone, 10.000 AS weight_kg,
                       NULL::DECIMAL(9, 2) AS amount, t::TIMESTAMP AS event_time, TIMESTAMP '2027-01-09' AS promised_by,
                       t::TIMESTAMP AS received_at
                FROM (VALUES %s) d(shipment, leg, revision, carrier_id, t)""".formatted(status, deliveries));
    }
}
