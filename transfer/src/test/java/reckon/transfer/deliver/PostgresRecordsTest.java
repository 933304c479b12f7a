package reckon.transfer.deliver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reckon.transfer.deliver.OldRows.DELETE;
import static reckon.transfer.deliver.OldRows.KEEP;
import static reckon.transfer.deliver.Runs.deliver;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.testing.LocalPostgres;
import reckon.transfer.CuttingProxy;
import reckon.transfer.postgres.PostgresUrl;

/** The records of a database against the run's versions and the rows that are there. Each refusal's way on is taken. */
class PostgresRecordsTest {
    @TempDir
    Path folder;

    private LocalPostgres database;

    @BeforeEach
    void start() throws IOException {
        database = LocalPostgres.newDatabase();
        database.psql(
                "CREATE SCHEMA books; ALTER DATABASE %s SET search_path = public, books".formatted(database.name()));
    }

    @Test
    void anotherClustersNightIsNotThisOnesEarlierVersion() throws IOException {
        PublishedRun north = run(null, "mon", 2, "invoices");
        PublishedRun south = run(null, "mon", 1, "fees");
        PublishedRun corrected = run(south, "mon-b", 3, "fees");
        deliver(north, to(null));

        for (OldRows oldRows : OldRows.values()) {
            assertThatThrownBy(() -> deliver(corrected, to(oldRows)))
                    .hasMessageContaining("another run under the key 'mon'");
        }
        deliver(south, in("books", null));
        deliver(corrected, to(DELETE));

        assertThat(deliver(north, to(null)).repeated()).isTrue();
        assertThat(keysIn("invoices")).containsExactly("mon|2");
        assertThat(keysIn("books.fees")).containsExactly("mon-b|3");
    }

    @Test
    void aSiblingFromBeforeARestoreIsNoticed() throws IOException {
        PublishedRun first = run(null, "mon", 1, "invoices");
        PublishedRun sibling = run(first, "mon-c", 3, "invoices");
        deliver(first, to(null));
        deliver(run(first, "mon-b", 2, "invoices"), to(DELETE));

        forgetAsAdvised(() -> deliver(sibling, to(DELETE)), "has run 'mon-b', which corrects 'mon' too");
        database.psql("DELETE FROM invoices WHERE run_key = 'mon-b'");
        deliver(sibling, to(DELETE));

        assertThat(keysIn("invoices")).containsExactly("mon-c|3");
    }

    @Test
    void oldRowsGoFromTablesOfAnotherSchemaOrSpelling() throws IOException {
        database.psql("CREATE TABLE books.fees (n int, run_key text)");
        PublishedRun first = run(null, "mon", 1, "invoices", "fees", "Lines", "notes");
        PublishedRun second = run(first, "mon-b", 2, "invoices", "lines", "notes");
        deliver(first, to(null));

        deliver(second, to(DELETE), "invoices", "lines");

        assertThat(keysIn("books.fees")).isEmpty();
        assertThat(keysIn("\"Lines\"")).isEmpty();
        assertThat(keysIn("lines")).containsExactly("mon-b|2");
        assertThat(keysIn("notes")).as("left out by --table").containsExactly("mon|1");
    }

    @Test
    void aTableThatHasMovedIsNotFilledTwice() throws IOException {
        PublishedRun first = run(null, "mon", 2, "invoices");
        PublishedRun second = run(first, "mon-b", 3, "invoices");
        deliver(first, to(null));
        database.psql("ALTER TABLE invoices SET SCHEMA books");

        assertThat(deliver(first, to(null)).repeated()).isTrue();
        assertThatThrownBy(() -> deliver(first, in("books", null)))
                .hasMessageContaining("2 rows with the run_key 'mon', but no record");
        assertThatThrownBy(() -> deliver(second, in("books", DELETE))).hasMessageContaining("but no record");
        deliver(second, to(DELETE));

        assertThat(keysIn("invoices")).containsExactly("mon-b|3");
    }

    @Test
    void aRenamedTableHoldsACorrectionUpUntilItsRecordsFollow() throws IOException {
        PublishedRun first = run(null, "mon", 2, "invoices", "fees");
        PublishedRun second = run(first, "mon-b", 3, "invoices");
        deliver(first, to(null));
        database.psql("ALTER TABLE fees RENAME TO charges");

        assertThatThrownBy(() -> deliver(second, to(DELETE))).hasMessageContaining("dropped, renamed or moved");
        database.psql("UPDATE reckon_deliveries SET table_name = 'charges' WHERE table_name = 'fees'");
        deliver(second, to(DELETE));

        assertThat(keysIn("charges")).isEmpty();
    }

    @Test
    void eachSchemasDeliveryIsCorrectedByItself() throws IOException {
        PublishedRun first = run(null, "mon", 1, "invoices");
        PublishedRun second = run(first, "mon-b", 2, "invoices");
        deliver(first, in("books", null));
        database.psql("CREATE TABLE public.invoices (n int, run_key text)");
        assertThatThrownBy(() -> deliver(second, to(DELETE))).hasMessageContaining("Say which is meant with --schema");

        deliver(first, to(null));
        deliver(second, to(DELETE));

        assertThat(keysIn("public.invoices")).containsExactly("mon-b|2");
        assertThat(keysIn("books.invoices")).containsExactly("mon|1");
    }

    @Test
    void aRepeatDoesNotVouchForRowsThatAreGone() throws IOException {
        PublishedRun run = run(null, "mon", 2, "Invoices");
        PublishedRun ownKeys = Runs.of(folder, "tue", List.of(), "credits", "SELECT 'sun' AS run_key");
        deliver(run, to(null));
        deliver(ownKeys, to(null));
        assertThat(deliver(ownKeys, to(null)).repeated()).isTrue();
        database.psql("DELETE FROM \"Invoices\" WHERE n = 0");
        assertThat(deliver(run, to(null)).notes()).singleElement().asString().contains("only 1 of the 2 rows");

        for (String loss : List.of("TRUNCATE", "DROP TABLE")) {
            database.psql(loss + " \"Invoices\"");
            forgetAsAdvised(() -> deliver(run, to(null)), "but they are not there");
            deliver(run, to(null));

            assertThat(keysIn("\"Invoices\"")).containsExactly("mon|2");
        }
    }

    @Test
    void everyPartitionMustBeLogged() throws IOException {
        database.psql("""
                CREATE TABLE invoices (n int, run_key text) PARTITION BY LIST (run_key);
                CREATE TABLE year PARTITION OF invoices DEFAULT PARTITION BY LIST (n);
                CREATE UNLOGGED TABLE month PARTITION OF year DEFAULT""");
        PublishedRun run = run(null, "mon", 2, "invoices");

        assertThatThrownBy(() -> deliver(run, to(null))).hasMessageContaining("public.month is no plain, logged table");
        database.psql("ALTER TABLE month SET LOGGED");
        deliver(run, to(null));

        assertThat(keysIn("invoices")).containsExactly("mon|2");
    }

    @Test
    void aRoleThatOnlyInsertsIsToldWhatItNeeds() throws IOException {
        String role = "loader_of_" + database.name();
        PublishedRun first = run(null, "mon", 1, "invoices");
        PublishedRun second = run(first, "mon-b", 2, "invoices");
        deliver(first, to(null));
        deliver(run(null, "other", 1, "fees"), in("books", null));
        database.psql("""
                CREATE ROLE %1$s LOGIN PASSWORD 'word'; GRANT USAGE ON SCHEMA books TO %1$s;
                GRANT INSERT ON invoices TO %1$s; GRANT SELECT, INSERT ON public.reckon_deliveries TO %1$s""".formatted(role));
        Target target = new PostgresTarget(
                new PostgresUrl(database.url().replace(LocalPostgres.USER, role), Map.of("PGPASSWORD", "word")),
                null,
                KEEP);

        assertThatThrownBy(() -> deliver(second, target))
                .hasMessageContaining("GRANT SELECT (run_key) ON public.\"invoices\"");
        database.psql("GRANT SELECT (run_key) ON invoices TO " + role);
        deliver(second, target);

        assertThat(keysIn("invoices")).containsExactly("mon|1", "mon-b|2");
    }

    private void forgetAsAdvised(ThrowingCallable delivery, String reason) {
        String advice = assertThatThrownBy(delivery)
                .hasMessageContaining(reason)
                .actual()
                .getMessage();
        database.psql(advice.substring(advice.indexOf("DELETE FROM"), advice.lastIndexOf(". Nothing")));
    }

    private List<String> keysIn(String table) {
        return database.psql("SELECT run_key, count(*) FROM %s GROUP BY 1 ORDER BY 1".formatted(table));
    }

    private PublishedRun run(PublishedRun old, String key, int rows, String... tables) throws IOException {
        return Runs.after(folder, old, key, rows, tables);
    }

    private Target to(OldRows oldRows) {
        return in(null, oldRows);
    }

    private Target in(String schema, OldRows oldRows) {
        return new PostgresTarget(CuttingProxy.urlOf(database), schema, oldRows);
    }
}
