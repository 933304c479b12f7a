package reckon.acceptance.sql;

import static java.math.RoundingMode.CEILING;
import static java.math.RoundingMode.DOWN;
import static java.math.RoundingMode.FLOOR;
import static java.math.RoundingMode.HALF_EVEN;
import static java.math.RoundingMode.HALF_UP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.planner.InProcess;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Rel;
import reckon.sql.reference.ReferenceRun;

/** Rounded formulas against fractions of BigDecimals. Each query is planned and given to the reference run. As a whole statement it is exact too, or refused. */
class ExactCentsTest {
    private static final int ROWS = 3_000;
    private static final int GROUP = 6;
    private static final List<String> DIVISORS =
            List.of("0.8", "0.3", "1.2", "0.16", "2", "-0.4", "0.2", "1.19", "0.07", "12.5", "0.6");

    private static final List<Rounding> ROUNDINGS = List.of(
            new Rounding("round(%s, 2)", 2, HALF_UP),
            new Rounding("round(%s)", 0, HALF_UP),
            new Rounding("round(%s, -1)", -1, HALF_UP),
            new Rounding("round_even(%s, 2)", 2, HALF_EVEN),
            new Rounding("roundbankers(%s, 1)", 1, HALF_EVEN),
            new Rounding("ceil(%s)", 0, CEILING),
            new Rounding("floor(%s)", 0, FLOOR),
            new Rounding("trunc(%s)", 0, DOWN),
            new Rounding("trunc(%s, 2)", 2, DOWN),
            new Rounding("(%s)::DECIMAL(18, 2)", 2, HALF_UP),
            new Rounding("TRY_CAST(%s AS NUMERIC)", 3, HALF_UP),
            new Rounding("CAST(%s AS BIGINT)", 0, HALF_EVEN));

    private static final List<Line> LINES = new ArrayList<>();
    private static InProcess engine;
    private static Path references;

    private record Rounding(String sql, int digits, RoundingMode mode) {}

    private record Line(int id, Ratio a, Ratio b, Ratio n, Ratio huge) {
        Ratio sum() {
            return all(Line::a, Ratio::plus);
        }

        /** Over its group. */
        Ratio all(Function<Line, Ratio> value, BinaryOperator<Ratio> aggregate) {
            return LINES.subList(id / GROUP * GROUP, id / GROUP * GROUP + GROUP).stream()
                    .map(value)
                    .reduce(aggregate)
                    .orElseThrow();
        }
    }

    private record Formula(String sql, Function<Line, Ratio> value) {}

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder.resolve("engine"));
        references = folder;
        Random random = new Random(56);
        for (int id = 0; id < ROWS; id++) {
            long most = List.of(2_000L, 100_000L, 1_000_000_000L).get(id / GROUP % 3);
            LINES.add(new Line(
                    id,
                    Ratio.of(BigDecimal.valueOf(random.nextLong(-most, most), 2)),
                    Ratio.of(DIVISORS.get(random.nextInt(DIVISORS.size()))),
                    Ratio.of(random.nextInt(1, 32)),
                    Ratio.of(BigDecimal.valueOf(random.nextLong(), 2)
                            .multiply(BigDecimal.valueOf(random.nextLong(1L << 40))))));
        }
        String rows = LINES.stream()
                .map(line -> "(%d, '%s', '%s', %s, '%s')"
                        .formatted(line.id, line.a.above(), line.b.above(), line.n.above(), line.huge.above()))
                .collect(Collectors.joining(","));
        engine.write("lines", 3, """
                SELECT id, id // %d AS g, a::DECIMAL(12, 2) AS a, b::DECIMAL(6, 4) AS b, n, huge::DECIMAL(38, 2) AS huge
                FROM (VALUES %s) v(id, a, b, n, huge)""".formatted(GROUP, rows));
        engine.write("one", 1, """
                SELECT 61.98::DECIMAL(12, 2) AS price, 0.8 AS share, 0.03 AS gross, 0.2 AS rate, 0 AS nought,
                NULL::INT AS unknown, 1.005::DOUBLE AS measured, 'n/a' AS word, 18446744073709551615::UBIGINT AS most""");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    private static Formula random(Random random, int depth) {
        if (depth == 0) {
            return List.of(
                            new Formula("a", Line::a),
                            new Formula("a / b", line -> line.a.over(line.b)),
                            new Formula(
                                    "a / 30 * n",
                                    line -> line.a.over(Ratio.of(30)).times(line.n)),
                            new Formula("a / (1 + b)", line -> line.a.over(line.b.plus(Ratio.of(1)))),
                            new Formula("n / 8", line -> line.n.over(Ratio.of(8))),
                            new Formula("avg(a) OVER w", line -> line.sum().over(Ratio.of(GROUP))),
                            new Formula("sum(a) OVER w / 4", line -> line.sum().over(Ratio.of(4))))
                    .get(random.nextInt(7));
        }
        Formula x = random(random, depth - 1);
        Formula y = random(random, random.nextInt(depth));
        Function<Line, Ratio> l = x.value;
        Function<Line, Ratio> r = y.value;
        Function<Line, Boolean> isLess =
                line -> l.apply(line).minus(r.apply(line)).sign() < 0;
        Formula shape = List.of(
                        new Formula("%s + %s", line -> l.apply(line).plus(r.apply(line))),
                        new Formula("%s - (%s)", line -> l.apply(line).minus(r.apply(line))),
                        new Formula(
                                "-(%s) * b", line -> l.apply(line).times(line.b).times(Ratio.of(-1))),
                        new Formula("(%s) / b", line -> l.apply(line).over(line.b)),
                        new Formula(
                                "abs(%s)",
                                line -> l.apply(line)
                                        .times(Ratio.of(l.apply(line).sign()))),
                        new Formula("least(%s, NULL, %s)", line -> (isLess.apply(line) ? l : r).apply(line)),
                        new Formula("greatest(%s, %s)", line -> (isLess.apply(line) ? r : l).apply(line)),
                        new Formula(
                                "round(%s, 2)", line -> Ratio.of(l.apply(line).rounded(2, HALF_UP))),
                        new Formula(
                                "CASE WHEN %1$s < %2$s THEN %1$s ELSE 0.005 END",
                                line -> isLess.apply(line) ? l.apply(line) : Ratio.of("0.005")),
                        new Formula(
                                "coalesce(if(id %% 2 = 0, %s, NULL), %s)",
                                line -> (line.id % 2 == 0 ? l : r).apply(line)))
                .get(random.nextInt(10));
        return new Formula(shape.sql.formatted(x.sql, y.sql), shape.value);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aRoundedFormulaHasTheValueOfItsFraction(int seed) throws IOException {
        Random random = new Random(seed);
        Map<String, Function<Line, BigDecimal>> columns = new LinkedHashMap<>();
        for (Rounding rounding : Lists.join(ROUNDINGS, Lists.join(ROUNDINGS, ROUNDINGS))) {
            Formula formula = random(random, random.nextInt(4));
            // A cast of a plain DECIMAL takes a tie away from zero.
            add(columns, rounding, new Formula("(" + formula.sql + ") / 1", formula.value));
        }
        assertExact("", columns, "'lines/*.parquet' WINDOW w AS (PARTITION BY g)", 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"VIEW", "TEMP TABLE"})
    void aQuotientIsExactAfterAView(String kind) throws IOException {
        Map<String, Function<Line, BigDecimal>> columns = new LinkedHashMap<>();
        for (Rounding rounding : ROUNDINGS) {
            add(columns, rounding, new Formula("q", line -> line.a.over(line.b)));
            add(columns, rounding, new Formula("wide", line -> line.a.over(line.b)));
            add(
                    columns,
                    rounding,
                    new Formula("part", line -> line.a.times(line.n).over(Ratio.of(30))));
            add(columns, rounding, new Formula("mean", line -> line.sum().over(Ratio.of(GROUP))));
        }
        assertExact("""
                CREATE %s v AS SELECT id, a / b AS q, a::DECIMAL(38, 18) / b::DECIMAL(38, 18) AS wide, a * n / 30 AS part,
                avg(a) OVER (PARTITION BY g) AS mean FROM 'lines/*.parquet';""".formatted(kind), columns, "v", 1);
    }

    @Test
    void aMeanOfAGroupIsExact() throws IOException {
        Map<String, Function<Line, BigDecimal>> columns = new LinkedHashMap<>();
        Function<Line, Ratio> mean = line -> line.sum().over(Ratio.of(GROUP));
        for (Rounding rounding : ROUNDINGS) {
            add(columns, rounding, new Formula("sum(a) / count(*)", mean));
            add(columns, rounding, new Formula("avg(a) * 3 - sum(a) / 3", mean));
        }
        assertExact("", columns, "(SELECT g * %d AS id, a FROM 'lines/*.parquet') GROUP BY id".formatted(GROUP), GROUP);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " OVER (PARTITION BY g)"})
    void anAggregateOfQuotientsIsExact(String window) throws IOException {
        Map<String, Function<Line, BigDecimal>> columns = new LinkedHashMap<>();
        Function<Line, Ratio> share = line -> line.a.over(line.b);
        Function<Line, Ratio> tax = line -> line.a.minus(line.a.over(Ratio.of("1.2")));
        Function<Line, Ratio> daily = line -> line.a.over(line.n);
        BinaryOperator<Ratio> greatest = (x, y) -> x.minus(y).sign() < 0 ? y : x;
        for (Rounding rounding : ROUNDINGS) {
            add(columns, rounding, new Formula("sum(a / b)" + window, line -> line.all(share, Ratio::plus)));
            add(columns, rounding, new Formula("sum(a - a / 1.2)" + window, line -> line.all(tax, Ratio::plus)));
            add(columns, rounding, new Formula("max(a - a / 1.2)" + window, line -> line.all(tax, greatest)));
            add(
                    columns,
                    rounding,
                    new Formula(
                            "avg(a / n)" + window + " * 3",
                            line -> line.all(daily, Ratio::plus).over(Ratio.of(2))));
        }
        if (window.isEmpty()) {
            assertExact(
                    "",
                    columns,
                    "(SELECT g * %d AS id, a, b, n FROM 'lines/*.parquet') GROUP BY id".formatted(GROUP),
                    GROUP);
        } else {
            assertExact("", columns, "'lines/*.parquet'", 1);
        }
    }

    @Test
    void soIsThatOfAPivot() throws IOException {
        Function<Line, Ratio> tax = line -> line.a.minus(line.a.over(Ratio.of("1.2")));
        Function<Line, Ratio> share = line -> line.a.over(line.b);
        assertExact(
                "",
                Map.of(
                        "x_tax", line -> line.all(tax, Ratio::plus).rounded(2, HALF_UP),
                        "x_share", line -> line.all(share, Ratio::plus).rounded(0, FLOOR)),
                """
                (PIVOT (SELECT g * %d AS id, 'x' AS k, a, b FROM 'lines/*.parquet') ON k IN ('x')
                USING round(sum(a - a / 1.2), 2) AS tax, floor(sum(a / b)) AS share GROUP BY id)""".formatted(GROUP),
                GROUP);
    }

    @Test
    void aQuotientOfAnotherRowIsExact() throws IOException {
        Map<String, Function<Line, BigDecimal>> columns = new LinkedHashMap<>();
        Function<Line, Ratio> share = line -> line.a.over(line.b);
        Function<Line, Ratio> before = line -> line.id % GROUP == 0 ? Ratio.of(0) : share.apply(LINES.get(line.id - 1));
        for (Rounding rounding : ROUNDINGS) {
            add(
                    columns,
                    rounding,
                    new Formula(
                            "a / b - lag(a / b, 1, 0) OVER w",
                            line -> share.apply(line).minus(before.apply(line))));
            add(
                    columns,
                    rounding,
                    new Formula(
                            "a - arg_max(a / b, id) OVER (PARTITION BY g)",
                            line -> line.a.minus(line.all(share, (_, later) -> later))));
        }
        assertExact("", columns, "'lines/*.parquet' WINDOW w AS (PARTITION BY g ORDER BY id)", 1);
    }

    @Test
    void aHugeAmountKeepsEveryDigit() throws IOException {
        Map<String, Function<Line, BigDecimal>> columns = new LinkedHashMap<>();
        Formula share = new Formula(
                "huge / 7 * huge / (huge + 1) / b",
                line -> line.huge
                        .over(Ratio.of(7))
                        .times(line.huge)
                        .over(line.huge.plus(Ratio.of(1)))
                        .over(line.b));
        add(columns, new Rounding("round(%s, 2)::DECIMAL(38, 2)", 2, HALF_UP), share);
        add(columns, new Rounding("floor(%s)::HUGEINT::VARCHAR", 0, FLOOR), share);
        add(columns, new Rounding("(%s)::DECIMAL(38, 5)", 5, HALF_UP), share);
        assertExact("", columns, "'lines/*.parquet'", 1);
    }

    private static void add(Map<String, Function<Line, BigDecimal>> columns, Rounding rounding, Formula formula) {
        columns.put(
                rounding.sql.formatted(formula.sql),
                line -> formula.value.apply(line).rounded(rounding.digits, rounding.mode));
    }

    private static void assertExact(
            String before, Map<String, Function<Line, BigDecimal>> columns, String from, int step) throws IOException {
        List<String> formulas = List.copyOf(columns.keySet());
        String query = "SELECT id, " + String.join(", ", formulas) + " FROM " + from;
        for (Path output : outputs(before, query)) {
            List<String> rows = RunningCluster.rows("FROM '" + output + "/result/*.parquet' ORDER BY id");
            assertThat(rows).hasSize(ROWS / step);
            List<String> wrong = new ArrayList<>();
            for (String row : rows) {
                String[] values = row.split(",", -1);
                Line line = LINES.get(Integer.parseInt(values[0]));
                IntStream.range(0, formulas.size()).forEach(i -> {
                    BigDecimal exact = columns.get(formulas.get(i)).apply(line);
                    if (exact.compareTo(new BigDecimal(values[i + 1])) != 0) {
                        wrong.add("%s is %s, not %s, for %s".formatted(formulas.get(i), values[i + 1], exact, line));
                    }
                });
            }
            assertThat(wrong.stream().limit(5))
                    .as("%d in %s", wrong.size(), output)
                    .isEmpty();
        }
    }

    private static List<Path> outputs(String before, String query) throws IOException {
        String sql = before + "\nCREATE TABLE result AS " + query;
        Path reference = Files.createTempDirectory(references, "reference");
        ReferenceRun.of(engine.input(), Map.of(), Map.of()).run("test.sql", sql, reference);
        List<Path> outputs =
                new ArrayList<>(List.of(engine.run(sql, InProcess.OPTIONS).output(), reference));
        try {
            InProcess.Run whole = engine.run(sql + " LIMIT 100 PERCENT", InProcess.OPTIONS);
            assertThat(whole.uses(Rel.Opaque.class)).isTrue();
            outputs.add(whole.output());
        } catch (ReckonException refusal) {
            assertThat(refusal).hasMessageContaining("runs whole");
        }
        return outputs;
    }

    /** The tax in a gross 0.03 is 0.005, which DOUBLEs miss by more than a single quotient could. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            | round(price / share, 2), ceil(2.1 / 0.3), round(61.98 / 0.8, 2), typeof(round(price / share, 2)) | 77.48,7.0,77.48,DOUBLE
            | (gross - gross / (1 + rate)).round(2), main.round(gross-gross/1.2, 2)::DECIMAL(4, 2), (gross - gross / 1.2)::DEC(4, 2) | 0.01,0.01,0.01
            | gross / (1 + rate) AS net, gross - net tax, round(tax, 2), tax::DECIMAL(4, 2) | 0.025,0.0049999999999999975,0.01,0.01
            | tax: gross - gross / 1.2, round(tax, 2) AS due FROM one WHERE round(tax, 2) > 0 ORDER BY round(tax, 2) | 0.0049999999999999975,0.01
            | gross / 3 AS price, round(price, 1), round(price / share, 2) | 0.01,62.0,77.48
            | avg(gross) / 1.2 AS net, round(sum(gross) - net, 2) FROM one HAVING round(sum(gross) - net, 2) > 0 | 0.025,0.01
            CREATE MACRO cents(x) AS round(x, 2); CREATE MACRO net(x, r := 0.2) AS x / (1 + r); | cents(gross - net(gross)), (gross - gross.net(r := rate)).cents(), cents(measured / 1) | 0.01,0.01,1.01
            CREATE MACRO tax(x DECIMAL(9, 2)) AS x - x / 1.2, (x, r) AS x - x / (1 + r); | round(tax(gross), 2), round(tax(gross, rate), 2) | 0.01,0.01
            CREATE MACRO taxes(r) AS TABLE SELECT round(gross - gross / (1 + r), 2) AS tax FROM one; | * FROM taxes(0.2), taxes(r := 0.2) t | 0.01,0.01
            | round(one.gross - gross / 1.2, 2)::DECIMAL(4, 2) FROM one GROUP BY round(gross - (gross / 1.2), 2) | 0.01
            | round(price / share, 2), round(sum(gross) - sum(gross) / 1.2, 2) FROM one GROUP BY price / share | 77.48,0.01
            | list_transform([gross], lambda x: round(x - x / 1.2, 2))[1], (SELECT round(gross - gross / 1.2, 2)) | 0.01,0.01
            | round(round(gross - gross / 1.2, 2) * measured * 1e2, 3), round(price / 8e-1, 2), typeof(round(price::FLOAT / share::FLOAT, 2)), round(1::FLOAT / (3 + nought)::FLOAT, 9) | 1.005,77.48,FLOAT,0.33333334
            | round(CASE WHEN 2.1 / (rate + 0.1) > 7 THEN 1 ELSE 2 END * price), round(if(NOT gross - gross / 1.2 = 0.005, 1, 2) / 4, 1) | 124,0.5
            | round(CASE WHEN nought = 0 THEN gross - gross / 1.2 WHEN nought = 1 THEN error('never') ELSE word::INT / 2 END, 2) | 0.01
            | round(if(price / share < 9 ^ 2, 1, 2)), round(if(price / share < 32 << 2, 1, 2)) | 1,1
            | round(if(2.1 / (rate + 0.1) BETWEEN 1 AND 7, 1, 2)), round(if(2.1 / (rate + 0.1) IN (7, 9), 1, 2)), round(if(7 NOT IN (2.1 / (rate + 0.1), unknown), 1, 2)), round(if(price / 2 NOT BETWEEN unknown AND 7, 1, 2)) | 1,1,2,1
            | round(if(price / share = q, 1, 2)), round(if(price / share BETWEEN 1 AND q, 1, 2)), round(if(price / share IN (SELECT q FROM quotient), 1, 2)) FROM one, quotient | 1,1,1
            | round(price / nought, 2), floor(-price / nought), ceil(nought / nought), round(1 / (price / nought)), TRY_CAST(price / nought AS INT) | Infinity,-Infinity,NaN,0.0,null
            | round(price / unknown, 2), round(price / 3, unknown), round(coalesce(price / nullif(nought / 2, 0), 1 / 8), 2), round(price / 2 // nought) | null,null,0.13,null
            | TRY_CAST(price / gross AS DECIMAL(4, 2)), TRY((price / gross)::TINYINT), (5 / (2 + nought))::INT, (0.7 / rate)::INT | null,null,2,4
            | (most / 1)::UBIGINT, round(most / 1 * most * most, -50), round(price / share % 1, 2), fdiv(0.6, rate) | 18446744073709551615,6.2771017E57,0.48,3.0
            | round(measured, 2), measured::DECIMAL(4, 2), floor(epoch(TIMESTAMP '2030-12-31 23:59:59.999999' + to_days(nought)))::BIGINT % 10 | 1.01,1.01,9
            | count(*) FROM quotient WHERE q::DECIMAL(6, 2) = 77.48 AND q::DECIMAL(6, 2) > 77.47 AND (r::INT) > 3 AND ceil(s) < 8 | 1
            | q::DECIMAL(6, 2), r::INT, ([q]::DECIMAL(6, 2)[])[1], count(*) FROM quotient GROUP BY ALL ORDER BY ALL | 77.48,4,77.48,1
            | round(epoch(to_hours(nought + 3) / 2) / 7, 1), round((DATE '2027-01-31' - DATE '2027-01-01') / 30 * gross / 6, 2) | 771.4,0.01
            | round(COLUMNS(['gross', 'rate']) / 6, 2), round(least(*COLUMNS(['price', 'share'])) / 160, 2) FROM one | 0.01,0.03,0.01
            | round(CASE gross - gross / 1.2 WHEN 0.005 THEN 0.01 ELSE 0 END, 2), round(CASE 7 WHEN 1 THEN 0 WHEN 2.1 / (rate + 0.1) THEN CASE word WHEN 'n/a' THEN gross - gross / 1.2 END END, 2) | 0.01,0.01
            | round(gross - gross // 1.2, 2), round(0.03 - 0.03 // 1.2, 2), round(gross - gross // 1.2 + 7 // (2 + nought), 2), round(7 // (2 + nought)), round(price // nought), ceil(7 // 2 * 0.7 // 0.3) | 0.01,0.01,3.01,3,null,7.0
            | round(gross - gross // 1.2, 2), round(nought // 7 + sum(gross) - sum(gross) // 1.2, 2) FROM one GROUP BY round(gross - gross // 1.2, 2), nought // 7 | 0.01,0.01
            | round(gross - gross // r, 2), whole FROM (SELECT gross, 1.2 AS r FROM one), (SELECT round(gross - gross // r, 2) AS whole FROM (SELECT 7 AS gross, 2 AS r)) | 0.01,4
            | ([gross - gross / 1.2]::DECIMAL(9, 2)[])[1], CAST([[1, gross - gross / 1.2], NULL] AS DECIMAL(9, 2)[][])[1][2], ({'w': word, tax: [gross - gross / 1.2]}::STRUCT(w VARCHAR, tax DECIMAL(9, 2)[1])).tax[1] | 0.01,0.01,0.01
            | gross - gross / 1.2 AS tax, TRY_CAST(list_value(price / gross, tax) AS DECIMAL(4, 2)[])::VARCHAR, [(x - x / 1.2)::DECIMAL(9, 2) FOR x, i IN [gross]][1] | 0.0049999999999999975,[NULL, 0.01],0.01
            | round(gross - gross / 1.2, 2), typeof(r) FROM one, (SELECT round(gross - gross / 1.2, 2) r FROM (SELECT 1::FLOAT gross)) GROUP BY round(gross - gross / 1.2, 2), r | 0.01,FLOAT
            | round(one.gross - one.gross / 1.2, 2), round(f.gross - f.gross / 1.2, 2) FROM one, (SELECT 1::FLOAT gross) f | 0.01,0.17
            | round(sum(gross - gross / 1.2), 2), round(avg(gross - gross / 1.2), 2), round(max(gross - gross / 1.2), 2), min(gross - gross / 1.2)::DECIMAL(4, 2) | 0.01,0.01,0.01,0.01
            | floor(sum(rate / 2)), floor(sum(1 / (3 + nought)) * 0.3), round(sum(gross / 6) FILTER (WHERE range < 3), 2), round(sum(price / unknown)), round(sum(measured / 10), 2) FROM one, range(10) | 1.0,1.0,0.02,null,1.01
            | round(sum(price / range)), round(avg(-price / range)), round(sum((range * 2 - 3) / nought)), round(max(range / nought)), round(sum(1 / (1 / range))), round(sum(DISTINCT price / share), 2) FROM one, range(3) | Infinity,-Infinity,NaN,NaN,3.0,77.48
            | round(sum(sum(gross - gross / 1.2)) OVER (), 2), (SELECT round(sum(gross - gross / 1.2 + range), 2) FROM range(1)) FROM one GROUP BY ROLLUP (word), gross HAVING word IS NULL AND round(max(gross - gross / 1.2), 2) > 0 | 0.01,0.01
            | round(sum(gross - gross / 1.2) OVER w, 2), round(min(gross - gross / 1.2) OVER w, 2) FROM one, range(5) WINDOW w AS (ORDER BY range ROWS 2 PRECEDING) QUALIFY row_number() OVER w = 4 | 0.02,0.01
            CREATE MACRO total(x) AS round(sum(x), 2); | total(gross - gross / 1.2), total(measured / 1), typeof(total(gross::FLOAT / 2)), round(max(nought // 2)), round(epoch(max(to_days(nought + 2) / 2))) | 0.01,1.01,DOUBLE,0,86400.0
            | gross, f, typeof(gross), typeof(f) FROM (SELECT round(COLUMNS(*) - COLUMNS(*) / 1.2, 2) FROM (SELECT gross, 1::FLOAT AS f FROM one)) | 0.01,0.17,DOUBLE,FLOAT
            | (COLUMNS(*) - COLUMNS(*) / 1.2)::DECIMAL(4, 2), round(coalesce(COLUMNS(*) - COLUMNS(*) / 1.2, 0), 2) FROM (SELECT gross, 1::FLOAT AS f FROM one) | 0.01,0.17,0.01,0.17
            | round(sum(COLUMNS(*) - COLUMNS(*) / 1.2), 2) FROM (SELECT gross, 1::FLOAT AS f, measured FROM one) | 0.01,0.17,0.17
            | gross, f, typeof(gross), typeof(f) FROM (SELECT round(0.03 - COLUMNS(lambda name: name <> 'word') / 1.2, 2) FROM (SELECT gross, 1::FLOAT AS f, word FROM one)) | 0.01,-0.8,DOUBLE,FLOAT
            | round(sum(0.03 - COLUMNS(c -> c LIKE 'fee%') / 1.2), 2), round(max(0.03 - COLUMNS(lambda c: c LIKE 'fee%') / 1.2), 2) FROM (SELECT gross AS "fee 'à' <1>", 1::FLOAT AS fee2, word FROM one) | 0.01,-0.8,0.01,-0.8
            | round(min(0.03 - COLUMNS([c FOR c IN * IF c <> 'word']) / 1.2), 2), round(max(0.03 - COLUMNS(list_filter(* EXCLUDE (f), lambda c: c <> 'word')) / 1.2), 2) FROM (SELECT gross, 1::FLOAT AS f, word FROM one) | 0.01,-0.8,0.01
            CREATE MACRO taxes(r) AS TABLE SELECT round(max(0.03 - COLUMNS(lambda c: c IN ('gross', 'rate')) / r), 2) FROM one; | * FROM taxes(1.2) | 0.01,-0.14
            | count(*) FROM (SELECT gross, gross::FLOAT - 0.01 AS f FROM one) WHERE round(0.03 - COLUMNS(lambda c: true) / 1.2, 2) = 0.01 | 1
            | round(any_value(gross - gross / 1.2), 2), round(last(DISTINCT gross - gross / 1.2), 2), round(first(gross - gross / 1.2 + range ORDER BY word, range DESC, nought), 2), round(arg_max(gross - gross / 1.2 + range, range) FILTER (WHERE range < 2), 2), round(min_by(TRY(gross - gross / 1.2), round(gross - gross / 1.2, 2)), 2), round(first(measured / 1), 2) FROM one, range(3) | 0.01,0.01,2.01,1.01,0.01,1.01
            | round(gross - lag(gross / 1.2, 9, 0.025) OVER w, 2), round(gross - lead(if(range = 2, gross / 1.2, NULL) IGNORE NULLS) OVER w, 2), round(gross - nth_value(gross / 1.2, 1) OVER w, 2), round(lag(gross / 1.2) OVER w, 2), typeof(q) FROM one, range(3), (SELECT round(lag(price, 1, price / 7) OVER (), 1) AS q FROM one) WINDOW w AS (ORDER BY range) QUALIFY row_number() OVER w = 1 | 0.01,0.01,0.01,null,DECIMAL(12,1)
            | round(arg_max(range / 1, round(gross - gross / 1.2, 2) * range - range * 0.001)), round(lag(sum(gross) / 1.2, 0) OVER () - sum(gross) + 0.09, 2) FROM one, range(3) | 2.0,0.08
            | due, none FROM (FROM one PIVOT (round(sum(gross - gross / 1.2), 2) FOR word IN ('n/a' AS due, 'x' AS none) GROUP BY nought)) | 0.01,null
            | * FROM (PIVOT (SELECT *, range % 2 AS k FROM one, range(5)) ON k IN (0, 1) USING round(sum(gross / 1.2 - gross), 2), round(avg(gross) * 1.5 - 0.04, 2), round(avg(gross - gross / 1.2), 2), sum(gross - gross / 1.2)::DECIMAL(4, 2), round(sum(price / range)) GROUP BY nought) | 0,-0.02,0.01,0.01,0.02,Infinity,-0.01,0.01,0.01,0.01,83.0
            | round(sum(DISTINCT gross - gross / 1.2), 2), round(avg(DISTINCT gross - gross / 1.2), 2), round(max(DISTINCT gross - gross / 1.2), 2), round(avg(DISTINCT gross) * 1.5 - 0.04, 2) FROM one, range(3) | 0.01,0.01,0.01,0.01
            | round(sum(gross - gross / 1.2 ORDER BY word), 2), round(avg(gross - gross / 1.2 ORDER BY word DESC, nought), 2), round(max(DISTINCT gross - gross / 1.2 ORDER BY gross - gross / 1.2), 2), round(sum(ALL gross - gross / 1.2), 2), round(sum(measured / 1 ORDER BY word), 2) FROM one | 0.01,0.01,0.01,0.01,1.01
            """)
    void everySpellingIsExact(String macros, String query, String expected) throws IOException {
        String before = """
                CREATE VIEW one AS FROM 'one/*.parquet';
                CREATE TEMP TABLE quotient AS SELECT price / share AS q, 0.7 / rate AS r, 2.1 / (rate + 0.1) AS s FROM one;
                """ + (macros == null ? "" : macros);
        for (Path output : outputs(before, "SELECT " + query + (query.contains(" FROM ") ? "" : " FROM one"))) {
            assertThat(RunningCluster.rows("FROM '" + output + "/result/*.parquet'"))
                    .as(output.toString())
                    .containsExactly(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"(price / nought)::DECIMAL(9, 2)", "(price / gross)::TINYINT", "measured::DECIMAL(2, 2)"})
    void whatDoesNotFitItsCastFailsTheRun(String formula) {
        assertThatThrownBy(() ->
                        engine.run("CREATE TABLE t AS SELECT " + formula + " FROM 'one/*.parquet'", InProcess.OPTIONS))
                .hasMessageMatching("(?s).*(Could not cast|out of range).*");
    }
}
