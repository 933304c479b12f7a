package reckon.sql.apart;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reckon.plan.Pinning;
import reckon.plan.Pipeline;
import reckon.plan.PlanningThread;
import reckon.plan.ReckonException;
import reckon.plan.ReckonException.Kind;
import reckon.plan.Source;
import reckon.plan.SourceSpec;
import reckon.plan.Type;
import reckon.sql.bind.BindSettings;
import reckon.sql.bind.Binder;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BindersTest {
    private static final BindSettings SETTINGS = new BindSettings(
            Map.of("depot", "Köln \uD83D\uDE9A"), Instant.parse("2027-01-02T03:04:05.678901Z"), "Europe/Berlin");

    private static final String ORDINARY = """
            CREATE VIEW a AS FROM 'b.parquet' JOIN 'a.parquet' USING (v);
            CREATE TABLE o AS SELECT v, getvariable('depot') AS depot, now() AS seen, sum(v * 1.5) AS s FROM a GROUP BY ROLLUP (v);
            CREATE UNIQUE INDEX once ON o (depot, v);
            """;

    private static final String TWICE = "CREATE MACRO twice(x) AS x, (a, b) AS a + a + b;";
    private static final String STARS = stars(30);

    private static String stars(int depth) {
        return "CREATE TABLE o AS SELECT count(*) FROM " + nested("(SELECT *, * FROM %s)", "range(3)", depth);
    }

    private static String nested(String form, String core, int depth) {
        return Stream.iterate(core, form::formatted).skip(depth).findFirst().orElseThrow();
    }

    private static String selecting(String items) {
        return "CREATE TABLE o AS SELECT " + items + " FROM 'a.parquet'";
    }

    private static Source source(SourceSpec spec) {
        return new Source(spec, List.of(new Source.Field("v", Type.BIGINT, 1)), List.of(), Pinning.NONE);
    }

    private static Pipeline bind(Binders binders, String sql, Function<SourceSpec, Source> sources) {
        return binders.bind("p.sql", sql, SETTINGS, _ -> {}, sources);
    }

    private static void assertAnOrdinaryOneIsBound() {
        assertThat(bind(Binders.SHARED, ORDINARY, BindersTest::source))
                .isEqualTo(Binder.bind("p.sql", ORDINARY, SETTINGS, BindersTest::source));
    }

    private static void assertRefused(Binders binders, String sql, String... words) {
        assertThatThrownBy(() -> bind(binders, sql, BindersTest::source))
                .hasFieldOrPropertyWithValue("kind", Kind.USAGE)
                .hasMessageContaining("grows too large")
                .hasMessageContainingAll(words);
    }

    /** Which limit comes first depends on the machine's speed. */
    private static void assertRefusedByARealLimit(String sql, int line) {
        assertThatThrownBy(() -> bind(Binders.SHARED, sql, BindersTest::source))
                .hasFieldOrPropertyWithValue("kind", Kind.USAGE)
                .hasMessageStartingWith("p.sql:" + line + ":")
                .hasMessageFindingMatch("takes (over|more than) (307\\d MiB|30 s)");
    }

    private static String steps(int times, String step) {
        return IntStream.range(0, times).mapToObj(n -> step.formatted(n, n + 1)).collect(Collectors.joining());
    }

    /** Each by its depth. */
    static Stream<IntFunction<String>> swelling() {
        Stream<IntFunction<String>> nests = Stream.of(
                        "twice(%s, 1)",
                        "twice(b := 1, a := %s)", "nullif(%s, 1)", "CASE %s WHEN 1 THEN 1 WHEN 2 THEN 3 END")
                .map(form -> depth -> TWICE + selecting(nested(form, "v", depth) + " AS w"));
        Stream<IntFunction<String>> others = Stream.of(
                BindersTest::stars,
                depth -> selecting("v AS v0" + steps(depth, ", v%1$d + v%1$d AS v%2$d")),
                depth -> TWICE + selecting("v AS v0" + steps(depth, ", v%1$d.twice(1) AS v%2$d")),
                depth -> "CREATE MACRO m0(x) AS x + x;"
                        + steps(Math.min(depth / 3, 5), "CREATE MACRO m%2$d(x) AS m%1$d(m%1$d(x));")
                        + selecting("m" + Math.min(depth / 3, 5) + "(v) AS w"));
        return Stream.concat(nests, others);
    }

    /** With a small allowance, since using up the real one takes 30 s each. */
    @ParameterizedTest
    @MethodSource("swelling")
    @EnabledOnOs(OS.LINUX)
    void aShortStatementThatSwellsIsRefusedOnlyIfItIsDeep(IntFunction<String> form) {
        assertThat(bind(Binders.SHARED, form.apply(6), BindersTest::source).steps())
                .isNotEmpty();
        assertRefused(new Binders(_ -> new Allowance(100 << 20, 60, 1 << 20)), form.apply(30), "100 MiB");
    }

    @Test
    void theRealAllowanceTellsTheOverloadThatSwellsFromTheOther() {
        String start = "v AS v0";
        assertThat(bind(
                                Binders.SHARED,
                                TWICE + selecting(start + steps(30, ", v%1$d.twice() AS v%2$d")),
                                BindersTest::source)
                        .steps())
                .isNotEmpty();
        assertRefusedByARealLimit(TWICE + selecting(start + steps(30, ", v%1$d.twice(1) AS v%2$d")), 1);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aConstantOfGigabytesIsRefusedAtItsLineAndOneOfMegabytesIsNot() {
        String sql = "CREATE VIEW a AS SELECT 1;\n" + selecting("v") + " LIMIT len(range(%d))";
        assertThat(bind(Binders.SHARED, sql.formatted(2_000_000), BindersTest::source)
                        .steps())
                .isNotEmpty();
        assertRefusedByARealLimit(sql.formatted(900_000_000), 2);
    }

    /** Together they leave more garbage than the whole allowance. */
    @Test
    void manyModestStatementsDoNotAddUp() {
        String wide = "CREATE VIEW wide AS SELECT v" + steps(200, ", v::VARCHAR AS w%d") + " FROM 'a.parquet';";
        String tables = steps(
                40,
                "CREATE TABLE t%1$d AS SELECT round(coalesce(nullif(trim(COLUMNS('w.*')), '')::DECIMAL(18, 4), 0) * 1.19, 2)"
                        + " FROM wide WHERE v = %1$d;");
        Binders binders = new Binders(_ -> new Allowance(400 << 20, 60, 1 << 30));
        assertThat(bind(binders, wide + tables, BindersTest::source).steps()).hasSizeGreaterThan(40);
    }

    @Test
    void processorTimeAndTheResultAreLimited() {
        assertRefused(new Binders(_ -> new Allowance(1 << 30, 1, 1 << 20)), STARS, "1 s of processor time");
        assertRefused(new Binders(_ -> new Allowance(1 << 30, 60, 100)), ORDINARY, "its plan has over");
    }

    @Test
    void theFailureOfASourceKeepsItsKindAndCause() {
        var missing = new NoSuchFileException("a.parquet");
        assertThatThrownBy(() -> bind(Binders.SHARED, "\n" + selecting("v"), _ -> {
                    throw new ReckonException(Kind.THROTTLED, "slow down", missing);
                }))
                .hasMessage("p.sql:2: slow down")
                .hasFieldOrPropertyWithValue("kind", Kind.THROTTLED)
                .rootCause()
                .isSameAs(missing);
        assertAnOrdinaryOneIsBound();
    }

    @Test
    void aPipelineWhoseInputDoesNotAnswerHoldsUpNoOther() {
        Pipeline waiting = bind(Binders.SHARED, selecting("v"), spec -> {
            CompletableFuture.runAsync(BindersTest::assertAnOrdinaryOneIsBound, Thread::startVirtualThread)
                    .join();
            return source(spec);
        });
        assertThat(waiting.sources()).hasSize(1);
    }

    @Test
    void aProcessThatIsKilledIsReplacedAndItsJobDoneAgain() {
        CompletableFuture<Boolean> killed = new CompletableFuture<>();
        Pipeline bound = bind(Binders.SHARED, ORDINARY, spec -> {
            if (killed.complete(true)) {
                ProcessHandle.current().children().forEach(BindersTest::kill);
            }
            return source(spec);
        });
        assertThat(bound).isEqualTo(Binder.bind("p.sql", ORDINARY, SETTINGS, BindersTest::source));
    }

    /** The job is longer than a pipe holds. The second process must not be given the repeat. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void pausedProcessesAreReplacedAndTheJobDoneAgain() throws IOException, InterruptedException {
        aPipelineWhoseInputDoesNotAnswerHoldsUpNoOther();
        List<ProcessHandle> paused = ProcessHandle.current().children().toList();
        assertThat(paused).hasSizeGreaterThan(1);
        String sql = ORDINARY + " ".repeat(200_000);
        try {
            for (ProcessHandle process : paused) {
                new ProcessBuilder("kill", "-STOP", Long.toString(process.pid()))
                        .start()
                        .waitFor();
            }
            assertThat(bind(Binders.SHARED, sql, BindersTest::source))
                    .isEqualTo(Binder.bind("p.sql", sql, SETTINGS, BindersTest::source));
        } finally {
            paused.forEach(BindersTest::kill);
        }
    }

    private static void kill(ProcessHandle process) {
        process.destroyForcibly();
        process.onExit().join();
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aProcessIsEndedThoughTheCommonPoolIsTaken() throws InterruptedException {
        // The tasks beyond the pool's own threads are for any spare ones.
        int threads = 4 * ForkJoinPool.getCommonPoolParallelism() + 64;
        CountDownLatch taken = new CountDownLatch(ForkJoinPool.getCommonPoolParallelism());
        Semaphore free = new Semaphore(0);
        try {
            for (int thread = 0; thread < threads; thread++) {
                ForkJoinPool.commonPool().execute(() -> {
                    taken.countDown();
                    free.acquireUninterruptibly();
                });
            }
            taken.await();
            assertThat(new BindingProcess().end()).isGreaterThan(ChildJvm.SIGNALLED);
        } finally {
            free.release(threads);
        }
    }

    @Test
    void bindingEndsOnceNobodyWaitsForIt() {
        CompletableFuture<Boolean> begun = new CompletableFuture<>();
        CompletableFuture<Pipeline> end = new CompletableFuture<>();
        assertThatThrownBy(() -> PlanningThread.call(
                        () -> end.completeAsync(
                                () -> Binders.SHARED.bind(
                                        "p.sql", STARS, SETTINGS, _ -> begun.complete(true), BindersTest::source),
                                Runnable::run),
                        () -> assertThat(begun).as("too late").isNotDone()))
                .hasMessageContaining("too late");
        assertThat(end.handle((_, failure) -> failure).join()).hasCauseInstanceOf(CancellationException.class);
    }
}
