package reckon.operators;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Domain;
import reckon.columns.Hashes;
import reckon.columns.Pages;
import reckon.columns.RecordingPorts;
import reckon.columns.Router;
import reckon.columns.Rows;
import reckon.columns.Table;
import reckon.columns.Vector;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Expr;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.plan.WindowCall;

class BlockingOperatorsTest {
    private static final Column KEY = new Column(1, "key", Type.BIGINT);
    private static final Column VALUE = new Column(2, "value", Type.DOUBLE);
    private static final Rel PAIRS = new Rel.Receive(0, List.of(KEY, VALUE));

    static IntStream seeds() {
        return IntStream.range(0, 6 * Domain.ALL.size());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void dedupChoosesAsDuckDbDoes(int seed) {
        Table table = Table.awkward(seed);
        checkDedup(table, seed / Domain.ALL.size() % 3);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void windowRanksAsDuckDbDoes(int seed) {
        checkWindow(Table.awkward(seed), seed / Domain.ALL.size() % 3);
    }

    @Test
    void largeInputsWithWideKeys() {
        List<Domain> domains =
                List.of(Domain.spread(300), Domain.spread(20_000), Domain.of(Type.VARCHAR), Domain.spread(3));
        Table table = new Table(new Random(1), domains, 100_000);
        checkWindow(table, 1);
        checkDedup(table, 1);
        checkDedup(table, 2);
    }

    @Test
    void dedupHoldsLittleMoreThanTheWinners() {
        Dedup dedup =
                new Dedup(new Rel.Dedup(PAIRS, List.of(KEY), List.of(new SortKey(VALUE, true, false)), List.of()));
        long[] keys = LongStream.range(0, 1000).toArray();
        for (int round = 1; round <= 3000; round++) {
            double value = round;
            dedup.add(pairs(
                    keys,
                    LongStream.of(keys).map(_ -> Double.doubleToLongBits(value)).toArray()));
            assertThat(dedup.neededBytes()).isLessThan(4 << 20);
        }
        assertThat(byPosition(Rows.of(dedup.finish())))
                .isEqualTo(LongStream.of(keys)
                        .mapToObj(key -> List.of(key, Double.doubleToLongBits(3000)))
                        .toList());
    }

    /** The last share is so large that the dedup stops holding rows unread while they still come. */
    @ParameterizedTest
    @ValueSource(doubles = {0, 0.001, 0.05, 0.6})
    void dedupOfPagesFindsEveryRepeatedKey(double repeatedShare) {
        Random random = new Random(1);
        long[] keys = new long[300_000];
        Map<Long, Long> best = new TreeMap<>();
        List<byte[]> pages = new ArrayList<>();
        for (int from = 0; from < keys.length; from += 500) {
            long[] values = random.longs(500, 1, 1000).toArray();
            for (int row = from; row < from + values.length; row++) {
                keys[row] = random.nextDouble() < repeatedShare ? keys[random.nextInt(row + 1)] : row;
                best.merge(keys[row], values[row - from], Math::min);
            }
            pages.add(Pages.encode(pairs(Arrays.copyOfRange(keys, from, from + values.length), values)));
        }
        Dedup dedup = new Dedup(new Rel.Dedup(PAIRS, List.of(KEY), List.of(), List.of(VALUE)));
        BatchStream rows = Pages.decode(pages.iterator(), new int[] {0, 1}, 2000);
        for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
            dedup.add(batch);
        }
        assertThat(byPosition(Rows.of(dedup.finish())))
                .isEqualTo(best.entrySet().stream()
                        .map(entry -> List.of(entry.getKey(), entry.getValue()))
                        .toList());
    }

    /** The router packs planes, and the dedup copies the numbers and codes out of them. */
    @ParameterizedTest
    @MethodSource("domains")
    void dedupOfShortRoutedPagesChoosesAsDuckDbDoes(int seed) {
        Random random = new Random(Hashes.mix(seed));
        List<Domain> domains = List.of(
                Domain.spread(12_000),
                Domain.ALL.get(seed),
                Domain.ALL.get(random.nextInt(Domain.ALL.size())),
                Domain.of(Type.VARCHAR));
        Table table = new Table(random, domains, 2600);
        int partitions = random.nextInt(10, 300);
        RecordingPorts ports = new RecordingPorts(partitions);
        Edge.Routing routing = new Edge.Routing.Hash(keys(table, 1));
        Router router = new Router(
                new Edge(0, 0, table.columns(), routing, partitions, Edge.Mode.STREAM, 0, 0), 0, ports, 100_000);
        table.batches().forEach(router::add);
        router.finish();

        Rel.Dedup rel = new Rel.Dedup(table.rel(), keys(table, 1), order(table, 1), ties(table));
        Dedup dedup = new Dedup(rel);
        BatchStream rows = Pages.decode(ports.pages().iterator(), new int[] {0, 1, 2, 3, 4}, 1200);
        for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
            dedup.add(batch);
        }
        assertThat(byPosition(Rows.of(dedup.finish()))).isEqualTo(table.expected(rel));
    }

    static IntStream domains() {
        return IntStream.range(0, Domain.ALL.size());
    }

    @Test
    void dedupKeepsKeysWhoseTagsAreEqual() {
        long[] keys = new Random(1).longs(400_000).toArray();
        Dedup dedup = new Dedup(new Rel.Dedup(PAIRS, List.of(KEY), List.of(), List.of(VALUE)));
        dedup.add(pairs(keys, new long[keys.length]));
        dedup.add(pairs(keys, new long[keys.length]));
        Batch winners = Batches.collect(dedup.finish(), List.of());
        assertThat(((Vector.Longs) winners.vector(0)).values()).isEqualTo(keys);
    }

    @Test
    void arrivalDoesNotDecideBetweenEqualValuesThatLookDifferent() {
        long negativeZero = Double.doubleToRawLongBits(-0.0);
        Rel.Window numbered =
                new Rel.Window(PAIRS, List.of(KEY), List.of(), List.of(VALUE), List.of(call(3, "row_number")));
        for (long[] zeros : new long[][] {{0, negativeZero}, {negativeZero, 0}}) {
            List<Batch> input = List.of(pairs(new long[2], zeros));
            assertThat(run(new Dedup(new Rel.Dedup(PAIRS, List.of(KEY), List.of(), List.of(VALUE))), input))
                    .isEqualTo(List.of(List.of(0L, negativeZero)));
            assertThat(run(new Window(numbered), input))
                    .isEqualTo(List.of(List.of(0L, negativeZero, 1L), List.of(0L, 0L, 2L)));
        }
    }

    @Test
    void aWindowThatGivesUpReturnsItsInput() {
        Table table = Table.awkward(17);
        Window window =
                new Window(new Rel.Window(table.rel(), List.of(), List.of(), List.of(), List.of(call(9, "rank"))));
        table.batches().forEach(window::add);
        assertThat(Rows.of(window.giveUp())).isNotEmpty().isEqualTo(table.rows());
    }

    @Test
    void otherCallsAreNotSupported() {
        assertThat(List.of(
                        call(3, "lag", KEY.ref(), KEY.ref()),
                        call(3, "ntile", KEY.ref()),
                        call(3, "ntile", Expr.bigint(0)),
                        call(3, "ntile", new Expr.Literal(Type.BIGINT, null))))
                .noneMatch(
                        call -> Window.supports(new Rel.Window(PAIRS, List.of(), List.of(), List.of(), List.of(call))));
    }

    private static void checkDedup(Table table, int keyCount) {
        Rel.Dedup rel = new Rel.Dedup(table.rel(), keys(table, keyCount), order(table, keyCount), ties(table));
        List<Batch> input = new ArrayList<>(table.batches());
        Collections.shuffle(input, table.random);
        List<List<Object>> expected = table.expected(rel);
        assertThat(run(new Dedup(rel), input)).isEqualTo(expected);

        Dedup abandoned = new Dedup(rel);
        List<Batch> read = input.subList(0, input.size() / 2);
        read.forEach(abandoned::add);
        read.clear();
        input.add(Batches.collect(abandoned.giveUp(), table.types()));
        assertThat(run(new Dedup(rel), input)).isEqualTo(expected);
    }

    private static void checkWindow(Table table, int keyCount) {
        List<WindowCall> calls = List.of(
                call(10, "row_number"),
                call(11, "rank"),
                call(12, "dense_rank"),
                call(13, "ntile", Expr.bigint(1 + table.random.nextInt(100))),
                WindowCall.of(new Column(14, "result", Type.DOUBLE), "percent_rank"),
                WindowCall.of(new Column(15, "result", Type.DOUBLE), "cume_dist"));
        Rel.Window rel = new Rel.Window(table.rel(), keys(table, keyCount), order(table, keyCount), ties(table), calls);
        assertThat(run(new Window(rel), table.batches())).isEqualTo(table.expected(rel));
    }

    private static List<Column> keys(Table table, int keyCount) {
        return table.columns().subList(1, 1 + keyCount);
    }

    static List<SortKey> order(Table table, int keyCount) {
        return table.columns().subList(1 + keyCount, 2 + table.random.nextInt(keyCount, 3)).stream()
                .map(column -> new SortKey(column, table.random.nextBoolean(), table.random.nextBoolean()))
                .toList();
    }

    private static List<Column> ties(Table table) {
        return List.of(table.columns().getLast(), table.columns().getFirst());
    }

    private static WindowCall call(int id, String function, Expr... arguments) {
        return WindowCall.of(new Column(id, "result", Type.BIGINT), function, arguments);
    }

    private static Batch pairs(long[] keys, long[] values) {
        return new Batch(keys.length, List.of(new Vector.Longs(keys, null), new Vector.Longs(values, null)));
    }

    private static List<List<Object>> run(BlockingOperator operator, List<Batch> input) {
        input.forEach(operator::add);
        return byPosition(Rows.of(operator.finish()));
    }

    private static List<List<Object>> byPosition(List<List<Object>> rows) {
        return rows.stream()
                .sorted(Comparator.comparing(row -> (Long) row.getFirst()))
                .toList();
    }
}
