package reckon.plan.night;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SourcePairTest {
    private static final RowSample.Passed PASSED = new RowSample.Passed(100, true, Sketch.UNKNOWN);

    @Test
    void newValuesShowNothingBesideAnOldSampleThatLacksTheIds() {
        Billed tonight = source(100, Map.of("id", hundredFrom(0)), PASSED);
        assertThat(new SourcePair(tonight, source(0, Map.of(), null), true, false).likeness())
                .isEqualTo(Likeness.UNKNOWN);
        assertThat(new SourcePair(tonight, source(0, Map.of("id", hundredFrom(100)), null), true, false).likeness())
                .isEqualTo(Likeness.OTHER);
        assertThat(new SourcePair(tonight, source(0, Map.of("id", hundredFrom(0)), null), true, false).likeness())
                .isEqualTo(Likeness.SAME_KEYS);
    }

    private static Billed source(long firstRow, Map<String, Sketch> columns, RowSample.@Nullable Passed passed) {
        RowSample sample = new RowSample(
                hundredFrom(firstRow),
                new TreeMap<>(Map.of("read", hundredFrom(firstRow))),
                new TreeMap<>(columns),
                null,
                passed);
        return new Billed(0, List.of(0), "*.csv", List.of(), "fields", "", "reading", null, List.of(), null, sample);
    }

    private static Sketch hundredFrom(long first) {
        return new Sketch(
                Long.MAX_VALUE, LongStream.range(first, first + 100).boxed().toList());
    }
}
