package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.nights.Claim.on;
import static reckon.acceptance.nights.Claim.shipments;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.known.ExpectedToFail;
import reckon.plan.night.InputRecord;
import reckon.warehouse.Records;

/** Neither a replacement nor a retirement causes a second bill, or loses one, without saying so first. */
@ExtendWith(Office.Opener.class)
class ReplacingTest {
    private static final String BY_IDS = Claim.IDS.billing("FROM $events");
    private static final String UNBILLED = Claim.IDS.billing("""
            SELECT DISTINCT shipment, customer, amount
            FROM $events ANTI JOIN claimed('$own_shipments') USING (shipment) WHERE amount > 0""");
    private static final String MONDAY = shipments(1, 20_000, 4);

    private final Office office;

    ReplacingTest(Office office) {
        this.office = office;
        deliver(MONDAY);
    }

    /** The shipment is swapped for another, taken out of records that repeat, or left to fail a filter. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * REPLACE (shipment - 1 AS shipment) FROM (%s)",
                "SELECT *, uuid() AS message FROM (%s), range(2) WHERE shipment < 20000",
                "SELECT * REPLACE (if(shipment = 20000, 0, amount) AS amount) FROM (%s)"
            })
    void aCorrectionSaysThatItDropsAShipmentWhichALaterNightLeftOut(String corrected) {
        office.publish("monday", UNBILLED);
        deliver(shipments(20_000, 20_000, 5));
        office.publish("tuesday", UNBILLED);
        deliver(corrected.formatted(MONDAY));
        assertThat(office.refusal("monday-b", UNBILLED, "replaces", office.key("monday")))
                .contains("drops 1 key", "(20000)", office.key("tuesday"));
    }

    @Test
    void soDoesASecondCorrectionThoughThatNightLeftOutEverything() {
        office.publish("monday", UNBILLED);
        deliver(shipments(20_000, 1, 5));
        office.publish("tuesday", UNBILLED);
        deliver(shipments(0, 20_001, 4));
        office.publish("monday-b", UNBILLED, "replaces", office.key("monday"));
        deliver(shipments(0, 20_000, 4));
        assertThat(office.refusal("monday-c", UNBILLED, "replaces", office.key("monday-b")))
                .contains("drops 1 key", office.key("tuesday"));
    }

    @Test
    void aCorrectionDoesNotBillOneShipmentOfARetiredNight() {
        office.publish("first", BY_IDS);
        deliver(shipments(20_001, 20_000, 5));
        office.publish("tuesday", BY_IDS);
        office.retire("first");
        deliver(shipments(20_000, 20_001, 5));
        office.assertClaimed(BY_IDS, "replaces", office.key("tuesday"));
    }

    @ParameterizedTest
    @EnumSource
    void anotherDaysRunIsReplacedOnlyByWhoeverInsistsAndNeverByABilledDay(Claim claim) {
        String sql = claim.billing("FROM $events WHERE day = $day");
        office.publish("monday", sql, on(4));
        deliver(shipments(30_000, 100, 5));
        office.publish("first", sql, on(5));
        office.assertClaimed(sql, on(5, "replaces", office.key("monday"), "again", true));
        deliver(shipments(40_000, 100, 6));
        assertThat(office.refusal("fix", sql, on(6, "replaces", office.key("monday"))))
                .contains("shares no key", "--again");
        assertThat(office.refusal("fix", sql, on(6, "replaces", office.key("monday"), "again", true)))
                .contains("--drop-keys", office.key("first"));
        office.publish("fix", sql, on(6, "replaces", office.key("monday"), "again", true, "drop_keys", true));
    }

    @Test
    void aCorrectionMayHaveANewDateOfInvoice() {
        String sql = BY_IDS.replace("AS total", "AS total, getvariable('day') AS issued");
        office.publish("first", sql, on(4));
        office.publish("second", sql, on(6, "replaces", office.key("first")));
    }

    @Test
    void theSecondNightOfFeesMayReplaceAWrongOne() {
        String sql = Claim.undeclared("SELECT * REPLACE ($day AS day) FROM $events")
                + "CREATE UNIQUE INDEX $own_fees ON lines (shipment, day);";
        office.publish("first", sql, on(4));
        office.publish("wrong", sql, on(15));
        office.publish("mended", sql, on(5, "replaces", office.key("wrong"), "again", true));
    }

    @Test
    void aReplacementIsNotCountedUnderBothOfItsKeys() {
        String night = "'published/$own-night*/invoices/*.parquet'";
        String fix = "'published/$own-fix*/invoices/*.parquet'";
        office.publish("night", BY_IDS);
        office.publish("fix", BY_IDS, "replaces", office.key("night"));
        assertThat(office.refusal(
                        "month",
                        "CREATE TABLE lines AS SELECT * FROM %s UNION ALL SELECT * FROM %s;".formatted(night, fix)))
                .contains(office.key("fix"), "twice", "one reader");
        assertThat(RunningCluster.table(
                        office.publish(
                                "month", "CREATE TABLE lines AS FROM read_parquet([%s, %s]);".formatted(night, fix)),
                        "lines"))
                .hasSize(20);
        office.publish(
                "test", "CREATE TABLE lines AS FROM %s n ANTI JOIN %s f USING (invoice_no);".formatted(night, fix));
    }

    @Test
    void aCorrectionStandsInOneMonthThoughItsKeysSpellThemInWords() {
        office.publish("31-jan", BY_IDS);
        office.publish("fix-1-feb", BY_IDS, "replaces", office.key("31-jan"));
        deliver(shipments(30_000, 100, 5));
        office.publish("1-feb", BY_IDS);
        assertThat(office.refusal("february", month("feb"))).contains(office.key("fix-1-feb"), "two places");
        assertThat(office.call(List.of("namespace", "create", "$own", "$own-*-feb", "--json"))
                        .out())
                .contains("two places");
        office.call(List.of("namespace", "drop", "$own")).expect(0);

        deliver(MONDAY);
        office.publish("31-jan-b", BY_IDS, "replaces", office.key("fix-1-feb"));
        String listed =
                "CREATE TABLE t AS FROM read_parquet(['published/$own-*-feb/invoices/*.parquet', 'published/$own-fix-1-feb/invoices/*.parquet'])";
        assertThat(office.refusal("listed", listed)).contains("List '" + office.key("31-jan-b") + "'");
        for (String month : List.of("jan", "feb")) {
            assertThat(RunningCluster.table(office.publish(month + "-total", month(month)), "total"))
                    .containsExactly("20");
        }
        assertThat(office.refusal("fix-2-feb", BY_IDS, "replaces", office.key("31-jan-b")))
                .contains("is in use", "two places");
    }

    @Test
    void aCorrectionIsRefusedUnderAKeyOfAnotherNamespace() {
        office.publish("week-5", BY_IDS);
        office.call(List.of("namespace", "create", "$own", "$own-week-6*")).expect(0);
        String refusal = office.refusal("week-6-fix", BY_IDS, "replaces", office.key("week-5"));
        office.call(List.of("namespace", "drop", "$own")).expect(0);
        assertThat(refusal).contains("is in use", "two places");
    }

    private static String month(String name) {
        return "CREATE TABLE total AS SELECT count(*) FROM 'published/$own-*-%s/invoices/*.parquet'".formatted(name);
    }

    @Test
    void aToolThatReadsTheWarehouseSeesACorrectedNightOnce() {
        String night = office.publish("night", BY_IDS).path("output").asString();
        office.publish("night-b", BY_IDS, "replaces", office.key("night"));
        List<String> rows = RunningCluster.rows("FROM '" + night + "*/invoices/*.parquet'");
        ExpectedToFail.because(
                "a replaced run keeps its files, for its credit notes",
                () -> assertThat(rows).hasSize(20));
    }

    @Test
    void aRefusedNightLeavesNoRecordOfItsInputAndOneWhoseRecordIsLostIsStillGuarded() throws IOException {
        Path folder = Path.of(office.publish("first", BY_IDS).path("output").asString())
                .resolveSibling(Records.FOLDER);
        office.write("events/late.csv", shipments(0, 1, 4));
        office.assertClaimed(BY_IDS);
        List<Path> records = new ArrayList<>();
        try (var files = Files.newDirectoryStream(folder, "input-*")) {
            for (Path file : files) {
                if (InputRecord.decode(Files.readAllBytes(file)).root().equals(office.input.toString())) {
                    records.add(file);
                }
            }
        }
        assertThat(records).hasSize(1);
        Files.delete(records.getFirst());
        office.assertClaimed(BY_IDS);
        office.publish("second", BY_IDS, "replaces", office.key("first"));
    }

    private void deliver(String shipments) {
        office.write("events/a.csv", shipments);
    }
}
