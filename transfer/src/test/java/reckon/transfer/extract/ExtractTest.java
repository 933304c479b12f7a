package reckon.transfer.extract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.ReckonException;
import reckon.s3.S3Store;
import reckon.sql.Sql;
import reckon.testing.LocalPostgres;
import reckon.testing.Tool;
import reckon.transfer.CuttingProxy;
import reckon.transfer.Progress;
import reckon.transfer.Workbench;
import reckon.transfer.place.Place;
import reckon.transfer.postgres.Postgres;
import reckon.transfer.postgres.PostgresUrl;

class ExtractTest {
    private static final Progress UNSEEN = (_, _) -> {};

    @TempDir
    Path folder;

    private LocalPostgres database;

    @BeforeEach
    void start() throws IOException {
        database = LocalPostgres.newDatabase();
    }

    @Test
    void pyarrowReadsEveryTypeAsItWasInserted() throws IOException {
        Path python = Tool.READERS.require();
        database.psql("""
                ALTER DATABASE %s SET TimeZone = 'Asia/Kolkata';
                CREATE TYPE mood AS ENUM ('calm'); CREATE DOMAIN price AS numeric(38,10); CREATE DOMAIN fee AS price;
                CREATE TABLE t (a bool, b int2, c int4, d int8, e real, f float8, g fee, "H h" text, i char(4), j bytea,
                                k date, l time, m timestamp, n timestamptz, o uuid, p mood, q json);
                INSERT INTO t VALUES (true, -32768, 2147483647, 9223372036854775807, '-0', 0.1::float8 + 0.2::float8,
                    1234567890123456789012345678.0123456789, E'\\\\N\\t"ö😀\\r\\n\\\\.', 'ab', '\\x005cff', '2027-01-04', '23:59:59.999999',
                    '1582-10-05 01:02:03.000004', '2027-01-04 00:30+01', 'f0000000-0000-0000-0000-000000000001', 'calm', '{"a": 1.10}');
                INSERT INTO t ("H h", j, f) VALUES ('', '', 'NaN');""".formatted(database.name()));

        extract(Map.of(), UNSEEN, "t");

        Process reader = new ProcessBuilder(
                        python.toString(),
                        "-c",
                        """
                import sys, pyarrow.parquet as pq
                t = pq.ParquetFile(sys.argv[1]).read()
                for name in t.column_names: print(ascii(f"{name}|{t[name].type}|{t[name][0].as_py()}|{t[name][1].as_py()}")[1:-1])
                """,
                        folder.resolve("out/t/part-00000.parquet").toString())
                .redirectErrorStream(true)
                .start();
        assertThat(reader.inputReader(StandardCharsets.UTF_8).readAllLines())
                .containsExactly(
                        "a|bool|True|None",
                        "b|int16|-32768|None",
                        "c|int32|2147483647|None",
                        "d|int64|9223372036854775807|None",
                        "e|float|-0.0|None",
                        "f|double|0.30000000000000004|nan",
                        "g|decimal128(38, 10)|1234567890123456789012345678.0123456789|None",
                        "H h|string|\\\\N\\t\"\\xf6\\U0001f600\\r\\n\\\\.|",
                        "i|string|ab|None",
                        "j|binary|b'\\\\x00\\\\\\\\\\\\xff'|b''",
                        "k|date32[day]|2027-01-04|None",
                        "l|time64[us]|23:59:59.999999|None",
                        "m|timestamp[us]|1582-10-05 01:02:03.000004|None",
                        "n|timestamp[us, tz=UTC]|2027-01-03 23:30:00+00:00|None",
                        "o|extension<arrow.uuid>|f0000000-0000-0000-0000-000000000001|None",
                        "p|string|calm|None",
                        "q|string|{\"a\": 1.10}|None");
    }

    @Test
    void numbersAndDeclaredTextsAreWhatPsqlShows() throws IOException {
        database.psql("""
                SELECT setseed(0.25); CREATE TYPE pair AS (a int, b text);
                CREATE TABLE t AS SELECT n, x::numeric(38,20) AS wide, (x % 1e9)::numeric(18,9) AS narrow, (x % 1)::numeric(5,4) AS part,
                    trunc(x, -3) AS round, nullif(n % 3, 0) > 1 AS flag, '10.0.0.1'::inet AS host, '{"a":  1}'::jsonb AS doc,
                    CASE WHEN n % 2 = 0 THEN (NULL, NULL)::pair END AS pair
                FROM (SELECT n, (random() - 0.5)::numeric * 10::numeric ^ (n % 36 - 18) * least(1, n % 101) AS x
                      FROM generate_series(1, 20000) n) drawn""");
        extract(Map.of("t.round", "DECIMAL(18,0)", "t.flag", "text", "t.host", "text", "t.pair", "text"), UNSEEN, "t");
        assertThat(read(
                        "concat_ws('|', n, wide, narrow, part, round, coalesce(flag, 'NULL'), host, doc, coalesce(pair, 'NULL'))",
                        "t",
                        "ORDER BY n"))
                .isEqualTo(database.psql("TABLE t ORDER BY n"));
    }

    @Test
    void farTimesKeepTheirDistanceFromTheEpoch() throws IOException {
        database.psql("""
                CREATE TABLE t AS SELECT x::date AS d, x::timestamp AS s, x::timestamptz AS z
                FROM unnest(ARRAY['0044-03-15 12:00 BC', '12345-01-01 00:00', 'infinity', '-infinity']) x""");

        extract(Map.of(), UNSEEN, "t");

        assertThat(read(
                        "d - DATE '1970-01-01' || '|' || epoch(s)::BIGINT || '|' || epoch(z)::BIGINT",
                        "t",
                        "WHERE isfinite(d)"))
                .isEqualTo(
                        database.psql(
                                "SELECT d - '1970-01-01', extract(epoch FROM s)::int8, extract(epoch FROM z)::int8 FROM t WHERE isfinite(d)"));
        assertThat(read("concat_ws(' ', d, s, z)", "t", "WHERE isinf(d)"))
                .containsExactly("infinity infinity infinity", "-infinity -infinity -infinity");
    }

    @Test
    void aColumnWithoutAnExactTypeNeedsOneThatHoldsItsValues() throws IOException {
        database.psql(
                "CREATE VIEW v AS SELECT 1.23450::numeric AS total, interval '1 day' AS term, 'NaN'::numeric(5,2) AS odd");

        assertThatThrownBy(() -> extract(Map.of(), UNSEEN, "v"))
                .hasMessageContainingAll("--type 'v.total=DECIMAL(18,4)'", "v.term is interval: --type 'v.term=text'");
        assertThatThrownBy(() ->
                        extract(Map.of("v.total", "DECIMAL(18,3)", "v.term", "text", "v.odd", "text"), UNSEEN, "v"))
                .hasMessageStartingWith("v.total has the value '1.23450', which DECIMAL(18,3) cannot hold");
        assertThatThrownBy(() -> extract(Map.of("v.total", "text", "v.term", "text"), UNSEEN, "v"))
                .hasMessageStartingWith("v.odd has the value 'NaN'");
        database.psql("CREATE VIEW late AS SELECT timestamp '294276-12-31' AS seen, gen_random_uuid() AS id");
        assertThatThrownBy(() -> extract(Map.of(), UNSEEN, "late"))
                .hasMessageStartingWith("late.seen has the value '+294276-12-31");
        assertThatThrownBy(() -> extract(Map.of("v.totl", "text"), UNSEEN, "v")).hasMessageContaining("v.totl");
        assertThatThrownBy(() -> extract(Map.of(), UNSEEN, "w")).hasMessageContaining("has no table or view w");
        assertThat(folder).isEmptyDirectory();

        extract(Map.of("v.total", "DECIMAL(18,4)", "v.term", "text", "v.odd", "text"), UNSEEN, "v");

        assertThat(read("concat_ws('|', total, term, odd)", "v", "")).containsExactly("1.2345|1 day|NaN");
    }

    @Test
    void allTablesAreOfOneSnapshotWhichARepeatKeeps() throws IOException {
        database.psql("""
                CREATE TABLE a AS SELECT generate_series(1, 5000) AS n; CREATE SCHEMA s; CREATE TABLE s."B" AS TABLE a;
                CREATE MATERIALIZED VIEW t AS TABLE a LIMIT 0""");
        AtomicBoolean changed = new AtomicBoolean();

        Place.Filled first = extract(
                Map.of(),
                (_, _) -> {
                    if (!changed.getAndSet(true)) {
                        database.psql("DELETE FROM a; DELETE FROM s.\"B\"");
                    }
                },
                "a",
                "s.\"B\"",
                "t");
        Place.Filled repeat = extract(Map.of(), UNSEEN, "t", "a", "s.\"B\"");

        assertThat(database.psql("SELECT count(*) FROM s.\"B\"")).containsExactly("0");
        assertThat(read("sum(n)", "s.B", "")).containsExactly("12502500");
        assertThat(read("count(n)", "t", "")).containsExactly("0");
        assertThat(repeat).isEqualTo(new Place.Filled(first.contents(), true));
    }

    @Test
    void rowsThatEndEarlyAreNoTable() throws IOException {
        database.psql("""
                CREATE VIEW failing AS SELECT 1 / (9000 - n) AS n FROM generate_series(1, 10000) n;
                CREATE TABLE t AS SELECT 'row ' || generate_series(1, 50000) AS n""");

        assertThatThrownBy(() -> extract(Map.of(), UNSEEN, "failing")).hasMessageContaining("division by zero");
        try (CuttingProxy proxy = new CuttingProxy(database.port(), (_, text) -> text.contains("row 4000"))) {
            assertThatThrownBy(
                            () -> new Extract(CuttingProxy.urlOf(proxy.before(database)), List.of("t"), Map.of(), false)
                                    .into(place(), UNSEEN))
                    .isInstanceOfSatisfying(
                            ReckonException.class,
                            e -> assertThat(e.kind()).isEqualTo(ReckonException.Kind.UNREACHABLE));
        }

        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void rowsThatAPolicyHidesRefuseItAlsoBehindAViewOrAFunction() throws IOException {
        String role = "billing_of_" + database.name();
        database.psql("""
                CREATE ROLE %1$s LOGIN PASSWORD 'word'; CREATE TABLE t AS SELECT generate_series(1, 3) AS n; GRANT SELECT ON t TO %1$s;
                ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON t USING (n = 1);
                CREATE VIEW viewed AS TABLE t; ALTER VIEW viewed OWNER TO %1$s;
                CREATE FUNCTION f() RETURNS SETOF t LANGUAGE plpgsql AS 'BEGIN RETURN QUERY TABLE t; END';
                CREATE VIEW called AS SELECT * FROM f(); GRANT SELECT ON called TO %1$s""".formatted(role));
        PostgresUrl url =
                new PostgresUrl(database.url().replace(LocalPostgres.USER, role), Map.of("PGPASSWORD", "word"));

        for (String table : List.of("t", "viewed", "called")) {
            assertThatThrownBy(() -> new Extract(url, List.of(table), Map.of(), false).into(place(), UNSEEN))
                    .hasMessageContaining("--enable-row-security");
        }
        assertThatThrownBy(() -> extract(Map.of(), UNSEEN, "viewed")).hasMessageContaining("a view's owner");
        new Extract(url, List.of("t"), Map.of(), true).into(place(), UNSEEN);

        assertThat(read("n", "t", "")).containsExactly("1");
    }

    /** Each change keeps the sum of the parts equal to the total, and commits while the total is being copied. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE parts ATTACH PARTITION loaded FOR VALUES IN (20); UPDATE a_total SET n = 37",
                "ALTER TABLE heir INHERIT plain; UPDATE a_total SET n = 22",
                "ALTER TABLE rates_1 NO INHERIT rates; UPDATE a_total SET n = 15",
                "TRUNCATE rates; INSERT INTO rates VALUES (3); UPDATE a_total SET n = 14",
                "ALTER TABLE rates RENAME TO former; ALTER TABLE heir RENAME TO rates; UPDATE a_total SET n = 16",
                "DROP TABLE rates CASCADE; CREATE TABLE rates AS SELECT 9 AS n; UPDATE a_total SET n = 20"
            })
    void aChangeThatNoSnapshotHidesMakesItStartAgain(String change) throws IOException {
        createParts();
        AtomicBoolean changed = new AtomicBoolean();

        extract(
                Map.of(),
                (_, _) -> {
                    if (!changed.getAndSet(true)) {
                        database.psql("BEGIN; " + change + "; COMMIT");
                    }
                },
                "a_total",
                "all_parts");

        assertThat(read("sum(n)", "all_parts", ""))
                .isEqualTo(read("n", "a_total", ""))
                .isEqualTo(database.psql("TABLE a_total"));
    }

    @Test
    void itGivesUpOnATableThatIsAlwaysReloadedButNotForAnIndexOrALatePartition() throws IOException {
        createParts();
        Progress reloading = (_, step) -> {
            if (step.startsWith("a_total")) {
                database.psql("TRUNCATE rates");
            }
        };
        assertThatThrownBy(() -> extract(Map.of(), reloading, "a_total", "all_parts"))
                .hasMessageContaining("public.rates was reloaded");
        assertThat(folder).isEmptyDirectory();

        extract(
                Map.of(),
                (_, step) -> {
                    assertThat(step).doesNotContain("again");
                    database.psql(
                            step.startsWith("a_total")
                                    ? "CREATE INDEX ON rates (n)"
                                    : "SELECT 'ALTER TABLE parts ATTACH PARTITION loaded DEFAULT' FROM pg_class WHERE relname = 'loaded' AND NOT relispartition \\gexec");
                },
                "a_total",
                "all_parts");
        assertThat(read("sum(n)", "all_parts", "")).containsExactly("11");
    }

    @Test
    void aDeclaredTextCanBeCastBackAndOtherViewsKeepTheDatabasesStyle() throws IOException {
        database.psql("""
                ALTER DATABASE %1$s SET IntervalStyle = iso_8601; ALTER DATABASE %1$s SET extra_float_digits = 0;
                CREATE TABLE t AS SELECT interval '1 day' AS term, ARRAY[0.1::float8 + 0.2::float8] AS shares;
                CREATE VIEW v AS SELECT term::text FROM t""".formatted(database.name()));

        extract(Map.of("t.term", "text", "t.shares", "text"), UNSEEN, "t", "v");

        assertThat(read("term || shares", "t", "")).containsExactly("1 day{0.30000000000000004}");
        assertThat(read("term", "v", "")).containsExactly("P1D");
    }

    private void createParts() {
        database.psql("""
                CREATE TABLE a_total AS SELECT 17 AS n; CREATE TABLE plain AS SELECT 1 AS n; CREATE TABLE heir AS SELECT 5 AS n;
                CREATE TABLE parts (n int) PARTITION BY LIST (n); CREATE TABLE parts_1 PARTITION OF parts FOR VALUES IN (10);
                INSERT INTO parts VALUES (10); CREATE TABLE loaded AS SELECT 20 AS n;
                CREATE TABLE rates AS SELECT 4 AS n; CREATE TABLE rates_1 () INHERITS (rates); INSERT INTO rates_1 VALUES (2);
                CREATE FUNCTION f() RETURNS SETOF int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT n FROM rates; END';
                CREATE VIEW all_parts AS TABLE plain UNION ALL TABLE parts UNION ALL SELECT f()""");
    }

    @Test
    void aViewThatIsBeingRefreshedComesWithTheTablesOfItsTime() throws IOException {
        database.psql("CREATE TABLE t AS SELECT 1 AS n; CREATE MATERIALIZED VIEW v AS TABLE t");
        CompletableFuture<?> copy;
        try (Postgres job = new Postgres(CuttingProxy.urlOf(database))) {
            job.execute("BEGIN; UPDATE t SET n = 2; REFRESH MATERIALIZED VIEW v");
            copy = CompletableFuture.supplyAsync(
                    () -> Uncheck.get(() -> extract(Map.of(), UNSEEN, "t", "v")), Thread.ofPlatform()::start);
            database.await(
                    "SELECT count(*) = 1 FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'");
            job.execute("COMMIT");
        }
        copy.join();

        assertThat(read("n", "t", "")).isEqualTo(read("n", "v", "")).containsExactly("2");
    }

    @Test
    void twoNamesForOneFolderAreRefused() throws IOException {
        database.psql("CREATE TABLE \"Rates\" AS SELECT 1 AS n; CREATE TABLE rates AS SELECT 2 AS n");

        assertThatThrownBy(() -> extract(Map.of(), UNSEEN, "\"Rates\"", "Rates"))
                .hasMessageContaining("Name one with its schema");
        extract(Map.of(), UNSEEN, "\"Rates\"", "public.Rates");

        assertThat(read("n", "public.Rates", "")).containsExactly("2");
    }

    private Place place() throws IOException {
        return Place.at(folder.resolve("out").toString(), S3Store::shared);
    }

    private Place.Filled extract(Map<String, String> types, Progress progress, String... tables) throws IOException {
        return new Extract(CuttingProxy.urlOf(database), List.of(tables), types, false).into(place(), progress);
    }

    private List<String> read(String expression, String table, String rest) throws IOException {
        try (Workbench bench = new Workbench(List.of(folder))) {
            String files = Sql.literal(folder + "/out/" + table + "/*.parquet");
            return bench.rows("SELECT " + expression + " FROM " + files + " " + rest).stream()
                    .map(List::getFirst)
                    .toList();
        }
    }
}
