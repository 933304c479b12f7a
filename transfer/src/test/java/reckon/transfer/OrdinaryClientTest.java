package reckon.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reckon.plan.ReckonException.Kind.USAGE;
import static reckon.transfer.deliver.Runs.deliver;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.plan.ReckonException;
import reckon.s3.S3Store;
import reckon.sql.Sql;
import reckon.testing.LocalPostgres;
import reckon.transfer.deliver.Parcel;
import reckon.transfer.deliver.PostgresTarget;
import reckon.transfer.deliver.PublishedRun;
import reckon.transfer.deliver.Runs;
import reckon.transfer.extract.Extract;
import reckon.transfer.place.Place;
import reckon.transfer.postgres.Postgres;
import reckon.transfer.postgres.PostgresUrl;

/** Both commands leave a session the settings that psql would have. */
class OrdinaryClientTest {
    private static final String SCANS = """
            CREATE TABLE scans (id int, seen timestamptz, due text);
            INSERT INTO scans VALUES (1, '2027-01-01 00:30+01', '04.01.27'), (2, '2027-02-01 00:30+01', '04.01.27');
            CREATE VIEW january AS SELECT id, seen::date AS day, due::date, seen::date::text AS shown FROM scans
                WHERE seen::date BETWEEN '2027-01-01' AND '2027-01-31';
            """;

    @TempDir
    Path folder;

    @Test
    void viewsAndDefaultsComputeInTheServersZoneAndStyle() throws IOException {
        LocalPostgres server = LocalPostgres.inBerlin();
        server.psql(SCANS + """
                CREATE TABLE invoices (due date, old date, seen timestamptz, day date);
                CREATE FUNCTION dated() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.day = new.seen; RETURN new; END';
                CREATE TRIGGER dated BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION dated()""");

        for (String security : List.of("sslmode=disable", "sslmode=require&channel_binding=require")) {
            assertThat(january(urlOf(server, security))).containsExactly("1|2027-01-01|2027-01-04|01.01.2027");
        }
        deliver(
                Runs.of(folder, "mon", List.of(), "invoices", """
                        SELECT DATE '2027-01-04' AS due, DATE '0001-02-03' AS old, TIMESTAMPTZ '2027-01-31 23:30:00+00' AS seen"""),
                new PostgresTarget(urlOf(server, "sslmode=require"), null, null));

        assertThat(server.psql("SELECT due, old, day FROM invoices"))
                .containsExactly("04.01.2027|03.02.0001|01.02.2027");
        assertThat(january(urlOf(server, "options=-c TimeZone%3DUTC -c DateStyle%3DISO,YMD")))
                .containsExactly("2|2027-01-31|2004-01-27|2027-01-31");
    }

    @Test
    void aPoolerServesNightAfterNightAndIsLeftNoSettings(@TempDir Path poolersFolder) throws IOException {
        LocalPostgres database = LocalPostgres.newDatabase();
        database.psql(SCANS
                + "ALTER DATABASE %1$s SET TimeZone = 'Europe/Berlin'; ALTER DATABASE %1$s SET DateStyle = 'ISO, DMY'"
                        .formatted(database.name()));
        try (LocalPostgres.Pooled pooled = database.pooled(poolersFolder)) {
            PostgresUrl url = CuttingProxy.urlOf(pooled.database());
            for (String key : List.of("mon", "tue", "wed")) {
                deliver(Runs.after(folder, null, key, 1, "a", "b", "c"), new PostgresTarget(url, "public", null));
                assertThat(january(url)).containsExactly("1|2027-01-01|2027-01-04|2027-01-01");
            }

            assertThat(pooled.database().psql("SELECT name FROM pg_settings WHERE source = 'session'"))
                    .isSubsetOf("application_name", "client_encoding", "TimeZone");
        }
        assertThat(database.psql("SELECT count(*) FROM c")).containsExactly("3");
    }

    @Test
    void aTriggerKeepsTheSearchPathBesideASchema() throws IOException {
        LocalPostgres database = LocalPostgres.newDatabase();
        database.psql("""
                CREATE SCHEMA sales; CREATE TABLE sales.invoices (n int); CREATE TABLE invoices (n int); CREATE TABLE audit (n int);
                CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (new.n); RETURN new; END';
                CREATE TRIGGER noted AFTER INSERT ON sales.invoices FOR EACH ROW EXECUTE FUNCTION note()""");

        deliver(
                Runs.after(folder, null, "mon", 2, "invoices"),
                new PostgresTarget(CuttingProxy.urlOf(database), "sales", null));

        assertThat(database.psql("TABLE audit; TABLE invoices")).containsExactly("0", "1");
    }

    @Test
    void aWaitNamesTheDeliveryThatHoldsIt() throws IOException {
        LocalPostgres database = LocalPostgres.newDatabase();
        CompletableFuture<String> told = new CompletableFuture<>();
        Progress progress = (_, step) -> {
            if (step.startsWith("waiting")) {
                told.complete(step);
            }
        };
        try (Parcel parcel =
                new Parcel(Runs.after(folder, null, "mon", 1, "invoices"), List.of(), S3Store::shared, progress)) {
            CompletableFuture<?> waiting;
            try (Postgres holder = new Postgres(CuttingProxy.urlOf(database))) {
                String process = holder.rows("SELECT pg_backend_pid(), pg_advisory_lock(x'7265636b6f6e'::int8)")
                        .getFirst()
                        .getFirst();
                waiting = start(new PostgresTarget(CuttingProxy.urlOf(database), null, null), parcel);
                database.await(
                        "SELECT count(*) = 1 FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'");

                assertThat(told.getNow(""))
                        .contains("pg_terminate_backend(" + process + ")", "role " + LocalPostgres.USER);
            }
            waiting.join();
        }
    }

    @Test
    void aPausedDeliveryHoldsUpNoneIntoAnotherSchema() throws IOException {
        LocalPostgres database = LocalPostgres.newDatabase();
        database.psql("CREATE SCHEMA north; CREATE SCHEMA south");
        PostgresUrl url = CuttingProxy.urlOf(database);
        CompletableFuture<Boolean> isPaused = new CompletableFuture<>();
        CompletableFuture<Boolean> mayGoOn = new CompletableFuture<>();
        CompletableFuture<Boolean> hasWaited = new CompletableFuture<>();
        Progress pausing = (_, step) -> {
            if (step.equals("committing")) {
                isPaused.complete(true);
                mayGoOn.join();
            }
        };
        Progress watching = (_, step) -> {
            if (step.startsWith("waiting")) {
                hasWaited.complete(true);
            }
        };
        try (Parcel north = new Parcel(Runs.after(folder, null, "n", 1, "t"), List.of(), S3Store::shared, pausing);
                Parcel south =
                        new Parcel(Runs.after(folder, null, "s", 2, "t"), List.of(), S3Store::shared, watching)) {
            CompletableFuture<?> first = start(new PostgresTarget(url, "north", null), north);
            CompletableFuture.anyOf(first, isPaused).join();
            CompletableFuture<?> second = start(new PostgresTarget(url, "south", null), south);
            try {
                CompletableFuture.anyOf(second, hasWaited).join();
            } finally {
                mayGoOn.complete(true);
            }
            CompletableFuture.allOf(first, second).join();
        }

        assertThat(isPaused).isDone();
        assertThat(database.psql("SELECT count(*) FROM north.t; SELECT count(*) FROM south.t"))
                .containsExactly("1", "2");
        assertThatThrownBy(
                        () -> assertThat(hasWaited).isNotDone(),
                        "A known issue no longer shows. Unmark its test, and take it off that page: a paused delivery")
                .isInstanceOf(AssertionError.class);
    }

    private static CompletableFuture<?> start(PostgresTarget target, Parcel parcel) {
        return CompletableFuture.supplyAsync(() -> Uncheck.apply(target::take, parcel), Thread.ofPlatform()::start);
    }

    @Test
    void anAuthorityIsCheckedAsPsqlDoesAndAWrongOneIsTheUsersToMend() throws IOException {
        LocalPostgres server = LocalPostgres.inBerlin();
        server.psql(SCANS);
        String own = server.psql("SHOW data_directory").getFirst() + "/server.crt";
        String other = LocalPostgres.inBerlin().psql("SHOW data_directory").getFirst() + "/server.crt";

        assertThat(january(urlOf(server, "sslmode=require&sslrootcert=" + own))).hasSize(1);
        for (String wrong : List.of(
                "sslmode=require&sslrootcert=" + other,
                "sslmode=verify-full&sslrootcert=" + own,
                "sslmode=verify-ca&sslrootcert=" + folder.resolve("none"),
                "sslrootcert=system")) {
            assertThatThrownBy(() -> january(urlOf(server, wrong)), wrong)
                    .isInstanceOfSatisfying(
                            ReckonException.class,
                            e -> assertThat(e.kind()).as(e.getMessage()).isEqualTo(USAGE));
        }
    }

    @Test
    void aDeliveryFindsThePrimaryAndItsRepeatWaitsForTheStandby() throws IOException {
        LocalPostgres primary = LocalPostgres.inBerlin();
        LocalPostgres readOnly = LocalPostgres.inBerlin();
        readOnly.psql("ALTER DATABASE postgres SET default_transaction_read_only = on");
        PostgresUrl both = new PostgresUrl(
                readOnly.url().replace("/postgres", ",127.0.0.1:" + primary.port() + "/postgres"),
                Map.of("PGPASSWORD", LocalPostgres.PASSWORD));
        PublishedRun run = Runs.after(folder, null, "mon", 1, "invoices");
        deliver(run, new PostgresTarget(both, null, null));
        primary.psql("ALTER SYSTEM SET synchronous_standby_names = 'away'; SELECT pg_reload_conf()");
        primary.await("SELECT current_setting('synchronous_standby_names') = 'away'");
        String waiting = " FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

        // The server's checkpointer takes the setting up a moment later, and commits wait only from then on.
        CompletableFuture<?> repeat;
        long giveUp = System.nanoTime() + Duration.ofMinutes(1).toNanos();
        do {
            repeat = CompletableFuture.supplyAsync(
                    () -> Uncheck.get(() -> deliver(run, new PostgresTarget(both, null, null))),
                    Thread.ofPlatform()::start);
            while (!repeat.isDone()) {
                primary.psql("SELECT pg_cancel_backend(pid)" + waiting);
            }
        } while (!repeat.isCompletedExceptionally() && System.nanoTime() - giveUp < 0);

        assertThatThrownBy(repeat::join).hasMessageContainingAll("synchronous replication", "Repeat the command");
    }

    private static PostgresUrl urlOf(LocalPostgres database, String parameters) {
        return new PostgresUrl(database.url() + "?" + parameters, Map.of("PGPASSWORD", LocalPostgres.PASSWORD));
    }

    private List<String> january(PostgresUrl url) throws IOException {
        Path place = Files.createTempDirectory(folder, "extract");
        new Extract(url, List.of("january"), Map.of(), false)
                .into(Place.at(place.toString(), S3Store::shared), (_, _) -> {});
        try (Workbench bench = new Workbench(List.of(folder))) {
            return bench.rows("FROM " + Sql.literal(place + "/january/*.parquet")).stream()
                    .map(row -> String.join("|", row))
                    .toList();
        }
    }
}
