package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.nights.Office.events;
import static reckon.acceptance.nights.Office.numbered;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.known.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** A filter makes another night if it picks other events, also where a check hides that from the samples, and only then. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("Office")
@ExtendWith(Office.Opener.class)
class PickedRowsTest {
    private static final String CHECK = "SELECT id FROM 'events.parquet' GROUP BY id HAVING count(*) > 1;";
    private static final String AT_THE_DAYS_RATE =
            "SELECT id, weight * rate AS amount FROM 'events.parquet', 'rates.parquet' WHERE valid = $day";

    private final Office office;

    PickedRowsTest(Office office) {
        this.office = office;
        office.write("events.parquet", events(85_400, 87_400));
    }

    @Test
    void aWindowBesideACheckPicksAnotherDayAndReplacesNone() {
        String sql = CHECK + billing("FROM 'events.parquet' WHERE seen >= $day AND seen < $day + 1");
        office.publish("first", sql, "variables", day(4));
        assertThat(office.refusal("second", sql, "variables", day(5), "replaces", office.key("first")))
                .contains("another date");
        office.publish("second", sql, "variables", day(5));
        assertThat(office.refusal("third", sql.replace("SELECT *", "SELECT 1 AS edit, *"), "variables", day(5)))
                .contains("already billed", office.key("second"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"seen BETWEEN $day AND $day + 1", "seen >= $day"})
    void boundsThatMayLeaveRowsBehindReplaceAnotherDateOnlyIfToldTo(String filter) {
        String sql = CHECK + billing("FROM 'events.parquet' WHERE " + filter);
        office.publish("first", sql, "variables", day(4));
        assertThat(office.refusal("second", sql, "variables", day(5), "replaces", office.key("first")))
                .contains("another date", "--again");
    }

    @Test
    void aLaterEndAloneLeavesNoneBehind() {
        String sql = CHECK + billing("FROM 'events.parquet' WHERE seen < $day + 1");
        office.publish("first", sql, "variables", day(4));
        office.assertBilled(sql, "variables", day(5));
        office.publish("second", sql, "variables", day(5), "replaces", office.key("first"));
        assertThat(office.refusal("third", sql, "variables", day(4), "replaces", office.key("second")))
                .contains("another date");
    }

    @Test
    void twoPipelinesWhoseFiltersExcludeEachOtherBothRunAndAThirdDoesNot() {
        String sql = CHECK + billing("SELECT *, $day AS day FROM 'events.parquet' WHERE note = 'dock 1'");
        office.publish("first", sql, "variables", day(4));
        office.publish("others", sql.replace("note =", "note <>"), "variables", day(4));
        assertThat(office.refusal("third", sql.replace("dock 1", "dock 2"), "variables", day(4)))
                .contains("already billed", office.key("others"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "FROM 'events.parquet' WHERE hash(id) = 1;"})
    void butNotIfBothHaveRowsOfTheSameIds(String check) {
        office.write("events.parquet", "SELECT range // 2 AS id, range % 2 AS version FROM range(200)");
        String sql = check + billing("SELECT id FROM 'events.parquet' WHERE version = 0 AND hash(id) > 1");
        office.publish("first", sql);
        office.assertBilled(sql.replace("version = 0", "version = 1"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "SELECT valid FROM 'rates.parquet' GROUP BY valid HAVING count(*) > 1;"})
    void aDateThatPicksTheDaysRateMakesNoOtherNightOfYesterdaysEvents(String check) {
        String sql = check + billing(AT_THE_DAYS_RATE);
        writeRates();
        office.write("events.parquet", events(0, 100));
        office.publish("first", sql, "variables", day(4));
        office.assertBilled(sql, "variables", day(5));
        office.write("events.parquet", events(86_400, 86_500));
        office.publish("second", sql, "variables", day(5));
    }

    @Test
    void norDoesOneThatPicksEachCustomersRate() {
        String sql = "FROM 'rates.parquet' WHERE rate IS NULL;"
                + billing(
                        "SELECT id, weight * rate FROM 'events.parquet' JOIN 'rates.parquet' USING (customer) WHERE valid = $day");
        office.write("events.parquet", events(0, 1000));
        office.write(
                "rates.parquet",
                "SELECT range % 40 AS customer, DATE '2027-01-04' + (range // 40)::INT AS valid, 1.5 AS rate FROM range(80)");
        office.publish("first", sql, "variables", day(4));
        office.assertBilled(sql, "variables", day(5));
    }

    @Test
    void norOfEventsWithoutATimeThatWereNewOnEveryNight() {
        String sql = billing(AT_THE_DAYS_RATE);
        writeRates();
        for (int day = 4; day <= 5; day++) {
            office.write("events.parquet", "SELECT range AS id, 1.5 AS weight FROM range(%d00, %<d99)".formatted(day));
            office.publish(day == 5 ? "first" : "earlier", sql, "variables", day(day));
        }
        office.assertBilled(sql, "variables", day(6));
    }

    @Test
    void customersAreNotNewEveryNightForBeingBilledRegionByRegion() {
        String sql = billing("""
                SELECT id, used FROM 'meters.parquet' JOIN 'customers.parquet' USING (customer)
                WHERE day = $day AND entity = getvariable('region')""");
        office.writeCustomers(80, "1.5");
        for (int day = 4; day <= 5; day++) {
            office.write(
                    "meters.parquet",
                    "SELECT range AS id, range %% 80 AS customer, DATE '2027-01-0%d' AS day, range * %<d.5 AS used FROM range(400)"
                            .formatted(day));
            for (String region : List.of("E0", "E1")) {
                office.publish(region + day, sql, "variables", Map.of("day", "2027-01-0" + day, "region", region));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 4000})
    void ratesOfTheNextDayMakeNoOtherNightOfAMonthsOrders(int customers) {
        String sql = billing("""
                SELECT id, weight * rate, $day AS issued, getvariable('month') AS month
                FROM 'orders.parquet' JOIN 'rates.parquet' USING (customer)""");
        String rates = "SELECT range AS customer, DATE '2027-01-0%d' AS quoted, range + %<d.5 AS rate FROM range(%d)";
        office.write("orders.parquet", "SELECT range AS id, range % 40 AS customer, 1.5 AS weight FROM range(60)");
        office.write("rates.parquet", rates.formatted(4, customers));
        office.publish("first", sql, "variables", Map.of("day", "2027-01-04", "month", "2027-01"));
        office.write("rates.parquet", rates.formatted(5, customers));
        office.assertBilled(sql, "variables", Map.of("day", "2027-01-05", "month", "2027-01"));
    }

    @Test
    void filtersThatExcludeEachOtherPickNoOtherEventsOfRatesOrOfChangedRows() {
        String priced = "FROM 'rates.parquet' WHERE rate IS NULL;"
                + billing(
                        "SELECT id, rate, $day FROM 'events.parquet' JOIN 'rates.parquet' USING (customer) WHERE version = 0");
        office.write("events.parquet", events(0, 100));
        office.write("rates.parquet", """
                SELECT range AS rate_id, range % 200 AS customer, range // 200 AS version, 1.5 AS rate,
                    DATE '2027-01-04' AS exported FROM range(400)""");
        office.publish("first", priced, "variables", day(4));
        office.assertBilled(priced.replace("version = 0", "version = 1"), "variables", day(4));
        String open = (CHECK + billing("FROM 'events.parquet' WHERE status = 'open'")).replace("$own", "$own-b");
        String export = "SELECT range AS id, if(range < 300, '%s', 'void') AS status FROM range(1000)";
        office.write("events.parquet", export.formatted("open"));
        office.publish("open", open);
        office.write("events.parquet", export.formatted("done"));
        assertThat(office.refusal("done", open.replace("open", "done"))).contains("already billed");
    }

    @Test
    void norOfBandsOfPrices() {
        String sql = "SELECT price_id FROM 'prices.parquet' GROUP BY price_id HAVING count(*) > 1;"
                + billing(
                        "SELECT id, price FROM 'events.parquet' JOIN 'prices.parquet' ON id >= lo AND id < lo + 1 WHERE version = 0");
        writeBands();
        office.publish("first", sql);
        office.assertBilled(sql.replace("version = 0", "version = 1"));
    }

    @Test
    void norOfThoseWithoutACheck() {
        String sql = billing(
                "SELECT id, price FROM 'events.parquet' JOIN 'prices.parquet' ON id >= lo AND id < lo + 1 WHERE version = 0");
        writeBands();
        office.publish("first", sql);
        JsonNode second = office.submit("second", sql.replace("version = 0", "version = 1"));
        ExpectedToFail.because(
                "the larger source passes for the events",
                () -> assertThat(second.path("error").asString("")).contains("already billed"));
    }

    private void writeBands() {
        office.write("events.parquet", events(0, 100));
        office.write(
                "prices.parquet",
                "SELECT range AS price_id, range % 2 AS version, range // 2 AS lo, range / 7 AS price FROM range(2000)");
    }

    @Test
    void eventsBesideCustomersMayBePickedApartToo() {
        String sql = CHECK
                + billing(
                        "SELECT id, $day AS day FROM 'events.parquet' JOIN 'customers.parquet' USING (customer) WHERE note = 'dock 1'");
        office.writeCustomers(40, "1.5");
        office.publish("first", sql, "variables", day(4));
        JsonNode others = office.submit("others", sql.replace("note =", "note <>"), "variables", day(4));
        assertThat(others.path("state").asString("") + others.path("error").asString(""))
                .containsAnyOf("published", "already billed");
        ExpectedToFail.because(
                "they look like two versions of the prices beside the same events",
                () -> assertThat(others.path("state").asString("")).isEqualTo("published"));
    }

    @Test
    void readingsBesideALargerPriceListOfEachMondayNeedAgainOnce() {
        String sql = billing("""
                SELECT id, rate FROM 'meters.parquet' JOIN 'prices.parquet' ON used >= band AND used < band + 1 WHERE day = $day""");
        for (int day : new int[] {1, 2, 8, 9}) {
            office.write(
                    "meters.parquet",
                    "SELECT range AS id, DATE '2027-01-0%d' AS day, range + 0.%<d AS used FROM range(50)"
                            .formatted(day));
            office.write(
                    "prices.parquet",
                    "SELECT range + %d000 AS price, range * 1.0 AS band, 1.5 AS rate, DATE '2027-01-0%<d' AS since FROM range(200)"
                            .formatted(day < 8 ? 1 : 8));
            office.publish("night" + day, sql, "variables", day(day), "again", day == 2);
        }
    }

    @Test
    void feesAtTheDaysRateOnAListOfTheFirstDayNeedAgainOnce() {
        writeRates();
        office.write("events.parquet", events(0, 100));
        for (int day = 4; day <= 6; day++) {
            office.publish("night" + day, billing(AT_THE_DAYS_RATE), "variables", day(day), "again", day == 5);
        }
    }

    @Test
    void theDaysReadingsRunBesideLargerRatesThatAreDatedTheDayBefore() {
        office.write("rates.parquet", "SELECT range AS id, DATE '2027-01-04' AS since, 1.5 AS rate FROM range(400)");
        office.write(
                "meters.parquet",
                "SELECT range % 50 AS id, DATE '2027-01-04' + (range // 50)::INT AS day, range AS used FROM range(100)");
        String sql = billing(
                "SELECT id, used * rate FROM 'meters.parquet' JOIN 'rates.parquet' USING (id) WHERE day = $day");
        office.publish("first", sql, "variables", day(4));
        office.publish("second", sql, "variables", day(5));
    }

    private static String billing(String rows) {
        return numbered(rows.replace("$day", "getvariable('day')::DATE"));
    }

    private static Map<String, String> day(int day) {
        return Map.of("day", "2027-01-0" + day);
    }

    private void writeRates() {
        office.write(
                "rates.parquet",
                "SELECT range AS rate_id, DATE '2027-01-01' + range::INT AS valid, range + 1.5 AS rate FROM range(29)");
    }
}
