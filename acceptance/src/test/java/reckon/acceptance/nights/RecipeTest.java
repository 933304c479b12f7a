package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.acceptance.cluster.RunningCluster.table;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import reckon.acceptance.cluster.Manual;

/** The pipelines of docs/week.md in mishaps that the page does not show. */
@ExtendWith(Office.Opener.class)
class RecipeTest {
    private static final List<String> PIPELINES = Manual.blocks("docs/week.md", "sql").stream()
            .map(sql -> sql.replace("night-", "$own-")
                    .replace("'INV'", "'$own'")
                    .replace("billed_shipments", "$own_shipments"))
            .toList();
    private static final String NIGHT = PIPELINES.getFirst();
    private static final String MONTH = PIPELINES.getLast();

    private final Office office;

    RecipeTest(Office office) {
        this.office = office;
        office.write("north.csv", shipped(1, 40, 10));
        office.publish("2027-01-04", NIGHT);
    }

    @Test
    void aNightThatIsInvoicedAnewKeepsItsClaims() {
        String reissue = """
                CREATE TEMP TABLE billed AS FROM 'published/$own-2027-01-04/billed/*.parquet';
                CREATE TABLE invoices AS SELECT next_number('$own', row_number() OVER (ORDER BY customer)) AS invoice_no,
                    customer, sum(amount) * 0.9 AS total FROM billed GROUP BY customer;""";
        Object[] replacing = {"replaces", office.key("2027-01-04"), "drop_keys", true};
        assertThat(office.refusal("2027-01-04-b", reissue, replacing)).contains("_shipments", "does not declare");
        office.publish("2027-01-04-b", reissue + "CREATE UNIQUE INDEX $own_shipments ON billed (shipment);", replacing);
        office.write("north.csv", shipped(31, 80, 10));
        assertThat(table(office.publish("2027-01-05", NIGHT), "invoices")).containsExactly("3,Acme,400.00");
    }

    @Test
    void aCorrectionLeavesOutTheShipmentsOfARetiredNight() {
        office.write("north.csv", shipped(31, 80, 10));
        office.publish("2027-01-05", NIGHT);
        office.retire("2027-01-04");
        office.write("north.csv", shipped(31, 80, 12));
        assertThat(table(office.publish("2027-01-05-b", NIGHT, "replaces", office.key("2027-01-05")), "invoices"))
                .containsExactly("3,Acme,480.00");
    }

    @Test
    void aCorrectionNamesTheLateDepotsRunThatItDoesNotCorrect() {
        office.write("south.csv", shipped(41, 41, 10));
        office.publish("2027-01-04-late", NIGHT);
        office.write("north.csv", shipped(1, 40, 20));
        office.write("south.csv", shipped(41, 41, 20));
        assertThat(table(office.publish("2027-01-04-b", NIGHT, "replaces", office.key("2027-01-04")), "differing"))
                .containsExactly("41,20.00,10.00," + office.key("2027-01-04-late"));
        office.publish("2027-01-04-late-b", NIGHT, "replaces", office.key("2027-01-04-late"));
        assertThat(statement("2027-01")).containsExactly("Acme,2,820.00");
    }

    @Test
    void aCorrectionDoesNotStandInTwoMonths() {
        office.write("north.csv", shipped(1, 40, 20));
        assertThat(office.refusal("2027-02-01-fix", NIGHT, "replaces", office.key("2027-01-04")))
                .contains("two months");
        office.publish("2027-01-04-b", NIGHT, "replaces", office.key("2027-01-04"));
        office.write("north.csv", shipped(41, 41, 10));
        office.publish("2027-02-01", NIGHT);
        assertThat(statement("2027-01")).containsExactly("Acme,1,800.00");
        assertThat(statement("2027-02")).containsExactly("Acme,1,10.00");
    }

    @Test
    void anOddIdAndAHolidayStopNoLaterNight() {
        office.write("north.csv", "SELECT * REPLACE ('0' || shipment AS shipment) FROM (" + shipped(40, 41, 10) + ")");
        assertThat(table(office.publish("2027-01-05", NIGHT), "invoices")).containsExactly("2,Acme,10.00");
        office.write("north.csv", shipped(1, 0, 10));
        assertThat(table(office.publish("2027-01-06", NIGHT), "invoices")).isEmpty();
        office.write("north.csv", shipped(41, 43, 10));
        assertThat(table(office.publish("2027-01-07", NIGHT), "invoices")).containsExactly("3,Acme,20.00");
    }

    @Test
    void withoutDeclaredTypesOnlyTheNightWithTheOddIdIsRefused() {
        String untyped = Claim.IDS.billing("FROM 'north.csv'");
        office.write("north.csv", "SELECT * REPLACE ('0' || shipment AS shipment) FROM (" + shipped(40, 41, 10) + ")");
        assertThat(office.refusal("2027-01-05", untyped)).contains("_shipments has the columns", "BIGINT");
        office.write("north.csv", shipped(42, 43, 10));
        office.publish("2027-01-06", untyped);
    }

    private List<String> statement(String month) {
        return table(office.publish("month-" + month, MONTH, "variables", Map.of("month", month)), "statements");
    }

    private static String shipped(int first, int last, int amount) {
        return "SELECT range AS shipment, 'Acme' AS customer, DATE '2027-01-04' AS shipped, %d AS amount FROM range(%d, %d)"
                .formatted(amount, first, last + 1);
    }
}
