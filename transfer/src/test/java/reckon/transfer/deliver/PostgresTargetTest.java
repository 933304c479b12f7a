package reckon.transfer.deliver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reckon.transfer.deliver.OldRows.DELETE;
import static reckon.transfer.deliver.OldRows.KEEP;
import static reckon.transfer.deliver.Runs.deliver;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.plan.ReckonException;
import reckon.s3.S3Store;
import reckon.testing.LocalPostgres;
import reckon.transfer.CuttingProxy;
import reckon.transfer.postgres.Postgres;

class PostgresTargetTest {
    private static final String COUNTS = "SELECT (SELECT count(*) FROM invoices), (SELECT count(*) FROM lines)";

    @TempDir
    Path folder;

    private LocalPostgres database;
    private Target target;

    @BeforeEach
    void start() throws IOException {
        database = LocalPostgres.newDatabase();
        target = with(null);
    }

    @Test
    void aNewTableHasEveryValueAndItsType() throws IOException {
        PublishedRun run = run(
                "it's",
                "T?",
                """
                SELECT true AS a, 18446744073709551615::UBIGINT AS b, 0.1::FLOAT AS c, 0.1::DOUBLE + 0.2::DOUBLE AS d,
                    '-1234567890123456789012345678.0123456789'::DECIMAL(38,10) AS e, 'ö😀,"' || chr(10) || '\\N ' AS "F ""f", '' AS g,
                    NULL::VARCHAR AS h, '\\x00\\xFF'::BLOB AS i, DATE '0044-03-15 (BC)' AS j, TIME '23:59:59.999999' AS k,
                    TIMESTAMP '0044-03-15 (BC) 01:02:03.000004' AS l, TIMESTAMPTZ '2027-01-04 00:30:00+01' AS m,
                    'f0000000-0000-0000-0000-000000000001'::UUID AS n, '-inf'::DOUBLE AS o, DATE 'infinity' AS p""",
                "single",
                "SELECT unnest(['\\.', NULL, '', 'last']) AS run_key",
                "none",
                "SELECT 1 AS n WHERE false");

        assertThat(deliver(run, target).notes()).hasSize(3);

        assertThat(database.psql("TABLE \"T?\""))
                .containsExactly(
                        "t|18446744073709551615|0.1|0.30000000000000004|-1234567890123456789012345678.0123456789|ö😀,\"",
                        "\\N ||NULL|\\x00ff|0044-03-15 BC|23:59:59.999999|0044-03-15 01:02:03.000004 BC|2027-01-03 23:30:00+00"
                                + "|f0000000-0000-0000-0000-000000000001|-Infinity|infinity|it's");
        assertThat(database.psql("SELECT pg_typeof(c), pg_typeof(e), pg_typeof(\"F \"\"f\"), pg_typeof(m) FROM \"T?\""))
                .containsExactly("real|numeric|text|timestamp with time zone");
        assertThat(database.psql("TABLE single")).containsExactly("\\.", "NULL", "", "last");
        assertThat(database.psql("TABLE \"none\"")).isEmpty();
    }

    @Test
    void noValueIsRoundedOrCut() throws IOException {
        // A published value, a column that would change it, one that holds it, and what that then has.
        String[][] cases = {
            {"1.2350", "numeric(9,2)", "numeric(9,3)", "1.235"},
            {"1.2350", "cents", "numeric", "1.2350"},
            {"2.50", "integer", "numeric(2,1)", "2.5"},
            {"12.00", "money", "smallint", "12"},
            {"1234", "numeric(5,-2)", "float8", "1234"},
            {"9007199254740993", "float8", "text", "9007199254740993"},
            {"100000", "smallint", "integer", "100000"},
            {"0.1::DOUBLE", "real", "float8", "0.1"},
            {"0.1::FLOAT", "numeric(9,2)", "float8", "0.10000000149011612"},
            {"'äb  '", "varchar(3)", "varchar(4)", "äb  "},
            {"'ab '", "char(5)", "text", "ab "},
            {"repeat('a', 64)", "name", "char(64)", "a".repeat(64)},
            {"TIMESTAMP '2027-01-04 10:00:00.5'", "timestamp(0)", "timestamp(1)", "2027-01-04 10:00:00.5"},
            {"TIMESTAMP '2027-01-04 10:00:00'", "date", "timestamp(0)", "2027-01-04 10:00:00"},
            {"TIMESTAMP '2027-01-04 10:00:00'", "timestamptz", "timestamp", "2027-01-04 10:00:00"},
            {"TIMESTAMPTZ '2027-01-04 10:00:00+00'", "timestamp", "timestamptz(0)", "2027-01-04 10:00:00+00"},
            {"TIMESTAMP_NS '2027-01-04 10:00:00.000000001'", "timestamp", "text", "2027-01-04 10:00:00.000000001"},
            {"TIME '10:00:00.25'", "time(1)", "time(2)", "10:00:00.25"}
        };
        database.psql("CREATE DOMAIN cents AS numeric(9,2)");
        for (int i = 0; i < cases.length; i++) {
            String[] each = cases[i];
            String table = "t" + i;
            PublishedRun run = run(table, table, "SELECT " + each[0] + " AS Amount");
            database.psql("CREATE TABLE %s (amount %s)".formatted(table, each[1]));

            assertThatThrownBy(() -> deliver(run, target), "%s into %s", each[0], each[1])
                    .isInstanceOf(ReckonException.class)
                    .message()
                    .containsIgnoringCase("amount");

            database.psql("DROP TABLE %1$s; CREATE TABLE %1$s (amount %2$s)".formatted(table, each[2]));
            deliver(run, target);
            assertThat(database.psql("TABLE " + table)).containsExactly(each[3]);
        }
    }

    @Test
    void aFailureInTheLastTableLeavesNothing() throws IOException {
        PublishedRun run = night("mon", List.of(), 10);
        database.psql("CREATE TABLE lines (m int)");
        assertThatThrownBy(() -> deliver(run, target))
                .hasMessageContaining("lines.n is BIGINT, and the target lacks it");

        database.psql("ALTER TABLE lines ADD n int CONSTRAINT small CHECK (n < 15)");
        assertThatThrownBy(() -> deliver(run, target)).hasMessageContaining("violates check constraint");

        database.psql("""
                CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
                CREATE TRIGGER skip BEFORE INSERT ON lines FOR EACH ROW WHEN (new.n >= 15) EXECUTE FUNCTION skip()""");
        assertThatThrownBy(() -> deliver(run, target)).hasMessageContaining("let in 15 of 20 rows");

        Path file = Path.of(run.files().getLast().location());
        byte[] bytes = Files.readAllBytes(file);
        bytes[30] ^= 1;
        Files.write(file, bytes);
        assertThatThrownBy(() -> deliver(run, target)).hasMessageContaining("has changed since it was published");

        assertThat(database.psql(
                        "SELECT count(*), to_regclass('invoices'), to_regclass('reckon_deliveries') FROM lines"))
                .containsExactly("0|NULL|NULL");
    }

    @Test
    void aConnectionThatIsLostAtAnyStepLeavesAllRowsOrNone() throws IOException {
        database.psql("CREATE TABLE invoices (n int); CREATE TABLE lines (n int)");
        try (Parcel parcel = new Parcel(night("mon", List.of(), 1000), List.of(), S3Store::shared, (_, _) -> {})) {
            int step = 0;
            for (; database.psql(COUNTS).equals(List.of("0|0")); step++) {
                int last = step;
                // Answers may come in fewer pieces than before, so that of the commit is never let through.
                try (CuttingProxy proxy = new CuttingProxy(
                        database.port(), (piece, text) -> piece == last || text.contains("COMMIT\0"))) {
                    assertThatThrownBy(() -> new PostgresTarget(CuttingProxy.urlOf(proxy.before(database)), null, null)
                                    .take(parcel))
                            .isInstanceOfSatisfying(
                                    ReckonException.class,
                                    e -> assertThat(e.kind())
                                            .as(e.getMessage())
                                            .isEqualTo(ReckonException.Kind.UNREACHABLE));
                }
            }
            assertThat(step).isGreaterThan(15);
            assertThat(database.psql(COUNTS)).containsExactly("1000|2000");

            assertThat(target.take(parcel).repeated()).isTrue();
        }
        assertThat(database.psql(COUNTS)).containsExactly("1000|2000");
    }

    @Test
    void twoAtOnceDeliverOnce() throws IOException {
        database.psql(
                "ALTER DATABASE %s SET default_transaction_isolation = 'repeatable read'".formatted(database.name()));
        deliver(night("sun", List.of(), 1), target);
        PublishedRun run = night("mon", List.of(), 100);
        List<CompletableFuture<Boolean>> both;
        try (Postgres other = new Postgres(CuttingProxy.urlOf(database))) {
            other.execute("BEGIN; LOCK lines");
            both = Stream.generate(() -> CompletableFuture.supplyAsync(
                            () -> Uncheck.get(() -> deliver(run, target)).repeated(), Thread.ofPlatform()::start))
                    .limit(2)
                    .toList();
            database.await(
                    "SELECT count(*) = 2 FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'");
        }

        assertThat(both.stream().map(CompletableFuture::join)).containsExactlyInAnyOrder(false, true);
        assertThat(database.psql(COUNTS)).containsExactly("101|202");
    }

    @Test
    void eachTableComesOnceAndAKeyIsOneRun() throws IOException {
        database.psql("CREATE SCHEMA \"Erp\"; ALTER DATABASE %s SET search_path = public, \"Erp\""
                .formatted(database.name()));
        PublishedRun run = night("mon", List.of(), 10);

        deliver(run, new PostgresTarget(CuttingProxy.urlOf(database), "Erp", null), "INVOICES");
        assertThat(deliver(run, target).notes()).containsExactly("Created public.lines.");

        assertThat(database.psql(COUNTS)).containsExactly("10|20");
        assertThatThrownBy(() -> deliver(new PublishedRun("mon", "another", List.of(), run.files()), target))
                .hasMessageContaining("has another run under the key 'mon'");
        assertThatThrownBy(() -> deliver(run, target, "line")).hasMessageContaining("It has invoices, lines");
    }

    @Test
    void aReplacementDeclaresWhatBecomesOfTheOldRows() throws IOException {
        String keys = "SELECT run_key, count(*) FROM invoices GROUP BY 1 ORDER BY 1";
        PublishedRun first = night("mon", List.of(), 1);
        PublishedRun second = night("mon-b", List.of("mon"), 2);
        PublishedRun fourth =
                Runs.of(folder, "mon-d", List.of("mon-c", "mon-b", "mon"), "invoices", "FROM range(4) t(n)");
        deliver(first, target);
        deliver(night("tue", List.of(), 5), target);

        assertThatThrownBy(() -> deliver(second, target))
                .hasMessageContainingAll("--old-rows keep", "--old-rows delete");
        deliver(second, with(KEEP));
        assertThatThrownBy(() -> deliver(second, with(DELETE))).hasMessageContaining("already, with --old-rows keep");
        assertThat(database.psql(keys)).containsExactly("mon|1", "mon-b|2", "tue|5");

        database.psql("UPDATE lines SET run_key = NULL WHERE run_key = 'mon' AND n = 0");
        assertThatThrownBy(() -> deliver(fourth, with(DELETE)))
                .hasMessageContaining("brought 2 rows to public.lines, but 1 ");
        database.psql("UPDATE lines SET run_key = 'mon' WHERE run_key IS NULL");
        deliver(fourth, with(DELETE));
        assertThat(deliver(fourth, with(DELETE)).repeated()).isTrue();

        // Its command saw it standing, and was then overtaken.
        assertThatThrownBy(() -> deliver(night("mon-c", List.of("mon-b", "mon"), 3), with(DELETE)))
                .hasMessageContaining("has run 'mon-d', which replaces 'mon-c'");
        assertThat(database.psql(keys)).containsExactly("mon-d|4", "tue|5");
        assertThat(database.psql("SELECT DISTINCT run_key FROM lines")).containsExactly("tue");
    }

    private Target with(OldRows oldRows) {
        return new PostgresTarget(CuttingProxy.urlOf(database), null, oldRows);
    }

    private PublishedRun run(String key, String... tablesAndQueries) throws IOException {
        return Runs.of(folder, key, List.of(), tablesAndQueries);
    }

    /** With twice as many lines as invoices, in two files. */
    private PublishedRun night(String key, List<String> replaces, int invoices) throws IOException {
        String first = "FROM range(%d) t(n)".formatted(invoices);
        String second = "FROM range(%d, %d) t(n)".formatted(invoices, 2 * invoices);
        return Runs.of(folder, key, replaces, "invoices", first, "lines", first, "lines", second);
    }
}
