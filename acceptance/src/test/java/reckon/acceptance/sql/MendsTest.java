package reckon.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.known.ExpectedToFail;
import reckon.acceptance.planner.InProcess;
import reckon.plan.Lists;
import reckon.plan.Rel;
import reckon.sql.reference.ReferenceRun;

/**
 * SQL that DuckDB gets wrong. The expected rows were worked out from the input, without DuckDB. Each query is planned, runs
 * whole, and is given to the reference run.
 */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("MendsTest")
class MendsTest {
    private static final String VIEWS = """
            CREATE VIEW stays AS SELECT id, left_at - TIMESTAMP '2027-03-01' AS stay, to_hours(cap) AS cap FROM 'stays/*.parquet';
            CREATE VIEW spans AS SELECT unnest([stay, cap]) AS span FROM stays;
            CREATE VIEW ends AS FROM 'ends/*.parquet';
            CREATE VIEW sales AS FROM 'sales/*.parquet';
            CREATE VIEW scans AS FROM 'scans/*.parquet';
            """;

    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder, "America/New_York");
        // Stays of 49, 1 and 960 hours.
        engine.write("stays", 2, """
                FROM (VALUES (1, TIMESTAMP '2027-03-03 01:00', 60), (2, '2027-03-01 01:00', NULL), (3, '2027-04-10', 800))
                v(id, left_at, cap)""");
        engine.write("ends", 4, """
                SELECT id, t::TIMESTAMP_NS AS t FROM (VALUES (1, '2028-02-29 23:59:59.999999999'),
                (2, '1965-12-31 23:59:59.9999995'), (3, NULL), (4, 'infinity')) v(id, t)""");
        engine.write("sales", 2, """
                SELECT *, {land: land, tier: 1, open: true} AS shop FROM (VALUES (1, 'dk', 'web', 5), (2, 'dk', 'till', NULL),
                (3, 'se', 'web', 7), (4, 'dk', 'web', 11)) v(id, land, way, amount)""");
        engine.write("scans", 1, """
                FROM (VALUES (1, '01.07.2027 12:00 +0530'), (2, '01.07.2027 22:00'), (3, '01.12.2027 12:00 -0100'),
                (4, '01.12.2027 22:00'), (5, 'never')) v(id, seen)""");
        engine.write("days", 1, "SELECT make_date(2027, 3, i) AS d FROM range(28, 31) r(i)");
        engine.write("trips", 2, "SELECT i AS id, i % 3 AS line, 10 * i AS km FROM range(6) r(i)");
        engine.write(
                "fares", 2, "SELECT i AS fare, 1 + i % 40 AS line, 25 * (i // 80) AS from_km FROM range(120) r(i)");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    /** With only the views that it names. */
    private static String pipeline(String macros, String query) {
        return VIEWS.lines()
                        .filter(view ->
                                (macros + query.replace("spans", "spans stays")).contains(view.split(" ", -1)[2]))
                        .collect(Collectors.joining("\n"))
                + macros + "\nCREATE TABLE result AS " + query;
    }

    private static String rows(InProcess.Run run) {
        String query = "SELECT COLUMNS(*)::VARCHAR FROM '" + run.output() + "/result/*.parquet'";
        return RunningCluster.rows(query).stream().sorted().collect(Collectors.joining("; "));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT id, least(stay, cap), greatest(cap, NULL, stay) FROM stays | 1,2 days 01:00:00,60:00:00; 2,01:00:00,01:00:00; 3,800:00:00,40 days
            SELECT greatest(least(stay, '55 hours'), INTERVAL 3000 MINUTE), least(id, 2.5) FROM stays | 50:00:00,1.0; 50:00:00,2.0; 55:00:00,2.5
            SELECT stay.least(INTERVAL 1 MONTH), least([stay], [cap])[1] FROM stays WHERE id <> 2 | 1 month,800:00:00; 2 days 01:00:00,2 days 01:00:00
            SELECT id * epoch(least(INTERVAL 1 DAY, INTERVAL 30 HOUR)) FROM stays WHERE id = 1 | 86400.0
            SELECT INTERVAL 30 HOUR AS most, id * epoch(greatest(INTERVAL 1 DAY, most)) FROM stays WHERE id = 1 | 30:00:00,108000.0
            SELECT least(stay, cap) = stay, count(*) FROM stays GROUP BY least(stay, cap) = stay | false,1; true,2
            SELECT greatest(*COLUMNS(['stay', 'cap'])), least(DATE '2027-05-01' + id, '2027-05-03'), least('b', id::VARCHAR), least(NULL, NULL) FROM stays WHERE id = 1 | 60:00:00,2027-05-02,1,null
            SELECT count(*) FROM range(TIMESTAMP '2027-01-01', TIMESTAMP '2027-01-07', least(INTERVAL 2 DAY, INTERVAL 72 HOUR)) | 3
            SELECT least(id, 2), (SELECT count(*) FROM range(greatest(1, 3))), count(*) FROM sales GROUP BY least(id, 2) LIMIT least(5, 9) | 1,3,1; 2,3,3
            SELECT DISTINCT ON (id) least(stay, cap) FROM stays WHERE id = 1 | 2 days 01:00:00
            SELECT day(t::TIMESTAMP_MS), day(t::TIMESTAMP_S), day(t::VARCHAR::TIMESTAMP_NS::TIMESTAMP_MS), day(t::TIMESTAMPTZ) FROM ends WHERE id = 1 | 29,29,29,29
            SELECT day(d), date_trunc('hour', d) > DATE '2027-03-29', date_trunc('hour', d) = DATE '2027-03-29' FROM 'days/*.parquet' WHERE date_trunc('minute', d) <= DATE '2027-03-29' | 28,false,false; 29,false,true
            SELECT id AS a, id AS b, count(*) FROM sales WHERE id = 1 GROUP BY ROLLUP (a, b) | 1,1,1; 1,null,1; null,null,1
            SELECT day(t + INTERVAL 1 DAY), t - INTERVAL 1 MONTH < DATE '9999-12-31', typeof(INTERVAL 1 HOUR + t) FROM ends WHERE id = 1 | 1,true,TIMESTAMP
            SELECT avg(d + 365 * 400 + 97), epoch_ms(min(d)::TIMESTAMP_MS), fmod(count(*), 0.001) FROM 'days/*.parquet' | 2427-03-29 00:00:00,1806192000000,0.0
            SELECT TRY_CAST(id::VARCHAR AS INTERVAL), TRY_CAST(concat(id, ' days') AS INTERVAL) FROM sales WHERE id = 1 | null,1 day
            SELECT min(span, 2)[2], max(span, 2)[2] FROM spans | 2 days 01:00:00,800:00:00
            SELECT DISTINCT (max(span, 3) OVER ())[3] FROM spans | 60:00:00
            SELECT list_sort(list(span))[2], median(span), max(span), arg_max(span, span, 2)[2] FROM spans | 2 days 01:00:00,60:00:00,40 days,800:00:00
            SELECT day(d + [INTERVAL 1 MONTH][id]), day(d + [INTERVAL 30 DAY][id]) FROM (SELECT id, DATE '2027-01-31' + id AS d FROM sales WHERE id = 1) | 1,3
            SELECT day(d + {p: INTERVAL 1 MONTH, id: id}.p), day(d + MAP {1: INTERVAL 1 MONTH}[id]), day(d + MAP {1: INTERVAL 30 DAY}[id]) FROM (SELECT id, DATE '2027-01-31' + id AS d FROM sales WHERE id = 1) | 1,1,3
            SELECT hour(date_trunc('hour', t) AT TIME ZONE 'UTC'), count(*) FROM (SELECT TIMESTAMPTZ '2027-11-07 05:00:00+00' + to_minutes(25 * id) AS t FROM sales) GROUP BY date_trunc('hour', t) | 5,2; 6,2
            SELECT day(d + INTERVAL 60 DAY), day(d + INTERVAL 2 MONTH) FROM (SELECT DATE '2027-06-30' + id AS d FROM sales WHERE id = 1) | 30,1

            SELECT t::DATE, t::TIMESTAMP FROM ends | 1965-12-31,1965-12-31 23:59:59.999999; 2028-02-29,2028-02-29 23:59:59.999999; infinity,infinity; null,null
            SELECT TRY_CAST(t AS TIME) FROM ends | 23:59:59.999999; 23:59:59.999999; null; null
            SELECT quarter(t), dayname(t), last_day(t), date_diff('day', DATE '1965-12-30', t) FROM ends WHERE id = 2 | 4,Friday,1965-12-31,1
            SELECT time_bucket(INTERVAL 1 HOUR, t), t::TIMESTAMP_MS, epoch_ms(t) % 1000 FROM ends WHERE id = 1 | 2028-02-29 23:00:00,2028-02-29 23:59:59.999,999
            SELECT ([t]::DATE[])[1], ({x: t}::STRUCT(x DATE)).x FROM ends WHERE id = 1 | 2028-02-29,2028-02-29
            SELECT strptime(concat('2027-08-3', id, ' 23:59:59.999999999-04'), '%Y-%m-%d %H:%M:%S.%n%z')::TIMESTAMP FROM ends WHERE id = 1 | 2027-08-31 23:59:59.999999
            SELECT t::TIMESTAMPTZ::DATE, TRY_CAST(concat('2027-01-04 03:15:0', id, ' PM') AS TIMESTAMP), count(*) FROM ends WHERE id = 1 GROUP BY t::TIMESTAMPTZ::DATE, id | 2028-02-29,null,1
            SELECT id FROM ends WHERE t::DATE = '2028-02-29' OR year(t) = 1965 | 1; 2
            SELECT id FROM ends WHERE t::DATE <= '2028-02-29' AND date_trunc('month', t) = '2028-02-01' | 1
            SELECT day(t::TIMESTAMPTZ), day(CAST([t] AS TIMESTAMP WITH TIME ZONE[])[1]), hour(t AT TIME ZONE 'UTC') FROM ends WHERE id = 1 | 29,29,18
            SELECT day(t::TIMESTAMPTZ_NS::TIMESTAMP), day(t::TIMESTAMPTZ_NS::TIMESTAMPTZ), hour(t::TIME_NS::TIME) FROM ends WHERE id = 1 | 29,29,23
            SELECT id + month(TIMESTAMP_NS '2027-04-30 23:59:59.9999998'), id + month('2027-04-30 23:59:59.9999998'::TIMESTAMP_NS::TIMESTAMPTZ) FROM ends WHERE id = 1 | 5,5

            SELECT land, way, sum(amount), grouping(land) FROM sales s GROUP BY GROUPING SETS ((land, way), (s.land)) | dk,null,16,0; dk,till,null,0; dk,web,16,0; se,null,7,0; se,web,7,0
            SELECT upper(land) AS l, count(*) FROM sales s GROUP BY GROUPING SETS ((l, way), (1), (upper(s.land))) | DK,1; DK,2; DK,3; DK,3; SE,1; SE,1; SE,1
            SELECT land AS l, count(*) FROM sales GROUP BY GROUPING SETS ((l, way), (1)) HAVING count(*) > 1 | dk,2; dk,3
            SELECT land, count(*) FROM sales GROUP BY sales.land, ROLLUP (way, land) HAVING land = 'se' | se,1; se,1; se,1
            SELECT id, (SELECT count(l) FROM (SELECT i.land AS l FROM sales i WHERE i.id <= o.id GROUP BY GROUPING SETS ((i.land, i.way), (land)))) FROM sales o | 1,2; 2,3; 3,5; 4,5
            PIVOT (SELECT land, way, id FROM sales) ON way IN ('web', 'till') USING sum(id) FILTER (id < 4) | dk,1,2; se,3,null

            SELECT DISTINCT unnest(shop), way FROM sales | dk,1,true,till; dk,1,true,web; se,1,true,web
            SELECT DISTINCT unnest({a: 0, b: {c: 0, d: id // 2}}, recursive := true) FROM sales | 0,0,0; 0,0,1; 0,0,2
            SELECT DISTINCT unnest(shop), way FROM sales WHERE land = 'dk' ORDER BY way LIMIT 1 OFFSET 1 | dk,1,true,web
            SELECT DISTINCT unnest(shop), way FROM sales EXCEPT SELECT shop.*, 'web' FROM sales | dk,1,true,till
            FROM sales SELECT DISTINCT unnest(shop), way WHERE id <> 3 | dk,1,true,till; dk,1,true,web
            SELECT DISTINCT shop.land, shop.tier, shop.* FROM sales ORDER BY upper(land) | dk,1,dk,1,true; se,1,se,1,true

            SELECT id, try_strptime(seen, ['%d.%m.%Y %H:%M %z', '%d.%m.%Y %H:%M']) AT TIME ZONE 'UTC' FROM scans | 1,2027-07-01 06:30:00; 2,2027-07-02 02:00:00; 3,2027-12-01 13:00:00; 4,2027-12-02 03:00:00; 5,null
            SELECT id, hour(strptime(seen, string_split('%d.%m.%Y %H:%M;%x;%d.%m.%Y %H:%M %z', ';'))) FROM scans WHERE id < 5 | 1,2; 2,22; 3,8; 4,22

            SELECT id, lead(amount, 1, 0 ORDER BY id IGNORE NULLS) OVER (PARTITION BY land) FROM sales | 1,11; 2,11; 3,0; 4,0
            SELECT id, lag(amount ORDER BY land IGNORE NULLS) OVER (ORDER BY id RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) FROM sales | 1,null; 2,5; 3,11; 4,5

            SELECT id FROM sales s WHERE (way = 'web') IN (EXISTS (FROM sales WHERE id = s.id + 2)) | 1
            SELECT id FROM sales WHERE (land = 'dk') NOT IN ((id > ANY (SELECT 2))) | 1; 2; 3
            WITH two AS (SELECT 2 AS n) (WITH sales AS (SELECT 4 * n AS id FROM two) SELECT id FROM sales) | 8
            """)
    void givesTheRightRows(String query, String expected) {
        assertThat(rows(engine.check(pipeline("", query), InProcess.OPTIONS))).isEqualTo(expected);
        InProcess.Run whole = engine.run(pipeline("", "FROM (" + query + ") LIMIT 100 PERCENT"), InProcess.OPTIONS);
        assertThat(whole.uses(Rel.Opaque.class)).isTrue();
        assertThat(rows(whole)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            capped(x, most) AS least(x, most); CREATE MACRO hours(x, y) AS epoch(capped(x, y)) / 3600 | SELECT hours(stay, cap), capped(id, 2) FROM stays | 1.0,2; 49.0,1; 800.0,2
            capped(x) AS least(x, INTERVAL 36 HOUR) | SELECT id * epoch(capped(INTERVAL 1 DAY)) FROM stays WHERE id = 1 | 86400.0
            usual(x, y) AS median(epoch(least(x, y))::DECIMAL(12, 1)) | SELECT usual(stay, cap) FROM stays | 176400.0
            least(x, y) AS x + y | SELECT least(id, 1), greatest(stay, cap) FROM stays WHERE id = 1 | 2,60:00:00
            longest(n) AS TABLE SELECT greatest(stay, cap) FROM stays WHERE id = n | FROM longest(1) | 60:00:00
            local_day(x) AS day(x::TIMESTAMPTZ) | SELECT local_day(t), local_day('2027-05-06') FROM ends WHERE id = 1 | 29,6
            parsed(x) AS strptime(x, ['%d.%m.%Y %H:%M %z', '%d.%m.%Y %H:%M']) | SELECT hour(parsed(seen)) FROM scans WHERE id < 3 | 2; 22
            joined(x, glue := '-') AS upper(string_agg(x, glue)) | SELECT DISTINCT joined(way ORDER BY land DESC, amount NULLS FIRST) FILTER (id > 1) OVER () FROM sales | WEB-TILL-WEB
            newest(x) AS last(x) | SELECT DISTINCT newest(id ORDER BY -id) OVER w, newest(id ORDER BY amount) OVER w FROM sales WINDOW w AS (PARTITION BY land) | 1,2; 3,3
            unused() AS 1 | SELECT DISTINCT json_group_array(id ORDER BY id DESC) OVER () FROM sales | [4,3,2,1]
            """)
    void soDoesAMacro(String macro, String query, String expected) {
        assertThat(rows(engine.check(pipeline("CREATE MACRO " + macro + ";", query), InProcess.OPTIONS)))
                .isEqualTo(expected);
    }

    @Test
    void aCheckIsMendedToo() {
        String sql =
                pipeline("", "SELECT id FROM stays; SELECT id FROM stays WHERE least(stay, cap) %s cap AND id = 1");
        engine.check(sql.formatted("="), InProcess.OPTIONS);
        assertThatThrownBy(() -> engine.run(sql.formatted("<"), InProcess.OPTIONS))
                .hasMessageContaining("found 1 row");
    }

    @Test
    void aMendedColumnKeepsItsName() {
        InProcess.Run run = engine.check(pipeline("", "SELECT least(stay, cap) FROM stays"), InProcess.OPTIONS);
        assertThat(RunningCluster.rows("SELECT column_name FROM (DESCRIBE '" + run.output() + "/result/*.parquet')"))
                .containsExactly("least(stay, cap)");
    }

    @Test
    void aTextThatFitsNoneOfTheMixedFormatsStillFails() {
        String sql = pipeline("", "SELECT strptime(seen, ['%d.%m.%Y %H:%M %z', '%d.%m.%Y %H:%M']) FROM scans");
        assertThatThrownBy(() -> engine.run(sql, InProcess.OPTIONS)).hasMessageContaining("never");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT quantile_disc({s: span}, 0.5) FROM spans                              | their epoch()
            SELECT list_median([[stay], [cap]]) FROM stays                               | their epoch()
            SELECT list_unique([stay, cap]) FROM stays                                   | their epoch()
            SELECT list_intersect([stay], [cap]) FROM stays                              | their epoch()
            SELECT MAP([[stay]], [1])[[cap]] FROM stays                                  | their epoch()
            SELECT cast_to_type(t, NULL::TIMESTAMPTZ) FROM ends                          | first cast a TIMESTAMP_NS
            SELECT DISTINCT unnest(shop), way FROM sales s ORDER BY s.way                | write name.*
            SELECT (SELECT count(*) FROM (SELECT 1 FROM sales GROUP BY ROLLUP (o.land, way))) FROM sales o | of an outer query
            SELECT seen.try_strptime(['%H:%M %z', '%H:%M']) FROM scans                   | give each format a call
            SELECT lag(amount ORDER BY land IGNORE NULLS) OVER (ORDER BY id) FROM sales  | move that order into the window
            """)
    void aFormWithoutAnExactRewriteIsRefused(String query, String advice, @TempDir Path out) {
        String sql = pipeline("", query);
        assertThatThrownBy(() -> engine.plan(sql, InProcess.OPTIONS)).hasMessageContaining(advice);
        assertThatThrownBy(() -> reference(sql, out)).hasMessageContaining(advice);
    }

    @Test
    void aMacroWithTwoOrdersIsRefused() {
        String sql = pipeline(
                "CREATE MACRO top(x) AS first(x ORDER BY x);", "SELECT top(id ORDER BY way) OVER () FROM sales");
        assertThatThrownBy(() -> engine.plan(sql, InProcess.OPTIONS)).hasMessageContaining("keep one");
    }

    /** Each of 40 lines has two fares from 0 km and one from 25 km. Four trips match one each, and two have no line. */
    @ParameterizedTest
    @CsvSource({"FULL, '122,6,120,4,161'", "RIGHT, '120,4,120,4,161'"})
    void anOuterAsOfJoinKeepsEveryRightRow(String kind, String expected, @TempDir Path out) {
        String query = """
                SELECT count(*), count(id), count(DISTINCT fare), count(id + fare), sum(fare) FILTER (km > 25)
                FROM 'trips/*.parquet' t ASOF %s JOIN 'fares/*.parquet' f ON t.line = f.line AND km >= from_km""".formatted(kind);
        assertThat(rows(engine.run(pipeline("", query), InProcess.OPTIONS))).isEqualTo(expected);
        assertThatThrownBy(() -> reference(pipeline("", query), out)).hasMessageContaining("ANTI JOIN");
        assertThatThrownBy(() -> engine.plan(pipeline("", query + " LIMIT 100 PERCENT"), InProcess.OPTIONS))
                .hasMessageContaining("split it into two statements");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            times(pair) AS TRY_CAST(pair AS STRUCT(a TIME, b DATE)) | SELECT times({a: concat('03:15:0', id, ' PM'), b: DATE '2027-01-04'}) FROM sales
            parsed(doc, shape) AS from_json(doc, shape) | SELECT parsed(to_json([concat('03:15:0', id, ' PM')]), '["TIME"]') FROM sales
            """)
    void theReferenceRefusesATimeThatItWouldReadInPart(String macro, String query, @TempDir Path out) {
        String sql = pipeline("CREATE MACRO " + macro + ";", query);
        assertThat(rows(engine.run(sql, InProcess.OPTIONS))).contains("NULL").doesNotContain("03:15");
        assertThatThrownBy(() -> reference(sql, out)).hasMessageContaining("cast each text by itself");
    }

    /** The JDK's rules would differ for some zone as soon as either table has a later law. */
    @Test
    void aFilesTimeIsReadByTheRulesThatShowIt() throws IOException {
        List<String> lines = RunningCluster.rows("""
                SELECT name, day || ' 12:30:00 ' || name FROM pg_timezone_names(), unnest(['2027-01-15', '2031-07-15']) d(day)
                WHERE regexp_full_match(name, '(Africa|America|Asia|Europe|Pacific)/.*')""");
        Files.write(engine.input().resolve("zones.csv"), Lists.join(List.of("zone,sent"), lines));
        String query = "SELECT (sent AT TIME ZONE zone)::TIME, count(*) FROM 'zones.csv' GROUP BY 1";
        assertThat(rows(engine.run(pipeline("", query), InProcess.OPTIONS))).isEqualTo("12:30:00," + lines.size());
    }

    @Test
    void aggregatesThatDifferInANestedMonthAreRefusedWithAWayOn(@TempDir Path out) {
        String query =
                "SELECT day(max(d + %s)), day(max(d + %s)) FROM (SELECT id, DATE '2027-01-31' + id AS d FROM sales WHERE id = 1)";
        String twins = pipeline("", query.formatted("[INTERVAL 1 MONTH][id]", "[INTERVAL 30 DAY][id]"));
        assertThatThrownBy(() -> engine.plan(twins, InProcess.OPTIONS)).hasMessageContaining("with CASE");
        assertThatThrownBy(() -> reference(twins, out)).hasMessageContaining("with CASE");
        String called = query.formatted("list_value(to_months(1))[id]", "list_value(to_days(30))[id]");
        assertThatThrownBy(() -> engine.plan(pipeline("", called), InProcess.OPTIONS))
                .hasMessageContaining("with CASE");
        String cast = query.formatted("('[1 month]'::INTERVAL[])[id]", "('[30 days]'::INTERVAL[])[id]");
        assertThatThrownBy(() -> engine.plan(pipeline("", cast), InProcess.OPTIONS))
                .hasMessageContaining("with CASE");
        String passed = "CREATE MACRO listed(i) AS [i];"
                + pipeline("", query.formatted("listed(INTERVAL 1 MONTH)[id]", "listed(INTERVAL 30 DAY)[id]"));
        assertThatThrownBy(() -> engine.plan(passed, InProcess.OPTIONS)).hasMessageContaining("with CASE");
        String windows =
                query.replace("%s))", "%s) OVER ())").formatted("[INTERVAL 1 MONTH][id]", "[INTERVAL 30 DAY][id]");
        assertThatThrownBy(() -> engine.plan(pipeline("", windows), InProcess.OPTIONS))
                .hasMessageContaining("with CASE");
        String advised =
                query.formatted("CASE id WHEN 1 THEN INTERVAL 1 MONTH END", "CASE id WHEN 1 THEN INTERVAL 30 DAY END");
        assertThat(rows(engine.check(pipeline("", advised), InProcess.OPTIONS))).isEqualTo("1,3");
        String unequal = query.formatted("[INTERVAL 1 MONTH][id]", "[INTERVAL 31 DAY][id]");
        assertThat(rows(engine.check(pipeline("", unequal), InProcess.OPTIONS))).isEqualTo("1,4");
    }

    @Test
    void anAggregateOfANestedIntervalMayBeUsedTwice() {
        String sales = "(SELECT id, DATE '2027-01-31' + id AS d FROM sales WHERE id = 1)";
        String latest = "day(max(d + [INTERVAL 1 MONTH][id]))";
        String once = "FROM (SELECT %s AS n FROM %s) WHERE n > 0".formatted(latest, sales);
        assertThat(rows(engine.check(pipeline("", once), InProcess.OPTIONS))).isEqualTo("1");
        String twice = "SELECT %1$s FROM %2$s HAVING %1$s > 0".formatted(latest, sales);
        Throwable refusal = catchThrowable(() -> engine.plan(pipeline("", twice), InProcess.OPTIONS));
        ExpectedToFail.because(
                "its plan is that of two aggregates which DuckDB has merged",
                () -> assertThat(refusal).isNull());
    }

    @Test
    void aRankIsNotTakenForTheKeyOfItsJoin() {
        String tables = """
                CREATE TEMP TABLE carriers AS SELECT 700 + id AS carrier FROM 'trips/*.parquet' WHERE id < 3;
                CREATE TEMP TABLE events AS SELECT 700 + line AS carrier, km FROM 'trips/*.parquet';""";
        String query = """
                SELECT e.carrier, e.km, r.place FROM events e
                JOIN (SELECT carrier, row_number() OVER (ORDER BY carrier) AS place FROM carriers) r ON r.carrier = e.carrier
                QUALIFY row_number() OVER (PARTITION BY e.carrier ORDER BY e.km) = 1""";
        assertThat(rows(engine.check(pipeline(tables, query), InProcess.OPTIONS)))
                .isEqualTo("700,0,1; 701,10,2; 702,20,3");
    }

    private static void reference(String sql, Path out) {
        ReferenceRun.of(engine.input(), Map.of(), Map.of()).run("test.sql", sql, out);
    }
}
