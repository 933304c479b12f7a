package reckon.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reckon.plan.Type.BIGINT;
import static reckon.plan.Type.VARCHAR;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.AggregateCall;
import reckon.plan.Column;
import reckon.plan.Edge.Routing;
import reckon.plan.Expr;
import reckon.plan.ReckonException;
import reckon.plan.ReckonException.Kind;
import reckon.plan.Rel;
import reckon.plan.RunSettings;
import reckon.plan.Stage;
import reckon.plan.StagePlan;
import reckon.plan.TaskPorts;
import reckon.plan.TaskReport;
import reckon.plan.Type;

class KernelTest {
    private static final MemorySplit MEMORY = MemorySplit.of(600 << 20, 1);

    private final Plans plans = new Plans();

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(longs = {1, 100_000, 1 << 26})
    void aSharedStepIsComputedOnceInAnyMemory(long operatorBytes) throws IOException {
        Rel random = plans.extend(
                plans.generate(20_000, "i", BIGINT), new Expr.Call("uuid", List.of(), Type.of(Type.Kind.UUID), true));
        Stage.Step shared =
                new Stage.Step("shared", random, List.of(plans.table("a", random), plans.table("b", random)));
        StagePlan plan =
                plans.stage(1, shared, plans.write("c", plans.read(shared)), plans.write("d", plans.read(shared)));

        run(plan, new MemorySplit(0, 0, 0, operatorBytes, 128 << 20));

        List<String> first = written("a");
        assertThat(first).hasSize(20_000);
        assertThat(Stream.of("b", "c", "d").map(this::written)).containsOnly(first);
        try (Stream<Path> left = Files.walk(folder.resolve("scratch"))) {
            assertThat(left.filter(Files::isRegularFile)).isEmpty();
        }
    }

    @Test
    void aSelectionFromASharedStepIsTestedByEachReader() {
        Rel random =
                plans.extend(plans.generate(9000, "i", BIGINT), new Expr.Call("random", List.of(), Type.DOUBLE, true));
        Stage.Step shared = new Stage.Step("shared", random, List.of());
        Stage.Step few = new Stage.Step("few", below(5000, plans.read(shared)), List.of());
        Rel left = below(3, plans.read(few));
        Rel right = plans.read(few);
        Rel.JoinKey sameValue =
                new Rel.JoinKey(left.columns().getLast(), right.columns().getLast(), false);
        Rel pairs = new Rel.Join(Rel.JoinKind.INNER, left, right, List.of(sameValue), Expr.Literal.TRUE, null);

        run(
                plans.stage(1, shared, few, plans.write("pairs", pairs), plans.write("few again", plans.read(few))),
                MEMORY);

        List<String> all = written("few again");
        assertThat(all).hasSize(5000);
        assertThat(written("pairs"))
                .isEqualTo(all.stream()
                        .filter(row -> row.matches("[012]\\|.*"))
                        .map(row -> row + "|" + row)
                        .toList());
    }

    @Test
    void aBroadcastJoinOverSeveralTasksEqualsOneJoin() {
        Rel facts = plans.generate(5000, "i % 90, i", BIGINT, BIGINT);
        Rel names = plans.generate(80, "i, 'name ' || i", BIGINT, VARCHAR);
        Rel spread =
                plans.send(1, facts, new Routing.Hash(List.of(facts.columns().get(1))), 5);
        Rel everywhere = plans.send(1, names, new Routing.Broadcast(), 1);

        run(plans.stage(5, plans.write("joined", join(spread, everywhere))), MEMORY);

        assertThat(written("joined")).isEqualTo(Plans.expected(join(facts, names)));
    }

    @Test
    void aBroadcastSideThatDependsOnTheTaskIsNotShared() {
        Rel everywhere = plans.send(1, plans.generate(1, "i", BIGINT), new Routing.Broadcast(), 1);
        Rel marked = plans.extend(everywhere, new Expr.TaskIndex());

        run(plans.stage(3, plans.write("joined", join(plans.generate(1, "i", BIGINT), marked))), MEMORY);

        assertThat(written("joined")).containsExactly("0|0|0", "0|0|1", "0|0|2");
    }

    @Test
    void aNumberingMeetsAllRowsEvenIfDuckDbNeedsNone() {
        Rel rows = plans.generate(9000, "i + 1, 'S'", BIGINT, VARCHAR);
        List<Column> columns = rows.columns();
        Rel numbered = new Rel.Numbering(rows, 4, columns.get(1), columns.get(0), plans.column(BIGINT));
        Rel none = new Rel.Limit(numbered, List.of(), List.of(), 0, 0);

        TaskReport report = run(plans.stage(1, plans.write("none", none)), MEMORY);

        assertThat(report.drawn())
                .singleElement()
                .satisfies(drawn -> assertThat(List.of(drawn.count(), drawn.lowest(), drawn.highest()))
                        .containsExactly(9000L, 1L, 9000L));
        assertThat(report.files()).isEmpty();
        assertThat(written("none")).isEmpty();
    }

    @Test
    void aDiscardedColumnRaisesAndItsOwnStepIsNamed() {
        Rel texts = plans.generate(9000, "CASE WHEN i = 8999 THEN 'oops' ELSE '1' END", VARCHAR);
        Rel cast = plans.extend(texts, new Expr.Cast(texts.columns().getFirst().ref(), BIGINT, false));
        Stage.Step amounts = new Stage.Step("amounts", cast, List.of());
        Stage.Step check = new Stage.Step("check", plans.read(amounts), List.of(new Stage.Sink.Discard()));

        assertFails(
                Kind.DATA,
                "In amounts: Conversion Error: Could not convert string 'oops'",
                () -> run(plans.stage(1, amounts, check), MEMORY));
    }

    @Test
    void aFailedWriteLeavesNoFile() throws IOException {
        Rel texts = plans.generate(300_000, "CASE WHEN i = 299999 THEN 'oops' ELSE '1' END", VARCHAR);
        Rel cast = plans.extend(texts, new Expr.Cast(texts.columns().getFirst().ref(), BIGINT, false));
        StagePlan plan = plans.stage(1, plans.write("out", cast));

        assertFails(Kind.DATA, "oops", () -> runAlone(plan, () -> false, () -> {}));

        try (Stream<Path> left = Files.walk(folder)) {
            assertThat(left.filter(Files::isRegularFile)).isEmpty();
        }
    }

    @Test
    void aQueryThatSpilledLeavesNoFileWhileTheKernelLives() throws IOException {
        Rel texts = plans.generate(1_000_000, "repeat(md5(i::VARCHAR), 3)", VARCHAR);
        Rel last = new Rel.Limit(texts, List.of(), texts.columns(), Long.MAX_VALUE, 999_998);
        Path scratch = folder.resolve("scratch");
        try (LocalExecution execution = new LocalExecution(scratch, 1, new MemorySplit(0, 0, 0, 1 << 28, 48 << 20))) {
            execution.run(plans.stage(1, plans.write("last", last)), folder, folder.resolve("out"));

            try (Stream<Path> left = Files.walk(scratch)) {
                assertThat(left.filter(Files::isRegularFile)).isEmpty();
            }
        }
        assertThat(written("last")).hasSize(2);
    }

    @Test
    void theTimeZoneIsThatOfEachRun() {
        Expr noon = new Expr.Literal(Type.of(Type.Kind.TIMESTAMPTZ), "2027-01-04 12:00:00+00");
        Rel hours = plans.extend(plans.generate(1, "i", BIGINT), Expr.call("hour", BIGINT, noon));
        StagePlan plan = plans.stage(1, plans.write("hours", hours));
        try (LocalExecution execution = new LocalExecution(folder.resolve("scratch"), 1)) {
            Map.of("Asia/Tokyo", "0|21", "America/Lima", "0|7").forEach((zone, row) -> {
                execution.run(plan, folder, folder.resolve(zone), zone, new TreeMap<>());
                assertThat(Plans.written(folder.resolve(zone), "hours")).containsExactly(row);
            });
        }
    }

    @Test
    @Timeout(20)
    void aCancelledAttemptEndsInsideAQueryThatReadsNoMoreInput() {
        Rel left = plans.generate(1_000_000, "i", BIGINT);
        Rel right = plans.generate(1_000_000, "i", BIGINT);
        Expr sum = Expr.call(
                "+",
                BIGINT,
                left.columns().getFirst().ref(),
                right.columns().getFirst().ref());
        Expr never = new Expr.Compare(Expr.Comparison.LESS, sum, Expr.bigint(0));
        Rel pairs = new Rel.Join(Rel.JoinKind.INNER, left, right, List.of(), never, null);
        Rel count = new Rel.Aggregate(pairs, List.of(), List.of(AggregateCall.of(plans.column(BIGINT), "count_star")));
        long cancelNanos = System.nanoTime() + 700_000_000;

        assertFails(
                Kind.TRANSIENT,
                "cancelled",
                () -> runAlone(
                        plans.stage(1, plans.write("count", count)), () -> System.nanoTime() > cancelNanos, () -> {}));
    }

    /** The join has read all of its input long before the aggregate has had all of its pairs. */
    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aCancelledAttemptEndsBetweenTwoJavaOperators() {
        Rel pairs = join(plans.generate(2000, "0", BIGINT), plans.generate(100_000, "0", BIGINT));
        pairs = join(pairs, plans.generate(100_000, "0", BIGINT));
        Rel count = new Rel.Aggregate(pairs, List.of(), List.of(AggregateCall.of(plans.column(BIGINT), "count_star")));
        AtomicInteger looks = new AtomicInteger();

        assertFails(
                Kind.TRANSIENT,
                "cancelled",
                () -> runAlone(
                        plans.stage(1, plans.write("count", count)), () -> looks.incrementAndGet() > 5000, () -> {}));
    }

    @Test
    void aFullDiskAndAFullMemoryHaveTheirKinds() {
        plans.send(1, plans.generate(1, "i", BIGINT), new Routing.Broadcast(), 1);
        assertFails(
                Kind.DISK_FULL,
                "No space",
                () -> runAlone(plans.stage(1), () -> false, () -> {
                    throw new UncheckedIOException(new IOException("No space left on device"));
                }));

        Plans large = new Plans();
        StagePlan list = large.stage(1, large.write("list", large.generate(90_000_000, "len(list(i))", BIGINT)));
        assertFails(Kind.MEMORY, "In list: Out of Memory", () -> runAlone(list, () -> false, () -> {}));
    }

    @Test
    void theWarmUpRunsToItsEndAndLeavesNothing() {
        try (Kernel kernel = new Kernel(folder, 1, MemorySplit.of(300 << 20, 1))) {
            IntStream.range(0, 4).forEach(kernel::warmUp);
        }
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void theWarmUpRunsInAWorkersOwnFolder() throws IOException {
        Path lock = Files.createFile(folder.resolve("worker.lock"));
        try (Kernel kernel = new Kernel(folder, 1, MemorySplit.of(300 << 20, 1))) {
            kernel.warmUp(0);
        }
        assertThat(folder.toFile().listFiles()).containsExactly(lock.toFile());
    }

    private static Rel below(long limit, Rel rows) {
        return new Rel.Filter(
                rows,
                new Expr.Compare(Expr.Comparison.LESS, rows.columns().getFirst().ref(), Expr.bigint(limit)));
    }

    private static Rel join(Rel left, Rel right) {
        Rel.JoinKey key =
                new Rel.JoinKey(left.columns().getFirst(), right.columns().getFirst(), false);
        return new Rel.Join(Rel.JoinKind.LEFT, left, right, List.of(key), Expr.Literal.TRUE, null);
    }

    private TaskReport run(StagePlan plan, MemorySplit memory) {
        try (LocalExecution execution = new LocalExecution(folder.resolve("scratch"), 1, memory)) {
            return execution.run(plan, folder, folder.resolve("out")).getLast().report();
        }
    }

    private void runAlone(StagePlan plan, BooleanSupplier cancelled, Runnable onSend) {
        TaskPorts ports = new TaskPorts() {
            @Override
            public Iterator<byte[]> receive(int edge) {
                return Collections.emptyIterator();
            }

            @Override
            public void send(int edge, int partition, byte[] page, int rows) {
                onSend.run();
            }

            @Override
            public boolean isCancelled() {
                return cancelled.getAsBoolean();
            }
        };
        String warehouse = folder.resolve("warehouse").toString();
        try (Kernel kernel = new Kernel(folder.resolve("scratch"), 1, MEMORY)) {
            kernel.run(
                    plan,
                    new RunSettings("run", folder.toString(), warehouse, "UTC", new TreeMap<>(), 0),
                    0,
                    0,
                    "a",
                    ports);
        }
    }

    private List<String> written(String table) {
        return Plans.written(folder.resolve("out"), table);
    }

    private static void assertFails(Kind kind, String message, Runnable work) {
        assertThatThrownBy(work::run)
                .hasMessageContaining(message)
                .isInstanceOfSatisfying(
                        ReckonException.class, e -> assertThat(e.kind()).isEqualTo(kind));
    }
}
