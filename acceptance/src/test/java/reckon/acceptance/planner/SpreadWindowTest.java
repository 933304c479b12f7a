package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Edge;
import reckon.plan.Rel;
import reckon.planner.PlanOptions;
import reckon.planner.Rule;
import reckon.planner.Statistics;

@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("SpreadWindowTest")
class SpreadWindowTest {
    private static final int ROWS = 24_000;
    private static final PlanOptions SPREAD = InProcess.OPTIONS.withRowsPerTask(ROWS / 16);

    @TempDir
    static Path folder;

    private static InProcess engine;

    /** Key 7 has 40% of the rows and NULL 10%. Most rows have many peers, and a third of them have the value 50. */
    @BeforeAll
    static void writeInput() {
        engine = new InProcess(folder);
        engine.write("t", 16, """
                SELECT range AS id,
                       CASE WHEN hash(range) % 10 < 4 THEN 7 WHEN hash(range) % 10 > 4 THEN hash(range * 3) % 300 END::INT AS k,
                       CASE WHEN hash(range * 5) % 3 = 0 THEN 50 WHEN hash(range * 5) % 40 > 1 THEN hash(range * 7) % 100 END::INT AS v,
                       CASE WHEN range % 9 > 0 THEN (hash(range * 11) % 100000) / 100 END::DECIMAL(9, 2) AS amount,
                       'w' || hash(range * 13) % 1000 AS word,
                       ['0', '-0.0', 'NaN', '1.5', NULL, '-inf'][1 + range % 6]::DOUBLE AS measure
                FROM range(24000)""");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    static Stream<String> windows() {
        List<String> calls = List.of(
                "row_number() OVER (%s ORDER BY v, id)",
                "rank() OVER (%s ORDER BY v DESC NULLS FIRST)",
                "rank() OVER (%s)",
                "dense_rank() OVER (%s ORDER BY v, word)",
                "dense_rank() OVER (%s ORDER BY measure)",
                "ntile(7) OVER (%s ORDER BY v, id)",
                "percent_rank() OVER (%s ORDER BY v)",
                "cume_dist() OVER (%s ORDER BY measure DESC)",
                "sum(amount) OVER (%s ORDER BY v)",
                "sum(v) OVER (%s ORDER BY v, id ROWS UNBOUNDED PRECEDING)",
                "avg(amount) OVER (%s ORDER BY v RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
                "count(amount) FILTER (WHERE v > 90) OVER (%s)",
                "max(word) OVER (%s ORDER BY v, id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
                "first_value(amount) OVER (%s ORDER BY v DESC, id)",
                "last_value(word) OVER (%s ORDER BY v, id RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
                "last_value(CASE WHEN id %% 1999 = 0 THEN word END IGNORE NULLS) OVER (%s ORDER BY v, id ROWS UNBOUNDED PRECEDING)",
                "first_value(CASE WHEN id %% 1999 = 0 THEN id END IGNORE NULLS) OVER (%s ORDER BY v, id ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)",
                "lag(amount) OVER (%s ORDER BY v, id)",
                "lead(word, 3, 'none') OVER (%s ORDER BY v DESC, id)");
        return Stream.of("", "PARTITION BY k").flatMap(keys -> calls.stream().map(call -> call.formatted(keys)));
    }

    @ParameterizedTest
    @MethodSource({"windows", "slidingWindows"})
    void equalsTheReferenceAndNoTaskHoldsThreeTimesItsShare(String window) {
        InProcess.Run run = engine.check(select("id, " + window + " AS w"), SPREAD);

        assertThat(run.uses(Rel.AssignRange.class)).isTrue();
        assertThat(run.mostRowsInOneTask()).isLessThanOrEqualTo(3L * ROWS / 16);
    }

    @ParameterizedTest
    @ValueSource(strings = {"['-0.0', '0'][1 + id % 2]::DOUBLE", "['1 month', '30 days'][1 + id % 2]::INTERVAL"})
    void rowsThatDifferOnlyInTheirFormGetThePlacesThatOneTaskGives(String value) {
        String sql = """
                CREATE TABLE result AS
                SELECT x::VARCHAR AS form, ntile(2) OVER (ORDER BY x) AS half
                FROM (SELECT %s AS x FROM read_parquet('t/*.parquet'))""".formatted(value);
        InProcess.Run spread = engine.run(sql, SPREAD);

        assertThat(spread.uses(Rel.AssignRange.class)).isTrue();
        engine.assertSameRows(engine.run(sql, SPREAD.withRowsPerTask(2 * ROWS)), spread);
    }

    static Stream<String> slidingWindows() {
        String time = "TIMESTAMP '2027-01-01' + to_hours(id * 7)";
        List<String> calls = List.of(
                "sum(amount) OVER (%s ORDER BY id ROWS 2 PRECEDING)",
                "list(id) OVER (%s ORDER BY word DESC, id ROWS BETWEEN 3 PRECEDING AND 5 FOLLOWING EXCLUDE CURRENT ROW)",
                "median(amount) OVER (%s ORDER BY id ROWS BETWEEN 2 FOLLOWING AND 9 FOLLOWING)",
                "count(DISTINCT v) OVER (%s ORDER BY id RANGE BETWEEN 100 PRECEDING AND 10 PRECEDING)",
                "sum(v) OVER (%s ORDER BY id // 3 DESC RANGE BETWEEN 20 PRECEDING AND 7 FOLLOWING EXCLUDE GROUP)",
                "max(id) OVER (%s ORDER BY amount NULLS FIRST RANGE BETWEEN CURRENT ROW AND 2.5 FOLLOWING)",
                "count(*) OVER (%s ORDER BY DATE '2027-01-01' + id::INT RANGE INTERVAL 30 DAYS PRECEDING)",
                "sum(v) OVER (%s ORDER BY " + time + " RANGE INTERVAL 40 HOURS PRECEDING)",
                "sum(v) OVER (%s ORDER BY (" + time
                        + ")::TIMESTAMPTZ RANGE BETWEEN INTERVAL 1 MONTH PRECEDING AND '2 days'::INTERVAL FOLLOWING)",
                "[lag(v, 4) OVER (%1$s ORDER BY id), min(v) OVER (%1$s ORDER BY id RANGE 2 PRECEDING)]");
        return Stream.of("", "PARTITION BY k").flatMap(keys -> calls.stream().map(call -> call.formatted(keys)));
    }

    @Test
    void aSlidingFrameCountsIdenticalRows() {
        InProcess.Run run = engine.check(
                select("k, v, count(*) OVER w AS n, sum(v) OVER w AS s")
                        + " WINDOW w AS (PARTITION BY k ORDER BY v ROWS BETWEEN 50 PRECEDING AND 3 FOLLOWING)",
                SPREAD);

        assertThat(run.uses(Rel.AssignRange.class)).isTrue();
    }

    @Test
    void severalFunctionsShareOneSpreadWindow() {
        engine.check(
                select(
                                "id, rank() OVER w AS a, dense_rank() OVER w AS b, sum(amount) OVER w AS c, cume_dist() OVER w AS d")
                        + " WINDOW w AS (PARTITION BY k ORDER BY v)",
                SPREAD);
        engine.check(
                select(
                                "id, lag(v, 2) OVER w AS a, lead(v) OVER w AS b, ntile(50000) OVER w AS c, dense_rank() OVER w AS d")
                        + " WINDOW w AS (PARTITION BY k ORDER BY word, id)",
                SPREAD);
    }

    /** A few rows are equal in all that the first window reads, and the second tells them apart by its result. */
    @ParameterizedTest
    @ValueSource(
            strings = {"sum(opens::INT) OVER (%s ROWS UNBOUNDED PRECEDING)", "rank() OVER (%s)", "lead(opens) OVER (%s)"
            })
    void aSecondWindowInTheSameOrderStaysInItsRanges(String second) {
        String order = "PARTITION BY k ORDER BY t";
        String sql = """
                CREATE VIEW timed AS SELECT k, id // 3 AS t FROM read_parquet('t/*.parquet');
                CREATE VIEW marked AS SELECT *, (lag(t) OVER (%s) >= t - 1) IS NOT TRUE AS opens FROM timed;
                CREATE TABLE result AS SELECT k, t, opens, %s AS w FROM marked""".formatted(order, second.formatted(order + ", opens"));
        InProcess.Run run = engine.check(sql, SPREAD);
        assertThat(routings(run)).isEqualTo(1);
        assertThat(run.planned().plan().edges())
                .as("the rows wait once for each window's neighbours")
                .filteredOn(edge -> edge.routing() instanceof Edge.Routing.Forward)
                .hasSize(second.startsWith("lead") ? 2 : 1);
        assertThat(run.mostRowsInOneTask()).isLessThanOrEqualTo(3L * ROWS / 16);
        InProcess.Run without = engine.run(sql, SPREAD.switchOff(Rule.CUT_BETWEEN_PEERS));
        assertThat(routings(without)).isEqualTo(2);
        engine.assertSameRows(run, without);
    }

    private static long routings(InProcess.Run run) {
        return run.planned().plan().edges().stream()
                .filter(edge -> edge.routing() instanceof Edge.Routing.Direct && edge.rows() > ROWS / 2)
                .count();
    }

    @Test
    void rowsAreRoutedAsTheyAreReadUnlessManyArePeers() {
        Function<String, Boolean> holdsRows =
                order -> engine
                        .check(select("id, word, rank() OVER (ORDER BY " + order + ") AS r"), SPREAD)
                        .planned()
                        .plan()
                        .edges()
                        .stream()
                        .anyMatch(edge -> edge.routing() instanceof Edge.Routing.Forward);
        assertThat(holdsRows.apply("v, id")).isFalse();
        assertThat(holdsRows.apply("v")).isTrue();
    }

    @Test
    void identicalRowsArePartedAmongTasks() {
        InProcess.Run run = engine.check(select("k, row_number() OVER (PARTITION BY k) AS n"), SPREAD);

        assertThat(run.mostRowsInOneTask()).isLessThanOrEqualTo(3L * ROWS / 16);
    }

    @Test
    void aHotKeyThatNoEstimateForesawIsSpread() {
        String sql = select("id, sum(amount) OVER (PARTITION BY greatest(id, 9600) ORDER BY id) AS total");

        InProcess.Run run = engine.check(sql, Statistics.NONE, SPREAD);

        assertThat(run.mostRowsInOneTask()).isLessThanOrEqualTo(3L * ROWS / 16);
    }

    @Test
    void keysThatTheSampleShowsToBeEvenAreHashedIfThePlanCanBeRevised() {
        String sql = select("id, lag(amount) OVER (PARTITION BY word ORDER BY id) AS before");

        assertThat(engine.check(sql, SPREAD).uses(Rel.AssignRange.class)).isFalse();
        assertThat(engine.check(sql, SPREAD.switchOff(Rule.REVISE_PLANS)).uses(Rel.AssignRange.class))
                .isTrue();
    }

    @Test
    void anEmptySampleStillDeliversEveryRow() {
        String sql = select("id, rank() OVER (ORDER BY v) AS r, lag(v) OVER (PARTITION BY k ORDER BY id) AS l")
                + " WHERE id % 12000 = 5";

        InProcess.Run run = engine.check(sql, Statistics.NONE, InProcess.OPTIONS.withRowsPerTask(200));

        assertThat(run.uses(Rel.Sample.class)).isTrue();
        assertThat(run.rowsSentBy(Rel.Sample.class)).isLessThan(4);
    }

    @Test
    void noRowsGiveAnEmptyTable() {
        engine.check(
                select("id, ntile(3) OVER (ORDER BY id) AS n") + " WHERE id % 2 = 2",
                Statistics.NONE,
                InProcess.OPTIONS.withRowsPerTask(100));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(amount) OVER (PARTITION BY k ORDER BY id GROUPS 2 PRECEDING)",
                "sum(amount) OVER (PARTITION BY k ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND 2 FOLLOWING)",
                "sum(amount) OVER (PARTITION BY id % 5000 ORDER BY id ROWS 2 PRECEDING)",
                "median(amount) OVER (PARTITION BY k)",
                "count(DISTINCT v) OVER (PARTITION BY k)",
                "lag(v IGNORE NULLS) OVER (PARTITION BY k ORDER BY id)"
            })
    void otherFramesRunOnePartitionToATask(String window) {
        assertThat(engine.check(select("id, " + window + " AS w"), SPREAD).uses(Rel.AssignRange.class))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"JOIN totals ON key = k", "LEFT JOIN totals ON key IS NOT DISTINCT FROM k AND n < total - 5"})
    void aJoinOnTheKeyFollowsTheRanges(String join) {
        String sql = """
                CREATE VIEW t AS FROM read_parquet('t/*.parquet');
                CREATE VIEW totals AS SELECT k AS key, count(*) AS total FROM t GROUP BY k;
                CREATE VIEW numbered AS SELECT k, row_number() OVER (PARTITION BY k ORDER BY id) AS n FROM t;
                CREATE TABLE result AS SELECT k, n, total FROM numbered\s""" + join;

        InProcess.Run run = engine.check(sql, SPREAD.switchOff(Rule.BROADCAST_JOINS));

        assertThat(run.planned().operators())
                .anyMatch(operator -> operator.how().contains("follows the ranges"));
        assertThat(run.mostRowsInOneTask()).isLessThanOrEqualTo(3L * ROWS / 16);
    }

    @Test
    void aSmallInputUsesOneTask() {
        InProcess.Run run = engine.check(select("id, rank() OVER (ORDER BY v) AS r"), InProcess.OPTIONS);

        assertThat(run.uses(Rel.AssignRange.class)).isFalse();
    }

    @Test
    void aLargeLimitIsSpread() {
        InProcess.Run run = engine.check(select("id, v") + " ORDER BY v, id LIMIT 15000 OFFSET 100", SPREAD);

        assertThat(run.mostRowsInOneTask()).isLessThanOrEqualTo(3L * ROWS / 16);
    }

    private static String select(String columns) {
        return "CREATE TABLE result AS SELECT " + columns + " FROM read_parquet('t/*.parquet')";
    }
}
