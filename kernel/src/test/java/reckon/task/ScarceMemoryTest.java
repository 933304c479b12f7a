package reckon.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.columns.Batch;
import reckon.columns.Batches;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Column;
import reckon.plan.Type;

class ScarceMemoryTest {
    @Test
    void denseKeysAreIndexedWhereAHashTableWouldNotFit() {
        assertThat(indexOf(multiples(10), 20_000).orElseThrow().find(multiples(20)))
                .startsWith(0, 2, 4)
                .endsWith(-1);
        assertThat(indexOf(multiples(100), 20_000)).isEmpty();
        assertThat(indexOf(multiples(1L << 40), 20_000)).isEmpty();
        assertThat(indexOf(multiples(1L << 40), 44_000)).isPresent();
    }

    @Test
    void aFlagForEachKeyTakesTwoBitsAPlace() {
        List<Column> layout = List.of(new Column(0, "key", Type.BIGINT), new Column(1, "flag", Type.BOOLEAN));
        Vector flags =
                new Vector.Longs(LongStream.range(0, 1000).map(i -> i % 2).toArray(), null);
        Batch rows = Batches.extend(multiples(10), List.of(flags));
        assertThat(JoinTable.of(rows, layout, layout.subList(0, 1), 1 << 20)
                        .orElseThrow()
                        .sizeInBytes())
                .isBetween(2500L, 2600L);
    }

    @Test
    void flagsAreIndexedABatchAtATimeUnlessAKeyRepeatsOrRoomIsShort() {
        List<Column> layout = List.of(new Column(0, "key", Type.BIGINT), new Column(1, "class", Type.BIGINT));
        Batch first = new Batch(2, List.of(longs(10, 7_000), longs(3, 3)));
        Batch second =
                new Batch(2, List.of(longs(-5, 11), new Vector.Longs(new long[] {5, 0}, new boolean[] {false, true})));
        var unique = new StreamedTable(() -> Batches.stream(List.of(first, second)), layout, layout.subList(0, 1));

        JoinTable table = unique.build(4_000).orElseThrow();
        Vector.Longs classes = (Vector.Longs) table.rows().vector(0);
        assertThat(IntStream.of(table.keys().find(new Batch(6, List.of(longs(-5, 10, 11, 12, 7_000, 7_001)))))
                        .mapToObj(row -> row < 0 ? "none" : classes.isNull(row) ? "NULL" : "" + classes.values()[row]))
                .containsExactly("5", "3", "NULL", "none", "3", "none");
        assertThat(unique.build(3_000)).isEmpty();
        assertThat(new StreamedTable(() -> Batches.stream(List.of(first, second, first)), layout, layout.subList(0, 1))
                        .build(4_000))
                .isEmpty();
    }

    private static Vector longs(long... values) {
        return new Vector.Longs(values, null);
    }

    @Test
    void spilledRowsAreReadByColumn(@TempDir Path folder) {
        try (HeldRows held = new HeldRows(new MemoryBudget(0, _ -> {}).share(), () -> folder, _ -> {})) {
            held.add(new Batch(
                    2,
                    List.of(
                            Vectors.strings(List.of("a", "b")),
                            multiples(7).vector(0),
                            Vectors.strings(List.of("c", "d")))));
            Batch some = held.read(false, new int[] {2, 0}).next();
            assertThat(some.vectors())
                    .extracting(vector -> Vectors.text(vector, 1))
                    .containsExactly("d", "b");
            assertThat(held.read(true, new int[0]).next()).isEqualTo(new Batch(2, List.of()));
        }
    }

    /** Beside each key stands the key again, so the rows must be kept. */
    private static Optional<KeyIndex> indexOf(Batch keys, long roomBytes) {
        List<Column> layout = List.of(new Column(0, "key", Type.BIGINT), new Column(1, "value", Type.BIGINT));
        return JoinTable.of(Batches.extend(keys, keys.vectors()), layout, layout.subList(0, 1), roomBytes)
                .map(JoinTable::keys);
    }

    private static Batch multiples(long step) {
        return new Batch(
                1000,
                List.of(new Vector.Longs(
                        LongStream.range(0, 1000).map(i -> i * step).toArray(), null)));
    }
}
