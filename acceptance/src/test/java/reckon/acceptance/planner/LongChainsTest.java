package reckon.acceptance.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.acceptance.cluster.RunningCluster;
import reckon.plan.PlanningThread;
import reckon.planner.driver.Planner;

/** Anything that doubled at each view would not end here. */
@Timeout(value = 3, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LongChainsTest {
    private static final String START = "CREATE VIEW s0 AS FROM 't/*.parquet';\n";
    private static final int VIEWS = 60;

    private static InProcess engine;

    @BeforeAll
    static void writeInput(@TempDir Path folder) {
        engine = new InProcess(folder);
        engine.write("t", 2, "SELECT i AS id, i % 100 AS a, i % 97 AS v FROM range(200) rows(i)");
    }

    @AfterAll
    static void close() {
        engine.close();
    }

    private static String pipeline(Chain chain, int views) {
        return START + chain.views(views) + "CREATE TABLE o AS SELECT v, sum(id) FROM s" + views
                + " WHERE v > 3 GROUP BY v";
    }

    @ParameterizedTest
    @EnumSource
    void aChainGivesTheRowsOfTheReference(Chain chain) {
        engine.check(pipeline(chain, VIEWS), InProcess.OPTIONS);
    }

    @Test
    void aChainOfCtesIsPlannedAlike() {
        String query = Chain.CASES.ctes(VIEWS) + "SELECT v, sum(id) FROM s" + VIEWS + " WHERE v > 3 GROUP BY v";
        engine.assertSameRows(
                engine.check(pipeline(Chain.CASES, VIEWS), InProcess.OPTIONS),
                engine.run(START + "CREATE TABLE o AS " + query, InProcess.OPTIONS));
    }

    @Test
    void numbersAreFollowedThroughUnionsOfUnions() {
        engine.check(
                "CREATE VIEW s0 AS SELECT next_number('A', id + 1) AS id, a, v FROM 't/*.parquet';\n"
                        + Chain.SPLITS.views(30) + "CREATE TABLE o AS FROM s30",
                InProcess.OPTIONS);
    }

    @Test
    void asManyStatementsAsTheLimitAllowsRun() {
        String sql = START + Chain.MIXED.views(1998) + "CREATE TABLE o AS SELECT count(DISTINCT id) FROM s1998";
        Path output = engine.run(sql, InProcess.OPTIONS).output();
        assertThat(RunningCluster.rows("FROM '" + output + "/o/*.parquet'")).containsExactly("200");
    }

    @Test
    void planningEndsOnceNobodyWaitsForIt() {
        AtomicBoolean started = new AtomicBoolean();
        CompletableFuture<Throwable> end = new CompletableFuture<>();
        engine.bound(pipeline(Chain.MIXED, VIEWS), (pipeline, statistics) -> {
            Runnable planForEver = () -> {
                while (true) {
                    started.set(true);
                    Planner.plan(pipeline, statistics, InProcess.OPTIONS);
                }
            };
            assertThatThrownBy(() -> PlanningThread.call(
                            () -> CompletableFuture.runAsync(planForEver, Runnable::run)
                                    .exceptionally(failure -> {
                                        end.complete(failure);
                                        return null;
                                    }),
                            () -> assertThat(started).as("too late").isFalse()))
                    .hasMessageContaining("too late");
            return assertThat(end.join()).hasCauseInstanceOf(CancellationException.class);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"CREATE TABLE o AS FROM s0 WHERE %s > 0", """
            CREATE TABLE o AS WITH RECURSIVE r(v) AS (SELECT 1 UNION ALL SELECT v + 1 FROM r WHERE v < 3) SELECT %s AS w FROM r"""})
    void anInThatTheOptimiserWouldCopyIsRefusedOnlyIfItIsNestedDeeply(String statement) {
        IntFunction<String> nested = depth -> START
                + statement.formatted(Stream.iterate("v", "(%s IN (v, v + 1))::INT"::formatted)
                        .skip(depth)
                        .findFirst()
                        .orElseThrow());
        assertThatCode(() -> engine.plan(nested.apply(6), InProcess.OPTIONS)).doesNotThrowAnyException();
        assertThatThrownBy(() -> engine.plan(nested.apply(30), InProcess.OPTIONS))
                .hasMessageContaining("grows too large");
    }

    /** Only 1, 2 and 3 stay 1 in every view: three rows each for the first 97, the next 97 and the last 6. */
    @Test
    void aChainOfViewsThatEachTestTheLastOnesValueWithInRuns() {
        String sql = START + repeat(30, "CREATE VIEW s%2$d AS SELECT (v IN (1, 2, 3))::INT AS v FROM s%1$d;")
                + "CREATE TABLE o AS SELECT count(*) FROM s30 WHERE v > 0";
        Path output = engine.run(sql, InProcess.OPTIONS).output();
        assertThat(RunningCluster.rows("FROM '" + output + "/o/*.parquet'")).containsExactly("9");
    }

    @Test
    void columnsNamedLikeAliasesAndArgumentsThatAreUsedOnceDoNotGrow() {
        String months = "CREATE VIEW months AS SELECT v AS m0" + repeat(30, ", v AS m%2$d") + " FROM s0;";
        assertThatCode(() -> engine.plan(
                        START + months + "CREATE MACRO capped(x, most) AS least(x, most + most);"
                                + "CREATE TABLE a AS SELECT m0" + repeat(30, ", m%1$d + m%1$d + m%2$d AS m%2$d")
                                + " FROM months;"
                                + "CREATE TABLE b AS SELECT " + "capped(".repeat(30) + "v" + ", 9)".repeat(30)
                                + " AS v FROM s0",
                        InProcess.OPTIONS))
                .doesNotThrowAnyException();
    }

    @Test
    void aCubeOfTooManyColumnsIsRefused() {
        String cube = START + "CREATE TABLE o AS SELECT count(*) AS n FROM s0 GROUP BY CUBE (v";
        assertThatCode(() -> engine.plan(cube + repeat(6, ", v + %2$d") + ")", InProcess.OPTIONS))
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> engine.plan(cube + repeat(10, ", v +  %2$d") + ")", InProcess.OPTIONS))
                .hasMessageContaining("2048 grouping sets");
    }

    private static String repeat(int times, String step) {
        return IntStream.range(0, times).mapToObj(n -> step.formatted(n, n + 1)).collect(Collectors.joining());
    }

    @Test
    void aliasesThatDoubleAreRefused() {
        String doubling = IntStream.range(0, 16)
                .mapToObj(n -> ", v%1$d + v%1$d AS v%2$d".formatted(n, n + 1))
                .collect(Collectors.joining());
        assertThatThrownBy(() -> engine.plan(
                        START + "CREATE TABLE o AS SELECT v AS v0" + doubling + " FROM s0", InProcess.OPTIONS))
                .hasMessageContaining("grows too large");
    }
}
