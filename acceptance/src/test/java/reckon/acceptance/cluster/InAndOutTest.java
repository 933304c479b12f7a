package reckon.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import reckon.testing.LocalPostgres;
import reckon.transfer.lake.LocalLake;

/** Runs the SQL and the commands of docs/in-and-out.md as they stand, against a real PostgreSQL and Iceberg's own catalog. */
@Execution(ExecutionMode.CONCURRENT)
class InAndOutTest {
    private static final String PAGE = "docs/in-and-out.md";
    private static final String INVOICES = "SELECT * FROM invoices ORDER BY invoice_no";

    private final Queue<String> blocks = new ArrayDeque<>(Manual.blocks(PAGE, "sh"));

    @TempDir
    Path folder;

    private LocalPostgres erp;
    private RunningCluster cluster;

    @AutoClose
    private LocalLake lake;

    @Test
    void aNightComesFromTheDatabaseAndItsInvoicesArriveOnce() throws Exception {
        lake = new LocalLake(folder.resolve("lake").toString());
        lake.python("""
                columns = [("invoice_no", pa.int64()), ("entity", pa.string()), ("name", pa.string()), ("total", pa.decimal128(12, 5))]
                lake.create_table("billing.invoices", pa.schema(columns)).update_spec().add_identity("entity").commit()
                """);
        erp = LocalPostgres.newDatabase();
        erp.psql("""
                CREATE TABLE customers (customer int, entity text, name text); CREATE TABLE rates (zone char(4), rate numeric);
                INSERT INTO customers VALUES (1, 'DE', 'Müller, Ann'), (2, 'FR', '@home'); INSERT INTO rates VALUES ('A', 1.0125);
                CREATE TABLE invoices (invoice_no bigint PRIMARY KEY, entity text, name text, total numeric(12,5), run_key text)""");
        Files.writeString(folder.resolve("pgpass"), "127.0.0.1:*:*:clerk:" + LocalPostgres.PASSWORD + "\n");
        Files.writeString(folder.resolve("bill.sql"), Manual.blocks(PAGE, "sql").getFirst());
        try (RunningCluster started = new RunningCluster(folder, "--workers", 1, "--worker-memory", "600m")) {
            cluster = started;
            Path partner = Files.createDirectories(folder.resolve("drop/2027-01-04/partner"))
                    .resolve("a.parquet");
            RunningCluster.rows("COPY (SELECT 1 AS customer, 'A' AS zone, 4.0 AS weight) TO '" + partner + "'");
            upload("""
                    {"customer": 1, "zone": "A", "weight": 6.0}
                    {"customer": 2, "zone": "A", "weight": 0.5, "door": 7}
                    """);
            runNextBlock();
            runNextBlock();
            killADeliveryAtItsCommit();
            runNextBlock();
            assertThat(erp.psql(INVOICES))
                    .containsExactly(
                            "1|DE|Müller, Ann|10.12500|night-2027-01-04", "2|FR|@home|0.50625|night-2027-01-04");
            assertThat(folder.resolve("outbox/2027-01-04/invoices/entity=FR.csv"))
                    .hasContent("invoice_no,entity,name,total\n2,FR,'@home,0.50625\n");

            upload("{\"customer\": 1, \"zone\": \"A\", \"weight\": 16.0}\n");
            runNextBlock();
            assertThat(erp.psql(INVOICES)).containsExactly("3|DE|Müller, Ann|20.25000|night-2027-01-04-b");
            assertThat(lake.python("""
                    for row in table("invoices").scan("entity = 'DE'").to_arrow().to_pylist(): print(row["invoice_no"], row["total"])
                    """)).containsExactlyInAnyOrder("1 10.12500", "3 20.25000");
            call("cd outbox/2027-01-04-b && sha256sum -c SHA256SUMS").expect(0);
            assertThat(blocks).isEmpty();
            assertThat(
                            call("reckon query --csv \"SELECT invoice_no FROM 'published/*/invoices/*.parquet' WHERE entity = 'DE'\"")
                                    .expect(0)
                                    .out()
                                    .lines())
                    .containsExactly("invoice_no", "3");
            assertThat(call("reckon output night-2027-01-04 --json")
                            .expect(0)
                            .json()
                            .findValuesAsString("value"))
                    .containsExactly("DE", "FR");

            assertThat(call("reckon diff night-2027-01-04-b").out()).contains("1 added", "2 removed");
            aTrialIsRefused();
            noMessageHasAPassword();
        }
    }

    /** A trigger holds the commit until its client is dead, and then lets it through. */
    private void killADeliveryAtItsCommit() throws IOException {
        erp.psql("""
                CREATE TABLE gate ();
                CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql AS
                    'BEGIN WHILE NOT EXISTS (TABLE gate) LOOP PERFORM pg_sleep(0.02); END LOOP; RETURN NULL; END';
                CREATE CONSTRAINT TRIGGER hold AFTER INSERT ON invoices INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION hold()""");
        Process delivery = shell("exec reckon deliver night-2027-01-04 --to $ERP")
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            erp.await(
                    "SELECT count(*) = 1 FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'PgSleep'");
        } finally {
            delivery.destroyForcibly().onExit().join();
        }
        assertThat(erp.psql(INVOICES)).isEmpty();
        erp.psql("INSERT INTO gate DEFAULT VALUES");
        assertThat(call("reckon deliver night-2027-01-04 --to $ERP --json")
                        .expect(0)
                        .json()
                        .path("repeated")
                        .asBoolean())
                .isTrue();
    }

    private void aTrialIsRefused() throws IOException {
        Files.writeString(folder.resolve("try.sql"), "CREATE TABLE tried AS SELECT 1 AS n;");
        String key = call("reckon run try.sql --input drop --dry-run --json")
                .expect(0)
                .json()
                .path("key")
                .asString();
        assertThat(call("reckon deliver " + key + " --to $ERP").expect(2).err()).contains("is a trial");
    }

    private void noMessageHasAPassword() {
        String url = erp.url().replace("@", ":hunter2@");
        for (String command :
                List.of("deliver night-2027-01-04-b --old-rows keep --to ", "deliver night-2027-01-04-b --to out ")) {
            Reckon.Result result = call("reckon " + command + url + " --json").expect(2);
            assertThat(result.out() + result.err()).contains(erp.name()).doesNotContain("hunter2");
        }
    }

    private void runNextBlock() {
        Manual.run(blocks.remove(), this::shell);
    }

    private Reckon.Result call(String command) {
        return Reckon.call(shell(command));
    }

    private ProcessBuilder shell(String command) {
        ProcessBuilder shell = Manual.shell(command, folder, cluster);
        shell.environment().putAll(lake.environment());
        shell.environment().put("ERP", erp.url());
        shell.environment().put("PGPASSFILE", folder.resolve("pgpass").toString());
        shell.environment().remove("PGPASSWORD");
        return shell;
    }

    private void upload(String rows) throws IOException {
        Path file =
                Files.createDirectories(folder.resolve("drop/2027-01-04/scans")).resolve("north.json");
        Files.writeString(file, rows);
        // A run would wait to see whether a file that was just written still grows.
        Files.setLastModifiedTime(file, FileTime.from(Instant.now().minusSeconds(3600)));
    }
}
