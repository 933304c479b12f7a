package reckon.acceptance.sql;

import static java.math.RoundingMode.CEILING;
import static java.math.RoundingMode.FLOOR;
import static java.math.RoundingMode.HALF_EVEN;
import static java.math.RoundingMode.HALF_UP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.planner.InProcess;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Rel;
import reckon.sql.reference.ReferenceRun;

/**
 * Bills from seeded chains of statements, against fractions of BigDecimals. Each link computes a column {@code x} from that of
 * the one before, and nothing is rounded before the end. The amounts are rich in ties.
 */
class FractionChainsTest {
    private static final int ROWS = 240;
    private static final int GROUP = 4;
    private static final List<String> DIVISORS = List.of("0.8", "0.3", "1.2", "0.16", "2", "-0.4", "0.6");
    private static final Ratio ONE = Ratio.of(1);

    private static final List<Line> LINES = new ArrayList<>();
    private static InProcess engine;
    private static Path references;

    private record Line(Ratio a, Ratio b, Ratio n) {}

    /** @param value of a row, from all values of {@code x} before the link */
    private record Link(String sql, BiFunction<List<Ratio>, Integer, Ratio> value) {
        List<Ratio> after(List<Ratio> x) {
            return IntStream.range(0, ROWS).mapToObj(id -> value.apply(x, id)).toList();
        }
    }

    private static final List<Link> FORMULAS = List.of(
            formula("x - x / 1.2", (x, _) -> x.over(Ratio.of(6))),
            formula("x / b", (x, line) -> x.over(line.b)),
            formula("x / 30 * n", (x, line) -> x.over(Ratio.of(30)).times(line.n)),
            formula("a - divide(x, 1.2)", (x, line) -> line.a.minus(x.over(Ratio.of("1.2")))),
            formula("x * (1 / 3) * 3", (x, _) -> x),
            formula("try(x / 3 * coalesce(9 / 7, 0)) * 7 / 3", (x, _) -> x),
            formula("ceil(n) * x * (1 - 5 / 100)", (x, line) -> x.times(line.n).times(Ratio.of("0.95"))),
            formula("greatest(x / 3, a / 6) * 3", (x, line) -> greater(x, line.a.over(Ratio.of(2)))),
            formula("coalesce(nullif(x / 3 * 3, x), x / 2)", (x, _) -> x.over(Ratio.of(2))),
            formula("CASE WHEN x / 7 * 7 IS DISTINCT FROM x THEN 0 ELSE x / 2 END", (x, _) -> x.over(Ratio.of(2))),
            formula(
                    "if(x / 0.3 * 0.3 BETWEEN x AND x AND x / 3 IN (0.5, x * 2 / 6), x / 2, '0')",
                    (x, _) -> x.over(Ratio.of(2))),
            formula("if(n > 99, sqrt(n), x - x / 1.2)", (x, _) -> x.over(Ratio.of(6))));

    private static final List<Link> CARRIERS = List.of(
            same("SELECT id, g, a, b, n, (SELECT x) AS x FROM $"),
            same(
                    "SELECT id, g, a, b, n, (SELECT max(o.x + t.x - t.x) FROM $ o WHERE o.id = t.id AND o.x <= t.x) AS x FROM $ t"),
            same("FROM $ WHERE id % 2 = 0 UNION ALL FROM $ WHERE id % 2 = 1"),
            same("FROM $ UNION SELECT * REPLACE (x / 7 * 7 AS x) FROM $"),
            same("FROM $ INTERSECT SELECT * REPLACE (x / 7 * 7 AS x) FROM $"),
            same("SELECT id, g, a, b, n, x FROM $ GROUP BY ROLLUP (x, (id, g, a, b, n)) HAVING id IS NOT NULL"),
            same("SELECT t.* REPLACE (d.x AS x) FROM $ t JOIN (SELECT DISTINCT x / 7 * 7 AS x FROM $) d USING (x)"),
            same("SELECT id, g, a, b, n, k AS x FROM (PIVOT (SELECT *, 'k' AS w FROM $) ON w IN ('k') USING avg(x))"),
            same("WITH c AS (FROM $ ORDER BY x LIMIT 999) SELECT DISTINCT ON (id) * FROM c ORDER BY id, x"),
            new Link(select("half(x)"), (x, id) -> x.get(id).over(Ratio.of(2))),
            new Link(select("sum(x) OVER (PARTITION BY g)"), (x, id) -> ofGroup(x, id, Ratio::plus)),
            new Link(select("max(x) OVER (PARTITION BY g)"), (x, id) -> ofGroup(x, id, FractionChainsTest::greater)),
            new Link(
                    select("lag(x, 1, 1 / 8) OVER (PARTITION BY g ORDER BY id)"),
                    (x, id) -> id % GROUP == 0 ? ONE.over(Ratio.of(8)) : x.get(id - 1)),
            new Link(
                    select("x + rank() OVER (ORDER BY x / n * n)"),
                    (x, id) -> x.get(id)
                            .plus(Ratio.of(1
                                    + x.stream()
                                            .filter(each -> each.compare(x.get(id)) < 0)
                                            .count()))),
            new Link(grouped("avg(x)"), (x, id) -> ofGroup(x, id, Ratio::plus).over(Ratio.of(GROUP))),
            new Link(grouped("arg_max(x, x / n * n)"), (x, id) -> ofGroup(x, id, FractionChainsTest::greater)),
            new Link(grouped("sum(DISTINCT x / n * n)"), FractionChainsTest::distinctSum),
            new Link(select("sum(DISTINCT x / n * n) OVER (PARTITION BY g)"), FractionChainsTest::distinctSum));

    /** No fraction gets through these. */
    private static final List<String> LOSSY = List.of(
            select("[x, 0][1]"),
            select("{v: x}.v"),
            select("unnest([x])"),
            select("list_transform([x], lambda v: v)[1]"),
            "SELECT id, g, a, b, n, median(x) AS x FROM $ GROUP BY ALL",
            "FROM $ LIMIT 100 PERCENT",
            "WITH RECURSIVE r AS (SELECT *, 0 AS k FROM $ UNION ALL SELECT * REPLACE (1 AS k) FROM r WHERE k = 0)"
                    + " SELECT * EXCLUDE (k) FROM r WHERE k = 1");

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder.resolve("engine"));
        references = folder;
        Random random = new Random(71);
        for (int id = 0; id < ROWS; id++) {
            long cents =
                    3 * random.nextLong(-4, List.of(8L, 3_000L, 100_000_000L).get(id / GROUP % 3));
            LINES.add(new Line(
                    Ratio.of(BigDecimal.valueOf(cents, 2)),
                    Ratio.of(DIVISORS.get(random.nextInt(DIVISORS.size()))),
                    Ratio.of(random.nextInt(1, 31))));
        }
        String rows = IntStream.range(0, ROWS)
                .mapToObj(id -> "(%d, '%s', '%s', %s)"
                        .formatted(
                                id,
                                LINES.get(id).a.above(),
                                LINES.get(id).b.above(),
                                LINES.get(id).n.above()))
                .collect(Collectors.joining(","));
        engine.write("lines", 3, """
                SELECT id, id // %d AS g, a::DECIMAL(12, 2) AS a, b::DECIMAL(6, 4) AS b, n
                FROM (VALUES %s) v(id, a, b, n)""".formatted(GROUP, rows));
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    private static String select(String value) {
        return "SELECT id, g, a, b, n, " + value + " AS x FROM $";
    }

    private static String grouped(String call) {
        return "SELECT id, g, a, b, n, y AS x FROM $ JOIN (SELECT g, " + call + " AS y FROM $ GROUP BY g) USING (g)";
    }

    private static Link formula(String sql, BiFunction<Ratio, Line, Ratio> value) {
        return new Link(select(sql), (x, id) -> value.apply(x.get(id), LINES.get(id)));
    }

    private static Link same(String sql) {
        return new Link(sql, List::get);
    }

    private static Ratio greater(Ratio one, Ratio other) {
        return one.compare(other) < 0 ? other : one;
    }

    private static List<Ratio> groupOf(List<Ratio> x, int id) {
        return x.subList(id / GROUP * GROUP, id / GROUP * GROUP + GROUP);
    }

    private static Ratio ofGroup(List<Ratio> x, int id, BinaryOperator<Ratio> aggregate) {
        return groupOf(x, id).stream().reduce(aggregate).orElseThrow();
    }

    private static Ratio distinctSum(List<Ratio> x, int id) {
        List<Ratio> group = groupOf(x, id);
        return IntStream.range(0, GROUP)
                .filter(i -> group.subList(0, i).stream().noneMatch(each -> each.compare(group.get(i)) == 0))
                .mapToObj(group::get)
                .reduce(Ratio::plus)
                .orElseThrow();
    }

    private static <T> T any(List<T> all, Random random) {
        return all.get(random.nextInt(all.size()));
    }

    /** Each carrier and each formula leads some seeds, and the first link always divides. */
    private static List<Link> links(int seed, Random random) {
        List<Link> rest = new ArrayList<>(List.of(
                CARRIERS.get(seed % CARRIERS.size()), FORMULAS.get(seed % FORMULAS.size()), any(CARRIERS, random)));
        Collections.shuffle(rest, random);
        return Lists.join(List.of(any(FORMULAS.subList(0, 4), random)), rest);
    }

    /** Each link is a view, a table, a table macro or a subquery. */
    private static String bill(List<String> links, String value, Random random) {
        StringBuilder sql = new StringBuilder("CREATE MACRO half(v) AS v / 6 * 3;\n");
        String before = "(SELECT *, a AS x FROM 'lines/*.parquet')";
        for (int i = 0; i < links.size(); i++) {
            String query = links.get(i).replace("$", before);
            String name = "link" + i;
            // A statement that runs whole takes no macro.
            String kind = links.stream().anyMatch(LOSSY::contains)
                    ? "VIEW"
                    : any(List.of("VIEW", "TEMP TABLE", "TABLE", "MACRO", ""), random);
            sql.append(
                    switch (kind) {
                        case "" -> "";
                        case "MACRO" -> "CREATE MACRO %s() AS TABLE %s;\n".formatted(name, query);
                        default -> "CREATE %s %s AS %s;\n".formatted(kind, name, query);
                    });
            before = kind.isEmpty() ? "(" + query + ")" : kind.equals("MACRO") ? name + "()" : name;
        }
        return sql + """
                CREATE TABLE bill AS SELECT id, round(%1$s, 2)::DECIMAL(18, 2), round_even(%1$s, 2)::DECIMAL(18, 2),
                (%1$s)::DECIMAL(18, 3), ceil(100 * %1$s)::BIGINT, floor(100 * %1$s)::BIGINT FROM %2$s;
                CREATE UNIQUE INDEX billed ON bill (id);""".formatted(value, before);
    }

    private static String amounts(int id, Ratio x) {
        Ratio cents = x.times(Ratio.of(100));
        return Stream.of(
                        BigDecimal.valueOf(id),
                        x.rounded(2, HALF_UP),
                        x.rounded(2, HALF_EVEN),
                        x.rounded(3, HALF_UP),
                        cents.rounded(0, CEILING),
                        cents.rounded(0, FLOOR))
                .map(BigDecimal::toPlainString)
                .collect(Collectors.joining(","));
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("chains", 3 * CARRIERS.size()));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aBillHasTheValuesOfItsFractions(int seed) throws IOException {
        Random random = new Random(seed);
        List<Link> links = links(seed, random);
        List<Ratio> x = Lists.map(LINES, Line::a);
        for (Link link : links) {
            x = link.after(x);
        }
        List<Ratio> last = x;
        List<String> expected = IntStream.range(0, ROWS)
                .mapToObj(id -> amounts(id, last.get(id)))
                .toList();
        String sql = bill(Lists.map(links, Link::sql), "x", random);

        InProcess.Run run = engine.run(sql, InProcess.OPTIONS.withRowsPerTask(ROWS / 4));
        assertThat(run.uses(Rel.Opaque.class)).as(sql).isFalse();
        Path reference = Files.createTempDirectory(references, "reference");
        ReferenceRun.of(engine.input(), Map.of(), Map.of()).run("test.sql", sql, reference);
        for (Path output : List.of(
                run.output(), engine.run(sql, InProcess.OPTIONS.asNaive()).output(), reference)) {
            assertThat(RunningCluster.rows("FROM '" + output + "/bill/*.parquet' ORDER BY id"))
                    .as("%s%n%s", output, sql)
                    .isEqualTo(expected);
        }
    }

    static IntStream lossySeeds() {
        return IntStream.range(0, 2 * LOSSY.size());
    }

    @ParameterizedTest
    @MethodSource("lossySeeds")
    void aBillThatLosesItsFractionIsRefusedWithAWayOn(int seed) {
        Random random = new Random(seed);
        List<String> links = List.of(
                any(FORMULAS.subList(0, 4), random).sql,
                CARRIERS.get(random.nextInt(CARRIERS.size())).sql,
                LOSSY.get(seed % LOSSY.size()));
        assertThatThrownBy(() -> engine.plan(bill(links, "x", random), InProcess.OPTIONS))
                .isInstanceOf(ReckonException.class)
                .hasMessageContainingAll("this pipeline bills", "inexact(x)");
        for (String wayOn : List.of("inexact(x)", "round(x, 6)::DECIMAL(18, 6)")) {
            List<String> mended = List.of(links.get(0), links.get(1), select(wayOn), links.get(2));
            Path output =
                    engine.run(bill(mended, "x", random), InProcess.OPTIONS).output();
            assertThat(RunningCluster.rows("FROM '" + output + "/bill/*.parquet'"))
                    .hasSize(ROWS);
        }
    }
}
