package reckon.input.csv;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.input.csv.ByteMasks.Range;
import reckon.parquet.VectorApi;

class ByteMasksTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marksExactlyTheBytesOfEachRange(boolean vectors) {
        assertThat(VectorApi.load()).isTrue();
        Random random = new Random(1);
        for (int letter = 0; letter < 128; letter++) {
            int count = 1 + random.nextInt(400);
            byte[] text = new byte[count * Long.SIZE];
            random.nextBytes(text);
            Range[] ranges = {Range.of(letter), new Range(0, '\r'), Range.of(Syntax.NONE)};
            long[][] masks = new long[ranges.length][count];
            new ByteMasks().mark(text, count, ranges, masks, vectors);
            for (int i = 0; i < ranges.length; i++) {
                Range range = ranges[i];
                assertThat(BitSet.valueOf(masks[i]).stream().toArray())
                        .isEqualTo(IntStream.range(0, text.length)
                                .filter(at -> text[at] >= range.low() && text[at] <= range.high())
                                .toArray());
            }
        }
    }
}
