package reckon.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.airlift.compress.v3.snappy.SnappyJavaCompressor;
import io.airlift.compress.v3.snappy.SnappyJavaDecompressor;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both of our loops against a library's decoder. */
class SnappyTest {
    private final Random random = new Random(11);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restoresLiteralsAndCopiesOfEveryLengthAndDistance(boolean numbers) {
        for (int trial = 0; trial < 1500; trial++) {
            byte[] plain = repetitive(trial % 100 == 0 ? 200_000 : trial);
            assertThat(ours(compress(plain), plain.length, numbers)).isEqualTo(plain);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void acceptsDamagedDataOnlyIfTheLibraryReadsItAlike(boolean numbers) {
        int refused = 0;
        for (int trial = 0; trial < 3000; trial++) {
            byte[] stored = compress(repetitive(600));
            stored[random.nextInt(stored.length)] = (byte) random.nextInt();
            try {
                byte[] ours = ours(stored, 600, numbers);
                byte[] theirs = new byte[600];
                new SnappyJavaDecompressor().decompress(stored, 0, stored.length, theirs, 0, theirs.length);
                assertThat(ours).isEqualTo(theirs);
            } catch (MalformedParquetException e) {
                refused++;
            }
        }
        assertThat(refused).isBetween(100, 2900);
    }

    private byte[] repetitive(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        int longest = 2 << random.nextInt(7);
        for (int at = 1; at < length; at += random.nextInt(longest)) {
            int distance = 1 + random.nextInt(Math.min(at, 2 << random.nextInt(15)));
            for (int end = Math.min(length, at + 4 + random.nextInt(longest)); at < end; at++) {
                bytes[at] = bytes[at - distance];
            }
        }
        return bytes;
    }

    private static byte[] compress(byte[] plain) {
        SnappyJavaCompressor compressor = new SnappyJavaCompressor();
        byte[] stored = new byte[compressor.maxCompressedLength(plain.length)];
        return Arrays.copyOf(stored, compressor.compress(plain, 0, plain.length, stored, 0, stored.length));
    }

    private static byte[] ours(byte[] stored, int length, boolean numbers) {
        byte[] target = new byte[3 + length];
        Codecs.decompress(1, new ByteCursor(stored, 0, stored.length), target, 3, length, numbers);
        return Arrays.copyOfRange(target, 3, target.length);
    }
}
