package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.plan.AggregateCall;
import reckon.plan.Rel;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;

/** Medians and quantiles of groups that are too large for one task. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("QuantilesTest")
class QuantilesTest {
    private static final int ROWS = 30_000;
    private static final PlanOptions TIGHT =
            PlanOptions.defaults(new PlanOptions.Cluster(4, 4, 8, 64 << 10)).withRowsPerTask(ROWS / 12);
    private static final String TABLE = "CREATE VIEW t AS FROM read_parquet('t/*.parquet');";

    @TempDir
    static Path folder;

    private static InProcess engine;

    /** Half of the rows have no key. The other groups have every size from 1 to about 240. */
    @BeforeAll
    static void writeInput() {
        engine = new InProcess(folder);
        engine.write("t", 6, """
                SELECT range AS id, CASE WHEN range %% 2 = 1 THEN floor(sqrt(range / 2))::INTEGER * 2 + (range %% 14 = 1)::INTEGER END AS k,
                       CASE WHEN range %% 13 > 0 THEN hash(range) END AS h, (h %% 41)::INTEGER - 20 AS few,
                       (h >> 1)::BIGINT - 4000000000000000000 AS wide, sqrt(h) * pow(10, few) * sign(few) AS rough
                FROM range(%d)""".formatted(ROWS));
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "few",
                "few::TINYINT",
                "wide",
                "h",
                "wide::HUGEINT * 1000000007",
                "rough",
                "rough::FLOAT",
                "['5e-324', 'inf', '-inf', 'nan', '-0.0', '0.0', '1.7976931348623157e308'][id % 7 + 1]::DOUBLE",
                "CASE WHEN few > 15 THEN 'inf' WHEN few > 10 THEN 'nan' ELSE '5e-324' END::DOUBLE",
                "(few / 7)::DECIMAL(4, 2)",
                "(wide // 1000)::DECIMAL(18, 2)",
                "wide::DECIMAL(38, 11) * 77",
                "DATE '2027-01-04' + few",
                "make_timestamp(wide // 10000)",
                "make_timestamp(wide // 10000)::TIMESTAMPTZ",
                "make_timestamp_ns(wide)",
                "make_timestamp(wide // 10000)::TIME",
                "wide::VARCHAR",
                "md5(h::VARCHAR)::UUID",
                "few > 0"
            })
    void mediansAndDiscreteQuantilesEqualTheReference(String value) {
        assertRanked(
                value,
                "median(x), quantile_disc(x, 0.9), quantile(x, 0.0), quantile_disc(x, 1), quantile_disc(x, [0.7, 0.125, 0.28, 0.55, 0.07])");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "few",
                "few::TINYINT",
                "wide",
                "h",
                "wide::HUGEINT * 1000000007",
                "rough",
                "CASE WHEN few > 15 THEN 'inf' WHEN few > 10 THEN 'nan' WHEN few < -9 THEN '-inf' ELSE '5e-324' END::DOUBLE"
            })
    void continuousQuantilesEqualTheReference(String value) {
        assertRanked(
                value,
                "quantile_cont(x, 0.95), percentile_cont(0.1) WITHIN GROUP (ORDER BY x), quantile_cont(x, [0.999, 0, 1, 0.3333333333333])");
    }

    /** DuckDB places a DECIMAL fraction exactly, and a DOUBLE with rounding. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "0.55",
                "0.56",
                "0.55e0",
                "0.55::FLOAT",
                "0.1000000000000001",
                "[0.55, 0.56, 0.68, 0]",
                "[0.55, 0.56, 0.68]::DOUBLE[]",
                "[0.26, 0.74]::DECIMAL(2, 1)[]"
            })
    void theTypeOfAFractionDecidesItsPosition(String fraction) {
        assertRanked("id", "quantile_disc(x, %s)".formatted(fraction));
        engine.check(TABLE + """
                CREATE TABLE grouped AS
                SELECT k, quantile(id, %1$s) AS up, percentile_disc(%1$s) WITHIN GROUP (ORDER BY id DESC) AS down,
                       list_aggregate(list(id), 'quantile_disc', %1$s) AS listed
                FROM t GROUP BY k;
                CREATE TABLE windowed AS SELECT id, quantile_disc(id, %1$s) OVER (PARTITION BY k) AS q FROM t;
                """.formatted(fraction), InProcess.OPTIONS);
    }

    @Test
    void otherCallsAndFiltersKeepTheirGroups() {
        engine.check(TABLE + """
                CREATE TABLE mixed AS
                SELECT k, count(*), median(few) FILTER (k % 3 = 0), median(few), median(rough), count(DISTINCT few), max(id)
                FROM t GROUP BY ROLLUP (k) HAVING count(*) > 2;
                CREATE TABLE nothing AS SELECT median(few), quantile_cont(few, [0.5]), count(*) FROM t WHERE h::VARCHAR = 'x' OR id > 1e9;
                CREATE TABLE nulls AS SELECT median(nullif(few, few)), quantile_disc(nullif(id, id), [0.5]) FROM t;
                CREATE TABLE twice AS SELECT median(id) FROM t, (SELECT median(few) AS m FROM t) WHERE few >= m;
                """, TIGHT);
    }

    @Test
    void zerosAndNansHaveTheSameSignWithoutTheRule() {
        String sql = TABLE + """
                CREATE TABLE r AS
                SELECT k, concat_ws(' ', median(x), median(x::FLOAT), quantile_cont(x, 0.3), quantile_disc(x, 0.6)) AS shown
                FROM (SELECT k, ['-0.0', '0.0', '-5e-324', '5e-324', '-inf', 'inf', '-nan', 'nan']
                                [(hash(k, id % 4 // 2, id % 3 = 0) % 8 + 1)::INTEGER]::DOUBLE AS x FROM t) GROUP BY k""";
        InProcess.Run ranked = engine.run(sql, TIGHT);
        engine.assertSameRows(engine.run(sql, TIGHT.switchOff(Rule.RANK_QUANTILES)), ranked);
        assertThat(String.join(" ", RunningCluster.rows("SELECT shown FROM '" + ranked.output() + "/r/*.parquet'")))
                .contains("-0.0", "-nan");
    }

    @Test
    void noTaskHoldsTheLargeGroup() {
        String sql = TABLE + "CREATE TABLE r AS SELECT k, median(wide) FROM t GROUP BY k";
        assertThat(engine.check(sql, TIGHT).mostRowsInOneTask()).isLessThan(ROWS / 5);
        assertThat(engine.check(sql, TIGHT.switchOff(Rule.RANK_QUANTILES)).mostRowsInOneTask())
                .isGreaterThanOrEqualTo(ROWS / 2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "median(few) FROM t GROUP BY id",
                "median(DISTINCT few) FROM t",
                "median(to_days(few)) FROM t",
                "median([few]) FROM t",
                "quantile_cont(few::DECIMAL(9, 2), 0.3) FROM t",
                "percentile_disc(0.3) WITHIN GROUP (ORDER BY few DESC) FROM t"
            })
    void isLeftAsWritten(String query) {
        assertThat(engine.check(TABLE + "CREATE TABLE r AS SELECT " + query, TIGHT)
                        .uses(Rel.Window.class))
                .isFalse();
    }

    private static void assertRanked(String value, String calls) {
        InProcess.Run run = engine.check(
                TABLE
                        + "CREATE TABLE r AS SELECT k, %s FROM (SELECT k, %s AS x FROM t) GROUP BY k"
                                .formatted(calls, value),
                TIGHT);
        assertThat(aggregates(run))
                .contains("count")
                .doesNotContain("median", "quantile", "quantile_disc", "quantile_cont");
    }

    private static Stream<String> aggregates(InProcess.Run run) {
        return run.planned().plan().stages().stream()
                .flatMap(stage -> stage.steps().stream())
                .flatMap(step -> step.body().operators())
                .flatMap(rel -> rel instanceof Rel.Aggregate aggregate ? aggregate.calls().stream() : Stream.empty())
                .map(AggregateCall::function);
    }
}
