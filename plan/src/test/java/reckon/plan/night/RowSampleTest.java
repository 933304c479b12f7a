package reckon.plan.night;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowSampleTest {
    /** If every task meets the same values, all report the same few hashes. */
    @Test
    void aColumnOfManyValuesCountsHoweverFewOfItsHashesWereReported() {
        assertThat(column(8, 1_000_000).ids()).containsExactly("id");
        assertThat(column(8, 10).ids()).isEmpty();
    }

    private static RowSample column(int hashes, long values) {
        long gap = Long.MAX_VALUE / values;
        Sketch sketch = new Sketch(
                hashes * gap,
                LongStream.rangeClosed(1, hashes)
                        .map(hash -> hash * gap)
                        .boxed()
                        .toList());
        return new RowSample(
                null,
                new TreeMap<>(),
                new TreeMap<>(Map.of("id", sketch)),
                null,
                new RowSample.Passed(1_000_000, true, Sketch.UNKNOWN));
    }
}
