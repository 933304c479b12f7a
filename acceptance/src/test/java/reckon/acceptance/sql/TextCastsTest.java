package reckon.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.planner.InProcess;
import reckon.sql.reference.ReferenceRun;

/** A cast reads all of a text or fails, wherever it stands. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("TextCastsTest")
class TextCastsTest {
    private static final String AFTERNOON = "2027-01-04 03:15:00 PM";
    private static final String CLEAN = "2027-01-04 15:15:00.5";

    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder);
        engine.write("t", 1, "SELECT '' AS nothing, TIMESTAMP '" + CLEAN + "' AS moment");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    /** The text is the column s, and the constant {@code @}. */
    private static String pipeline(String query, String text) {
        return """
                CREATE MACRO moment_of(x) AS CAST(x AS TIMESTAMP);
                CREATE MACRO hour_of(x) AS hour(moment_of(x));
                CREATE MACRO hour_or_null(x) AS hour(TRY_CAST(x AS TIMESTAMP));
                CREATE VIEW t AS SELECT nothing || @ AS s, moment FROM 't/*.parquet';
                CREATE TABLE result AS %s""".formatted(query).replace("@", "'" + text + "'");
    }

    private static List<String> rows(InProcess.Run run) {
        return RunningCluster.rows("SELECT COLUMNS(*)::VARCHAR FROM '" + run.output() + "/result/*.parquet'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TIMESTAMP    | 2027-01-04 03:15:00 PM            | null
            TIMESTAMP    | 2027-01-04 23:30:00 Europe/Berlin | null
            TIMESTAMP    | 2027-01-04 23:30:00+02            | null
            TIMESTAMP_NS | 2027-01-04 23:30:00 EST           | null
            TIMESTAMP_S  | 2027-01-04 23:30:00 BC            | null
            TIMESTAMP    | 2027-01-04T23:30:00Z              | 2027-01-04 23:30:00
            TIMESTAMP    | 2027-01-04 23:30:00.25 UTC        | 2027-01-04 23:30:00.25
            TIMESTAMP    | 2027-01-04 23:30:00+00:00         | 2027-01-04 23:30:00
            TIMESTAMP    | 2027/1/4 3:15                     | 2027-01-04 03:15:00
            TIMESTAMP    | -infinity                         | -infinity
            TIMESTAMPTZ  | 04/01/27 10:00:00                 | null
            TIMESTAMPTZ  | 2027-07-04 10:00:00 BST           | null
            TIMESTAMPTZ  | 2027-07-04 10:00:00 IST           | null
            DATE         | 04/01/27                          | null
            DATE         | 2027-01-04 23:30:00 tomorrow      | null
            DATE         | 2027-01-04 23:30:00+02            | 2027-01-04
            DATE         | 2027-01-04 00:30:00 Europe/Berlin | 2027-01-04
            DATE         | 0044-03-15 (BC)                   | 0044-03-15 (BC)
            TIME         | 03:15:00 PM                       | null
            TIME         | 3:15:0PM                          | null
            TIME         | 03:15:00,5                        | null
            TIME         | 03:15:00-04:00:00                 | null
            TIME         | 2027-01-04 03:15:00               | 03:15:00
            TIMETZ       | 03:15:00+02 PM                    | null
            TIMETZ       | 03:15:00+02:30                    | 03:15:00+02:30
            INTERVAL     | 03:15:00 2 days                   | null
            INTERVAL     | 1 day 03:15:00 ago                | null
            INTERVAL     | 1 day ago                         | -1 day
            INTERVAL     | 1 day -100:15:00.5                | 1 day -100:15:00.5
            """)
    void aTextIsReadWholeOrNotAtAll(String type, String text, String value) {
        String sql =
                pipeline("SELECT TRY_CAST(s AS #), TRY(trim(s)::#), TRY_CAST(@ AS #) FROM t".replace("#", type), text);
        assertThat(rows(engine.check(sql, InProcess.OPTIONS))).containsExactly(String.join(",", value, value, value));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            s::TIMESTAMPTZ                  | 2027-07-04 10:00:00 BST | Europe/London
            hour(@::TIMESTAMPTZ)            | 2027-07-04 10:00:00 EST | Europe/London
            strptime(s, '%d/%m/%Y')         | 04/01/27                | four digits
            strptime(trim(s), '%d/%m/%Y')   | 04/01/27                | four digits
            strptime(@, '%d/%m/%Y')         | 04/01/27                | four digits
            year(strptime(@, '%d/%m/%Y'))   | 04/01/27                | four digits
            strptime(s, '%d/%m/%Y %z')      | 04/01/27 +0100          | four digits
            strptime(s, ['%d/%m/%Y'])       | 04/01/27                | four digits
            strptime(s, '%Y %Z')            | 2027 BST                | Europe/London
            hour(strptime(@, ['%Y %Z']))    | 2027 ist                | Europe/London
            moment AT TIME ZONE s           | BST                     | Europe/London
            hour('2027-01-04'::TIMESTAMP AT TIME ZONE @) | BST        | Europe/London
            moment + INTERVAL (s) HOUR      | 1.25                    | lose its fraction
            moment + INTERVAL (@::DOUBLE * 1) DAY | 1.25              | lose its fraction
            s = 3                           | 2.60                    | cannot hold
            trim(s) IN (3, 4)               | 3.40                    | cannot hold
            t.s = 2.5                       | 2.54                    | cannot hold
            nullif(s, 3)                    | 26e-1                   | cannot hold
            (SELECT count(*) FROM t a JOIN range(5) ON a.s = range) | 2.60 | cannot hold
            (SELECT count(*) FROM t JOIN range(5) r(s) USING (s))   | 2.60 | cannot hold
            strptime(s, '%x')               | 27-01-04                | four digits
            list_transform([s], x -> strptime(x, '%d/%m/%Y')) | 04/01/27 | four digits
            moment AT TIME ZONE s           | UTC+5:30                | Europe/London
            moment AT TIME ZONE @           | UTC+0530                | Europe/London
            strptime(s, '%Y %Z')            | 2027 UTC-03:30          | Europe/London
            s::TIMESTAMPTZ                  | 2027-01-04 10:00:00 UTC+5:30 | Europe/London
            make_timestamptz(2027, 7, 4, 10, 0, 0, s) | BST           | Europe/London
            year(moment) + @                | 2.6                     | cannot hold
            (SELECT count(*) FROM t JOIN (SELECT 3 AS s) USING (s))   | 2.60 | cannot hold
            (SELECT count(*) FROM (SELECT 3 AS s) JOIN t USING (s))   | 2.60 | cannot hold
            (SELECT max(s) FROM (SELECT day(moment) - 1 AS s FROM t) JOIN t USING (s)) | 2.60 | cannot hold
            (SELECT count(*) FROM (SELECT @ AS s) JOIN (SELECT 3 AS s) USING (s)) | 2.60 | cannot hold
            s::BIGINT                       | 1.23457E+17             | last digits
            moment + INTERVAL @ HOUR        | 1.5                     | lose its fraction
            moment + INTERVAL 0.5 DAY       | x                       | lose its fraction
            moment + INTERVAL (0.5) DAY     | x                       | lose its fraction
            moment::DATE < @                | 2027-01-04 10:00        | cannot hold
            @ <= moment::DATE               | 2027-01-04T00:00:00.5   | cannot hold
            year(moment) IN ('1', @)        | 2026.6                  | cannot hold
            1.25 = @                        | 1.254                   | cannot hold
            """)
    void nothingIsDroppedUnasked(String value, String text, String cause) {
        String sql = pipeline("SELECT " + value + " FROM t", text);
        assertThatThrownBy(() -> engine.run(sql, InProcess.OPTIONS)).hasMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            epoch(s::TIMESTAMPTZ)::BIGINT % 86400 // 3600              | 2027-07-04 10:00:00 Europe/London | 9
            epoch(s::TIMESTAMPTZ)::BIGINT % 86400 // 3600              | 2027-07-04T10:00:00Z              | 10
            epoch(s::TIMESTAMPTZ)::BIGINT % 86400 // 3600              | 2027/07/04 10:00:00 Japan         | 1
            year(strptime(s, '%d/%m/%Y'))                              | 04/01/0001                        | 1
            year(strptime(s, '%d/%m/%y'))                              | 04/01/27                          | 2027
            s::BIGINT                                                  | 1.5E+10                           | 15000000000
            epoch(s::TIMESTAMPTZ)::BIGINT % 86400 // 3600              | 2027-01-04 10:00:00 CET           | 9
            year(try_strptime(@, ['%d/%m/%Y', '%d/%m/%y']))            | 04/01/27                          | 2027
            year(strptime(s, '%%Y %y'))                                | %Y 27                             | 2027
            year(strptime(unnest([s]), '%Y'))                          | 2027                              | 2027
            epoch(strptime(s, '%Y %H %Z'))::BIGINT % 86400 // 3600     | 2027 10 CET                       | 9
            epoch(moment AT TIME ZONE s)::BIGINT % 86400 // 3600       | EST5EDT                           | 20
            epoch(s::TIMESTAMPTZ)::BIGINT % 86400 // 3600              | 2027-01-04 10:00:00 JST           | 1
            hour(moment + INTERVAL (s) HOUR)                           | 2.0                               | 17
            hour(moment + INTERVAL (unnest([s])) HOUR)                 | 2.0                               | 17
            s = 3 AND s IN (3, 4) AND s = 3.0                          | 3.00                              | true
            s::INT = 3 AND CAST(trim(s) AS INT) = 3                    | 2.60                              | true
            CAST(s AS INT) = 3 AND trim(s)::INT = 3                    | 2.60                              | true
            list_transform([s], x -> year(strptime(x, '%d/%m/%Y')))[1] | 04/01/2027                        | 2027
            [year(try_strptime(x, ['%Y', '%y'])) FOR x IN [s]][1]      | 27                                | 2027
            [[year(strptime(y, '%y')) FOR y IN x] FOR x IN [[s]]][1][1] | 27                               | 2027
            year(strptime(s, '%x'))                                    | 2027-01-04                        | 2027
            (SELECT max(year(moment + INTERVAL (floor(random() * 5)) DAY)) FROM t, range(99)) | x          | 2027
            (SELECT day(days_late) FROM (SELECT INTERVAL (concat(s, ' days')) days_late FROM t)) | 3       | 3
            (SELECT day(days) FROM (SELECT INTERVAL (concat(s, ' days')) "days" FROM t)) | 3               | 3
            epoch(moment AT TIME ZONE s)::BIGINT % 86400 // 3600       | UTC+0500                          | 10
            epoch(s::TIMESTAMPTZ)::BIGINT % 86400 // 3600              | 2027-01-04 10:00:00 UTC+05:00     | 5
            epoch(make_timestamptz(2027, 7, 4, 10, 0, 0, s))::BIGINT % 86400 // 3600 | Europe/London       | 9
            make_timestamptz(1970, 1, 1, 0, 0, 0) = make_timestamptz(0) | x                                | true
            moment::DATE AT TIME ZONE s = TIMESTAMPTZ '2027-01-03 23:00:00Z' | Europe/Berlin               | true
            hour(max(moment::DATE) AT TIME ZONE 'UTC' AT TIME ZONE @)  | Europe/Berlin                     | 1
            hour(max(moment) OVER () AT TIME ZONE 'UTC' AT TIME ZONE s) | Europe/Berlin                    | 16
            hour((SELECT moment) AT TIME ZONE 'UTC' AT TIME ZONE s)    | Europe/Berlin                     | 16
            hour(unnest([moment]) AT TIME ZONE 'UTC' AT TIME ZONE s)   | Europe/Berlin                     | 16
            [hour(x AT TIME ZONE 'UTC' AT TIME ZONE s) FOR x IN [moment]][1] | Europe/Berlin               | 16
            hour(moment::TIMESTAMP_S AT TIME ZONE s AT TIME ZONE 'UTC') | Europe/Berlin                    | 14
            hour(moment::TIMESTAMP_MS AT TIME ZONE s AT TIME ZONE 'UTC') | Europe/Berlin                   | 14
            typeof(moment::TIMESTAMP_NS AT TIME ZONE s)                | Europe/Berlin                     | TIMESTAMP WITH TIME ZONE
            year(strptime(s, '%Y %m %n %z')::DATE)                     | 2027 06 123456789 +0100           | 2027
            (SELECT year(k) FROM t, LATERAL (SELECT strptime(s, '%Y') k)) | 2027                           | 2027
            (SELECT year(k) FROM t, unnest([strptime(s, '%Y')]) u(k))  | 2027                              | 2027
            (SELECT hour(k) FROM t, LATERAL (SELECT moment AT TIME ZONE s AT TIME ZONE 'UTC' k)) | Japan   | 6
            max(s) OVER ()::INT = 2                                    | 1.50                              | true
            (SELECT count(*) FROM (SELECT s::INT k FROM t WHERE k = 2)) | 1.50                             | 1
            year(moment) + @                                           | 2                                 | 2029
            s::BIGINT                                                  | 1.5E+3                            | 1500
            second(moment + INTERVAL @ SECOND)                         | 1.5                               | 2
            minute(moment + INTERVAL @ HOUR + INTERVAL '1.5 hours')    | 2.0                               | 45
            moment::DATE BETWEEN '2027-01-04 00:00:00' AND @           | 2027-01-04 23:59:59               | true
            moment::DATE = date(@) AND moment::DATE = @::DATE          | 2027-01-04 10:00                  | true
            moment::DATE = DATE @ AND moment > @                       | 2027-01-04 10:00                  | true
            year(moment) = @                                           | 2027.0                            | true
            """)
    void whatLosesNothingOrIsAskedForIsComputed(String value, String text, String result) {
        assertThat(rows(engine.check(pipeline("SELECT " + value + " FROM t", text), InProcess.OPTIONS)))
                .containsExactly(result);
    }

    @ParameterizedTest
    @ValueSource(strings = {"04/01/27", "04/01/2027"})
    void aListOfFormatsFindsTheCentury(String text) {
        String formats = "['%d/%m/%Y', '%d/%m/%y']";
        String query = "SELECT year(strptime(s, " + formats + ")), year(try_strptime(trim(s), " + formats + ")) FROM t";
        assertThat(rows(engine.run(pipeline(query, text), InProcess.OPTIONS))).containsExactly("2027,2027");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT CAST(s AS TIMESTAMP), moment::DATE, NULL::DATE FROM t",
                "SELECT 'é', (s || '')::DATETIME::TIME, CASE WHEN s > '' THEN s END::TIME, [s][1]::TIMESTAMP(3) FROM t",
                "SELECT s::TIMESTAMP, count(*) FROM t GROUP BY CAST(s AS TIMESTAMP)",
                "SELECT date(s) FROM t",
                "SELECT moment_of(s) FROM t",
                "SELECT to_json(s)::TIMESTAMP FROM t",
                "SELECT list_transform([s], x -> x::TIMESTAMP) FROM t",
                "SELECT TIMESTAMP @",
                "SELECT (s COLLATE nocase)::TIMESTAMP FROM t",
                "SELECT hour(@::TIMESTAMP), hour(TIMESTAMP @)",
                "SELECT hour(trim(@)::TIMESTAMP)",
                "SELECT date_diff('hour', moment, @) FROM t",
                "SELECT CAST(@ AS TIMESTAMP)",
                "FROM t WHERE moment >= @",
                "FROM t WHERE moment IN (@, '2027-01-01')",
                "FROM t WHERE moment BETWEEN '2027-01-01' AND @",
                "SELECT coalesce(NULL::TIMESTAMP, @), greatest(moment, @) FROM t",
                "FROM generate_series(@::TIMESTAMP, TIMESTAMP '2027-01-05', INTERVAL 1 DAY)",
                "FROM generate_series(@, TIMESTAMP '2027-01-05', INTERVAL 1 DAY)",
                "FROM range(moment_of(@), TIMESTAMP '2027-01-05', '05:00:00')",
                "FROM unnest([@]::TIMESTAMP[])",
                "SELECT hour_of(@)",
                "SELECT moment_of(@) + INTERVAL 1 HOUR",
                "SELECT @ AS s, hour(s::TIMESTAMP)",
                "SELECT abs(date_diff('hour', TIMESTAMP '2027-01-04', @))",
                "SELECT hour(CASE WHEN false THEN TIMESTAMP '2027-01-04' ELSE @ END)",
                "SELECT hour(({'a': @}::STRUCT(a TIMESTAMP)).a)",
                "SELECT hour(from_json(to_json([@]), '[\"TIMESTAMP\"]')[1])",
                "SELECT s::TIMESTAMP, moment::DATE FROM t LIMIT 100 PERCENT",
                "FROM t WHERE moment >= @ LIMIT 100 PERCENT"
            })
    void theEngineAndTheReferenceFailAlike(String query, @TempDir Path out) {
        engine.check(pipeline(query, CLEAN), InProcess.OPTIONS);
        assertBothFail(pipeline(query, AFTERNOON), out);
    }

    private static void assertBothFail(String sql, Path out) {
        assertThatThrownBy(() -> engine.run(sql, InProcess.OPTIONS)).hasMessageContainingAll("not wholly", AFTERNOON);
        assertThatThrownBy(() ->
                        ReferenceRun.of(engine.input(), Map.of(), Map.of()).run("test.sql", sql, out))
                .hasMessageContainingAll("not wholly", AFTERNOON);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "s = moment",
                "[s, NULL]::TIMESTAMP[]",
                "array_value([s])::TIMESTAMP[][1]",
                "('[' || s || ']')::TIMESTAMP[]",
                "{'n': 1, 'at': s, 'other': moment}::STRUCT(\"AT\" TIMESTAMP, other DATE, n BIGINT)",
                "(s, [s])::STRUCT(a VARCHAR, b TIME[])",
                "MAP {s: s}::MAP(VARCHAR, TIMESTAMP)",
                "to_json({'at': s, 'n': 1})::STRUCT(\"at\" TIMESTAMP, n INTEGER)",
                "from_json_strict(to_json({'a': s}), '\"STRUCT(a TIMESTAMP)\"')",
                "json_transform_strict(to_json({'date': [s]}), '{\"date\": [\"TIMESTAMP\"]}')"
            })
    void implicitAndNestedCastsFail(String value) {
        String query = "SELECT " + value + " AS v FROM t";
        engine.check(pipeline(query, CLEAN), InProcess.OPTIONS);
        assertThatThrownBy(() -> engine.run(pipeline(query, AFTERNOON), InProcess.OPTIONS))
                .hasMessageContainingAll("not wholly", AFTERNOON);
    }

    @Test
    void aConstantAttemptGivesNullInAnArgument() {
        assertThat(rows(engine.check(
                        pipeline("SELECT hour(TRY_CAST(@ AS TIMESTAMP)), moment::DATE FROM t", AFTERNOON),
                        InProcess.OPTIONS)))
                .containsExactly("null,2027-01-04");
    }

    @Test
    void aConstantAttemptInAMacroGivesNull() {
        assertThat(rows(engine.check(pipeline("SELECT hour_or_null(@), 1", AFTERNOON), InProcess.OPTIONS)))
                .containsExactly("null,1");
    }

    /** No string in these pipelines has the text, which stands for {@code #}. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT hour(#::TIMESTAMP)",
                "SELECT hour_of(#)",
                "SELECT hour(([#]::TIMESTAMP[])[1])",
                "SELECT (TIMESTAMP '2027-01-04 03:15' = #)::INT + 1",
                "SELECT # AS s, hour(s::TIMESTAMP)",
                "SELECT hour((# COLLATE nocase)::TIMESTAMP_NS)",
                "SELECT hour(cast_to_type(#, NULL::TIME))",
                "SELECT hour((('{a: ' || # || '}')::STRUCT(a TIMESTAMP)).a)",
                "FROM unnest([#]::TIMESTAMP[])",
                "SELECT to_json(#) AS j, hour(j::TIMESTAMP)",
                "SELECT hour(moment_of(to_json(#)))",
                "SELECT hour(#::VARIANT::TIMESTAMP)",
                "SELECT hour((('{\"a\": [\"' || # || '\"]}' -> 'a')::TIMESTAMP(3)[])[1])",
                "SELECT hour(TRY_CAST(to_json({'n': 'x', 'date': #}) AS STRUCT(n INT, date TIME WITHOUT TIME ZONE)).date)",
                "SELECT hour(cast_to_type(to_json([#]), NULL::TIMESTAMP[])[1])",
                "SELECT hour(system.main.from_json(to_json({'a': #}), '\"STRUCT(a TIMESTAMP)\"').a)",
                "FROM unnest(from_json(to_json(['x', #]), '[\"TIMESTAMP\"]'))",
                "SELECT (TIMESTAMP '2027-01-04 03:15' = #)::INT + 1 FROM t LIMIT 100 PERCENT",
                "FROM t WHERE moment = # LIMIT 100 PERCENT"
            })
    void aComputedConstantFails(String query, @TempDir Path out) {
        String sql = pipeline(query.replace("#", "strftime(TIMESTAMP @, '%Y-%m-%d %I:%M:%S %p')"), CLEAN);
        engine.check(sql.replace("%I:%M:%S %p", "%H:%M:%S"), InProcess.OPTIONS);
        assertBothFail(sql, out);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "year(TIMESTAMP WITH TIME ZONE @)",
                "year(([trim(@)]::TIMESTAMPTZ[])[1])",
                "(to_timestamp(0) = trim(@))::INT + 1",
                "abs(date_diff('day', TIMESTAMP '2027-01-04' AT TIME ZONE 'Asia/Tokyo', @))",
                "sign(date_diff('day', now() + INTERVAL 999 YEAR, @))",
                "year(from_json(to_json([@]), '[\"TIMESTAMPTZ\"]')[1])"
            })
    void aConstantInstantKeepsItsCentury(String value) {
        String query = "SELECT " + value + " AS v";
        engine.check(pipeline(query, "2027-01-04 10:00:00+02"), InProcess.OPTIONS);
        assertThatThrownBy(() -> engine.run(pipeline(query, "04/01/27 10:00:00+02"), InProcess.OPTIONS))
                .hasMessageContainingAll("not wholly", "04/01/27");
    }

    @Test
    void aConstantUnderTryGivesNullAndOneThatIsNotReachedDoesNoHarm() {
        String query = "SELECT hour(TRY(@::TIMESTAMP)), hour(TRY_CAST([trim(@)] AS TIME[])[1]),"
                + " CASE WHEN s = '' THEN hour(@::TIMESTAMP) ELSE 7 END FROM t";
        assertThat(rows(engine.run(pipeline(query, AFTERNOON), InProcess.OPTIONS)))
                .containsExactly("null,null,7");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT hour(strptime(@, '%Y-%m-%d %I:%M:%S %p')), hour_of(replace(@, ' PM', '')), year(left(@, 10)::DATE)",
                "FROM range(strptime(@, '%Y-%m-%d %I:%M:%S %p'), '2027-01-04 18:00:00', '01:00:00')",
                "FROM range('2027-01-04 15:00:00+02', TIMESTAMPTZ '2027-01-04 18:00:00+02', INTERVAL 1 HOUR)",
                "SELECT {'opens': '06:00', 'name': 'tariff 1-2'}::STRUCT(opens TIME, name VARCHAR)",
                "SELECT hour(greatest(TIME '03:00', '04:15:00')), '[03:15:00, 04:00:00]'::TIME[]"
            })
    void aConstantThatIsReadWholePasses(String query) {
        engine.check(pipeline(query, AFTERNOON), InProcess.OPTIONS);
    }

    @Test
    void aNestedAttemptGivesNullForThatText() {
        String query = "SELECT TRY_CAST([s] AS TIME[]), json_transform(to_json([s]), '[\"TIMESTAMP\"]') FROM t";
        assertThat(rows(engine.run(pipeline(query, AFTERNOON), InProcess.OPTIONS)))
                .containsExactly("[NULL],[NULL]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "s = moment",
                "strftime(s::TIMESTAMP, '%Y-%m-%d %I:%M:%S %p') = moment",
                "from_json(to_json([s]), '[\"TIMESTAMP\"]')[1] = moment",
                "s::VARIANT::TIMESTAMP = moment"
            })
    void aStatementThatRunsWholeIsRefusedWhereItsCastCannotBeGuarded(String condition) {
        String query = "FROM t WHERE " + condition + " LIMIT 5 PERCENT";
        assertThatThrownBy(() -> engine.run(pipeline(query, CLEAN), InProcess.OPTIONS))
                .hasMessageContaining("split it into two");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "time_bucket(INTERVAL 1 DAY, moment::TIMESTAMPTZ, 'Europe/Berlin')",
                "moment::TIMETZ AT TIME ZONE 'UTC'"
            })
    void aConstantIsSeenAfterACallThatNeedsAZone(String call) {
        String query = "SELECT " + call + ", date_diff('day', moment, @::TIMESTAMPTZ) AS days FROM t";
        engine.check(pipeline(query, "2027-01-04 10:00:00 Europe/London"), InProcess.OPTIONS);
        assertThatThrownBy(() -> engine.run(pipeline(query, "04/01/27 10:00:00"), InProcess.OPTIONS))
                .hasMessageContaining("not wholly");
    }
}
