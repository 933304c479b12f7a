package reckon.plan.night;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SketchTest {
    private static final int SIZE = RowSample.KEPT_HASHES;
    private static final Sketch EMPTY = new Sketch(Long.MAX_VALUE, List.of());
    private static final int TRIALS = 100;

    /** The first night has the rows 0 to 4,000. */
    @ParameterizedTest
    @CsvSource({
        "0, 4100, true", // a late file
        "1000, 5000, true", // a quarter corrected
        "0, 40000, true", // run when a tenth was there
        "0, 400, true", // nine tenths missing
        "4000, 8000, false",
        "3000, 7000, false", // the next night, a quarter of it sent twice
        "3900, 40000, false"
    })
    void decidesByTheShareOfTheSmallerSet(int first, int end, boolean same) {
        for (int trial = 0; trial < TRIALS; trial++) {
            assertThat(sketch(trial, 0, 4000).overlap(sketch(trial, first, end)).isMost())
                    .isEqualTo(same);
        }
    }

    @Test
    void isExactForSmallSets() {
        assertThat(sketch(0, 0, 1).overlap(sketch(0, 0, 2)).isMost()).isTrue();
        assertThat(sketch(0, 0, 2).overlap(sketch(0, 1, 3)).isMost()).isFalse();
        assertThat(EMPTY.overlap(EMPTY).isMost()).isFalse();
    }

    @Test
    void manyTasksThatReportAFewHashesEachGiveTheSketchOfAll() {
        Sketch merged = Sketch.union(
                IntStream.range(0, 100)
                        .mapToObj(task -> sketch(0, 40 * task, 40 * (task + 1)).cutTo(SIZE / 8))
                        .toList(),
                SIZE);
        assertThat(merged).isEqualTo(sketch(0, 0, 4000));
    }

    private static Sketch sketch(long seed, int first, int end) {
        List<Long> hashes = LongStream.range(first, end)
                .map(row -> new SplittableRandom((seed << 32) + row).nextLong() >>> 1)
                .sorted()
                .limit(SIZE + 1)
                .boxed()
                .toList();
        return new Sketch(Long.MAX_VALUE, hashes).cutTo(SIZE);
    }
}
