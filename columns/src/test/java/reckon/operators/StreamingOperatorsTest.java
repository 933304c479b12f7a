package reckon.operators;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static reckon.plan.SieveShape.USUAL;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.Domain;
import reckon.columns.RecordingPorts;
import reckon.columns.Router;
import reckon.columns.RowFilter;
import reckon.columns.Rows;
import reckon.columns.Table;
import reckon.columns.Vector;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Expr;
import reckon.plan.ReckonException;
import reckon.plan.Rel;
import reckon.plan.SieveShape;
import reckon.plan.SortKey;
import reckon.plan.TaskReport.Drawn;
import reckon.plan.Type;
import reckon.plan.WindowCall;

class StreamingOperatorsTest {
    private static final String SEEDS = "reckon.operators.BlockingOperatorsTest#seeds";
    private static final Column SERIES = new Column(1, "series", Type.VARCHAR);
    private static final Column NUMBER = new Column(2, "number", Type.BIGINT);
    private static final Column RESULT = new Column(9, "invoice_no", Type.BIGINT);

    @ParameterizedTest
    @MethodSource(SEEDS)
    void aRangeIsTheCountOfCutsThatDuckDbRanksNoLater(int seed) {
        Table table = Table.awkward(seed);
        List<SortKey> order = BlockingOperatorsTest.order(table, 0);
        List<List<Object>> ranked = table.expected(
                new Rel.Window(table.rel(), List.of(), order, List.of(), List.of(WindowCall.of(RESULT, "rank"))));
        List<List<Object>> cuts = ranked.subList(0, Math.min(ranked.size(), table.random.nextInt(20)));
        Batch cutRows = Rows.batch(
                table.types().subList(1, 1 + order.size()),
                cuts.stream().map(row -> row.subList(1, 1 + order.size())).toList(),
                table.random);
        AssignRange ranges = new AssignRange(
                new Rel.AssignRange(table.rel(), order, table.rel(), RESULT), Batches.stream(List.of(cutRows)));

        List<List<Object>> expected = new ArrayList<>();
        for (List<Object> row : ranked) {
            expected.add(new ArrayList<>(row.subList(0, row.size() - 1)));
            expected.getLast()
                    .add(cuts.stream()
                            .filter(cut -> (Long) cut.getLast() <= (Long) row.getLast())
                            .count());
        }
        assertThat(run(ranges::apply, table.batches())).isEqualTo(expected);
    }

    @Test
    void numberingContinuesEachSeries() {
        Numbering numbering = numbering(Map.of("B", 41L, "unused", 7L));
        assertThat(run(numbering::apply, List.of(draws(draw("B", 2L), draw("A", 1L)), draws(draw("B", 1L)))))
                .isEqualTo(List.of(List.of("B", 2L, 43L), List.of("A", 1L, 1L), List.of("B", 1L, 42L)));
        assertThat(numbering.drawn())
                .containsExactly(
                        new Drawn(5, "A", 1, 1, 1, Drawn.digestOf(1)),
                        new Drawn(5, "B", 2, 1, 2, Drawn.digestOf(1) + Drawn.digestOf(2)));
    }

    @Test
    void numberingFailsOnNullsAndOverflow() {
        Map.of(
                        "its series is NULL",
                        draw(null, 1L),
                        "of series 'A' is NULL",
                        draw("A", null),
                        "largest BIGINT",
                        draw("A", 1L))
                .forEach((cause, row) -> assertThatThrownBy(
                                () -> numbering(Map.of("A", Long.MAX_VALUE)).apply(draws(row)))
                        .hasMessageContainingAll("invoice_no", cause)
                        .isInstanceOfSatisfying(
                                ReckonException.class, e -> assertThat(e.kind()).isEqualTo(ReckonException.Kind.DATA)));
    }

    @Test
    void aSampleIsTheSameInAnyOrderAndTakesItsShareOfEqualRows() {
        Table table = new Table(new Random(1), List.of(Domain.spread(1000)), 50_000);
        table.rows().forEach(row -> row.set(0, 0L));
        table.rows().subList(0, 20_000).forEach(row -> row.set(1, 12_345L));
        Rel.Sample rel = new Rel.Sample(table.rel(), List.of(), 0.05);
        List<List<Object>> taken = run(new Sample(rel)::apply, table.batches());
        Collections.shuffle(table.rows(), table.random);

        assertThat(Rows.counted(run(new Sample(rel)::apply, table.batches()))).isEqualTo(Rows.counted(taken));
        assertThat(taken.size()).isBetween(2300, 2700);
        assertThat(Rows.counted(taken).get(List.of(0L, 12_345L))).isBetween(900L, 1100L);
        assertThat(run(new Sample(new Rel.Sample(table.rel(), List.of(), 1))::apply, table.batches()))
                .isEqualTo(table.rows());
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void aSievePassesEveryKeyThatItMet(int seed) {
        Table table = Table.awkward(seed);
        List<Column> keys = table.columns().subList(1, 3);
        Sieve sieve =
                new Sieve(keys, USUAL, Batches.stream(slices(table.columns(), keys, table.batches(), 1 + seed % 7)));
        for (RowFilter filter : sieve.filters()) {
            assertThat(run(batch -> Rows.passing(filter, table.columns(), batch), table.batches()))
                    .isEqualTo(table.rows());
        }
    }

    @Test
    void aSieveRulesOutPiecesBeyondItsKeysUnlessOneIsNull() {
        List<Column> keys = List.of(NUMBER);
        List<Batch> rows = List.of(numbers(100, 110), numbers(200, 210));
        Sieve sieve = new Sieve(keys, USUAL, Batches.stream(slices(keys, keys, rows, 3)));
        assertThat(List.of(bounds(0, 100), bounds(209, 999), bounds(105, 105), bounds(0, 999)))
                .allMatch(sieve::mayPass);
        assertThat(List.of(bounds(0, 99), bounds(210, 999), bounds(150, 150))).noneMatch(sieve::mayPass);

        Batch oneNull = new Batch(1, List.of(new Vector.Longs(new long[1], new boolean[] {true})));
        assertThat(new Sieve(keys, USUAL, Batches.stream(slices(keys, keys, List.of(oneNull), 3)))
                        .mayPass(bounds(5, 9)))
                .isTrue();
    }

    static Stream<Arguments> sparedAndOtherValues() {
        return Stream.of(
                Arguments.of(Type.BOOLEAN, "true", 1L, 0L),
                Arguments.of(Type.INTEGER, "-2147483648", (long) Integer.MIN_VALUE, 7L),
                Arguments.of(Type.BIGINT, "9223372036854775807", Long.MAX_VALUE, 7L),
                Arguments.of(Type.VARCHAR, " it's Köln\\", " it's Köln\\", "Köln"),
                Arguments.of(Type.VARCHAR, "", "", " "));
    }

    @ParameterizedTest
    @MethodSource("sparedAndOtherValues")
    void aSieveThatMetNoKeyPassesJustTheSparedValue(Type type, String literal, Object spared, Object other) {
        List<Column> keys = List.of(NUMBER, new Column(77, "class", type));
        SieveShape shape = new SieveShape(12, 1, List.of(new Expr.Literal(type, literal)));
        List<List<?>> rows = List.of(List.of(1L, spared), List.of(2L, other), Arrays.asList(3L, null));
        Batch batch = Rows.batch(List.of(NUMBER.type(), type), rows, new Random(1));
        for (RowFilter filter : new Sieve(keys, shape, Batches.stream(slices(keys, keys, List.of(), 2))).filters()) {
            assertThat(run(all -> Rows.passing(filter, keys, all), List.of(batch)))
                    .hasSize(1)
                    .allMatch(row -> row.getFirst().equals(1L));
        }
    }

    private static Batch bounds(long least, long greatest) {
        return new Batch(2, List.of(new Vector.Longs(new long[] {least, greatest}, null)));
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 6, 8, 10, 12})
    void aSievePassesAsManyOtherKeysAsItsShapeSays(int bitsPerKey) {
        List<Column> keys = List.of(NUMBER);
        SieveShape shape = new SieveShape(bitsPerKey, 0, List.of());
        SieveBits bits = new SieveBits(new Rel.SieveBits(new Rel.Receive(0, keys), keys, RESULT, shape), 0, 1);
        bits.add(numbers(0, 50_000));
        Batch slice = bits.finish(Batches.stream(List.of(numbers(0, 50_000))));
        Sieve sieve = new Sieve(keys, shape, Batches.stream(List.of(slice)));
        assertThat(sieve.select(numbers(0, 50_000), new int[50_000])).isEqualTo(50_000);
        assertThat(sieve.select(numbers(50_000, 250_000), new int[200_000]) / 200_000.0)
                .isCloseTo(shape.falseShare(), withinPercentage(20));
    }

    @Test
    void aSieveIsSizedByDistinctKeysAndPassesFewOthers() {
        List<Column> keys = List.of(NUMBER);
        List<Batch> slices = slices(keys, keys, Collections.nCopies(3, numbers(0, 100_000)), 16);
        Sieve sieve = new Sieve(keys, USUAL, Batches.stream(slices));
        assertThat(sieve.sizeInBytes()).isBetween(150_000L, 151_000L);
        assertThat(sieve.select(numbers(100_000, 200_000), new int[100_000])).isLessThan(1400);
    }

    @Test
    void aSliceOfTooManyKeysToCountIsSizedAlikeInAnyOrderAndLosesNone() {
        List<Column> keys = List.of(NUMBER);
        List<Batch> rows = List.of(numbers(0, 300_000), numbers(200_000, 1_000_000), numbers(5, 10));
        Sieve sieve = new Sieve(keys, USUAL, Batches.stream(slices(keys, keys, rows, 1)));
        assertThat(sieve.sizeInBytes())
                .isBetween(1_470_000L, 1_530_000L)
                .isEqualTo(
                        new Sieve(keys, USUAL, Batches.stream(slices(keys, keys, rows.reversed(), 1))).sizeInBytes());
        assertThat(sieve.select(numbers(0, 1_000_000), new int[1_000_000])).isEqualTo(1_000_000);
    }

    @Test
    void aSieveRefusesASummaryThatWouldLoseRows() {
        List<Column> keys = List.of(NUMBER);
        List<Batch> slices = slices(keys, keys, List.of(numbers(0, 100)), 3);
        assertThatThrownBy(() -> new Sieve(keys, USUAL, Batches.stream(slices.subList(0, 2))))
                .hasMessageContaining("2 of its 3");

        SieveBits unpartitioned = new SieveBits(new Rel.SieveBits(new Rel.Receive(0, keys), keys, RESULT, USUAL), 0, 3);
        unpartitioned.add(numbers(0, 100));
        assertThatThrownBy(() -> unpartitioned.finish(Batches.stream(List.of(numbers(0, 100)))))
                .hasMessageContaining("not partitioned");
    }

    /** Last task first. */
    private static List<Batch> slices(List<Column> columns, List<Column> keys, List<Batch> rows, int tasks) {
        RecordingPorts ports = new RecordingPorts(tasks);
        Edge edge = new Edge(0, 0, columns, new Edge.Routing.Hash(keys), tasks, Edge.Mode.STREAM, 0, 0);
        Router router = new Router(edge, 0, ports, 1 << 20);
        rows.forEach(router::add);
        router.finish();
        List<Batch> slices = new ArrayList<>();
        for (int task = 0; task < tasks; task++) {
            SieveBits bits =
                    new SieveBits(new Rel.SieveBits(new Rel.Receive(0, columns), keys, RESULT, USUAL), task, tasks);
            ports.batches(task).forEach(bits::add);
            slices.addFirst(bits.finish(Batches.stream(ports.batches(task))));
        }
        return slices;
    }

    private static Batch numbers(int from, int to) {
        return new Batch(
                to - from, List.of(new Vector.Longs(LongStream.range(from, to).toArray(), null)));
    }

    private static Numbering numbering(Map<String, Long> lastNumbers) {
        Rel input = new Rel.Receive(0, List.of(SERIES, NUMBER));
        return new Numbering(new Rel.Numbering(input, 5, SERIES, NUMBER, RESULT), new TreeMap<>(lastNumbers));
    }

    private static List<Object> draw(String series, Long ordinal) {
        return Arrays.asList(series, ordinal);
    }

    private static Batch draws(List<?>... rows) {
        return Rows.batch(List.of(Type.VARCHAR, Type.BIGINT), List.of(rows), new Random(rows.length));
    }

    private static List<List<Object>> run(UnaryOperator<Batch> operator, List<Batch> input) {
        return Rows.of(Batches.stream(input.stream().map(operator).toList()));
    }
}
