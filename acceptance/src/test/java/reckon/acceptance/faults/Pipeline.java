package reckon.acceptance.faults;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import reckon.example.NightWriter;
import reckon.example.Settlement;

/**
 * What clients run. Each that reads the shared input publishes a value that tells its night from any other. Those that
 * draw numbers claim it: billing with each customer, which the workers compare, and the others alone, which the ledger does.
 */
enum Pipeline {
    BILLING("SELECT series, no FROM published.invoices"),
    DRAWS("SELECT series, no FROM published.lots"),
    RECEIPTS("SELECT series, no FROM published.receipts"),
    REPORT("SELECT '' AS series, 0 AS no LIMIT 0"),
    SKEWED("SELECT '' AS series, 0 AS no LIMIT 0"),
    SETTLEMENT("""
            SELECT 'INV-' || entity AS series, invoice_no AS no FROM published.invoices
            UNION ALL SELECT 'CRN-' || entity, credit_note_no FROM published.credit_notes
            UNION ALL SELECT 'STM', statement_no FROM published.carrier_statements
            UNION ALL SELECT 'JRN', entry_no FROM published.journal"""),
    SHIPMENTS("SELECT series, no FROM published.bills", "shipments", "bill", "number"),
    UNBILLED("SELECT series, no FROM published.bills", "unbilled", "bill", "number"),
    UNCLAIMED("SELECT series, no FROM published.bills", "unclaimed", "bill", "number"),
    UNBILLED_WITHOUT_NUMBERS("SELECT '' AS series, 0 AS no LIMIT 0", "unbilled", "bill"),
    COSTLY("SELECT series, no FROM published.weighed", "costly", "weighed"),
    COSTLY_EDITED("SELECT series, no FROM published.weighed", "costly", "reweighed"),
    SALTED("SELECT series, no FROM published.weighed", "salted", "weighed"),
    SALTED_EDITED("SELECT series, no FROM published.weighed", "salted", "reweighed"),
    ROLL_UP("SELECT '' AS series, 0 AS no LIMIT 0", "roll-up");

    /** Every number that a run published, with its series. */
    final String numbersQuery;

    /** The files that make up a pipeline which random clients do not run, between commas. */
    private final String parts;

    Pipeline(String numbersQuery, String... parts) {
        this.numbersQuery = numbersQuery;
        this.parts = String.join(",", parts);
    }

    /** Those that read the trial's {@link Input}. */
    static Pipeline[] overInput() {
        return Stream.of(values()).filter(pipeline -> pipeline.parts.isEmpty()).toArray(Pipeline[]::new);
    }

    /** Of a {@link Book}. The pipeline without an index has a name of its own, or the first run with one would be refused. */
    String tableOfShipments() {
        return this == UNBILLED_WITHOUT_NUMBERS ? "charged" : "billed";
    }

    String sql() {
        try {
            if (!parts.isEmpty()) {
                StringBuilder sql = new StringBuilder();
                for (String part : parts.split(",", -1)) {
                    sql.append(resource(part));
                }
                return sql.toString().replaceAll("\\bbilled\\b", tableOfShipments());
            }
            return this == SETTLEMENT ? settlement() : resource(name().toLowerCase(Locale.ROOT));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** For a single machine, which finds the tables of the run under test in the schema {@code published}. */
    String referenceSql() throws IOException {
        String sql =
                this == DRAWS ? resource("draws-replayed") + sql().substring(sql().indexOf("-- From here")) : sql();
        return sql.replace("CREATE VIEW", "CREATE TEMP TABLE");
    }

    /** All nights of a trial settle one generated day, so they claim their own names in its place. They do so in the index of {@link #BILLING}, since another would be refused beside its tables and series.
     */
    private static String settlement() throws IOException {
        return Settlement.sql(false, NightWriter.Format.PARQUET).replaceAll("(?m)^CREATE UNIQUE INDEX .*", "")
                + "CREATE TABLE nights AS SELECT getvariable('night') AS night;"
                + "CREATE TEMP TABLE tonight AS SELECT getvariable('night') AS night, CAST(-1 AS BIGINT) AS customer;"
                + "CREATE UNIQUE INDEX invoiced_customers ON tonight (night, customer);";
    }

    private static String resource(String name) throws IOException {
        try (InputStream text = Objects.requireNonNull(Pipeline.class.getResourceAsStream(name + ".sql"))) {
            return new String(text.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
