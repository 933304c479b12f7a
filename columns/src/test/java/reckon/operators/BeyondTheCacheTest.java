package reckon.operators;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Pages;
import reckon.columns.Rows;
import reckon.columns.Vector;
import reckon.plan.Column;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.Type;
import reckon.plan.WindowCall;

/** The ways that operators take only for very many rows, or for many rows of one key. */
class BeyondTheCacheTest {
    private static final Column KEY = new Column(1, "key", Type.BIGINT);
    private static final Column TIME = new Column(2, "time", Type.BIGINT);
    private static final Column RESULT = new Column(9, "result", Type.BIGINT);

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {12, 19, 20, 41})
    void numbersAreSortedAlsoIfMostShareTheirHighBits(int keyBits) {
        int rowBits = 18;
        long[] values = LongStream.range(0, 200_000)
                .map(row -> random.nextLong(1L << keyBits) >>> (row % 3 * keyBits / 3) << rowBits | row)
                .toArray();
        long[] expected = values.clone();
        Arrays.sort(expected, 7, values.length - 7);
        RadixSort.sort(values, new long[values.length], 7, values.length - 7, rowBits, keyBits);
        assertThat(Arrays.mismatch(values, expected)).isNegative();
    }

    @Test
    void aWindowOfVeryManyRowsTakesEveryColumnAlong() {
        record Row(long key, long time, long position) {
            List<Object> values() {
                return Arrays.asList(key, time, position, position % 7 == 0 ? null : -position, "word " + position % 5);
            }
        }
        List<Column> columns = List.of(
                KEY,
                TIME,
                new Column(3, "position", Type.BIGINT),
                new Column(4, "optional", Type.BIGINT),
                new Column(5, "word", Type.VARCHAR));
        List<Type> types = columns.stream().map(Column::type).toList();
        List<Row> rows = new ArrayList<>(LongStream.range(0, 600_000)
                .mapToObj(at -> new Row(at % 2 * random.nextInt(300_000), random.nextInt(1000), at))
                .toList());
        Window window = new Window(new Rel.Window(
                new Rel.Receive(0, columns),
                List.of(KEY),
                List.of(SortKey.ascending(TIME)),
                columns.subList(2, 3),
                List.of(WindowCall.of(RESULT, "rank"))));
        BatchStream packed = Pages.decode(
                IntStream.range(0, rows.size() / 3000)
                        .mapToObj(page -> rows.subList(3000 * page, 3000 * (page + 1)))
                        .map(page -> Pages.encode(
                                Rows.batch(types, page.stream().map(Row::values).toList(), random)))
                        .iterator(),
                new int[] {0, 1, 2, 3, 4},
                4096);
        for (Batch batch = packed.next(); batch != null; batch = packed.next()) {
            window.add(batch);
        }
        rows.sort(Comparator.comparingLong(Row::key).thenComparingLong(Row::time));

        BatchStream sorted = window.finish();
        int at = 0;
        int firstOfKey = 0;
        int firstPeer = 0;
        for (Batch batch = sorted.next(); batch != null; batch = sorted.next()) {
            List<List<Object>> expected = new ArrayList<>();
            for (int end = at + batch.rows(); at < end; at++) {
                firstOfKey = rows.get(at).key() == rows.get(firstOfKey).key() ? firstOfKey : at;
                firstPeer = firstOfKey < at
                                && rows.get(at).time() == rows.get(firstPeer).time()
                        ? firstPeer
                        : at;
                expected.add(new ArrayList<>(rows.get(at).values()));
                expected.getLast().add(firstPeer - firstOfKey + 1L);
            }
            assertThat(Rows.of(batch)).isEqualTo(Rows.of(Rows.batch(withResult(types), expected, random)));
        }
        assertThat(at).isEqualTo(rows.size());
    }

    private static List<Type> withResult(List<Type> types) {
        List<Type> all = new ArrayList<>(types);
        all.add(Type.BIGINT);
        return all;
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void theRowsOfBusyKeysAreCutByTheirSecondColumn(boolean firstDescends, boolean secondDescends) {
        Rel pairs = new Rel.Receive(0, List.of(KEY, TIME));
        List<SortKey> order = List.of(new SortKey(KEY, firstDescends, false), new SortKey(TIME, secondDescends, false));
        Batch cuts = skewedPairs(150);
        Batch rows = skewedPairs(5000);
        Batch ranged = new AssignRange(new Rel.AssignRange(pairs, order, pairs, RESULT), Batches.stream(List.of(cuts)))
                .apply(rows);

        Comparator<List<Object>> comparator = Comparator.<List<Object>>comparingLong(
                        row -> (Long) row.get(0) * (firstDescends ? -1 : 1))
                .thenComparingLong(row -> (Long) row.get(1) * (secondDescends ? -1 : 1));
        List<List<Object>> all = Rows.of(cuts);
        assertThat(Rows.of(ranged))
                .hasSize(rows.rows())
                .allMatch(row -> (Long) row.get(2)
                        == all.stream()
                                .filter(cut -> comparator.compare(cut, row) <= 0)
                                .count());
    }

    private Batch skewedPairs(int rows) {
        long[] keys = random.longs(rows).map(Long::numberOfTrailingZeros).toArray();
        return new Batch(
                rows,
                List.of(
                        new Vector.Longs(keys, null),
                        new Vector.Longs(random.longs(rows, -60, 60).toArray(), null)));
    }

    @Test
    void repeatsAreCountedAmongAllHashesAndNotOnlyTheLast() {
        int[] earlier = random.ints(300_000).toArray();
        int[] last = random.ints(4000).toArray();
        assertThat(Repeats.countOf(last, List.of(earlier, last))).isLessThan(100);
        System.arraycopy(earlier, 1000, last, 0, 1000);
        Arrays.fill(last, 3500, 4000, 17);
        assertThat(Repeats.countOf(last, List.of(earlier, last))).isBetween(1500, 1600);
    }
}
