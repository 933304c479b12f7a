package reckon.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.columns.Batch;
import reckon.columns.Vector;
import reckon.columns.Vectors;

class ScarceMemoryTest {
    @Test
    void denseKeysAreIndexedWhereAHashTableWouldNotFit() {
        assertThat(KeyIndex.of(multiples(10), 20_000).orElseThrow().find(multiples(20)))
                .startsWith(0, 2, 4)
                .endsWith(-1);
        assertThat(KeyIndex.of(multiples(100), 20_000)).isEmpty();
        assertThat(KeyIndex.of(multiples(1L << 40), 20_000)).isEmpty();
        assertThat(KeyIndex.of(multiples(1L << 40), 44_000)).isPresent();
    }

    @Test
    void spilledRowsAreReadByColumn(@TempDir Path folder) {
        try (HeldRows held = new HeldRows(new MemoryBudget(0, _ -> {}).share(), () -> folder)) {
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

    private static Batch multiples(long step) {
        return new Batch(
                1000,
                List.of(new Vector.Longs(
                        LongStream.range(0, 1000).map(i -> i * step).toArray(), null)));
    }
}
