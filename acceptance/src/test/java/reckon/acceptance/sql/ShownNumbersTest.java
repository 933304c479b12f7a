package reckon.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.known.ExpectedToFail;
import reckon.acceptance.planner.InProcess;
import reckon.planner.PlanOptions;

/** A number counts as published only where the data show it. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("ShownNumbersTest")
class ShownNumbersTest {
    private static final PlanOptions SPREAD = InProcess.OPTIONS.withRowsPerTask(50);
    private static final int MANY = 200_000;

    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder);
        engine.write("t", 2, "SELECT i, i % 7 AS k, nullif('E' || i % 50, 'E3') AS entity FROM range(120) rows(i)");
        engine.write("many", 4, "SELECT i, i % 7 AS k FROM range(" + MANY + ") rows(i)");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    private static String pipeline(String query) {
        return """
                CREATE VIEW v AS SELECT next_number('INV', row_number() OVER (ORDER BY i)) AS n, * FROM 't/*.parquet';
                CREATE TABLE result AS\s""" + (query.startsWith("SELECT") ? query : "SELECT " + query + " FROM v");
    }

    @ParameterizedTest
    @ValueSource(strings = {"n, n % 2", "n::INTEGER", "n::VARCHAR"})
    void thePlainNumberNeedsNoCheck(String query) {
        assertThat(engine.check(pipeline(query), SPREAD).planned().notes().toString())
                .doesNotContain("may be lost");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'INV-' || n",
                "concat(entity, '/', n)",
                "{'no': n}",
                "[n, 0]",
                "'INV-' || lpad(n::VARCHAR, 6, '0')",
                "reverse(reverse('R' || n))",
                "n * 3 - n - n",
                "decode(encode('R' || n))",
                "md5(n::VARCHAR) || '/' || n",
                "CASE WHEN n > 120 THEN error('too many') ELSE 'R' || n END",
                "(n + 7)::TINYINT - 7 + 0, if(n = 120, n, NULL)",
                "if(n % 2 = 0, 'E' || n, NULL), if(n % 2 = 1, 'O' || n, NULL)",
                "if(n < 100, lpad(n::VARCHAR, 2, '0'), 'X' || n)",
                "SELECT k, list_transform(list({n: n} ORDER BY n), x -> x.n) FROM v GROUP BY k",
                "SELECT k, list_transform(list(n ORDER BY n), x -> if(x > 0, 'R' || x, error('none'))) FROM v GROUP BY k",
                "SELECT k, string_agg(DISTINCT 'R' || n, ',' ORDER BY 'R' || n) FROM v, range(2) GROUP BY k",
                "SELECT k, array_to_string(list(n ORDER BY n), ',') FROM v, range(2) GROUP BY k",
                "SELECT 'R' || a.n, b.n > 3, avg(b.n), median(b.n), count(DISTINCT b.n) FROM v a JOIN v b USING (k) GROUP BY ALL",
                "'R' || n, lag(n) OVER (ORDER BY i), count(n) OVER (), to_days(n::INTEGER), n::VARCHAR::BLOB, (n / 1000)::DECIMAL(3, 3)",
                "SELECT DISTINCT map([k], [n]), to_days(n::INTEGER) FROM v",
                "right('000000' || n, 6)",
                "printf('%s-%06d', 'INV', n)",
                "upper(format('inv{:05d}', n))",
                "2027000000 + n",
                "substr((1000000 + n)::VARCHAR, 2)",
                "printf('D' || k || '-%s-%05d', 'INV', n)",
                "format('D' || k || '-{:05d}', n)",
                "replace(replace('INV-{y}-{n}', '{n}', lpad(n::VARCHAR, 6, '0')), '{y}', '2027')",
                "printf('INV-%.6d', n)",
                "printf('%06ld', n)",
                "printf('%0*d', 6, n)",
                "format('{:0{}d}', n, 6)",
                "right((2027000000 + n)::VARCHAR, 8)",
                "substr('2027-' || lpad(n::VARCHAR, 6, '0'), 3)",
                "left('INV-' || lpad(n::VARCHAR, 6, '0') || ' of depot ' || k, 14)",
                "coalesce(entity || n, 'X' || n)",
                "CASE WHEN k = 0 THEN 'A' || n ELSE 'B' || lpad(n::VARCHAR, 4, '0') END",
                "if(k = 0, n, NULL), if(k = 0, 0, n)",
                "SELECT coalesce(n, 0) FROM 't/*.parquet' LEFT JOIN v USING (i)",
                "SELECT trim(text) FROM (SELECT lpad(n::VARCHAR, 9, ' ') AS text FROM v) GROUP BY text",
                "SELECT i, max(n), count(n) FROM v, range(2) GROUP BY i",
                "SELECT k, string_agg('INV-' || lpad(n::VARCHAR, 6, '0'), ' ' ORDER BY n) FROM v GROUP BY k",
                "SELECT k, array_to_string(list_sort(list(n)), ';') FROM v GROUP BY k",
                "SELECT k, list_transform(list(n ORDER BY n), x -> 'INV-' || x) FROM v GROUP BY k",
                "n::VARCHAR || '/' || k",
                "n || '/' || k || '0'",
                "n || ('/' || k)",
                "concat(n, entity)",
                "printf('%d%s%d', n, '-', 0)",
                "printf('%d%%0', n)",
                "printf('%06d%*.2f', n, 10, round(k / 2, 2))",
                "printf('D' || k || '-%d%s', n, '/7')",
                "printf('%06d%s', n, left(uuid()::VARCHAR, 0))",
                "replace(replace('{n}-{z}', '{n}', printf('%03d', n)), '{z}', '00')",
                "SELECT no || '0' FROM (SELECT n || '/' || k AS no FROM v WHERE k >= 0)",
                "SELECT string_agg('#' || n, '' ORDER BY n) FROM v",
                "concat_ws('-', entity, n)",
                "('2027' || lpad(n::VARCHAR, 6, '0'))::BIGINT",
                "printf('%d%d', k, n)",
                "format('{1}/{0:0>6}', n, k)",
                "replace('INV-#', '#', n::VARCHAR)",
                "replace('2027-' || n, '-', '')",
                "regexp_replace(n::VARCHAR, '(\\d+)', 'INV-\\1')",
                "(2020 + k) * 1000000 + n",
                "n::DOUBLE",
                "n::UBIGINT",
                "try(n::INTEGER)",
                "json_object('no', n, 'k', k)",
                "map(['no'], [n])",
                "{'a': {'no': n, 'k': k}}.a.no",
                "(n, k)",
                "('000000' || n)[-6:]",
                "max(n) OVER (PARTITION BY i)",
                "list(n ORDER BY n) OVER (PARTITION BY k)",
                "SELECT unnest(list(n)) FROM v GROUP BY k",
                "SELECT unnest(list('R' || n)) FROM v GROUP BY k",
                "SELECT unnest(list('R' || n ORDER BY 'R' || n)) FROM v",
                "SELECT unnest(list(DISTINCT 'R' || n)) FROM v, range(2) GROUP BY k",
                "SELECT unnest(list(DISTINCT 'R' || n ORDER BY 'R' || n DESC NULLS FIRST)) FROM range(130) r(i) LEFT JOIN v USING (i)",
                "SELECT unnest(list(DISTINCT {no: n, parcels: i + 8})) FROM v, range(2) GROUP BY k",
                "SELECT unnest(l) FROM (SELECT unnest(list(l)) AS l FROM (SELECT list('R' || n) AS l FROM v GROUP BY k))",
                "SELECT unnest(list({n: n, k: k}), recursive := true) FROM v WHERE i >= 0 GROUP BY k",
                "SELECT x.n FROM (SELECT list({n: n, k: k}) AS l FROM v GROUP BY k), unnest(l) u(x)",
                "SELECT * FROM (UNPIVOT (SELECT n, i FROM v) ON n, i)",
                "SELECT k, list_filter(list({no: 'A2-' || n, k: k} ORDER BY n), x -> x.k >= 0) FROM v GROUP BY k",
                "SELECT k, [x for x in list(n ORDER BY n) if x > 0] FROM v GROUP BY k",
                "SELECT k, list(n ORDER BY n)[:3], list(n ORDER BY n)[4:] FROM v GROUP BY k",
                "SELECT k, list({no: n, k: k} ORDER BY n)::STRUCT(no INTEGER, k BIGINT)[] FROM v GROUP BY k",
                "SELECT k, to_json(list({no: n} ORDER BY n)) FROM v GROUP BY k",
                "SELECT i, list(n)[1] FROM v GROUP BY i",
                "SELECT i, any_value({no: n}) FROM v GROUP BY i",
                "SELECT flatten(list(l ORDER BY k)) FROM (SELECT k, list(n ORDER BY n) AS l FROM v WHERE i >= 0 GROUP BY k)",
                "SELECT DISTINCT 'A' || n FROM v, range(2)",
                "SELECT {no: n} FROM v WHERE k = 0 UNION ALL SELECT {no: n::INTEGER} FROM v WHERE k > 0"
            })
    void ordinaryFormsKeepTheNumber(String query) {
        engine.check(pipeline(query), SPREAD);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "n * 10 + n % 7",
                "10 * n + n % 7",
                "2027000000 + n * 10 + n % 7",
                "n || (n % 7)",
                "lpad(n::VARCHAR, 6, '0') || '0' || k",
                "(2027000000 + n) || k",
                "printf('%d%d', n, n % 7)",
                "printf('%06d%02d', n, k)",
                "printf('%06d2027', n)",
                "printf('D' || k || '%05d07', n)",
                "lpad(n::VARCHAR, 6, '0') || k",
                "lpad(n::VARCHAR, 6, '0') || '07'",
                "printf('%03d5', n)",
                "('0104' || lpad(n::VARCHAR, 5, '0') || k)::BIGINT",
                "printf('%04d%05d%d', 104, n, k)::BIGINT",
                "CASE WHEN n < 10 THEN '00' || n WHEN n < 100 THEN '0' || n ELSE n::VARCHAR END || k",
                "substr('000000' || n, length(n::VARCHAR) + 1) || k",
                "printf('%8d%08d', n, k)",
                "printf('%0*d%d', 3, n, k)",
                "format('{:0{}d}{}', n, 3, k)",
                "printf('D' || k || '-%03d%d', n, k)",
                "printf('D' || k || '-%d%d', n, n % 7)",
                "trim(lpad(n::VARCHAR, 3, '0')) || k",
                "right('00' || n, 3) || k",
                "('000' || n)[-3:] || k",
                "substr((1000 + n)::VARCHAR, 2) || k",
                "lpad(n::VARCHAR, greatest(3, length(n::VARCHAR))::INTEGER, '0') || k",
                "repeat('0', 3 - length(n::VARCHAR)) || n || k",
                "replace('2027-' || printf('%03d', n) || '-' || k, '-', '')",
                "(printf('%06d', n) || n % 7)::BIGINT",
                "replace(replace('{n}{y}', '{n}', printf('%03d', n)), '{y}', '2027')",
                "replace(replace(replace('{n}{z}{k}', '{n}', printf('%03d', n)), '{z}', '00'), '{k}', k::VARCHAR)",
                "replace(replace(replace('{n}{z}{c}', '{n}', printf('%03d', n)), '{z}', '00'), '{c}', (n % 7)::VARCHAR)",
                "replace(replace(replace('{n}{k} {k}{z}', '{n}', printf('%03d', n)), '{z}', '00'), '{k}', k::VARCHAR)",
                "replace(replace('{n}{z}', '{n}', printf('%03d', n)), '{z}', '01')",
                "replace(replace('{n}{c}', '{n}', n::VARCHAR), '{c}', (n % 7)::VARCHAR)",
                "replace(replace(replace('{n}{x}{c}', '{n}', n::VARCHAR), '{c}', (n % 7)::VARCHAR), '{x}', '')",
                "replace(replace(replace('<{b}>', '{b}', k || ': {n}{c}'), '{n}', n::VARCHAR), '{c}', (n % 7)::VARCHAR)",
                "replace(replace('<{n}>', '{n}', n || '{c}'), '{c}', (n % 7)::VARCHAR)",
                "replace(replace(replace('{n}{x}{c}', '{n}', n::VARCHAR), '{x}', if(k = 0, '', '-')), '{c}', (n % 7)::VARCHAR)",
                "replace(replace(replace('{n}{x}{z}', '{n}', printf('%03d', n)), '{x}', if(k = 0, '', '7')), '{z}', '00')",
                "n || (n * 31 + k) % 2",
                "n || (98 - (k * 1000000 + n) * 100 % 97)",
                "n || (n // 1000000)",
                "SELECT no || k FROM (SELECT printf('INV-%03d', n) AS no, k FROM v WHERE k >= 0)",
                "SELECT no || digit FROM (SELECT '2027' || n AS no, n % 7 AS digit FROM v WHERE k >= 0)",
                "SELECT array_to_string(list(printf('%03d', n) ORDER BY n), '') FROM v",
                "SELECT no || k FROM (SELECT lpad(n::VARCHAR, 6, '0') AS no, k FROM v WHERE k >= 0)",
                "SELECT string_agg(lpad(n::VARCHAR, 6, '0'), '' ORDER BY n) FROM v",
                "n * 100 + 98 - (n * 100) % 97"
            })
    void digitsAfterTheNumberNeedThePlainNumberToo(String query) {
        assertThatThrownBy(() -> engine.run(pipeline(query), SPREAD))
                .hasMessageContaining("publish the plain number too");
        engine.run(pipeline(query) + "; CREATE TABLE numbers AS SELECT n FROM v", SPREAD);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "lpad(n::VARCHAR, 2, '0')",
                "'7' || right('0' || n, 2)",
                "n % 100",
                "202700 + n",
                "(n + 0)::DECIMAL(2, 0)"
            })
    void theLastNumberThatFitsAWidthPasses(String form) {
        engine.check(
                "CREATE TABLE result AS SELECT " + form
                        + " AS no FROM (SELECT next_number('INV', i + 1) AS n FROM range(99) rows(i))",
                SPREAD);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'INV-' || n",
                "'INV-' || lpad(n::VARCHAR, 8, '0')",
                "'INV-2027-' || n",
                "n || '/2027'",
                "format('Nº {:06d} für {}', n, k)",
                "2027000000 + n"
            })
    void anOrdinaryFormIsCheckedWithoutShufflingItsRows(String form) {
        assertThat(rowsCompared(form)).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"2027000000 + unnest(list(n))", "unnest(list_sort(list('R' || n)))"})
    void aListMayBeSortedByTextAndItsNumbersMayGetMoreDigits(String form) {
        String sql = pipeline("SELECT " + form + " AS no FROM v GROUP BY k");
        engine.run(sql + "; CREATE TABLE numbers AS SELECT n FROM v", SPREAD);
        ExpectedToFail.because(
                "a list remembers digits and places as they were",
                () -> assertThatCode(() -> engine.run(sql, SPREAD)).doesNotThrowAnyException());
    }

    @Test
    void valuesAreComparedIfTheDigitsBeforeTheNumberVary() {
        assertThat(rowsCompared("k || lpad(n::VARCHAR, 8, '0')")).isGreaterThanOrEqualTo(MANY);
    }

    /** A few rows would stay in one task. */
    private static long rowsCompared(String form) {
        return engine.check(pipeline(form).replace("'t/", "'many/"), InProcess.OPTIONS.withRowsPerTask(MANY / 4))
                .rowsSentBy(body ->
                        body.columns().stream().anyMatch(column -> column.name().equals("value_hash")));
    }

    @Test
    void equalNumbersOfTwoSeriesAreToldApart() {
        String sql = """
        CREATE VIEW v AS SELECT next_number('S' || k, row_number() OVER (PARTITION BY k ORDER BY i)) AS n, *
        FROM 't/*.parquet';
        CREATE TABLE result AS SELECT %s FROM v""";
        engine.check(sql.formatted("'R' || n"), SPREAD);
        String listed = "list_filter(list({no: n, i: i} ORDER BY i), x -> x.i <> %d)";
        engine.check(sql.formatted(listed.formatted(-1)), SPREAD);
        assertThatThrownBy(() -> engine.run(sql.formatted(listed.formatted(9)), SPREAD))
                .hasMessageContaining("would have a gap");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "n % 100",
                "sign(n)",
                "SELECT n FROM v WHERE n <> 9 UNION ALL SELECT n * 31 FROM v",
                "n || sign(n)",
                "n || if(n > 0, 5, 6)",
                "CASE WHEN n < 10 THEN '0' || n ELSE n::VARCHAR END || 5",
                "SELECT split_part(no, '/', 1) FROM (SELECT (i + 1) || '/' || n AS no FROM v WHERE k >= 0)",
                "SELECT list_filter(list(n ORDER BY n), x -> x <> 1) FROM v",
                "SELECT list_filter(list({no: n, parcels: k, i: i} ORDER BY n), x -> x.i <> 1) FROM v",
                "SELECT [n] FROM v WHERE n <> 3 UNION ALL SELECT list(n % 7) FROM v",
                "SELECT n FROM v WHERE n < 120 UNION ALL SELECT count(n) FROM v",
                "{'no': n % 100, 'last': i + 1}",
                "n + 1",
                "n * 2",
                "substr((1000000 + n)::VARCHAR, 6)",
                "printf(if(k = 0, '%x', '%d'), n)",
                "least(n, 119)",
                "n > 0",
                "md5(n::VARCHAR)",
                "'INV-' || lpad(n::VARCHAR, 2, '0')",
                "right('00' || n, 2)",
                "entity || n",
                "nullif(n, 5)",
                "CASE WHEN n = 9 THEN 999 ELSE n END",
                "CASE WHEN n = 1 THEN 'VOID-1' ELSE 'INV-' || n END",
                "lpad(if(n = 9, 999, n)::VARCHAR, 6, '0')",
                "coalesce(nullif(i, 5), n)",
                "TRY_CAST(n + 100 AS TINYINT)",
                "if(random() < 0.5, n, 0)",
                "SELECT shown FROM (SELECT n, n // 2 AS shown FROM v)",
                "SELECT i, count(n) FROM v GROUP BY i",
                "SELECT i, sum(n) FROM v, range(2) GROUP BY i",
                "SELECT n % 100 AS last_digits, count(*) FROM v GROUP BY i, last_digits",
                "SELECT k, list(n % 100) FROM v GROUP BY k",
                "SELECT k, list(n ORDER BY n)[2:] FROM v GROUP BY k",
                "SELECT k, len(list(n)) FROM v GROUP BY k",
                "n * 10",
                "n * 10 + 5",
                "n * 10 + n",
                "printf('%0*d', n, 6)",
                "format('{:0{}d}', 6, n)",
                "left('INV-' || lpad(n::VARCHAR, 6, '0'), 9)",
                "n * 101",
                "n + n * 1000",
                "-n",
                "n || '0'",
                "n || 5",
                "replace(replace(replace('{no}{a} {b}', '{no}', n::VARCHAR), '{a}', k::VARCHAR), '{b}', 'x')",
                "replace(replace(replace('{no}{a} {b}', '{no}', n::VARCHAR), '{a}', k::VARCHAR), '{b}', uuid()::VARCHAR)",
                "replace(replace(replace('{no}{a} {b}', '{no}', n::VARCHAR), '{a}', k::VARCHAR), '{b}', (n % 7)::VARCHAR)",
                "replace(replace('{no}{a}', '{no}', n::VARCHAR), '{a}', random()::VARCHAR)",
                "replace(replace('{no}{ref}', '{no}', printf('%03d', n)), '{ref}', uuid()::VARCHAR)",
                "replace(n || '{a}', '{a}', (random() * 9)::INTEGER::VARCHAR)",
                "replace(replace('{no}{z}', '{no}', lpad(n::VARCHAR, 6, '0')), '{z}', '00')",
                "replace(replace('{no}{z}', '{z}', '00'), '{no}', lpad(n::VARCHAR, 6, '0'))",
                "replace(replace('{no}{z}00', '{no}', lpad(n::VARCHAR, 6, '0')), '{z}', '')",
                "replace(replace(replace(k || '-{no}{z}{y}', '{y}', '0/27'), '{no}', printf('%06d', n)), '{z}', '0')",
                "replace(lpad(n::VARCHAR, 6, '0') || '{z}', '{z}', '0')",
                "replace(replace('<{no}>', '{no}', printf('%06d{z}', n)), '{z}', '00')",
                "replace(replace(replace('<{b}>', '{b}', k || ': {no}{z}'), '{no}', printf('%06d', n)), '{z}', '00')",
                "n::VARCHAR || (n - n + 5)::VARCHAR",
                "n || lpad((n * 97 % 97)::VARCHAR, 2, '0')",
                "n || (n * 10 + k) % 10",
                "n * 10 + n * 10 % 10",
                "n * 10 + n - n + 5",
                "SELECT no || digit FROM (SELECT 'A' || n AS no, n % 1 AS digit FROM v WHERE k >= 0)",
                "('00' || printf('%06d', n) || '5')::BIGINT",
                "trim(n::VARCHAR) || '5'",
                "trim(n::VARCHAR) || k",
                "printf('%01d5', n)",
                "printf('%02d5', n)",
                "printf('%2d%d', n, k)",
                "printf('%d%2d', n, 55)",
                "printf('%0*d5', 2, n)",
                "format('{:02d}5', n)",
                "printf('D' || k || '-%02d5', n)",
                "printf('D' || k || '-%d%d', n, k)",
                "(n + 0) || '5'",
                "coalesce(n::VARCHAR, '') || '5'",
                "right(n::VARCHAR, 6) || '5'",
                "ltrim(printf('%06d', n), '0') || '5'",
                "trim(lpad(n::VARCHAR, 6, ' ')) || '5'",
                "(printf('%06d', n) || '5')::BIGINT",
                "lpad(n::VARCHAR, length(n::VARCHAR)::INTEGER, '0') || '5'",
                "translate(n || '-5', '-', '')",
                "regexp_replace(n || '-5', '-', '')",
                "replace('D' || k || '-#5', '#', n::VARCHAR)",
                "SELECT no || k FROM (SELECT 'INV-' || n AS no, k FROM v WHERE k >= 0)",
                "SELECT replace(no, '-', '') FROM (SELECT n || '-5' AS no FROM v WHERE k >= 0)",
                "SELECT x.no || x.k FROM (SELECT {no: n, k: k} AS x FROM v WHERE k >= 0)",
                "SELECT string_agg(n, '') FROM v",
                "SELECT array_to_string(list(n), '') FROM v",
                "(2027000000 + n) || '0'",
                "n || k",
                "'INV-' || n || '0'",
                "n || '' || '0/27'",
                "lpad(n::VARCHAR, 6, '0') || '0'",
                "concat(n, '0', '-A')",
                "concat(n, NULL, 0)",
                "concat_ws('', n, '0')",
                "concat_ws('0', n, 'A')",
                "printf('%d0', n)",
                "printf('INV-%06d00', n)",
                "printf('%d%d', n, 0)",
                "printf('%d%02d', n, k)",
                "printf('D' || k || '-%d0', n)",
                "format('{}0', n)",
                "format('{1}{0}', 5, n)",
                "replace('INV-#0', '#', n::VARCHAR)",
                "replace(n || '{z}', '{z}', '0')",
                "replace(n || '-0', '-', '')",
                "replace(n::DECIMAL(9, 2)::VARCHAR, '.', '')",
                "SELECT no || '0' FROM (SELECT 'INV-' || n AS no FROM v WHERE k >= 0)",
                "SELECT string_agg(n, '0,') FROM v",
                "SELECT array_to_string(list(n), '0,') FROM v",
                "rpad(n::VARCHAR, 6, '0')",
                "if(n = 1, '1', '') || n",
                "'Nº für ' || n || '0 €'",
                "lpad(n::VARCHAR, 6, '1')",
                "printf('%x', n)",
                "printf('%d', i + 1, n)",
                "printf('%.2s', n::VARCHAR)",
                "format('{:0<6}', n)",
                "greatest(n, 10)",
                "{'no': n, 'last': i + 1}.last",
                "split_part((i + 1) || '-' || n, '-', 1)",
                "left((i + 1) || '-' || n, 6)",
                "[n, i + 1][2] + 1",
                "SELECT k, list_filter(list({no: n, other: i + 8}), x -> x.no <> 8) FROM v GROUP BY k",
                "SELECT k, list_filter(list('A' || (n + 7) || '-' || n), x -> x <> 'A15-8') FROM v GROUP BY k",
                "SELECT k, list_transform(list({no: n, other: i + 1}), x -> {no: nullif(x.no, 5), other: x.other}) FROM v GROUP BY k",
                "SELECT k, list_transform(list({no: n, other: i + 1}), x -> x.other) FROM v GROUP BY k",
                "SELECT k, list_transform(list(n), x -> x * 10) FROM v GROUP BY k",
                "SELECT x FROM (SELECT unnest(list(n)) AS x FROM v GROUP BY k) WHERE x <> 5",
                "SELECT x FROM (SELECT unnest(list({no: n, other: i + 8})) AS x FROM v GROUP BY k) WHERE x.no <> 8",
                "SELECT x FROM (SELECT unnest(list(DISTINCT {no: n, other: i + 8})) AS x FROM v GROUP BY k) WHERE x.no <> 8",
                "SELECT x FROM (SELECT unnest(list('A' || (i + 8) || '-' || n)) AS x FROM v GROUP BY k) WHERE x <> 'A15-8'",
                "SELECT list(x) FROM (SELECT unnest(list({no: n, other: i + 8})) AS x FROM v GROUP BY k) WHERE x.no <> 8",
                "SELECT x.other FROM (SELECT unnest(list({no: n, other: i + 1})) AS x FROM v GROUP BY k)",
                "SELECT * FROM (UNPIVOT (SELECT n, i + 1 AS other FROM v) ON n, other) WHERE name = 'other' AND value > 1",
                "max(n) OVER (PARTITION BY k)",
                "row_number() OVER (ORDER BY n)",
                "SELECT n FROM v WHERE n > 1 UNION ALL SELECT count(n) FROM v GROUP BY i",
                "SELECT n FROM v WHERE n <> 3 UNION ALL SELECT n % 7 FROM v"
            })
    void anotherValueInItsPlaceIsAGap(String query) {
        assertThatThrownBy(() -> engine.run(pipeline(query), SPREAD)).hasMessageContaining("INV would have a gap");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "replace(replace('{no} {ref}', '{no}', n::VARCHAR), '{ref}', uuid()::VARCHAR)",
                "replace(replace('{no} {ref}', '{ref}', uuid()::VARCHAR), '{no}', n::VARCHAR)",
                "replace(replace('{no}{ref}', '{no}', n::VARCHAR), '{ref}', if(k = 0, '/', '-') || uuid())",
                "replace(replace('{no} {ref}', '{no}', n::VARCHAR), '{ref}', if(random() < 0.5, 'A', 'B') || uuid())"
            })
    void aTemplateMayHaveARandomValue(String letter) {
        InProcess.Run run = engine.run(pipeline(letter + " AS letter, uuid() AS id"), SPREAD);
        assertThat(RunningCluster.rows(
                        "SELECT count(DISTINCT right(letter, 36)) FILTER (right(letter, 36) <> id::VARCHAR) FROM '"
                                + run.output() + "/result/*.parquet'"))
                .containsExactly("120");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(SELECT next_number('B', v.k + 1))",
                "(SELECT next_number(s.entity, v.k + 1) FROM v s WHERE s.i = v.k)",
                "(SELECT next_number('B', v.k + 1) FROM v s WHERE s.i > v.k LIMIT 1)",
                "(SELECT max(next_number('B', v.k + s.i)) FROM v s WHERE s.k = v.k)",
                "SELECT x FROM v, (SELECT next_number('B', v.k + 1) AS x FROM v s WHERE s.i = v.k)",
                "SELECT x FROM v LEFT JOIN (SELECT next_number('B', v.k + 1) AS x FROM range(2) r(j) WHERE j < v.k) ON true",
                "SELECT x FROM v, LATERAL (SELECT next_number('B', v.k + 1) AS x FROM v s WHERE s.i < v.k LIMIT 1)"
            })
    void outerRowsCannotShareADrawInASubquery(String query) {
        assertThatThrownBy(() -> engine.plan(pipeline(query), SPREAD)).hasMessageContaining("inside a subquery");
    }

    @Test
    @Timeout(60)
    void aLongTextOfNumbersIsTrimmedInLinearTime() {
        engine.run("""
                CREATE TABLE result AS SELECT rtrim(string_agg(n || ',', ''), ',') \
                FROM (SELECT next_number('INV', i + 1) AS n FROM range(100000) rows(i))""", InProcess.OPTIONS);
    }

    @ParameterizedTest
    @Timeout(120)
    @ValueSource(
            strings = {
                "SELECT k, unnest(l) FROM (SELECT k, list(n ORDER BY n) AS l FROM w GROUP BY k)",
                "SELECT x.n FROM (SELECT list({n: n, cents: 100}) AS l FROM w), unnest(l) u(x)",
                "SELECT 'INV-' || unnest(list_reverse_sort(list(n))) FROM w",
                "SELECT unnest(string_split(string_agg(printf('INV-%08d', n), ' '), ' ')) FROM w",
                "SELECT unnest(l), generate_subscripts(l, 1) FROM (SELECT list(n) AS l FROM w)",
                "SELECT unnest(list([n])[:7], recursive := true) FROM w UNION ALL SELECT unnest(list(n)) FROM w"
            })
    void aLongListIsUnnestedWithoutJudgingEachElementForEachNumber(String query) {
        InProcess.Run run = engine.run("""
                CREATE VIEW w AS SELECT next_number('INV', i + 1) AS n, i % 2 AS k FROM range(50000) rows(i);
                CREATE TABLE result AS\s""" + query, InProcess.OPTIONS);
        assertThat(RunningCluster.rows(
                        "SELECT count(*) FROM (SELECT DISTINCT * FROM '" + run.output() + "/result/*.parquet')"))
                .containsExactly("50000");
    }

    @Test
    void aTemplateIsSearchedOnceHoweverManyPlaceholdersItHas() {
        assertThat(searches(8)).isEqualTo(searches(2));
    }

    private static int searches(int placeholders) {
        String text = "replace('{no} {a} {aa}', '{no}', n::VARCHAR)";
        for (int i = 1; i <= placeholders; i++) {
            text = "replace(" + text + ", '{" + "a".repeat(i) + "}', k::VARCHAR)";
        }
        return engine.plan(pipeline(text), SPREAD).plan().toString().split("regexp_", -1).length;
    }

    /** Each series has an even chance of a hash that fits a BIGINT, which DuckDB would compute as it binds. */
    @ParameterizedTest
    @ValueSource(strings = {"A", "B", "C", "D", "INV", "CREDIT"})
    void aCallOnConstantsIsDrawnToo(String series) {
        engine.check("CREATE TABLE batch AS SELECT 'no ' || next_number('" + series + "', 1) AS no", SPREAD);
    }
}
