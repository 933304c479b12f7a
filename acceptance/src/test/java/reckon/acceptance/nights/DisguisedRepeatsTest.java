package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.nights.Claim.on;
import static reckon.acceptance.nights.Claim.shipments;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A billed night comes again under a second key, and looks new. Either declaration refuses it. */
@ExtendWith(Office.Opener.class)
@ParameterizedClass
@EnumSource(Claim.class)
class DisguisedRepeatsTest {
    private static final String MONDAY = shipments(0, 1000, 4);
    private static final String OF_THE_DAY = "FROM $events WHERE day = $day";

    private final Claim claim;
    private final Office office;

    DisguisedRepeatsTest(Claim claim, Office office) {
        this.claim = claim;
        this.office = office;
        office.write("events/north.csv", MONDAY);
    }

    @Test
    void underAnotherSpellingOfItsDay() {
        bill(OF_THE_DAY);
        for (String day : List.of("2027-01-04T00:00:00+00:00", "2027-01-04T00:00:00Z", "2027-01-04 00:00:00.000")) {
            office.assertClaimed(claim.billing(OF_THE_DAY), "variables", Map.of("day", day));
        }
    }

    @Test
    void withEveryAmountCorrected() {
        bill(OF_THE_DAY);
        office.write("events/north.csv", "SELECT * REPLACE (amount + 1 AS amount) FROM (" + MONDAY + ")");
        assertRefused(OF_THE_DAY);
    }

    @Test
    void besideALargerLateDepotThatHasAReaderOfItsOwn() {
        String lines = OF_THE_DAY + """
                 UNION ALL FROM read_csv('south.csv', header = true,
                    columns = {shipment: 'BIGINT', customer: 'BIGINT', day: 'DATE', amount: 'DECIMAL(12,2)'})""";
        office.write("south.csv", shipments(5000, 0, 4));
        bill(lines);
        office.write("south.csv", shipments(5000, 4000, 4));
        assertRefused(lines);
    }

    @ParameterizedTest
    @ValueSource(strings = {"customer = band", "shipment >= band AND shipment < band + 1"})
    void underAnotherTariffOfALargerPriceList(String join) {
        String lines = "SELECT shipment, customer, amount * rate AS amount FROM $events JOIN 'rates.parquet' ON " + join
                + " WHERE day = $day AND tariff = ";
        office.write(
                "rates.parquet",
                "SELECT range // 2 AS band, 2026 + range % 2 AS tariff, 1 + range % 2 AS rate FROM range(4000)");
        bill(lines + 2026);
        assertRefused(lines + 2027);
    }

    @Test
    void inAnotherTimeZone() {
        String lines =
                "FROM read_csv('events/*.csv', types = {seen: 'TIMESTAMPTZ', amount: 'DECIMAL(12,2)'}) WHERE seen::DATE = $day";
        String seen = "SELECT *, TIMESTAMP '2027-01-04 10:00' AS seen FROM (%s)";
        office.write("events/north.csv", seen.formatted(MONDAY));
        bill(lines);
        office.write("events/south.csv", seen.formatted(shipments(5000, 1, 4)));
        office.assertClaimed(claim.billing(lines), on(4, "time_zone", "Europe/Berlin"));
    }

    @Test
    void afterOnePublishedRateIsCorrected() {
        String rates =
                "CREATE TABLE rates AS SELECT range AS customer, if(range = 7, %s, 1.00) AS rate FROM range(100000)";
        String lines = """
                SELECT shipment, customer, amount * rate AS amount
                FROM $events JOIN 'published/$own-rates*/rates/*.parquet' USING (customer) WHERE day = $day""";
        office.publish("rates", rates.formatted("1.00"));
        bill(lines);
        office.publish("rates-b", rates.formatted("1.10"), "replaces", office.key("rates"));
        assertRefused(lines);
    }

    @Test
    void throughAnotherOptionOfItsReader() {
        office.write("events/north.csv", "SELECT *, NULL AS note FROM (" + MONDAY + ")");
        bill(OF_THE_DAY);
        assertRefused(
                "FROM read_csv('events/*.csv', types = {amount: 'DECIMAL(12,2)'}, nullstr = 'NA') WHERE day = $day");
    }

    @Test
    void exportedAgainOrSavedByASpreadsheetOrAsAnotherBatch() throws IOException {
        String lines = """
                SELECT shipment, customer, amount FROM read_csv('sent/**/*.csv', types = {amount: 'DECIMAL(12,2)'}) WHERE day = $day
                QUALIFY row_number() OVER (PARTITION BY shipment ORDER BY batch DESC) = 1""";
        String export = "SELECT *, '2027-01-05 %s' AS exported_at, '%s' AS express FROM (%s)";
        office.write("sent/batch=1/a.csv", export.formatted("01:00:00", "true", MONDAY));
        bill(lines);
        office.write("sent/batch=1/a.csv", export.formatted("03:30:00", "true", MONDAY));
        assertRefused(lines);
        office.write("sent/batch=1/a.csv", export.formatted("01:00:00", "TRUE", MONDAY));
        assertRefused(lines);
        office.remove("sent");
        office.write("sent/batch=2/a.csv", export.formatted("01:00:00", "true", MONDAY));
        assertRefused(lines);
    }

    @Test
    void inAnotherOrderOnS3WithANestedColumn() throws IOException {
        String sql = claim.billing("SELECT shipment, customer, amount FROM 'events.parquet' WHERE day = $day");
        String export = "SELECT *, [shipment, 7] AS stops FROM (" + shipments(0, 20_000, 4) + ") ORDER BY ";
        office.write("events.parquet", export + "shipment", "ROW_GROUP_SIZE 2048");
        office.publish("first", sql, on(4, "input", office.copyToS3()));
        office.write("events.parquet", export + "hash(shipment)", "ROW_GROUP_SIZE 2048");
        office.assertClaimed(sql, on(4, "input", office.copyToS3()));
    }

    @Test
    void withALateFileBesideAValueThatCannotBeDecodedAndIsNotRead() throws IOException {
        String lines = "SELECT shipment, customer, amount " + OF_THE_DAY;
        String noted = "SELECT *, if(shipment = 700, 'for Müller', 'none') AS note FROM (%s)";
        Path file = office.write("events/north.csv", noted.formatted(MONDAY));
        var written = Files.getLastModifiedTime(file);
        Files.setLastModifiedTime(
                Files.writeString(file, Files.readString(file), StandardCharsets.ISO_8859_1), written);
        bill(lines);
        office.write("events/south.csv", noted.formatted(shipments(5000, 10, 4)));
        assertRefused(lines);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM tonight UNION ALL SELECT DISTINCT -1 - customer, customer, 25 FROM tonight ANTI JOIN known USING (customer)",
                "FROM (SELECT shipment, customer, amount * if(credit IS NULL, 0.9, 1) AS amount FROM tonight LEFT JOIN known USING (customer)) WHERE amount <> 0",
                "FROM (SELECT shipment, customer, amount - coalesce(credit, 0) AS amount FROM tonight LEFT JOIN known USING (customer)) WHERE amount IS NOT NULL"
            })
    void withALateFileInAPipelineThatWelcomesNewCustomers(String due) {
        String lines = """
                WITH tonight AS (SELECT shipment, customer, amount FROM $events WHERE day = $day),
                known AS (SELECT customer, count(*) AS credit
                          FROM read_parquet('published/$own-*/invoices/*.parquet', columns = {customer: 'BIGINT'}) GROUP BY customer)
                """ + due;
        bill(lines);
        office.write("events/south.csv", shipments(5000, 10, 4));
        assertRefused(lines);
    }

    @Test
    void inAnotherSeriesAndUnderAnotherNameOfTheIndex() {
        bill(OF_THE_DAY);
        String secondBook = claim.billing(OF_THE_DAY).replace("'$own'", "'$own-new'");
        office.assertClaimed(secondBook, on(4));
        assertThat(office.refusal("second", secondBook.replace("$own_", "$own_new_"), on(4)))
                .contains("have no claims", office.key("first"));
    }

    @Test
    void withAgainOrAfterADuplicateThatWasAllowed() {
        bill(OF_THE_DAY);
        office.assertClaimed(claim.billing(OF_THE_DAY), on(4, "again", true));
        office.publish("copy", claim.billing(OF_THE_DAY), on(4, "allow_duplicates", true));
        assertRefused(OF_THE_DAY);
    }

    private void bill(String lines) {
        office.publish("first", claim.billing(lines), on(4));
    }

    private void assertRefused(String lines) {
        office.assertClaimed(claim.billing(lines), on(4));
    }
}
