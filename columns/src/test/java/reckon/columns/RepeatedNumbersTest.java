package reckon.columns;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reckon.columns.Vector.Longs;

/** The runs of {@link Pages}. */
class RepeatedNumbersTest {
    private final Random random = new Random(3);

    @Test
    void takeLessThanABitEach() {
        assertThat(pageOf(LongStream.range(0, 8000).map(row -> Hashes.mix(row / 2000))))
                .hasSizeLessThan(80);
        assertThat(pageOf(LongStream.range(0, 8000).map(row -> row % 100 == 99 ? row % 7 : 0)))
                .hasSizeLessThan(300);
    }

    @Test
    void areReadWholeOrSinglyAndPassedOver() {
        for (int trial = 0; trial < 500; trial++) {
            int rows = 1 + random.nextInt(600);
            Batch batch = new Batch(rows, List.of(runs(rows, false), runs(rows, true), runs(rows, false)));
            byte[] page = Pages.encode(batch);
            assertThat(Rows.of(Pages.decode(page))).isEqualTo(Rows.of(batch));

            Batch deferred = Objects.requireNonNull(Pages.decode(List.of(page).iterator(), new int[] {0, 1, 2}, 1)
                    .next());
            int[] chosen =
                    IntStream.range(0, rows).filter(_ -> random.nextInt(9) == 0).toArray();
            assertThat(Rows.of(Batches.keep(deferred, chosen, chosen.length)))
                    .isEqualTo(Rows.of(Batches.keep(batch, chosen, chosen.length)));
        }
    }

    private static byte[] pageOf(LongStream numbers) {
        long[] values = numbers.toArray();
        return Pages.encode(new Batch(values.length, List.of(new Longs(values, null))));
    }

    private Longs runs(int rows, boolean withNulls) {
        long[] values = new long[rows];
        boolean[] nulls = new boolean[rows];
        int meanRun = 1 << random.nextInt(11);
        long value = 1;
        for (int row = 0; row < rows; row++) {
            value = random.nextInt(meanRun) == 0 ? random.nextLong() >> random.nextInt(Long.SIZE) : value;
            nulls[row] = withNulls && random.nextInt(3) == 0;
            values[row] = nulls[row] ? 0 : value;
        }
        return new Longs(values, withNulls ? nulls : null);
    }
}
