package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.table;
import static reckon.acceptance.nights.Claim.on;
import static reckon.acceptance.nights.Claim.shipments;

import java.io.IOException;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Second bills that only the right key prevents: the ids, the day, the month or the invoice. */
@ExtendWith(Office.Opener.class)
class ChoiceOfKeyTest {
    static final String NIGHT = "CREATE TABLE lines AS FROM " + Claim.EVENTS
            + "; CREATE TABLE totals AS SELECT customer, sum(amount) AS total FROM lines GROUP BY customer;";
    static final String MONTH = Claim.undeclared("""
            SELECT customer, amount * rate AS amount
            FROM read_parquet('published/$own-' || getvariable('month') || '-*/lines/*.parquet') JOIN 'customers.parquet' USING (customer)""") + """
            CREATE TEMP TABLE invoiced AS SELECT getvariable('month') AS month;
            CREATE UNIQUE INDEX $own_months ON invoiced (month);
            """;

    private static final String BY_IDS = Claim.IDS.billing("FROM $events");

    private final Office office;

    ChoiceOfKeyTest(Office office) {
        this.office = office;
        office.write("events/north.csv", shipments(0, 1000, 4));
    }

    @Test
    void idsRefuseAStaleFileOfOneDepotAndSayWhichRowsWereBilled() throws IOException {
        office.write("events/south.csv", shipments(1000, 1000, 4));
        office.publish("first", BY_IDS);
        office.write("events/south.csv", shipments(2000, 5000, 5));
        String refusal = office.refusal("second", BY_IDS);
        assertThat(refusal).contains("1000 key(s) are already claimed");
        assertThat(Pattern.compile("\\(\\d{1,3}\\) by '" + office.key("first") + "'")
                        .matcher(refusal)
                        .results())
                .hasSize(10);
        office.remove("events/north.csv");
        assertThat(table(office.publish("second", BY_IDS), "invoices").getFirst())
                .startsWith("21,");
    }

    @Test
    void andOneRowThatTwoLargeNightsShare() {
        office.write("events/north.csv", shipments(0, 200_000, 4));
        office.publish("first", BY_IDS);
        office.write("events/north.csv", shipments(199_999, 200_000, 5));
        assertThat(office.refusal("second", BY_IDS)).contains(": 1 key(s)", "(199999) by '" + office.key("first"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * REPLACE (amount + 1 AS amount, day + 1 AS day) FROM (%s)",
                "SELECT shipment, customer, amount + 1 AS amount FROM (%s) WHERE shipment < 3",
                "SELECT 5000 + shipment AS row_no, * FROM (%s)"
            })
    void andACorrectionThatLooksLikeTheNextNight(String corrected) {
        office.publish("first", BY_IDS);
        office.write("events/north.csv", corrected.formatted(shipments(0, 1000, 4)));
        office.assertClaimed(BY_IDS);
    }

    @Test
    void oneRowOfALaterDayIsAllThatIsBilledWhereTheDataPicksTheDay() {
        String sql = Claim.IDS.billing("FROM $events WHERE day = (SELECT max(day) FROM $events)");
        office.publish("first", sql);
        office.write("events/south.csv", shipments(5000, 1, 5));
        assertThat(table(office.publish("second", sql), "invoices")).containsExactly("21,0,4.90");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT *, $day AS printed FROM $events",
                "FROM $events WHERE date_diff('day', day, $day) >= 0",
                "FROM (FROM $events QUALIFY row_number() OVER (PARTITION BY shipment) = 1) WHERE day <= $day AND amount > 1",
                "FROM $events JOIN 'rates.parquet' USING (customer) WHERE valid = $day"
            })
    void idsRefuseYesterdaysEventsUnderTodaysDateWhichTheDayDoesNot(String lines) {
        String rates = """
                SELECT range + %d AS row_id, range // 2 AS customer, make_date(2027, 1, 4 + range %% 2) AS valid FROM range(4000)""";
        String byDay = Claim.DAY.billing(lines).replace("'$own'", "'$own-by-day'");
        office.write("rates.parquet", rates.formatted(0));
        office.publish("first", Claim.IDS.billing(lines), on(4));
        office.adoptRuns(byDay, "fir*", "--skip").expect(0);
        office.publish("monday", byDay, on(4));
        office.adoptRuns(Claim.IDS.billing(lines), "mon*", "--skip").expect(0);
        office.write("rates.parquet", rates.formatted(4000));
        office.assertClaimed(Claim.IDS.billing(lines), on(5));
        office.publish("tuesday", byDay, on(5));
    }

    @Test
    void theDayRefusesItsEventsUnderIdsThatAreHandedOutAnew() {
        String both = Claim.IDS.billing("FROM $events WHERE day = $day") + Claim.DAY.declaration();
        office.publish("first", both, on(4));
        office.write("events/north.csv", shipments(5000, 1000, 4));
        assertThat(office.refusal("second", both, on(4))).contains("_days", "(2027-01-04) by '" + office.key("first"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "e.shipment = b.shipment AND e.day = b.day",
                "e.shipment = b.shipment AND b.day > $day - 7",
                "e.shipment = b.shipment AND nullif(e.customer, 7) = b.customer"
            })
    void idsRefuseWhatALookupOfEarlierBillsMisses(String lookup) {
        String sql = Claim.IDS.billing("""
                FROM $events e ANTI JOIN read_parquet('published/$own-*/lines/*.parquet',
                    columns = {shipment: 'BIGINT', customer: 'BIGINT', day: 'DATE'}) b ON
                """ + lookup).replace("TEMP TABLE", "TABLE");
        office.publish("first", sql, on(4));
        office.write("events/north.csv", shipments(0, 1010, 14));
        office.assertClaimed(sql, on(14, "again", true));
    }

    @Test
    void aNullInAKeyFailsTheRunWhateverItIsGiven() throws IOException {
        String sql = Claim.IDS.billing("SELECT * REPLACE (nullif(shipment, 7) AS shipment) FROM $events");
        assertThat(office.run("first", sql, "--again", "--allow-duplicates")
                        .expect(1)
                        .err())
                .contains("shipment", "NULL in 1 row");
    }

    @Test
    void aKeyCannotGainColumns() {
        office.publish("first", BY_IDS);
        assertThat(office.refusal("second", BY_IDS.replace("(shipment)", "(shipment, customer, day)")))
                .contains("_shipments has the columns");
    }

    @Test
    void theMonthRefusesARollUpWithAnotherCheckOrNewRatesOrAFurtherNight() {
        Object[] january = {"variables", Map.of("month", "2027-01")};
        office.writeCustomers(20, "1.00");
        office.publish("2027-01-04", NIGHT);
        office.publish("first", MONTH, january);
        office.assertClaimed(MONTH + """
                FROM (SELECT sum(total) AS billed FROM invoices),
                     (SELECT sum(total) AS charged FROM 'published/$own-2027-01-*/totals/*.parquet') WHERE billed <> charged;""", january);
        office.writeCustomers(20, "1.10");
        office.assertClaimed(MONTH, january);

        office.writeCustomers(20, "1.00");
        office.publish("2027-01-05", NIGHT);
        office.assertClaimed(MONTH, january);
        assertThat(office.publish("first", MONTH, january)
                        .path("covers")
                        .valueStream()
                        .map(JsonNode::asString))
                .containsExactly(office.key("2027-01-04"));
    }

    @Test
    void theInvoiceRefusesASecondCreditInATableOfTheSameName() {
        String credit = """
                CREATE TABLE invoices AS
                SELECT next_number('$own-CRN', row_number() OVER (ORDER BY i.invoice_no)) AS invoice_no, i.invoice_no AS credited, -total AS total %s
                FROM 'published/$own-night/invoices/*.parquet' i;
                CREATE UNIQUE INDEX $own_credited ON invoices (credited);""";
        office.publish("night", BY_IDS);
        office.adoptRuns(credit.formatted(""), "night*", "--skip").expect(0);
        office.publish("first", credit.formatted(""));
        office.assertClaimed(credit.formatted(", 'wrong night' AS reason"));
    }
}
