package reckon.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.KeyColumn;
import reckon.plan.Pinning;
import reckon.plan.Pipeline;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Type;
import reckon.plan.UniqueIndex;
import reckon.plan.index.Claims;
import reckon.plan.index.Histories;
import reckon.plan.index.IndexHistory;
import reckon.plan.index.IndexHistory.Held;
import reckon.plan.index.IndexHistory.Waivers;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;
import reckon.sql.bind.BinderTest;
import reckon.sql.database.Session;
import reckon.sql.index.AdoptionSql;

class IndexTest {
    private static final String OUTPUT = "CREATE TABLE Billed AS FROM 'x.csv';\n";

    @Test
    void anIndexOnVariablesIsComputedAtOnceAndAddsNoWork() {
        Pipeline pipeline = bind(onQuery("SELECT CAST(getvariable('day') AS DATE) AS k"), "UTC");

        assertThat(pipeline.indexes())
                .containsExactly(new UniqueIndex(
                        "i",
                        List.of(new KeyColumn("k", Type.of(Type.Kind.DATE))),
                        "t",
                        null,
                        List.of(List.of("2027-01-04"))));
        assertThat(pipeline.steps())
                .filteredOn(step -> step.role() != Pipeline.Role.VIEW)
                .extracting(Pipeline.Step::name)
                .containsExactly("Billed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTC", "Asia/Tokyo"})
    void oneInstantIsOneKeyInEveryZone(String zone) {
        assertThat(bind(onQuery("SELECT TIMESTAMPTZ '2027-01-04 10:00:00+01' AS k"), zone)
                        .indexes()
                        .getFirst()
                        .constantKeys())
                .containsExactly(List.of("2027-01-04 09:00:00+00"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a AS k FROM billed",
                "SELECT DISTINCT getvariable('day') AS k FROM billed",
                "FROM range(1000) r(k)",
                "SELECT CAST(NULL AS DATE) AS k",
                "SELECT CAST(getvariable('day') AS INTEGER) AS k",
                "FROM (VALUES (1), (2)) v(k) LIMIT 1",
                "FROM (VALUES (1), (2)) v(k) WHERE random() < 0.5"
            })
    void otherKeysAreLeftToTheWorkers(String query) {
        Pipeline pipeline = bind(onQuery(query), "UTC");

        assertThat(pipeline.indexes().getFirst().constantKeys()).isNull();
        assertThat(pipeline.steps()).extracting(Pipeline.Step::name).contains(".claims-i", "check of index i");
    }

    @Test
    void aChainThatDoublesAtEachStepIsLeftToTheWorkers() {
        String views = IntStream.range(0, 40)
                .mapToObj(i -> "CREATE VIEW v%d AS FROM v%d UNION FROM v%2$d;".formatted(i + 1, i))
                .collect(Collectors.joining());

        assertThat(bind("CREATE VIEW v0 AS SELECT 1 AS k;" + views + onQuery("FROM v40"), "UTC")
                        .indexes()
                        .getFirst()
                        .constantKeys())
                .isNull();
    }

    @Test
    void yearsOfNightsAreOneSource() {
        List<KeyColumn> columns = List.of(new KeyColumn("k", Type.BIGINT));
        List<Held> nights = IntStream.range(0, 5000)
                .mapToObj(i -> new Held(
                        "night-" + i,
                        i % 2 == 0
                                ? new Claims("i", columns, null, "i/id=" + i, 1)
                                : new Claims("i", columns, List.of(List.of("" + i)), null, 1)))
                .toList();
        Histories histories =
                new Histories(name -> new IndexHistory(name, columns, nights, null, List.of()), Waivers.NONE);
        List<Source.Field> fields =
                List.of(new Source.Field("key_1", Type.BIGINT, 0), new Source.Field(Claims.HOLDER, Type.VARCHAR, 0));

        Pipeline pipeline = Binder.bind(
                "night.sql",
                "CREATE TABLE t AS FROM range(9) r(k) ANTI JOIN claimed('i') USING (k); CREATE UNIQUE INDEX i ON t (k)",
                new BindSettings(Map.of(), Instant.EPOCH, "UTC", histories),
                spec -> new Source(
                        spec, fields, List.of(new Source.PinnedFile("keys", 1, "", 1, 1, List.of())), Pinning.NONE));

        assertThat(pipeline.sources())
                .singleElement()
                .satisfies(source ->
                        assertThat(source.spec() instanceof SourceSpec.Claimed).isTrue());
    }

    @Test
    void aColumnThatOnlyLooksLikeTheKeyIsNotTakenForIt() {
        Pipeline pipeline =
                bind("CREATE TABLE t AS SELECT 1 AS sıra, 'a' AS sira; CREATE UNIQUE INDEX i ON t (sira)", "UTC");
        assertThat(pipeline.indexes().getFirst().columns())
                .extracting(KeyColumn::name)
                .containsExactly("sira");
    }

    @Test
    void namesIgnoreCase() {
        Pipeline pipeline = bind(
                OUTPUT
                        + "CREATE UNIQUE INDEX IF NOT EXISTS Ids ON main.BILLED (\"A\"); CREATE VIEW v AS FROM claimed('IDS')",
                "UTC");

        assertThat(pipeline.claimed()).containsExactly("ids");
        assertThat(pipeline.indexes().getFirst().output()).isEqualTo("Billed");
        assertThat(pipeline.indexes().getFirst().columns())
                .extracting(KeyColumn::name)
                .containsExactly("a");
    }

    @Test
    void aPipelineKeepsItsOwnMacroNamedClaimed() {
        assertThat(bind("CREATE MACRO claimed(x) AS upper(x); CREATE TABLE t AS SELECT claimed('a')", "UTC")
                        .claimed())
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            CREATE INDEX i ON billed (a)                                        | has the form CREATE UNIQUE INDEX
            CREATE UNIQUE INDEX i ON billed (a + 1)                             | compute any formula in the table
            CREATE UNIQUE INDEX i ON billed (a) WHERE a > 0                     | has the form
            CREATE UNIQUE INDEX i ON billed USING art (a)                       | has the form
            CREATE UNIQUE INDEX i ON billed ()                                  | has the form
            CREATE UNIQUE INDEX ON billed (a)                                   | has the form
            CREATE UNIQUE INDEX "../i" ON billed (a)                            | the name of an index
            CREATE UNIQUE INDEX i ON billed (a, A)                              | has a column twice
            CREATE UNIQUE INDEX i ON billed (b)                                 | has no column b; it has a
            CREATE UNIQUE INDEX i ON other (a)                                  | must follow the last statement
            CREATE UNIQUE INDEX i ON billed (a); CREATE OR REPLACE TABLE billed AS SELECT 1 AS a | must follow the last
            CREATE VIEW v AS FROM billed; CREATE UNIQUE INDEX i ON v (a)        | write CREATE TEMP TABLE v
            CREATE UNIQUE INDEX i ON billed (a); CREATE UNIQUE INDEX I ON billed (a) | already defined at line 2
            CREATE UNIQUE INDEX i ON billed (a); CREATE TABLE t AS FROM claimed('j') | has declared the index j
            """)
    void otherFormsAreRefused(String statements, String cause) {
        assertThatThrownBy(() -> bind(OUTPUT + statements, "UTC"))
                .hasMessageStartingWith("night.sql:2: ")
                .hasMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT CAST(a AS DOUBLE) AS k FROM billed                           | is DOUBLE, which cannot be a key
            SELECT [a] AS k FROM billed                                         | make a column of each part
            SELECT INTERVAL 1 DAY AS k                                          | epoch_us
            SELECT 'a' COLLATE nocase AS k                                      | a collation
            SELECT concat(a, now()) AS k FROM billed                             | the instant of the run
            SELECT a + epoch_us(t) AS k FROM (SELECT a, localtimestamp AS t FROM billed) | the instant of the run
            SELECT a + row_number() OVER (ORDER BY random()) AS k FROM billed   | a random order
            SELECT sum(a) AS k FROM billed WHERE random() < 0.5                 | a random choice of rows
            SELECT row_number() OVER (ORDER BY a) AS k FROM (FROM billed ORDER BY random() LIMIT 2) | a random choice of rows
            WITH s AS (FROM billed WHERE random() < 0.5) SELECT (SELECT count(*) FROM s) + a AS k FROM s | a random choice of rows
            SELECT first(a ORDER BY random()) AS k FROM billed                  | a random order
            `SELECT a || now() AS k FROM billed`                                | the instant of the run
            SELECT coalesce(to_timestamp(a), now()) AS k FROM billed            | the instant of the run
            SELECT format('{}-{}', a, now()) AS k FROM billed                   | the instant of the run
            `SELECT strftime(now(), '%Y%m%d%H%M%S') AS k` | the instant of the run
            `SELECT a || strftime(now(), '%Y%m%d%H%M') AS k FROM billed` | the instant of the run
            `SELECT a * 100 + second(now()) AS k FROM billed` | the instant of the run
            `SELECT date_trunc('second', now()) AS k` | the instant of the run
            `SELECT substr(md5(a || now()), 1, 8) AS k FROM billed` | the instant of the run
            `SELECT (a || now())[1:30] AS k FROM billed` | the instant of the run
            `SELECT strftime(coalesce(to_timestamp(a), now()), '%c') AS k FROM billed` | the instant of the run
            `SELECT strftime(max(t), f) AS k FROM (SELECT now() AS t, '%c' AS f FROM billed) GROUP BY f` | the instant of the run
            `SELECT CASE WHEN a = 1 THEN 'x' WHEN a = 2 THEN localtime::VARCHAR END AS k FROM billed` | the instant of the run
            `SELECT timezone(a::VARCHAR, now()) AS k FROM billed` | the instant of the run
            `SELECT unnest([ago(INTERVAL 1 DAY), now()]) AS k` | the instant of the run
            `SELECT {'id': a, 'at': now()}::VARCHAR AS k FROM billed` | the instant of the run
            `SELECT 'x' AS k UNION ALL FROM (VALUES ('y'), (strftime(now(), '%c')))` | the instant of the run
            SELECT lead(to_timestamp(a), 1, now()) OVER (ORDER BY a) AS k FROM billed | the instant of the run
            SELECT replace(a::VARCHAR, '{at}', now()::VARCHAR) AS k FROM billed | the instant of the run
            SELECT uuid() AS k                                                  | next_number, random or uuid
            SELECT max(CAST(random() * 9 AS INTEGER)) AS k FROM billed          | next_number, random or uuid
            SELECT concat('N', next_number('S', row_number() OVER (ORDER BY a))) AS k FROM billed UNION SELECT 'x' | next_number, random
            """)
    void keysThatCannotBeComparedAcrossRunsAreRefused(String query, String cause) {
        assertThatThrownBy(() -> bind(onQuery(query), "UTC")).hasMessageContaining(cause);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "current_date",
                "strftime(current_date::TIMESTAMPTZ, '%Y-%m')",
                "date_trunc('month', today()::TIMESTAMPTZ)",
                "(current_date - to_timestamp(a)::DATE) // 30",
                "year(age(to_timestamp(a)))"
            })
    void theRunsPeriodMayBeAKey(String period) {
        assertThat(bind(onQuery("SELECT a || " + period + " AS k FROM billed"), "UTC")
                        .indexes())
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT list_transform([a], x -> x || now())[1] AS k FROM billed",
                "SELECT unnest([concat(x, now()) FOR x IN string_split(a::VARCHAR, ',') IF x <> '1']) AS k FROM billed",
                "SELECT list_transform([a], x -> CASE WHEN x = 7 THEN x || t END)[1] AS k FROM (SELECT a, now() AS t FROM billed)",
                "SELECT list_transform([[a]], l -> list_transform(l, x -> x || now()))[1][1] AS k FROM billed",
                "SELECT list_transform([a, 2], (x, i) -> x + i + epoch_ms(now()))[2] AS k FROM billed",
                "SELECT list_reduce([a::VARCHAR, 'b'], (x, y) -> x || y || now()) AS k FROM billed",
                "SELECT list_filter(range(60), x -> x = second(now()))[1] + a AS k FROM billed",
                "SELECT list(a || now())[1] AS k FROM billed",
                "SELECT CASE WHEN second(now()) > 30 THEN a ELSE -a END AS k FROM billed",
                "SELECT CASE WHEN second(now()) > 55 THEN a ELSE b END AS k FROM billed, range(3) r(b)",
                "SELECT a || CASE WHEN second(t) < 5 THEN 'x' ELSE 'y' END AS k FROM (SELECT a, now() AS t FROM billed)",
                "SELECT CASE WHEN second(now()) > a THEN a ELSE -a END AS k FROM billed",
                "SELECT a || now() AS k FROM billed LIMIT 100%",
                "SELECT #4 AS k FROM (PIVOT billed ON a IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20) USING max(a) AS a, max(now()) AS t)",
                "SELECT a || now() AS k FROM billed ORDER BY a LIMIT (SELECT count(*) FROM billed)",
                "SELECT hash(concat(a::VARCHAR COLLATE nocase, now())) AS k FROM billed",
                "SELECT concat(a::VARCHAR::ENUM('7', '8'), now()) AS k FROM billed",
                "SELECT e.key || now() AS k FROM billed, json_each(to_json(a)) e",
                "SELECT e.value::VARCHAR AS k FROM billed, json_each(to_json([a || now()])) e",
                "SELECT k FROM billed, (VALUES (a || now())) v(k)",
                "SELECT r.k FROM billed l ASOF JOIN (SELECT a, a || now() AS k FROM billed) r ON l.a >= r.a AND l.a + r.a > 1",
                "WITH RECURSIVE r(n, k) AS (SELECT a, concat(a, now()) FROM billed UNION SELECT n + 1, k FROM r WHERE n < 3) FROM r",
                "WITH RECURSIVE r(k, t) AS (SELECT a::VARCHAR, now() FROM billed UNION SELECT k || t, t FROM r WHERE len(k) < 9) FROM r",
                "FROM generate_series(now() - INTERVAL 3 DAY, now(), INTERVAL 1 DAY) g(k)"
            })
    void theInstantIsFollowedThroughLambdasChoicesAndStatementsThatRunWhole(String query) {
        assertThatThrownBy(() -> bind(onQuery(query), "UTC")).hasMessageContaining("the instant of the run");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a AS k, now() AS billed_at, uuid() AS line FROM billed WHERE to_timestamp(a) < now()",
                "SELECT b.a AS k FROM billed b LEFT JOIN billed r ON b.a = r.a AND now() BETWEEN to_timestamp(r.a) AND to_timestamp(r.a + b.a)",
                "SELECT a AS k, count(*) FILTER (to_timestamp(a) < now()) AS late, row_number() OVER (ORDER BY hash(a, now())) FROM billed GROUP BY a",
                "SELECT a AS k, try(localtimestamp - to_days(a)), strftime(now(), '%Y') || a, ago(INTERVAL 1 DAY), current_time FROM billed",
                "SELECT a AS k, row_number() OVER (ORDER BY random()), uuid()::VARCHAR FROM billed WHERE random() < 0.5",
                "SELECT a AS k, count(*) FROM billed WHERE random() < 0.5 GROUP BY a",
                "SELECT k FROM (SELECT sum(a) AS k FROM billed GROUP BY a) WHERE random() < 0.5",
                "SELECT a AS k FROM billed QUALIFY row_number() OVER (ORDER BY hash(a, now())) <= 5",
                "SELECT a || r AS k, now() FROM billed, range(day(current_date)) t(r)",
                "SELECT CASE WHEN getvariable('day') = '' THEN now() ELSE to_timestamp(a) END AS t, a AS k FROM billed",
                "SELECT (SELECT max(now()) FROM billed i WHERE i.a = o.a) AS t, (SELECT min(a) FROM billed i WHERE i.a > o.a) AS k FROM billed o",
                "SELECT a AS k, max(now()) AS t FROM billed GROUP BY ROLLUP (a)",
                "SELECT to_timestamp(a) AS k FROM billed EXCEPT SELECT now()",
                "WITH RECURSIVE r(k) AS (SELECT to_timestamp(a) FROM billed UNION SELECT k + INTERVAL 1 MONTH FROM r WHERE k < current_date) FROM r"
            })
    void aSteadyKeyMayStandBesideTheInstant(String query) {
        assertThat(bind(onQuery(query), "UTC").indexes()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a || current_time AS k FROM billed",
                "SELECT round(a * epoch(now() - to_timestamp(a)) / 86400, 2)::DECIMAL(12, 2) AS k FROM billed",
                "SELECT round(a / epoch(now() - to_timestamp(a)), 6)::VARCHAR AS k FROM billed",
                "SELECT list_last(generate_series(to_timestamp(a), now(), INTERVAL 1 SECOND)) AS k FROM billed",
                "SELECT x.t AS k FROM (SELECT struct_insert({'id': a}, t := now()) AS x FROM billed)",
                "SELECT greatest(now() - to_timestamp(a) - INTERVAL 30 DAY, INTERVAL 0 DAY)::VARCHAR AS k FROM billed",
                "SELECT date_diff('second', to_timestamp(a), now()) // 2592000 * epoch_ms(now()) AS k FROM billed",
                "SELECT generate_series(to_timestamp(a), now(), INTERVAL 1 SECOND)[-1] AS k FROM billed",
                "SELECT (epoch_ms(now()) * a) % 2 = 0 AS k FROM billed",
                "SELECT a || try(second(now()) = 17) AS k FROM billed",
                "SELECT row_number() OVER (ORDER BY hash(a || (second(now()) = 17))) AS k FROM billed",
                "SELECT row_number() OVER (ORDER BY hash(a, now())) AS k FROM billed, range(day(now()))",
                "SELECT a || (second(now()) = 17) AS k FROM billed",
                "SELECT a || (second(now()) BETWEEN 10 AND 20) AS k FROM billed",
                "SELECT a || (minute(now()) = 47) AS k FROM billed",
                "SELECT a || (millisecond(now()) % 1000 = 500) AS k FROM billed",
                "SELECT a || (second(now()) IN (SELECT a FROM billed)) AS k FROM billed",
                "SELECT a || histogram(now())::VARCHAR AS k FROM billed GROUP BY a",
                "SELECT a || max(now(), 1)[1] AS k FROM billed GROUP BY a",
                "SELECT a || count(*) FILTER (second(now()) = 17) AS k FROM billed GROUP BY a",
                "SELECT string_agg(a, ',' ORDER BY hash(a, now())) AS k FROM billed",
                "SELECT string_agg(a, now()::VARCHAR) AS k FROM billed",
                "SELECT arg_max(a, hash(a, now())) AS k FROM billed",
                "SELECT row_number() OVER (ORDER BY hash(a, now())) AS k FROM billed",
                "SELECT row_number() OVER (PARTITION BY (a + epoch_ms(now())) % 7 ORDER BY a) AS k FROM billed",
                "SELECT row_number() OVER () AS k FROM (FROM billed ORDER BY hash(a, now()))",
                "SELECT lag(a, second(now())) OVER (ORDER BY a) AS k FROM billed",
                "SELECT sum(a) OVER (ORDER BY a ROWS second(now()) PRECEDING) AS k FROM billed",
                "SELECT unnest([a::VARCHAR, a || now()]) AS k FROM billed",
                "SELECT left(now()::VARCHAR, a) AS k FROM billed",
                "SELECT (a + second(now())) // 100 AS k FROM billed",
                "SELECT least(to_timestamp(a), now()) AS k FROM billed",
                "SELECT least(date_diff('second', to_timestamp(a), now()), 3600) AS k FROM billed",
                "SELECT coalesce(t, now()) AS k FROM billed LEFT JOIN (SELECT 1 AS a, to_timestamp(0) AS t) USING (a)",
                "SELECT coalesce(([to_timestamp(0)])[a], now()) AS k FROM billed",
                "SELECT strptime(a::VARCHAR, '%Y' || year(now())) || now()::VARCHAR AS k FROM billed",
                "SELECT k FROM (SELECT least(to_timestamp(a), now()) AS k FROM billed) WHERE k <= now()",
                "SELECT k FROM (SELECT now() - to_days(a) AS k FROM billed) WHERE k < now()",
                "SELECT k FROM (SELECT coalesce(to_timestamp(a), now()) AS k, a FROM billed) WHERE k < greatest(to_timestamp(a), now())",
                "FROM range(second(now()), 100) r(k)",
                "FROM unnest([now()]) r(k)",
                "WITH RECURSIVE r(k, x, y, t) AS (SELECT a::VARCHAR, '', '', now()::VARCHAR FROM billed UNION SELECT x, y, t, t FROM r) FROM r",
                "WITH RECURSIVE r(n, k) AS (SELECT 1, to_timestamp(a) FROM billed UNION SELECT n + 1, CASE WHEN n = 50 THEN now() ELSE k END FROM r WHERE n < 60) FROM r",
                "WITH RECURSIVE r(k) AS (SELECT to_timestamp(a) FROM billed UNION SELECT least(k + INTERVAL 1 MONTH, now()) FROM r WHERE k < now()) FROM r"
            })
    void aKeyIsRefusedThoughFewInstantsOrRowsWouldShowThatItChanges(String query) {
        assertThatThrownBy(() -> bind(onQuery(query), "UTC")).hasMessageContaining("the instant of the run");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "strftime(now(), '%Y-%m')",
                "now()::DATE",
                "system.main.now()",
                "system.now()",
                "system.main.ago(INTERVAL 1 DAY)",
                "(FROM unnest([system.main.now()]))",
                "(to_timestamp(a) < now())",
                "date_trunc(a::VARCHAR, now())",
                "least(greatest(now() - to_timestamp(a) - INTERVAL 30 DAY, INTERVAL 0 DAY), INTERVAL 60 DAY)"
            })
    void aPeriodOfTheInstantIsRefusedWithTheWayOn(String period) {
        assertThatThrownBy(() -> bind(onQuery("SELECT a || " + period + " AS k FROM billed"), "UTC"))
                .hasMessageContainingAll("the instant of the run", "current_date::TIMESTAMPTZ", "--set");
    }

    @ParameterizedTest
    @CsvSource({"UTC, 1970-01 1970-01-01", "America/New_York, 1969-12 1969-12-31"})
    void theAdvisedPeriodIsThatOfTheRunsZone(String zone, String key) {
        assertThat(bind(onQuery("SELECT strftime(current_date::TIMESTAMPTZ, '%Y-%m %Y-%m-%d') AS k"), zone)
                        .indexes()
                        .getFirst()
                        .constantKeys())
                .containsExactly(List.of(key));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a || u AS k FROM billed, unnest([uuid()]) r(u)",
                "SELECT a || u AS k FROM billed, unnest([system.main.uuid()]) r(u)",
                "FROM range((random() * 9)::INTEGER, 10) r(k)",
                "SELECT sum(a) FILTER (random() < 0.5) AS k FROM billed",
                "SELECT sum(a) FILTER (random() < 0.5) OVER () AS k FROM billed",
                "SELECT sum(a) OVER (ORDER BY a ROWS r PRECEDING) AS k FROM (SELECT a, (random() * 9)::INTEGER AS r FROM billed)",
                "SELECT a || ((random() * 9)::INTEGER IN (SELECT a FROM billed)) AS k FROM billed"
            })
    void aRandomValueIsFollowedThroughEveryOperand(String query) {
        assertThatThrownBy(() -> bind(onQuery(query), "UTC")).hasMessageContaining("random or uuid");
    }

    @Test
    void aTransactionsNumberIsNoKey() {
        assertThatThrownBy(() -> bind(onQuery("SELECT a || txid_current() AS k FROM billed"), "UTC"))
                .hasMessageContaining("txid_current is not supported");
    }

    @Test
    void theClockIsFollowedThroughTheDefaultOfAMacro() {
        String macro = "CREATE MACRO line(id, as_of := %s) AS id || strftime(as_of, '%%Y%%m');";
        String night = onQuery("SELECT line(a) AS k FROM billed");
        assertThatThrownBy(() -> bind(macro.formatted("now()") + night, "UTC"))
                .hasMessageContaining("the instant of the run");
        assertThat(bind(macro.formatted("today()") + night, "UTC").indexes()).hasSize(1);
    }

    @Test
    void aVariableStaysAKeyBesideAFormulaOfTheClockWithItsValue() {
        String query = "SELECT getvariable('day')::TIMESTAMPTZ AS k, greatest(now(), k) AS until";
        assertThat(bind(onQuery(query), "UTC").indexes()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a || strftime(now(), '%Y-%m')", "sum(a) FILTER (random() < 0.5)"})
    void theRepeatOfACommittedRunIsNotRefusedForItsKey(String key) {
        var repeat = new Histories(IndexHistory::empty, Waivers.NONE, false, true);
        Pipeline pipeline = Binder.bind(
                "night.sql",
                onQuery("SELECT " + key + " AS k FROM billed"),
                new BindSettings(Map.of(), Instant.EPOCH, "UTC", repeat),
                BinderTest::oneColumn);
        assertThat(pipeline.indexes()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "age(%s)",
                "age(%s::TIMESTAMPTZ)",
                "main.age(%s::DATE)",
                "age(today(), %s)",
                "(WITH age(t) AS (SELECT %s) SELECT age(t) AS a FROM age AS age(t))"
            })
    void aRebuiltNightCountsAgesFromItsOwnDay(String call) {
        String night = "CREATE TEMP TABLE t AS SELECT " + call.formatted("TIMESTAMP '2020-03-01'");
        String rebuilt =
                AdoptionSql.asItRan("night.sql", night, Instant.parse("2020-03-04T22:00:00Z"), new TreeMap<>());
        String age = Session.withEmptyDatabase("Asia/Tokyo", session -> {
            session.execute(rebuilt.replace("CREATE MACRO", "CREATE TEMP MACRO"));
            return session.evaluate("FROM t");
        });
        assertThat(age).isEqualTo("4 days");
    }

    private static String onQuery(String query) {
        return OUTPUT + "CREATE VIEW v AS " + query + "; CREATE TEMP TABLE t AS FROM v; CREATE UNIQUE INDEX i ON t (k)";
    }

    private static Pipeline bind(String sql, String zone) {
        return Binder.bind(
                "night.sql",
                sql,
                new BindSettings(Map.of("day", "2027-1-4"), Instant.ofEpochMilli(1_234), zone),
                BinderTest::oneColumn);
    }
}
