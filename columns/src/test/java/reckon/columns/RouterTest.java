package reckon.columns;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.Column;
import reckon.plan.Edge;
import reckon.plan.Edge.Routing;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.TaskReport.Sent;
import reckon.plan.Type;
import reckon.plan.WindowCall;

class RouterTest {
    private static final Column NUMBER = new Column(1, "number", Type.BIGINT);
    private static final Column OTHER = new Column(2, "other", Type.BIGINT);
    private static final int TASK = 2;

    private RecordingPorts ports;

    @ParameterizedTest
    @MethodSource("reckon.columns.VectorsTest#seeds")
    void keysThatDuckDbCallsEqualMeetInOnePartition(int seed) {
        Table table = Table.awkward(seed);
        List<Column> keys = table.columns().subList(1, 2 + seed % 2);
        WindowCall group = WindowCall.of(new Column(9, "group", Type.BIGINT), "dense_rank");
        List<List<Object>> groups = table.expected(new Rel.Window(
                table.rel(), List.of(), keys.stream().map(SortKey::ascending).toList(), List.of(), List.of(group)));

        Sent sent =
                route(table.columns(), new Routing.Hash(keys), 4000, table.random.nextInt(100_000), table.batches());

        List<List<Object>> received = new ArrayList<>();
        List<List<Object>> groupPartitions = new ArrayList<>();
        for (int partition = 0; partition < 4000; partition++) {
            for (List<Object> row : rows(partition)) {
                received.add(row);
                groupPartitions.add(
                        List.of(groups.get(((Long) row.getFirst()).intValue()).getLast(), partition));
            }
        }
        assertThat(Rows.counted(received)).isEqualTo(Rows.counted(table.rows()));
        assertThat(groupPartitions.stream().distinct().map(List::getFirst)).doesNotHaveDuplicates();
        assertThat(sent.rows()).isEqualTo(table.rows().size());
        assertThat(sent.bytes())
                .isEqualTo(ports.pages().stream().mapToLong(page -> page.length).sum());
    }

    @ParameterizedTest
    @MethodSource("reckon.columns.VectorsTest#seeds")
    void theDigestIgnoresOrderAndForm(int seed) {
        Table table = Table.awkward(seed);
        long digest = route(table.columns(), new Routing.Broadcast(), 1, 1000, table.batches())
                .digest();
        Collections.shuffle(table.rows(), table.random);
        assertThat(route(table.columns(), new Routing.Broadcast(), 1, 1 << 20, table.batches())
                        .digest())
                .isEqualTo(digest);
        assertThat(rows(0)).isEqualTo(table.rows());
    }

    @ParameterizedTest
    @MethodSource("reckon.columns.VectorsTest#seeds")
    void rowsThatAreStillPackedAreSentAndDigestedAlike(int seed) {
        Table table = Table.awkward(seed);
        Routing routing = new Routing.Hash(table.columns().subList(1, 2));
        int partitions = 1 + seed % 3;
        long digest = route(table.columns(), routing, partitions, 1 << 20, table.batches())
                .digest();
        List<List<List<Object>>> expected =
                IntStream.range(0, partitions).mapToObj(this::rows).toList();
        List<Batch> packed = new ArrayList<>();
        BatchStream read = Pages.decode(
                table.batches().stream().map(Pages::encode).iterator(),
                IntStream.range(0, table.columns().size()).toArray(),
                100);
        for (Batch batch = read.next(); batch != null; batch = read.next()) {
            packed.add(table.random.nextInt(4) == 0 ? Deferred.make(batch) : batch);
        }
        assertThat(route(table.columns(), routing, partitions, 20_000, packed).digest())
                .isEqualTo(digest);
        assertThat(IntStream.range(0, partitions).mapToObj(this::rows).toList()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void largePagesForManyPartitionsHoldTheSameRowsAndDigest(boolean arePacked) {
        List<Domain> domains = List.of(Domain.spread(20_000), Domain.of(Type.DOUBLE), Domain.of(Type.VARCHAR));
        Table table = new Table(new Random(1), domains, 80_000);
        table.rows().stream().filter(row -> (Long) row.getFirst() % 7 == 0).forEach(row -> row.set(1, null));
        Routing routing = new Routing.Hash(table.columns().subList(0, 1));
        long digest =
                route(table.columns(), routing, 128, 1 << 16, table.batches()).digest();
        List<List<List<Object>>> expected =
                IntStream.range(0, 128).mapToObj(this::rows).toList();
        List<Batch> batches = table.batches().stream()
                .map(batch -> arePacked
                        ? Pages.decode(List.of(Pages.encode(batch)).iterator(), new int[] {0, 1, 2, 3}, 1)
                                .next()
                        : batch)
                .filter(Objects::nonNull)
                .toList();
        assertThat(route(table.columns(), routing, 128, 1 << 30, batches).digest())
                .isEqualTo(digest);
        assertThat(ports.batches(0)).singleElement().matches(page -> page.rows() > 512);
        assertThat(IntStream.range(0, 128).mapToObj(this::rows).toList()).isEqualTo(expected);
    }

    @Test
    void theDigestSeesSwappedValuesAndRepeatedRows() {
        Vector.Longs nullFirst = new Vector.Longs(new long[] {0, 1}, new boolean[] {true, false});
        assertThat(List.of(
                        List.<Vector>of(longs(0, 1), longs(2, 3)),
                        List.<Vector>of(longs(0, 1), longs(3, 2)),
                        List.<Vector>of(longs(2, 3), longs(0, 1)),
                        List.<Vector>of(longs(0, 0), longs(2, 2)),
                        List.<Vector>of(longs(1, 1), longs(3, 3)),
                        List.<Vector>of(nullFirst, longs(2, 3))))
                .extracting(vectors -> Hashes.digest(new Batch(2, vectors)))
                .doesNotHaveDuplicates();
    }

    @Test
    void spreadsRegularKeysEvenlyInOnePageEach() {
        Vector keys = longs(LongStream.range(0, 500_000).map(i -> i << 32).toArray());
        route(
                List.of(NUMBER),
                new Routing.Hash(List.of(NUMBER)),
                500,
                64 << 20,
                List.of(new Batch(500_000, List.of(keys))));
        assertThat(ports.pages())
                .hasSize(500)
                .allSatisfy(page -> assertThat(Pages.decode(page).rows()).isBetween(850, 1150));
    }

    @Test
    void sendsToTheNamedPartitionOrToItsOwn() {
        List<Batch> batches = List.of(new Batch(3, List.of(longs(2, 0, 2), longs(7, 8, 9))));
        route(List.of(NUMBER, OTHER), new Routing.Direct(NUMBER), 3, 1000, batches);
        assertThat(List.of(rows(0), rows(1), rows(2)))
                .isEqualTo(List.of(List.of(List.of(0L, 8L)), List.of(), List.of(List.of(2L, 7L), List.of(2L, 9L))));
        route(List.of(NUMBER, OTHER), new Routing.Forward(), 3, 1000, batches);
        assertThat(rows(TASK)).isEqualTo(Rows.of(batches.getFirst()));
        assertThatThrownBy(() -> route(List.of(NUMBER, OTHER), new Routing.Direct(NUMBER), 2, 1000, batches))
                .hasMessage("Edge 0 has no partition 2");
    }

    @Test
    void holdsNoMoreThanItsBudget() {
        RecordingPorts early = new RecordingPorts(100);
        Router router = new Router(edge(List.of(NUMBER), new Routing.Hash(List.of(NUMBER)), 100), 0, early, 100_000);
        for (int batch = 1; batch <= 100; batch++) {
            router.add(
                    new Batch(1000, List.of(longs(new Random(batch).longs(1000).toArray()))));
            int sentRows = early.pages().stream()
                    .mapToInt(page -> Pages.decode(page).rows())
                    .sum();
            assertThat((batch * 1000L - sentRows) * Long.BYTES).isLessThan(100_000);
        }
    }

    @Test
    void cutsPagesSmallWhenAFewValuesAreLong() {
        Random random = new Random(1);
        List<String> texts = IntStream.range(0, 5000)
                .mapToObj(i -> i < 30 ? (i + " long").repeat(30_000) : "short" + random.nextInt())
                .toList();
        Batch batch = new Batch(5000, List.of(Vectors.strings(texts)));
        route(List.of(new Column(1, "text", Type.VARCHAR)), new Routing.Hash(List.of()), 1, 64 << 20, List.of(batch));
        assertThat(ports.pages()).allSatisfy(page -> assertThat(page.length).isLessThan(1_400_000));
        assertThat(rows(0)).isEqualTo(Rows.of(batch));
    }

    @Test
    void doesNotRepeatALongConstantForEveryRow() {
        Vector constant =
                Vectors.repeat(Vectors.strings(List.of("the quick brown fox jumps ".repeat(80_000))), 0, 1000);
        List<Column> columns = List.of(new Column(1, "text", Type.VARCHAR));
        Sent sent = route(columns, new Routing.Broadcast(), 1, 64 << 20, List.of(new Batch(1000, List.of(constant))));
        assertThat(sent.bytes()).isLessThan(5_000_000);
        assertThat(ports.batches(0).stream().mapToLong(Hashes::digest).sum()).isEqualTo(sent.digest());
    }

    private Sent route(List<Column> columns, Routing routing, int partitions, long budgetBytes, List<Batch> batches) {
        ports = new RecordingPorts(partitions);
        Router router = new Router(edge(columns, routing, partitions), TASK, ports, budgetBytes);
        batches.forEach(router::add);
        return router.finish();
    }

    private List<List<Object>> rows(int partition) {
        return Rows.of(Batches.stream(ports.batches(partition)));
    }

    private static Edge edge(List<Column> columns, Routing routing, int partitions) {
        return new Edge(0, 0, columns, routing, partitions, Edge.Mode.STREAM, 0, 0);
    }

    private static Vector longs(long... values) {
        return new Vector.Longs(values, null);
    }
}
