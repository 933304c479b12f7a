package reckon.columns;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScratchTest {
    @Test
    void anArrayTooLargeForAThreadToKeepIsLentAgainOnlyOnceItIsBack() {
        int length = 3_100_000;
        long[] first;
        long[] second;
        try (Scratch scratch = Scratch.open()) {
            first = scratch.longs(length);
            second = scratch.longs(length);
        }
        try (Scratch scratch = Scratch.open()) {
            assertThat(scratch.ints(2 * length).length).isGreaterThanOrEqualTo(2 * length);
            assertThat(Set.of(scratch.longs(length), scratch.longs(length)).equals(Set.of(first, second)))
                    .isTrue();
        }
    }

    @Test
    void aLongFormulaOverFewRowsHoldsNoFullArrayForEachStep() {
        try (Scratch scratch = Scratch.open()) {
            List<long[]> steps =
                    Stream.generate(() -> scratch.longs(8)).limit(2_000).toList();
            assertThat(steps.stream()
                            .mapToLong(array -> (long) array.length * Long.BYTES)
                            .sum())
                    .isLessThan(40 << 20);
        }
    }
}
