package reckon.columns;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class KeyTableTest {
    @ParameterizedTest
    @MethodSource("reckon.columns.VectorsTest#seeds")
    void findsAllRowsOfAKeyInOrder(int seed) {
        Table table = Table.awkward(seed);
        Canonical keys = new Canonical(table.columns().subList(1, 2 + seed % 3), table.columns());
        Batch probe = keys.of(table.batch());
        Batch held = keys.of(Batches.slice(table.batch(), 0, probe.rows() / 8));
        List<List<Object>> heldRows = Rows.of(held);
        Map<List<Object>, List<Integer>> twin =
                IntStream.range(0, held.rows()).boxed().collect(Collectors.groupingBy(heldRows::get));

        KeyTable keyTable = new KeyTable(held);
        List<List<Integer>> matches = new ArrayList<>();
        for (int first : keyTable.find(probe)) {
            matches.add(IntStream.iterate(first, row -> row != KeyTable.NONE, keyTable::next)
                    .boxed()
                    .toList());
        }
        assertThat(matches)
                .isEqualTo(Rows.of(probe).stream()
                        .map(key -> twin.getOrDefault(key, List.of()))
                        .toList());
        assertThat(keyTable.isUnique()).isEqualTo(twin.size() == held.rows());
    }

    @Test
    void tellsApartKeysWhoseTagsAreEqual() {
        int count = 400_000;
        Batch all = new Batch(
                2 * count,
                List.of(new Vector.Longs(new Random(1).longs(2L * count).toArray(), null)));
        Batch held = Batches.slice(all, 0, count);
        assertThat(LongStream.of(Hashes.ofRows(held))
                        .mapToInt(hash -> (int) hash)
                        .distinct()
                        .count())
                .isLessThan(count);
        assertThat(new KeyTable(held).find(all))
                .isEqualTo(IntStream.range(0, 2 * count)
                        .map(row -> row < count ? row : KeyTable.NONE)
                        .toArray());
    }

    @Test
    void runsOfEqualKeysFindWhatSingleRowsDo() {
        Random random = new Random(1);
        long[] even = LongStream.range(0, 3000).map(key -> 2 * key).toArray();
        KeyTable table = new KeyTable(new Batch(even.length, List.of(new Vector.Longs(even, null))));
        for (int meanRun : new int[] {1, 3, 20, 5000}) {
            long[] keys = new long[4000];
            for (int row = 1; row < keys.length; row++) {
                keys[row] = random.nextInt(meanRun) == 0 ? random.nextInt(6000) : keys[row - 1];
            }
            assertThat(KeyRuns.find(new Batch(keys.length, List.of(new Vector.Longs(keys, null))), table::find))
                    .isEqualTo(LongStream.of(keys)
                            .mapToInt(key -> key % 2 == 0 ? (int) key / 2 : KeyTable.NONE)
                            .toArray());
        }
    }
}
