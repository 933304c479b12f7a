package reckon.columns;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reckon.plan.Type;

class PagesTest {
    private static final int ROWS = 8000;
    private static final int FIXED_BYTES = 60;

    private final Random random = new Random(1);

    @ParameterizedTest
    @MethodSource("reckon.columns.VectorsTest#seeds")
    void givesBackEveryBit(int seed) {
        Table table = Table.awkward(seed);
        assertThat(Rows.of(Pages.decode(Pages.encode(table.batch())))).isEqualTo(table.rows());
    }

    @Test
    void joinsALongWordToPlainTextsWithoutSpellingItOut() {
        String terms = "Terms of carriage. ".repeat(500);
        var coded = new Vector.Dictionary(new int[ROWS], Vectors.strings(List.of(terms)), 1, null);
        var plain = Vectors.strings(
                IntStream.range(0, ROWS + 100).mapToObj(i -> "r" + i).toList());
        List<byte[]> pages = List.of(
                Pages.encode(new Batch(ROWS, List.of(coded))), Pages.encode(new Batch(ROWS + 100, List.of(plain))));

        Batch joined = Pages.decode(pages.iterator(), new int[] {0}, 2 * ROWS).next();

        assertThat(Vectors.sizeInBytes(joined.vector(0), joined.rows())).isLessThan(1 << 20);
        assertThat(Vectors.text(joined.vector(0), ROWS - 1)).isEqualTo(terms);
        assertThat(Vectors.text(joined.vector(0), ROWS + 7)).isEqualTo("r7");
    }

    @Test
    void packsEveryWidthWithEveryKindOfDivisor() {
        for (int bits = 1; bits <= 64; bits++) {
            for (long divisor : new long[] {1, 2, 3, 1_000_000, 1L << 63, -1, random.nextLong()}) {
                long base = random.nextBoolean() ? Long.MIN_VALUE : random.nextLong();
                int unusedBits = 64 - bits;
                long[] values = random.longs(1 + random.nextInt(random.nextBoolean() ? 40 : 2000))
                        .map(v -> base + (v >>> unusedBits) * divisor)
                        .toArray();
                Batch decoded =
                        Pages.decode(Pages.encode(new Batch(values.length, List.of(new Vector.Longs(values, null)))));
                assertThat(((Vector.Longs) decoded.vector(0)).values()).isEqualTo(values);
            }
        }
    }

    @Test
    void spendsBitsOnlyOnWhatVaries() {
        long midnight = 1_799_020_800_000_000L;
        assertBitsPerRow(0, Type.BIGINT, _ -> midnight);
        assertBitsPerRow(17, Type.BIGINT, _ -> midnight + random.nextInt(86_400) * 1_000_000L);
        assertBitsPerRow(1 + 17 / 2.0, Type.BIGINT, row -> row % 2 == 0 ? null : midnight + random.nextInt(86_400));
        assertBitsPerRow(2, Type.VARCHAR, _ -> "state " + random.nextInt(4));
    }

    @Test
    void packsStringsOfFewLetters() {
        assertBitsPerRow(16 * 4, Type.VARCHAR, _ -> "%016X".formatted(random.nextLong()));
        for (String letters :
                List.of("7", "0é", "0123456789abcdef", "0123456789ABCDEF", "0123456789abcdef-", "0189:@`g", "0aA")) {
            for (int length = 60; length < 200; length++) {
                Batch batch = new Batch(
                        1,
                        List.of(Vectors.strings(List.of(letters.repeat(length).substring(0, length)))));
                assertThat(Rows.of(Pages.decode(Pages.encode(batch)))).isEqualTo(Rows.of(batch));
            }
        }
    }

    @Test
    void oneOtherByteAmongHexadecimalDigitsIsKept() {
        for (int other = 0; other < 256; other++) {
            for (int place : new int[] {0, 37, 63, 66, 68, 69, 70}) {
                byte[] data = "0123456789abcdef".repeat(5).substring(0, 71).getBytes(StandardCharsets.US_ASCII);
                data[place] = (byte) other;
                Batch batch = new Batch(1, List.of(new Vector.Bytes(data, new int[] {0, data.length}, null)));
                assertThat(((Vector.Bytes) Pages.decode(Pages.encode(batch)).vector(0)).data())
                        .isEqualTo(data);
            }
        }
    }

    @Test
    void keepsRowsWithoutColumns() {
        assertThat(Pages.decode(Pages.encode(new Batch(300, List.of())))).isEqualTo(new Batch(300, List.of()));
    }

    @Test
    void refusesAnotherVersion() {
        byte[] page = Pages.encode(new Batch(1, List.of()));
        page[0]++;
        assertThatThrownBy(() -> Pages.decode(page)).hasMessageContaining("version 4");
    }

    private void assertBitsPerRow(double bits, Type type, IntFunction<Object> values) {
        List<List<Object>> rows = IntStream.range(0, ROWS)
                .mapToObj(values)
                .map(Collections::singletonList)
                .toList();
        for (int form = 0; form < 8; form++) {
            Batch batch = Rows.batch(List.of(type), rows, random);
            if (batch.vector(0) instanceof Vector.Dictionary) {
                batch = new Batch(ROWS, List.of(Vectors.plain(batch.vector(0), ROWS)));
            }
            byte[] page = Pages.encode(batch);
            assertThat(page.length).isLessThanOrEqualTo((int) (ROWS * bits / 8) + FIXED_BYTES);
            assertThat(Rows.of(Pages.decode(page))).isEqualTo(rows);
        }
    }
}
