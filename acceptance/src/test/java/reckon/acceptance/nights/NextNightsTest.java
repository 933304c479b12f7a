package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.table;
import static reckon.acceptance.nights.Claim.on;
import static reckon.acceptance.nights.Claim.shipments;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Sound nights that look like a repeat. Each runs without any option. */
@ExtendWith(Office.Opener.class)
class NextNightsTest {
    private static final String WITH_CUSTOMERS = "FROM $events JOIN 'customers.parquet' USING (customer)";
    private static final String EACH_DAY = "CREATE UNIQUE INDEX $own_periods ON lines (customer, day);";

    private final Office office;

    NextNightsTest(Office office) {
        this.office = office;
        office.writeCustomers(5000, "1.5");
    }

    @Test
    void afterAVariableForTheDayIsAdded() {
        bill(4, Claim.IDS.billing(WITH_CUSTOMERS));
        bill(5, Claim.IDS.billing(WITH_CUSTOMERS + " WHERE day = $day"));
        bill(6, Claim.IDS.billing(WITH_CUSTOMERS + " WHERE day = $day"));
    }

    @Test
    void afterTheSqlReadsAnotherColumn() {
        String sql = Claim.IDS.billing("FROM $events");
        bill(4, sql);
        bill(5, sql.replace("AS total", "AS total, max(day) AS last"));
        bill(6, sql.replace("AS total", "AS total, max(day) AS last"));
    }

    @Test
    void afterTheDepotsAddAColumn() {
        bill(4, Claim.IDS.billing("FROM $events"));
        for (int day = 5; day <= 6; day++) {
            office.write("events/a.csv", "SELECT *, 'web' AS channel FROM (" + shipments(1000 * day, 300, day) + ")");
            office.publish("night-" + day, Claim.IDS.billing("FROM $events"));
        }
    }

    @Test
    void besideMonthlyFeesInTheirSeriesOnceThatIsRecorded() throws IOException {
        String night = Claim.IDS.billing(WITH_CUSTOMERS);
        String fees =
                Claim.undeclared("SELECT customer, rate AS amount, $day AS day FROM 'customers.parquet'") + EACH_DAY;
        office.publish("fees-1", fees, on(1));
        office.write("events/a.csv", shipments(0, 300, 2));
        assertThat(office.refusal("night-2", night)).contains("index adopt");
        office.adoptRuns(night, "fees-*", "--skip").expect(0);
        bill(2, night);
        bill(3, night);
        office.adoptRuns(fees, "night-*", "--skip").expect(0);
        office.publish("fees-31", fees, on(31));
        bill(4, night);
        assertThat(office.refusal("night-4-b", night)).contains("already claimed");
        assertThat(office.refusal("fees-31-b", fees, on(31))).contains("already claimed");
        // That would release the night's shipments.
        assertThat(office.refusal("fees-30", fees, on(30, "replaces", office.key("night-4"))))
                .contains("_shipments");
    }

    @Test
    void ofTwoPipelinesThatSharedASeriesBeforeEachGotItsIndex() throws IOException {
        String undeclared = Claim.undeclared("FROM $events").replace("TEMP TABLE", "TABLE");
        List<String> tables = List.of("freight", "fees");
        office.write("events/a.csv", shipments(0, 300, 1));
        tables.forEach(table -> office.publish(table, undeclared.replace("lines", table), "again", true));
        for (String table : tables) {
            String sql = (undeclared + "CREATE UNIQUE INDEX $own_lines ON lines (shipment);").replace("lines", table);
            assertThat(office.adopt(sql, "--skip").expect(2).err()).contains("--run");
            office.adoptRuns(sql, table).expect(0);
            office.adoptRuns(sql, "*", "--skip").expect(0);
            bill(2 + tables.indexOf(table), sql);
            office.write("events/a.csv", shipments(0, 300, 1));
            assertThat(office.refusal("again", sql)).contains("by '" + office.key(table) + "'");
        }
    }

    /** At any instant, these zones have different dates. */
    @Test
    void onTheNextDayOfTheRunsOwnClock() {
        String sql = Claim.undeclared("SELECT customer, rate AS amount FROM 'customers.parquet'") + """
                CREATE TABLE settled AS SELECT current_date - 1 AS day;
                CREATE UNIQUE INDEX $own_days ON settled (day);""";
        office.publish("before", sql, "time_zone", "Etc/GMT+12");
        String day = table(office.publish("first", sql, "time_zone", "Pacific/Kiritimati"), "settled")
                .getFirst();
        office.assertClaimed(sql.replace("current_date - 1", "DATE '" + day + "'"));
    }

    @Test
    void whereTheDataPicksTheDayAndATypeIsWidened() {
        String sql = Claim.undeclared("FROM $events WHERE day = (SELECT max(day) FROM $events)") + """
                CREATE TEMP TABLE settled AS SELECT DISTINCT day FROM lines;
                CREATE UNIQUE INDEX $own_days ON settled (day);""";
        for (int day = 1; day <= 3; day++) {
            office.write("events/" + day + ".csv", shipments(1000 * day, 300, day));
            office.publish("night-" + day, day == 1 ? sql : sql.replace("(12,2)", "(14,2)"));
        }
        assertThat(office.refusal("again", sql)).contains("(2027-01-03) by '" + office.key("night-3"));
    }

    @ParameterizedTest
    @EnumSource
    void withPublishedCustomersAndRepeatsThatTheFilterDrops(Claim claim) {
        String sql = claim.billing("""
                FROM (FROM $events QUALIFY row_number() OVER (PARTITION BY shipment ORDER BY day DESC) = 1)
                JOIN 'published/$own-master/customers/*.parquet' USING (customer) WHERE entity <> 'E9' AND day = $day""");
        office.publish("master", "CREATE TABLE customers AS FROM 'customers.parquet';");
        bill(4, sql);
        office.write("events/repeats.csv", shipments(4000, 100, 4));
        bill(5, sql);
    }

    @Test
    void whoseRowsOnlyAReplacedRunHasBilled() {
        String sql = Claim.IDS.billing("FROM $events");
        office.write("events/a.csv", shipments(5000, 300, 5));
        office.publish("monday", sql);
        office.write("events/a.csv", shipments(4000, 300, 4));
        assertThat(office.refusal("monday-b", sql, "replaces", office.key("monday")))
                .contains("shares no key", "--again");
        office.publish("monday-b", sql, "replaces", office.key("monday"), "again", true);
        bill(5, sql);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM 'usage.csv' JOIN 'customers.parquet' USING (customer)",
                "SELECT customer, amount, $day AS day FROM 'usage.csv'",
                "SELECT customer, rate AS amount, $day AS day FROM 'customers.parquet'"
            })
    void ofUsageOrReadingsOrFeesForTheSameCustomers(String lines) {
        String sql = Claim.undeclared(lines) + EACH_DAY;
        for (int day = 4; day <= 5; day++) {
            office.write(
                    "usage.csv",
                    "SELECT range AS customer, make_date(2027, 1, %d) AS day, range * %<d AS amount FROM range(300)"
                            .formatted(day));
            office.publish("night-" + day, sql, on(day));
        }
        assertThat(office.refusal("again", sql, on(5))).contains(office.key("night-5"));
    }

    @Test
    void ofALateDepotWhoseRowsWithoutAKeyAreSetAside() {
        String sql = Claim.IDS.billing(
                        "FROM $events ANTI JOIN claimed('$own_shipments') USING (shipment) WHERE shipment IS NOT NULL")
                + "CREATE TABLE aside AS FROM " + Claim.EVENTS + " WHERE shipment IS NULL;";
        String someWithout = "SELECT * REPLACE (if(shipment %% 100 = 0, NULL, shipment) AS shipment) FROM (%s)";
        office.write("events/north.csv", someWithout.formatted(shipments(0, 300, 4)));
        office.publish("first", sql);
        office.write("events/south.csv", someWithout.formatted(shipments(300, 2, 4)));
        JsonNode late = office.publish("late", sql);
        assertThat(table(late, "invoices")).containsExactly("21,1,5.90");
        assertThat(table(late, "aside")).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"entity = 'E' || day($day) % 2", "day + INTERVAL 1 HOUR BETWEEN $day AND $day + 1"})
    void whoseFilterPicksOtherRowsOfAFileThatACheckReadsWhole(String filter) {
        String sql = "FROM " + Claim.EVENTS + " WHERE amount IS NULL;"
                + Claim.IDS.billing(WITH_CUSTOMERS + " WHERE " + filter);
        office.write("events/a.csv", shipments(0, 300, 4) + " UNION ALL " + shipments(300, 300, 5));
        assertThat(table(office.publish("first", sql, on(4)), "invoices")).isNotEmpty();
        assertThat(table(office.publish("second", sql, on(5)), "invoices")).isNotEmpty();
    }

    private void bill(int day, String sql) {
        office.write("events/a.csv", shipments(1000 * day, 300, day));
        assertThat(table(office.publish("night-" + day, sql, on(day)), "invoices"))
                .hasSize(20);
    }
}
