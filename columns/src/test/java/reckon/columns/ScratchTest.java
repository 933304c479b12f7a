package reckon.columns;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScratchTest {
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
