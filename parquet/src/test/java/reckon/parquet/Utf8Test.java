package reckon.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class Utf8Test {
    /** Bars divide the values. */
    @ParameterizedTest
    @CsvSource({
        "c3b8|41||f09f9a9a|, -1",
        "f09f9a9a, -1",
        "41|c3|b8, 1",
        "c3b8|f09f||9a9a, 1",
        "c3b8|41c3, 1",
        "c3b8|80, 1",
        "c3b8||c080, 2",
        "eda080|c3b8, 0",
        "c3b8|f4908080, 1"
    })
    void eachValueMustBeValidByItself(String values, int firstInvalid) {
        String[] each = values.split("\\|", -1);
        int[] offsets = new int[each.length + 1];
        for (int i = 0; i < each.length; i++) {
            offsets[i + 1] = offsets[i] + each[i].length() / 2;
        }
        byte[] data = HexFormat.of().parseHex(values.replace("|", ""));
        assertThat(Utf8.firstInvalid(data, offsets, each.length)).isEqualTo(firstInvalid);
    }

    @Test
    void theLastOfManyValuesIsCheckedToo() {
        int count = 10_000;
        byte[] data = "ø\uD83D\uDE9A".repeat(count).getBytes(UTF_8);
        int[] offsets = IntStream.rangeClosed(0, count).map(i -> 6 * i).toArray();
        assertThat(Utf8.firstInvalid(data, offsets, count)).isEqualTo(-1);
        Arrays.fill(data, data.length - 1, data.length, (byte) 'x');
        assertThat(Utf8.firstInvalid(data, offsets, count)).isEqualTo(count - 1);
    }
}
