package reckon.acceptance.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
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
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.planner.InProcess;
import reckon.plan.Rel;
import reckon.planner.PlanOptions;
import reckon.sql.Sql;

/** Small forms of the faults that random pipelines and comparisons with DuckDB 1.5 have found. */
@Execution(ExecutionMode.CONCURRENT)
@ResourceLock("RegressionTest")
class RegressionTest {
    private static final PlanOptions SPREAD = InProcess.OPTIONS.withRowsPerTask(100);

    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder);
        engine.write("t", 3, """
                SELECT i, nullif(i % 7, 0) AS k, CAST(hash(i) % 10000 / 100 AS DECIMAL(9, 2)) AS price,
                       CASE WHEN i % 3 = 1 THEN 'n/a' ELSE CAST(i % 50 AS VARCHAR) END AS digits
                FROM range(2000) rows(i)""");
        engine.write("doubles", 1, "SELECT i, ['1', '-inf', 'nan'][i + 1]::DOUBLE AS x FROM range(3) rows(i)");
        engine.write("uneven", 4, "SELECT i, 'row ' || i AS name FROM range(400) rows(i)");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    private static String pipeline(String sql) {
        return "CREATE VIEW t AS FROM 't/*.parquet';\n" + sql;
    }

    private static List<String> rows(String query) {
        Path output =
                engine.run(pipeline("CREATE TABLE result AS " + query), SPREAD).output();
        return RunningCluster.rows("FROM " + Sql.literal(output + "/result/*.parquet") + " ORDER BY ALL");
    }

    /** Stock DuckDB raises here. The planner writes such a pair itself when it moves a filter that can raise. */
    @Test
    void tryCatchesACastThatIsWrittenTwice() {
        assertThat(rows("SELECT TRY(digits::INTEGER), TRY(digits::INTEGER + 1) FROM t WHERE i IN (1, 2)"))
                .containsExactly("2,3", "null,null");
    }

    /** A short list, some long enough for a join, one that DuckDB turns into IN, and a pattern that it turns into a range. */
    static Stream<String> testsOfACast() {
        String many = multiplesOfThree(40);
        return Stream.of(
                "CAST(digits AS INTEGER) IN (1, 3, 5, 7, 9)",
                "CAST(digits AS INTEGER) IN (" + many + ")",
                "CAST(digits AS INTEGER) IN (NULL, " + many + ")",
                "CAST(digits AS INTEGER) NOT IN (" + many + ")",
                "list_contains([1, 3, 5, 7, 9], CAST(digits AS INTEGER))",
                "regexp_full_match(CAST(CAST(digits AS INTEGER) AS VARCHAR), '1.*')");
    }

    /** Stock DuckDB raises on most of these, so TRY_CAST stands in. */
    @ParameterizedTest
    @MethodSource("testsOfACast")
    void aGuardProtectsTheOperandOfATest(String test) {
        String sql = pipeline("""
                CREATE TABLE tried AS SELECT i, TRY(@) AS found FROM t;
                CREATE TABLE chosen AS SELECT i, CASE WHEN i % 3 <> 1 THEN @ END AS found FROM t;
                CREATE TABLE missing AS SELECT i, coalesce(nullif(i % 3 = 1, false), @) AS found FROM t;
                CREATE TABLE filtered AS FROM (FROM t WHERE reverse(digits) <> 'a/n') WHERE @;
                CREATE TABLE limited AS FROM (FROM (FROM t ORDER BY i LIMIT 90) WHERE reverse(digits) <> 'a/n') WHERE @;
                CREATE TABLE projected AS SELECT i, @ AS found FROM t WHERE i % 3 <> 1;
                CREATE TABLE joined AS
                FROM (FROM 't/*.parquet' WHERE i IN (SELECT 3 * n FROM range(500) r(n))) WHERE @""").replace("@", test);
        engine.assertSameRows(
                engine.check(sql.replace("CAST(digits", "TRY_CAST(digits"), SPREAD), engine.run(sql, SPREAD));
        assertThatThrownBy(() -> rows("FROM t WHERE " + test)).hasMessageContaining("n/a");
    }

    /** A join holds back a small batch, and lets a larger one pass it. */
    @ParameterizedTest
    @ValueSource(ints = {6, 60})
    void theResultOfAListStaysWithItsRow(int constants) {
        String sql = """
                CREATE TABLE filtered AS FROM 'uneven/*.parquet' WHERE i > 70 AND @;
                CREATE TABLE projected AS SELECT name, @ AS found FROM 'uneven/*.parquet' WHERE i > 70""";
        engine.check(sql.replace("@", "i % 100 IN (" + multiplesOfThree(constants) + ")"), InProcess.OPTIONS);
    }

    private static String multiplesOfThree(int count) {
        return IntStream.range(0, count).mapToObj(n -> "" + 3 * n).collect(joining(", "));
    }

    /** DuckDB turns {@code -x < c} into {@code x > -c}, but NaN is the greatest value with either sign. */
    @Test
    void aNegatedNumberIsLessThanNan() {
        assertThat(rows("SELECT i FROM (SELECT i, -x AS y FROM 'doubles/*.parquet') WHERE y < 'nan'::DOUBLE"))
                .containsExactly("0", "1");
        assertThat(rows("SELECT 'nan'::DOUBLE >= -x FROM 'doubles/*.parquet'")).containsOnly("true");
    }

    /** The two projections become one, which has the cast twice. */
    @Test
    void coalesceProtectsACastThatIsWrittenTwice() {
        assertThat(rows("""
                SELECT a, coalesce(nullif(i, 2), digits::INTEGER)
                FROM (SELECT *, coalesce(nullif(-i, -2), digits::INTEGER) AS a FROM t WHERE i IN (1, 2))""")).containsExactly("-1,1", "2,2");
    }

    @Test
    void aTryNeverComesToHoldTheErrorOfAScalarSubquery() {
        String view = """
                CREATE VIEW v AS SELECT i, CAST(top % 7 AS VARCHAR) AS text
                FROM (SELECT i, (SELECT i FROM t ORDER BY price, i LIMIT 1) AS top FROM t);
                """;
        engine.check(pipeline(view + "CREATE TABLE result AS FROM v WHERE TRY(text::INTEGER) >= 0"), SPREAD);
    }

    @Test
    void aTryNeverComesToHoldACheck() {
        assertThat(rows("""
                SELECT TRY(text::INTEGER)
                FROM (SELECT CASE WHEN i < 0 THEN error('negative') ELSE digits END AS text FROM t WHERE i IN (1, 2))""")).containsExactly("2", "null");
    }

    @Test
    void aTryDoesNotCatchTheErrorOfAnEarlierStep() {
        assertThatThrownBy(() -> rows("SELECT TRY(n + 1) FROM (SELECT digits::INTEGER AS n FROM t)"))
                .hasMessageContaining("n/a");
    }

    @Test
    void whatDuckDb2ChangedKeepsItsReleasedMeaning() {
        assertThat(
                        rows(
                                "SELECT 1 // i, 1 % i, price % 0, list_transform([i], x -> x + 1), 'abc' || i ~ 'b' FROM t WHERE i = 0"))
                .containsExactly("null,null,null,[1],false");
    }

    @Test
    void anAverageHasTheSameBitsInAStatementThatRunsWhole() {
        InProcess.Run run = engine.check(pipeline("""
                CREATE TABLE result AS WITH RECURSIVE r(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM r WHERE n < 99)
                SELECT n, avg(price), sum(price), count(price) FROM r JOIN t ON i % 100 = n AND i < 1300 GROUP BY n"""), SPREAD);
        assertThat(run.uses(Rel.Opaque.class)).isTrue();
    }

    @Test
    void aColumnsNameDoesNotChangeTheOrderInAWholeStatement() {
        engine.check(pipeline("""
                CREATE VIEW sorted AS SELECT -i AS "Sort key 0" FROM t ORDER BY i DESC;
                CREATE TABLE result AS FROM sorted LIMIT 1%"""), SPREAD);
    }

    @Test
    void numbersMayReachAnOutputInAListButNoneMayBeLeftOut() {
        String sql = pipeline("""
                CREATE VIEW lines AS SELECT next_number('A,B', row_number() OVER (ORDER BY i)) AS n, * FROM t;
                CREATE TABLE result AS SELECT k, list(n ORDER BY n) %s FROM lines %s GROUP BY k""");
        engine.check(sql.formatted("", ""), SPREAD);
        engine.check(sql.formatted("", "WHERE i >= 0"), SPREAD);
        assertThatThrownBy(() -> engine.run(sql.formatted("", "WHERE i > 0"), SPREAD))
                .hasMessageContaining("A,B would have a gap: 1 of");
        assertThatThrownBy(() -> engine.run(sql.formatted("FILTER (i > 1)", ""), SPREAD))
                .hasMessageContaining("A,B would have a gap");
    }

    @Test
    void aFrameEndsAtTheLastPeerAmongIdenticalRows() {
        engine.check(pipeline("""
                CREATE TABLE result AS SELECT k, n, last_value(n + 1) OVER (PARTITION BY k ORDER BY n)
                FROM (SELECT k, hash(i) % 3 AS n FROM t WHERE i < 300)"""), InProcess.OPTIONS);
    }

    /** Stock DuckDB fails here when it expects few rows. */
    @Test
    void anAntiJoinComparesIntervals() {
        assertThat(rows("""
                SELECT i FROM (SELECT i, to_hours(i * 10) AS v FROM t) a
                ANTI JOIN (SELECT to_days(i) AS w FROM t WHERE i IN (1, 2)) b ON v >= w""")).containsExactly("0", "1", "2");
    }

    @Test
    void aLeftJoinInDuckDbCarriesArrays() {
        String arrays = """
                (SELECT i * 2 AS j, array_value(i, 7) AS pair, {'n[1]': [array_value(7, i)]} AS nested FROM t)""";
        assertThat(rows("""
                SELECT count(*), count(pair), count(nested), sum(pair[1]), sum(nested."n[1]"[1][2]), min(typeof(pair))
                FROM t LEFT JOIN %s ON i = j AND array_length(pair) + i > 21""".formatted(arrays))).containsExactly("2000,990,990,499455,499455,BIGINT[2]");
        assertThat(rows("SELECT count(j), sum(j) FROM t LEFT JOIN %s ON array_value(i * 2, 7) = pair"
                        .formatted(arrays)))
                .containsExactly("1000,1998000");
        assertThat(rows("SELECT count(p), sum(p[1]) FROM (SELECT (SELECT pair FROM %s WHERE j = t.i) AS p FROM t)"
                        .formatted(arrays)))
                .containsExactly("1000,499500");
    }

    @Test
    void aLeftJoinOfArraysRunsWholeAndInTheReference() {
        String query = """
                SELECT count(*), count(pair), sum(pair[1])
                FROM t LEFT JOIN (SELECT i * 2 AS j, array_value(i, 7) AS pair FROM t) ON i = j LIMIT 100 PERCENT""";
        assertThat(rows(query)).containsExactly("2000,1000,499500");
        engine.check(pipeline("CREATE TABLE result AS " + query), SPREAD);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " LIMIT 100 PERCENT"})
    void aRowNumberFollowsItsOwnOrderInAnEmptyWindow(String limit) {
        engine.check(
                pipeline("CREATE TABLE result AS SELECT i, row_number(ORDER BY price, i) OVER () AS n FROM t" + limit),
                SPREAD);
    }

    @ParameterizedTest
    @ValueSource(strings = {"row_number(@)", "ntile(3 @)", "lead(i @)", "lag(i, 2, 0 @)"})
    void aCallWithItsOwnOrderKeepsItsFrame(String call) {
        engine.check(pipeline("""
                CREATE TABLE result AS SELECT i, # OVER (PARTITION BY k) AS whole, # OVER (ORDER BY k) AS so_far,
                    # OVER (ORDER BY k RANGE BETWEEN CURRENT ROW AND 1 FOLLOWING) AS ahead
                FROM t""").replace("#", call.replace("@", "ORDER BY price, i")), SPREAD);
    }

    @Test
    void aRankWithItsOwnOrderKeepsItsPeers() {
        engine.check(pipeline("""
                CREATE TABLE ranked AS
                SELECT i, rank(ORDER BY (i % 3 - 1) * 0e0) OVER (PARTITION BY k) AS place FROM t;
                CREATE TABLE filled AS SELECT i, fill(k ORDER BY i) OVER (PARTITION BY digits) AS k FROM t"""), SPREAD);
    }

    @Test
    void tiesDoNotFollowArrivalInTheFrameOfARank() {
        String query = """
                SELECT i, rank(ORDER BY price) OVER (ORDER BY k%s ROWS 5 PRECEDING)
                FROM (FROM t WHERE i >= 1000 UNION ALL FROM t WHERE i < 1000)""";
        assertThat(rows(query.formatted(""))).isEqualTo(rows(query.formatted(", i")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "count(*) OVER (ROWS BETWEEN 2 PRECEDING AND 2 FOLLOWING EXCLUDE TIES)",
                "first_value(i) OVER (GROUPS CURRENT ROW EXCLUDE CURRENT ROW)",
                "last_value(i) OVER (GROUPS BETWEEN 1 FOLLOWING AND 2 FOLLOWING)",
                "first_value(i ORDER BY price, i) OVER (ROWS 5 PRECEDING)"
            })
    void sortedRowsStayPeersInAWindowWithoutAnOrder(String call) {
        engine.check(
                pipeline("CREATE TABLE result AS SELECT i, " + call + " AS x FROM (FROM t ORDER BY i DESC)"), SPREAD);
    }

    @Test
    void aMacroHidesABuiltInFunctionOnlyWhereItIsCalled() {
        String sql = pipeline("CREATE MACRO lower(x) AS system.main.lower(x) || '!'; CREATE TABLE result AS ");
        engine.check(sql + "SELECT lower('A') AS folded, lower(digits) AS computed FROM t", SPREAD);
        assertThatThrownBy(() -> engine.run(sql + "SELECT lower(digits) FROM t LIMIT 50 PERCENT", SPREAD))
                .hasMessageContaining("cannot also use a macro");
    }

    @Test
    void aColumnIsNotTakenForTheClock() {
        String sql = pipeline("""
                CREATE VIEW v AS SELECT i AS "localtime" FROM t;
                CREATE TABLE result AS SELECT %s FROM v LIMIT 100 PERCENT""");
        engine.check(sql.formatted("\"localtime\""), SPREAD);
        assertThatThrownBy(() -> engine.run(sql.formatted("localtime"), SPREAD))
                .hasMessageContaining("a column named localtime without quotes");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM (FROM t ORDER BY i DESC) a WHERE price > (SELECT avg(price) FROM t WHERE k = a.k) LIMIT 9",
                "SELECT i, (SELECT max(price) FROM t WHERE k = a.k) AS top FROM (FROM t ORDER BY i DESC) a LIMIT 9",
                "SELECT i, (SELECT list(i) FROM (FROM t WHERE k = a.k ORDER BY i DESC LIMIT 3)) AS latest FROM t a"
            })
    void aCorrelatedSubqueryKeepsAnOrder(String query) {
        engine.check(pipeline("CREATE TABLE result AS " + query), SPREAD);
    }

    @Test
    void aSortedDistinctOnTakesTheFirstRowOfItsSortedInput() {
        assertThat(rows("SELECT DISTINCT ON (k) k, i FROM (FROM t WHERE k < 3 ORDER BY i DESC) ORDER BY k"))
                .containsExactly("1,1996", "2,1997");
    }

    @Test
    void aNullFieldLeavesOpenWhetherARowEqualsAll() {
        assertThat(rows("SELECT i, (i % 7, k) = ALL (SELECT 0, 5) FROM t WHERE i < 2"))
                .containsExactly("0,null", "1,false");
    }

    @Test
    void anAsOfJoinWithoutAKeyIsSpread() {
        InProcess.Run run = engine.check(pipeline("""
                CREATE TABLE result AS SELECT t.i, rates.price FROM t ASOF LEFT JOIN (FROM t WHERE k > 2) rates ON t.i > rates.i"""), SPREAD);
        assertThat(run.uses(Rel.Opaque.class)).isFalse();
        assertThat(run.uses(Rel.AssignRange.class)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " LIMIT 100 PERCENT"})
    void aFieldIsPrintedAsItIsSpelt(String limit) {
        String query =
                "SELECT to_json({Id: i}) AS a, to_json({id: i}) AS b, [{iD: i}]::VARCHAR AS c, [{ID: i}]::VARCHAR AS d FROM t WHERE i = 1"
                        + limit;
        assertThat(rows(query)).containsExactly("{\"Id\":1},{\"id\":1},[{'iD': 1}],[{'ID': 1}]");
        engine.check(pipeline("CREATE TABLE result AS " + query), SPREAD);
    }

    @Test
    void aNanKeepsItsSignInATableFunction() {
        assertThat(rows("SELECT signbit(x) FROM repeat('-nan'::DOUBLE, 1) r(x)"))
                .containsExactly("true");
        assertThat(rows("SELECT signbit(x) FROM unnest(['-nan'::FLOAT, 'nan']) r(x)"))
                .containsExactly("false", "true");
    }

    @Test
    void aBitStringNeedsItsBoundsBeforeTheRun() {
        assertThat(rows("SELECT bit_count(bitstring_agg(k, 0, 9)) FROM t")).containsExactly("6");
        assertThatThrownBy(() -> engine.plan(
                        pipeline("CREATE TABLE result AS SELECT bit_count(bitstring_agg(k)) FROM t"), SPREAD))
                .hasMessageContaining("needs its bounds");
    }
}
