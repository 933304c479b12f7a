package reckon.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.ReckonException;

/**
 * A damaged file whose pages have checksums gives its exact rows or is named. No checksum covers a footer, so that is
 * only cut off or moved. {@code -Ddamage.trials=N} tries more.
 */
class DamagedParquetTest extends InputFixture {
    private static final int TRIALS = Integer.getInteger("damage.trials", 150);

    @ParameterizedTest
    @ValueSource(strings = {"spark", "spark-v2", "pyarrow-checksums"})
    void isExactOrRefused(String name) throws Exception {
        byte[] whole = bytesOf(name);
        input.write("a.parquet", whole);
        List<String> rows = input.scan(input.pin("a.parquet"));
        int refused = 0;
        for (int seed = 0; seed < TRIALS; seed++) {
            input.write("a.parquet", damaged(whole, new Random(seed * 7919L)));
            try {
                assertThat(input.scan(input.pin("a.parquet")).equals(rows))
                        .as("seed %d is exact", seed)
                        .isTrue();
            } catch (ReckonException e) {
                assertThat(e.kind()).as("seed %d: %s", seed, e).isEqualTo(ReckonException.Kind.DATA);
                assertThat(e).hasMessageStartingWith("a.parquet");
                refused++;
            }
        }
        assertThat(refused).isGreaterThan(TRIALS / 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"spark", "spark-v2", "pyarrow-v1", "0", "1", "50000"})
    void filesJoinedEndToEndAreRefused(String last) throws Exception {
        for (String first : List.of("spark", "0", "1", "50000")) {
            byte[] head = bytesOf(first);
            byte[] tail = bytesOf(last);
            input.write(
                    "a.parquet",
                    ByteBuffer.allocate(head.length + tail.length)
                            .put(head)
                            .put(tail)
                            .array());
            assertFails(
                    ReckonException.Kind.DATA,
                    () -> input.scan(input.pin("a.parquet")),
                    "a.parquet",
                    "joined end to end");
        }
    }

    @Test
    void aFlippedBitInOneOfADecimalsTwoScalesIsRefused() throws Exception {
        Path file = input.copy("SELECT 12.50::DECIMAL(9,2) AS amount", "a.parquet");
        String bytes = Files.readString(file, ISO_8859_1);
        String scaleAndPrecision = new String(new char[] {0x15, 2 << 1, 0x15, 9 << 1});
        int at = bytes.lastIndexOf(scaleAndPrecision) + 1;
        Files.writeString(file, bytes.substring(0, at) + (char) (3 << 1) + bytes.substring(at + 1), ISO_8859_1);
        assertFails(
                ReckonException.Kind.DATA, () -> input.scan(input.pin("a.parquet")), "a.parquet", "amount", "scale");
    }

    @Test
    void aFlippedBitInOneOfATimestampsTwoUnitsIsRefused() throws Exception {
        Path file = input.copy("SELECT TIMESTAMP '2027-01-04 10:00' AS sent", "a.parquet");
        String bytes = Files.readString(file, ISO_8859_1);
        String localInMicros = new String(new char[] {0x8c, 0x12, 0x1c, 0x2c});
        assertThat(bytes).containsOnlyOnce(localInMicros);
        Files.writeString(
                file, bytes.replace(localInMicros, localInMicros.replace((char) 0x2c, (char) 0x3c)), ISO_8859_1);
        assertFails(
                ReckonException.Kind.DATA, () -> input.scan(input.pin("a.parquet")), "a.parquet", "sent", "two units");
    }

    /** A sample's, or those of a file with so many rows. */
    private byte[] bytesOf(String name) throws IOException {
        if (name.matches("\\d+")) {
            return Files.readAllBytes(input.copy("SELECT range % 7 AS id FROM range(" + name + ")", "part.parquet"));
        }
        try (InputStream stream = getClass().getResourceAsStream(name + ".parquet")) {
            return stream.readAllBytes();
        }
    }

    private static byte[] damaged(byte[] whole, Random random) {
        int footer = ByteBuffer.wrap(whole).order(ByteOrder.LITTLE_ENDIAN).getInt(whole.length - 8) + 8;
        int pages = whole.length - footer;
        int at = random.nextInt(pages);
        int length = Math.min(pages - at, 1 + random.nextInt(600));
        byte[] bytes = whole.clone();
        switch (random.nextInt(8)) {
            case 0 -> bytes = Arrays.copyOf(whole, random.nextInt(whole.length));
            case 1 -> bytes = Arrays.copyOf(whole, whole.length + length);
            case 2 -> Arrays.fill(bytes, at, at + length, (byte) 0);
            case 3 -> bytes = spliced(whole, at, at + length);
            case 4 -> bytes = spliced(whole, at + length, at);
            default -> bytes[at] ^= (byte) (1 << random.nextInt(8));
        }
        return bytes;
    }

    /** Loses or repeats a stretch, as a copy that is resumed at the wrong place does. */
    private static byte[] spliced(byte[] whole, int stop, int resume) {
        return ByteBuffer.allocate(stop + whole.length - resume)
                .put(whole, 0, stop)
                .put(whole, resume, whole.length - resume)
                .array();
    }
}
