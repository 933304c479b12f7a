package reckon.sql.fraction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.AggregateCall;
import reckon.plan.Pipeline;
import reckon.plan.ReckonException;
import reckon.plan.Rel;
import reckon.plan.WindowCall;
import reckon.sql.Workbench;
import reckon.sql.database.Session;

/** The tax in a gross 0.03 is 0.005, which DOUBLEs miss by more than a single quotient could. Expected values are by hand. */
class TwinsTest {
    private static final String REPORT = "CREATE VIEW o AS FROM 'o.parquet';";
    private static final String BILL =
            REPORT + "CREATE TABLE ids AS SELECT id FROM o; CREATE UNIQUE INDEX i ON ids (id);";

    private static Workbench bench;

    @BeforeAll
    static void open(@TempDir Path folder) throws SQLException {
        bench = new Workbench(folder, "UTC");
        bench.write("o.parquet", "SELECT 1 AS id, 0.03::DECIMAL(12, 2) AS gross, 3 AS n, 1.005::DOUBLE AS measured");
    }

    @AfterAll
    static void close() {
        bench.close();
    }

    /** The last statement is a bare query. */
    private static String table(String statements) {
        int last = statements.lastIndexOf(';') + 1;
        return statements.substring(0, last) + " CREATE TABLE t AS " + statements.substring(last);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            WITH v AS (SELECT gross, gross / 1.2 AS net FROM o) SELECT round(gross - net, 2) FROM v | (0.01,)
            SELECT round(gross - (SELECT gross / 1.2), 2), round(gross - divide(gross, 1.2), 2) FROM o | (0.01, 0.01)
            SELECT cast_to_type(gross - gross / 1.2, gross), CAST(gross - gross / 1.2 AS main.decimal(4, 2)) FROM o | (0.01, 0.01)
            SELECT round(vat, 2) FROM (SELECT gross - gross / 1.2 AS vat FROM o GROUP BY id, vat) | (0.01,)
            SELECT round(CASE WHEN n > 0 THEN _e - _e / 1.2 ELSE '0' END, 2) FROM (SELECT n, gross AS _e FROM o) | (0.01,)
            SELECT 0.1 * n / n IS DISTINCT FROM 0.1, 70 * gross / (10 * gross) <= 7, sign(gross / 7 * 7 - gross) FROM o | (false, true, 0)
            CREATE MACRO vat(price, k) AS round(price - price / (SELECT 1.2 FROM o r WHERE r.n = k), 2); SELECT vat(gross, n) FROM o | (0.01,)
            CREATE MACRO vat(day) AS TABLE SELECT round(gross - gross / 1.2, 2) FROM o WHERE day + INTERVAL 1 DAY > day; FROM vat(DATE '2027-01-04') | (0.01,)
            SELECT round(565.16 * ceil(98 * n) * (1 - 30 / 100) / 1.6, 2), round(ceil(n) * 0.7 - 2.095, 2) FROM o | (72693.71, 0.01)
            SELECT round(q, 2), round(least, 2) FROM (SELECT (440005347.01 + n) / 1.100001 AS q FROM o), (SELECT min(x) AS least FROM (VALUES (1 / 200), (1 / 200 - 1 / 1e30)) v(x)) | (400004500.0, 0.0)
            SELECT n / 100 AS rate, round(sum(gross) * rate * 1000, 2), ceil(n / 2)::INT FROM o GROUP BY ROLLUP (rate, ceil(n / 2), n) HAVING n IS NULL AND grouping(ceil(n / 2)) = 0 | (0.03, 0.9, 2)
            SELECT count(*), count(DISTINCT q), max(r) FROM (SELECT q, rank() OVER (ORDER BY q) AS r FROM (VALUES (0.3 / 3), (0.1 / 1)) v(q)) | (2, 1, 1)
            SELECT quantile_cont(gross, 1 / 2), round(max(gross) - 0.03 / 1.2, 2) FROM o, range(ceil(3 / 2)::INT) LIMIT 6 / 2 | (0.03, 0.01)
            SELECT count(*), max(try(measured / 3 + 1 / 4)) < 1 FROM o, range(try(4 / 2)::INT) | (2, true)
            SELECT typeof(round(nullif(gross, n / 2), 1)), [gross / 2, 2.5]::INT[], round(greatest(*COLUMNS(['gross', 'n'])) / 8, 2) FROM o | `('DECIMAL(12,1)', [0, 2], 0.38)`
            SELECT round(avg(x), 2), round(sum(x / 1e-30) / 1e40, 2) FROM (SELECT 5999999999.995::DECIMAL(38, 28) AS x FROM range(2)) | (6000000000.0, 1.2)
            SELECT round(if(n = 3, gross - gross / 1.2, measured), 2), round(if(n = 2, gross / 3, measured), 2) FROM o | (0.01, 1.01)
            SELECT printf('%.2f', round(gross / 6, 2)), ([round(gross / 6, 2)][1] * 0.5)::DECIMAL(4, 2) FROM o | (0.01, 0.01)
            SELECT round([measured / 3][1], 2), round(power(1 + gross / 12, n), 2), printf('%.1f', inexact(n / 4)), round(var_pop(n / 3) OVER ()) FROM o | (0.34, 1.01, 0.8, 0.0)
            WITH RECURSIVE r(b, k) AS (SELECT gross, 0 FROM o UNION ALL SELECT b + round_quotient(b, 6, 2)::DECIMAL(9, 2), k + 1 FROM r WHERE k < 1) SELECT max(b) FROM r | (0.04,)
            SELECT 1 / (gross / 0) < 1, sum(-gross / 1e-30 / 1e-30) < 0, [round(x / 6, 2) FOR x IN [gross]]::DECIMAL(4, 2)[] FROM o GROUP BY gross | (true, true, [0.01])
            SELECT round_quotient(2.1, n / 10, 0, 'ceil'), round_quotient(gross, 6, 2, 'floor') FROM o | (7.0, 0.0)
            SELECT round(measured / 3, 2), round(inexact(n / 2)), n / 2 FROM o LIMIT 100 PERCENT | (0.34, 2.0, 1.5)
            CREATE MACRO vat(x, f := NULL) AS round(x - x * coalesce(f, 1 / 1.2), 2); SELECT vat(gross) FROM o | (0.01,)
            CREATE MACRO vat(x, f := 12 / 10, g := power(2, 1 / 3), h := 'a/b', i := inexact(1 / 3)) AS round(x - x / f, 2); SELECT vat(gross) FROM o | (0.01,)
            SELECT round(median(n) / 100 - median(n) / 120, 2) FROM o | (0.01,)
            SELECT epoch_us(to_timestamp((1700000000000 + n) / 1000)) FROM o | (1700000000003000,)
            SELECT list_reduce([gross, gross], lambda a, b: (a - b / 1.2)::DECIMAL(12, 2)), [x::DECIMAL(4, 2) FOR x IN [round(gross / 6, 2)] IF x > 0], [round(x / 3, 2) FOR x IN [measured]] FROM o | (0.01, [0.01], [0.34])
            """)
    void aBillIsExact(String statements, String expected) {
        assertThat(bench.run(BILL + table(statements))).containsExactly(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT round(gross::DOUBLE, 2) AS x FROM o",
                "SELECT round(gross::DOUBLE + 1000 - 1000, 2) AS x FROM o",
                "SELECT unnest([gross::DOUBLE]) AS x FROM o",
                "SELECT ([gross]::DOUBLE[])[1] AS x FROM o",
                "SELECT ({a: gross, b: 'text'}::STRUCT(a DOUBLE, b VARCHAR)).a AS x FROM o",
                "SELECT flatten([list_reverse([gross::DOUBLE])])[1] AS x FROM o",
                "SELECT [y::DOUBLE FOR y IN [gross]][1] AS x FROM o",
                "SELECT [y FOR y IN [gross::DOUBLE] IF y > 0][1] AS x FROM o",
                "SELECT fsum(gross) AS x FROM o",
                "SELECT kahan_sum(gross) OVER () AS x FROM o",
                "SELECT favg(gross) AS x FROM o",
                "SELECT mode(gross::DOUBLE) AS x FROM o",
                "SELECT {price: round(gross / 1, 2), weight: sqrt(id)}.price AS x FROM o",
                "SELECT s.price AS x FROM (SELECT {price: gross::DOUBLE, weight: measured} AS s FROM o)",
                "SELECT x FROM (UNPIVOT (SELECT gross::DOUBLE AS g, measured FROM o) ON g, measured INTO NAME k VALUE x) WHERE k = 'g'",
                "FROM unnest([3e-2]) u(x)"
            })
    void anExactNumberStaysExactAsADouble(String price) {
        assertThat(bench.run(BILL + table("SELECT round(x - x / 1.2, 2) FROM (" + price + ")")))
                .containsExactly("(0.01,)");
    }

    /** In DOUBLEs, 1000.005 - 1000 is 0.00499999999999545, and 0.1 + 0.2 is above 0.3. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT round(a - 1000, 2), (a - 1000)::DECIMAL(9, 2), floor((a - 1000) * 1000) FROM (SELECT (gross + 999.975)::DOUBLE AS a FROM o) | (0.01, 0.01, 5.0)
            SELECT round(sum(a), 2), round(fsum(a), 2) FROM (VALUES (1000.005::DOUBLE), (-1000)) v(a) | (0.01, 0.01)
            SELECT n * 1e-1 = 0.3, gross::DOUBLE * 10 - 0.2 <= 0.1 FROM o | (true, true)
            SELECT count(DISTINCT a + b) FROM (VALUES (1e-1, 2e-1), (3e-1, 0)) v(a, b) | (1,)
            SELECT concat('zone ', n::DOUBLE * 2 + 1), concat(round(gross::DOUBLE * 3, 2)), to_json({p: gross::DOUBLE, w: measured}) FROM o | `(zone 7.0, 0.09, '{"p":0.03,"w":1.005}')`
            SELECT round(quantile_cont(n, 0.95) / 2), round(median(gross::DOUBLE), 2), round(percent_rank() OVER () + epoch(INTERVAL 1 HOUR) / 7) FROM o | (2.0, 0.03, 514.0)
            SELECT round([sqrt(x) FOR x IN [n]][1] / 2, 2), printf('%.2f', coalesce(measured, gross * 1e0) * 2), round(inexact(product(gross)), 2) FROM o GROUP BY n, measured, gross | (0.87, 2.01, 0.03)
            SELECT printf('%.2f', [measured, 0e0][1] * 2), printf('%.2f', gross::VARCHAR::DOUBLE / 3), printf('%.2f', ([gross]::FLOAT[])[1] / 3) FROM o | (2.01, 0.01, 0.01)
            """)
    void arithmeticWithoutADivisionIsExactAndTrueDoublesPass(String query, String expected) {
        assertThat(bench.run(BILL + table(query))).containsExactly(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT round(gross::DOUBLE * 1.5, 2), round(1.5e0 * 1.1, 1) FROM o LIMIT 100 PERCENT",
                "SELECT round(round(gross::DOUBLE, 2) * 1.5, 2) FROM o LIMIT 100 PERCENT",
                "SELECT [x * 1.5e0 FOR x IN [gross]]::DECIMAL(9, 2)[] FROM o",
                "SELECT [round(x * y, 2) FOR x IN [1, 2]] FROM (SELECT gross * 1.5e0 AS y FROM o)"
            })
    void aReportThatDoesNotDivideIsNeverRefused(String query) {
        assertThat(bench.bind(REPORT + table(query)).steps()).isNotEmpty();
        assertThatThrownBy(() -> bench.bind(BILL + table(query))).hasMessageContainingAll("bills", "inexact(x)");
    }

    /** 2^53 + 1 has no DOUBLE, so its third differs from that of the other row. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a / b AS q FROM (VALUES (9007199254740993, 3), (3002399751580331, 1)) v(a, b)",
                "SELECT sum(a) / count(*) AS q FROM (VALUES (1, 3002399751580331), (2, 3002399751580331), (2, 3002399751580331), (2, 3002399751580331)) v(k, a) GROUP BY k"
            })
    void equalQuotientsOfLargeIntegersShareARank(String quotients) {
        assertThat(bench.run(BILL + table("SELECT rank() OVER (ORDER BY q) FROM (" + quotients + ")")))
                .containsExactly("(1,)", "(1,)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT round(product(gross) / 6, 2) FROM o                                   | rounds or casts
            SELECT round(list_dot_product([gross], [1.5]), 2) FROM o                     | rounds or casts
            SELECT round(gross * f, 2) FROM o, repeat(1 / 6, 1) r(f)                     | rounds or casts
            SELECT round(gross * f, 2) FROM o, repeat(1 / 6, 1) r(f) LIMIT 100 PERCENT   | runs whole
            SELECT [round(x - x / 1.2, 2) FOR x IN [gross::DOUBLE]] FROM o               | rounds or casts
            SELECT round([gross * 1.5e0][1], 2) FROM o                                   | rounds or casts
            SELECT printf('%.2f', gross * 1.5e0) FROM o                                  | makes a text
            SELECT round([gross / 6][1], 2) FROM o                                       | rounds or casts
            SELECT median(gross / 6)::DECIMAL(9, 2) FROM o                               | rounds or casts
            SELECT list(gross / 6)::DECIMAL(9, 2)[] FROM o                               | rounds or casts
            SELECT round(list_avg([gross]), 2) FROM o                                    | rounds or casts
            SELECT round(list_sum([round(gross / 6, 2)]) / 2, 2) FROM o                  | rounds or casts
            SELECT list_transform([gross / 6], lambda q: round(q, 2)) FROM o             | rounds or casts
            SELECT round(q, 2) FROM (SELECT (random() * 9)::INT / 6 AS q FROM o)         | rounds or casts
            SELECT [round(x - x / 1.2, 2) FOR x IN [round(n / 100, 2)]] FROM o           | rounds or casts
            SELECT [round(p - p / x, 2) FOR x IN [1.2]] FROM (SELECT round(n / 100, 2) AS p FROM o) | rounds or casts
            SELECT round(list_reduce([gross, gross], lambda a, b: a - b / 1.2), 2) FROM o | rounds or casts
            SELECT even(gross / 7 * 7) FROM o                                            | rounds or casts
            SELECT printf('%.2f', gross / 6) FROM o                                      | makes a text
            SELECT printf('%.2f', 1 / 8)                                                 | makes a text
            SELECT to_json({q: gross / 6}) FROM o                                        | makes a text
            SELECT string_agg(gross / 6) FROM o                                          | makes a text
            SELECT list_transform([gross], lambda x: (x / 6)::VARCHAR) FROM o            | makes a text
            SELECT id FROM o WHERE [gross / 6][1] >= 0.005                               | compares
            SELECT round([round(x / 6, 2) * 0.5 FOR x IN [gross]][1], 2) FROM o          | rounds or casts
            SELECT max({q: gross / 6, id: id}).id FROM o                                 | compares
            SELECT len(list(DISTINCT gross / 6)) FROM o                                  | compares
            SELECT count(*) OVER (ORDER BY gross / 6 RANGE 1 PRECEDING) FROM o           | compares
            SELECT id FROM o WHERE gross / 6 >= 0.005 LIMIT 100 PERCENT                  | runs whole
            SELECT round(q, 2) FROM (SELECT gross / 6 AS q FROM o) LIMIT 100 PERCENT     | runs whole
            """)
    void whatHasLostItsFractionIsRefusedInABillAlone(String query, String cause) {
        assertThatThrownBy(() -> bench.bind(BILL + table(query))).hasMessageContainingAll("bills", cause, "inexact(x)");
        assertThat(bench.bind(REPORT + table(query)).steps()).isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT round(gross / 6, 2) FROM o LIMIT 100 PERCENT                          | round_quotient
            SELECT round(1 / 8, 2) FROM o LIMIT 100 PERCENT                              | round_quotient
            SELECT round(avg(gross) OVER (), 2) FROM o, range(2) LIMIT 100 PERCENT       | round_quotient
            SELECT round(if(gross / 6 < 1, 1.5, 2)) FROM o LIMIT 100 PERCENT             | round_quotient
            SELECT [x / 6 FOR x IN [gross]]::DECIMAL(9, 2)[] FROM o                      | inside the lambda
            SELECT [round(x * avg(gross), 2) FOR x IN [1, 2]] FROM o                     | inside the lambda
            SELECT round_quotient(gross, 6, 2, id::VARCHAR) FROM o                       | is a constant
            SELECT round_quotient(gross::VARCHAR, 6, 2) FROM o                           | No function matches
            CREATE MACRO vat(x, f := 1 / 1.2) AS round(x - x * f, 2); SELECT vat(gross) FROM o | coalesce(f, 1 / 1.2)
            SELECT gross * try(9 / 7) FROM o                                             | leave that TRY out
            """)
    void aRoundingThatCannotBeExactWhereItDividesIsRefusedInAReportToo(String query, String wayOn) {
        assertThatThrownBy(() -> bench.bind(REPORT + table(query))).hasMessageContaining(wayOn);
    }

    @Test
    void aCheckAndAnErrorMayShowAQuotient() {
        assertThat(bench.bind(BILL + "SELECT n / 2, [n / 2] FROM o; SELECT error('is ' || n / 2) FROM o")
                        .bills())
                .isTrue();
    }

    @Test
    void aPlanThatUsesNoFractionHasNone() {
        Pipeline pipeline = bench.bind(BILL + """
                CREATE TABLE v AS SELECT id, n / id AS share, avg(gross / 3) AS mean FROM o GROUP BY id, n;
                CREATE TABLE t AS SELECT *, rank() OVER (ORDER BY share), max(mean) OVER () FROM v;
                CREATE VIEW w AS SELECT id, count(*) AS a, count(n) AS b, sum(gross::DOUBLE * 2) FROM o GROUP BY id;
                CREATE TABLE u AS SELECT *, rank() OVER (ORDER BY a / b), round(a::DOUBLE, 2) FROM w""");
        assertThat(pipeline.toString()).doesNotContain("fraction", "exact", "part of");
    }

    @Test
    void aRoundingAddsOnlyCallsThatSpreadAndSpill() {
        List<Rel> operators = Workbench.operators(bench.bind(REPORT + """
                CREATE TABLE a AS SELECT round(gross / n / max(gross / n) OVER (), 4) FROM o;
                CREATE TABLE b AS SELECT round(sum(DISTINCT gross / n), 2) FROM o;
                CREATE TABLE c AS PIVOT o ON n IN (1, 3) USING round(avg(gross), 2), round(sum(gross / id), 2)"""));
        SortedSet<String> functions = new TreeSet<>();
        for (Rel rel : operators) {
            if (rel instanceof Rel.Aggregate group) {
                group.calls().stream().map(AggregateCall::function).forEach(functions::add);
            } else if (rel instanceof Rel.Window window) {
                window.calls().stream().map(WindowCall::function).forEach(functions::add);
            }
        }
        assertThat(operators).noneMatch(Rel.Opaque.class::isInstance);
        assertThat(functions).containsExactly("avg", "count", "max", "row_number", "sum");
    }

    /** A function that a later DuckDB adds is refused, until someone has decided on it. */
    @Test
    void everyFunctionOfAQuotientIsExactOrRefusedOrKnownToGiveATrueDouble() {
        List<String> calls = Session.withEmptyDatabase("UTC", session -> session.column("""
                SELECT DISTINCT '"' || function_name || '"(' || array_to_string(list_transform(parameter_types,
                lambda t: if(t = 'INTEGER', '2', 'gross / 6')), ', ') || ')' FROM duckdb_functions()
                WHERE function_type IN ('scalar', 'aggregate') AND parameter_types[1] IN ('DOUBLE', 'ANY', 'T')
                AND function_name NOT LIKE '% %'""")).stream()
                .map(String::valueOf)
                .toList();
        SortedSet<String> inexact = new TreeSet<>();
        for (String call : calls) {
            try {
                String plan = bench.bind(BILL + "CREATE TABLE t AS SELECT (" + call + ")::DECIMAL(9, 2) AS v FROM o")
                        .toString();
                if (!plan.contains("function=exact ")) {
                    inexact.add(call.split("\"", -1)[1]);
                }
            } catch (ReckonException refusal) {
                assertThat(refusal.kind()).isEqualTo(ReckonException.Kind.USAGE);
            }
        }
        assertThat(calls).hasSizeGreaterThan(100);
        assertThat(String.join(" ", inexact)).isEqualTo("""
                ** ^ acos acosh asin asinh atan atan2 atanh can_cast_implicitly cbrt corr cos cosh cot count covar_pop \
                covar_samp degrees entropy exp gamma get_type inexact isfinite isinf isnan kurtosis kurtosis_pop lgamma ln \
                log log10 log2 nextafter pow power radians regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy \
                sem sin sinh skewness sqrt stddev stddev_pop stddev_samp tan tanh to_timestamp typeof var_pop var_samp variance""");
    }
}
