package reckon.duck;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.Vectors;
import reckon.plan.Lists;
import reckon.plan.Statistic;
import reckon.plan.Type;
import reckon.sql.database.Databases;

class StatisticFunctionsTest {
    private static Database database;

    @BeforeAll
    static void open() {
        database = Database.open(Databases.Settings.reading(List.of()));
        database.execute("""
                CREATE TABLE plain AS
                SELECT i, CASE WHEN i < 500 THEN floor(sqrt(i)) ELSE 99 + i // 2500 END AS k,
                       nullif(hash(i) % 9000, 7)::DOUBLE / 7 - 300 AS y, nullif(hash(i, 1) % 23, 3)::DOUBLE / 4 + i % 2 / 3 AS x
                FROM range(6000) t(i)""", List.of());
        database.execute("""
                CREATE TABLE edges AS
                SELECT k, y, x
                FROM (SELECT row_number() OVER () AS k, *
                      FROM (SELECT unnest([[1, 1, 1, 1], [1, 2, 4, 9], ['inf'::DOUBLE, 1, 2, 5], [2, '-inf'::DOUBLE, 'inf'::DOUBLE, 1], [3, 1, 'nan'::DOUBLE, 1],
                                           [0, NULL, 0, -3]]::DOUBLE[][]) AS ys) a,
                           (SELECT unnest([[2, 2, 2, 2], [2, 7, 3, 1], ['-inf'::DOUBLE, 1, 2, 5], [NULL, 1, 2, 'nan'::DOUBLE]]::DOUBLE[][]) AS xs) b,
                           range(1, 5) c(n)),
                     (SELECT unnest(ys[:n]) AS y, unnest(xs[:n]) AS x)""", List.of());
    }

    @AfterAll
    static void close() {
        database.close();
    }

    /** DuckDB calls an aggregate in another way for each of these. */
    @ParameterizedTest
    @EnumSource
    void equalsDuckDbsOwnButForRounding(Statistic statistic) {
        for (String form : List.of(
                "FROM plain",
                "FROM plain WHERE i < 0",
                "FROM plain GROUP BY k",
                "FILTER (i % 3 = 0) FROM plain",
                "FILTER (i % 3 = 0) FROM plain GROUP BY i % 2100",
                "OVER (PARTITION BY i % 700) FROM plain",
                "OVER (ORDER BY i // 9) FROM (SELECT i, 2.5::DOUBLE AS y, x FROM plain)",
                "FILTER (i % 3 = 0) OVER (PARTITION BY k) FROM plain",
                "OVER (ROWS BETWEEN UNBOUNDED PRECEDING AND 0 FOLLOWING) FROM plain",
                "OVER (PARTITION BY k ORDER BY i ROWS BETWEEN 300 PRECEDING AND 2 FOLLOWING EXCLUDE CURRENT ROW) FROM plain")) {
            assertSame(statistic, form);
        }
        boolean raises = statistic.name().matches("SKEW.*|KURT.*");
        assertSame(statistic, "FROM edges " + (raises ? "WHERE isfinite(y) " : "") + "GROUP BY k");
        if (raises) {
            assertThatThrownBy(() -> texts("SELECT " + call(statistic.function(), statistic) + " FROM edges"))
                    .hasMessageContaining("out of range");
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"SUM", "PRODUCT", "VAR_SAMP", "KURTOSIS", "REGR_SLOPE"})
    void hasTheSameBitsInAnyOrderOfAnyMagnitudes(Statistic statistic) {
        assertThat(texts("""
                SELECT count(DISTINCT (k, v)) - count(DISTINCT k)
                FROM (SELECT k, %s OVER (PARTITION BY k, turn ORDER BY hash(i, turn) ROWS BETWEEN 9999 PRECEDING AND 9999 FOLLOWING) AS v
                      FROM (SELECT i, k, y * pow(10, hash(i) %% (k * 3 + 1)::INT - 150.0) AS y, x FROM plain), range(4) t(turn))""".formatted(call(statistic.function(), statistic)))).containsExactly("0");
    }

    @Test
    void aSumIsRoundedOnlyOnce() {
        Random random = new Random(1);
        for (int power = -1100; power < 860; power += 37) {
            int least = power;
            List<Double> values = IntStream.range(0, 40)
                    .mapToObj(_ -> Math.scalb(random.nextDouble() - 0.5, least + random.nextInt(160)))
                    .toList();
            double sum = values.stream()
                    .map(BigDecimal::new)
                    .reduce(BigDecimal.ZERO, BigDecimal::add)
                    .doubleValue();
            assertThat(of("exact_sum", values)).isEqualTo(sum);
        }
    }

    @Test
    void aProductIsRoundedOnlyOnce() {
        Random random = new Random(2);
        for (int count = 1; count < 40; count++) {
            List<Double> values = Lists.join(
                    List.of(1e300, -4e-320, 1e17),
                    random.doubles(count, -3, 3).boxed().toList());
            double product = values.stream()
                    .map(BigDecimal::new)
                    .reduce(BigDecimal.ONE, BigDecimal::multiply)
                    .doubleValue();
            assertThat(of("exact_product", values)).isEqualTo(product);
        }
        assertThat(of("exact_product", List.of(2.0, 3.0, 7.0))).isEqualTo(42);
    }

    private static double of(String function, List<Double> values) {
        String list = values.stream().map(value -> "'" + value + "'").collect(Collectors.joining(", "));
        return Double.parseDouble(texts("SELECT " + function + "(v::DOUBLE) FROM unnest([" + list + "]) t(v)")
                .getFirst());
    }

    @Test
    void aSmallSpreadAroundALargeValueDoesNotCancel() {
        assertThat(
                        texts(
                                "SELECT [exact_var_pop(v), exact_kurtosis_pop(v)] FROM (SELECT 9e15 + i % 2 AS v FROM range(1000) t(i))"))
                .containsExactly("[0.25, -2.0]");
    }

    private static void assertSame(Statistic statistic, String form) {
        int from = form.indexOf("FROM");
        String rows = form.substring(0, from);
        assertThat(texts("""
                SELECT [ours, theirs] FROM (SELECT %s %s AS ours, %s %s AS theirs %s) WHERE ours IS DISTINCT FROM theirs
                AND NOT coalesce(isfinite(theirs) AND abs(ours - theirs) < 1e-8 * (1 + abs(theirs)), false)""".formatted(
                                call(statistic.function(), statistic),
                                rows,
                                call(statistic.name().toLowerCase(Locale.ROOT), statistic),
                                rows,
                                form.substring(from))))
                .as(form)
                .isEmpty();
    }

    private static String call(String function, Statistic statistic) {
        return function
                + (statistic.arguments() == 2
                        ? "(y, x)"
                        : statistic == Statistic.PRODUCT ? "(sign(y) + y / 1e5)" : "(y)");
    }

    private static List<String> texts(String sql) {
        List<Type> types = List.of(Type.VARCHAR);
        Batch batch = Batches.collect(database.query("SELECT v::VARCHAR FROM (" + sql + ") t(v)", types), types);
        return IntStream.range(0, batch.rows())
                .mapToObj(row -> Vectors.text(batch.vector(0), row))
                .toList();
    }
}
