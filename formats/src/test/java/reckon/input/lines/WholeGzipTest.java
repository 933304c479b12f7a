package reckon.input.lines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.Test;
import reckon.parquet.NativeCodecs;

class WholeGzipTest {
    private static final int AMPLE = 16 << 20;

    static {
        // As in a worker, whose other codecs come first.
        NativeCodecs.load();
    }

    private final byte[] text = digits(1 << 20);
    private final byte[] gzip = packed(text);
    private boolean wasStreamed;

    @Test
    void oneMemberThatFitsNeedsNoStreamingReader() throws IOException {
        assertThat(read(gzip, AMPLE)).isEqualTo(text);
        assertThat(wasStreamed).isFalse();
    }

    @Test
    void aBufferThatIsUsedAgainShowsNothingOfItsLastText() throws IOException {
        Buffers room = new Buffers(AMPLE);
        Buffers.Buffer other = room.take(1).orElseThrow();
        for (byte[] each : List.of(text, Arrays.copyOfRange(text, 7, text.length / 2))) {
            byte[] stored = packed(each);
            try (InputStream in = new WholeGzip(
                    new ByteArrayInputStream(stored), stored.length, _ -> InputStream.nullInputStream(), room)) {
                assertThat(in.readAllBytes()).isEqualTo(each);
            }
        }
        room.giveBack(other);
        assertThat(other.arena().scope().isAlive()).isFalse();
    }

    @Test
    void aSecondMemberIsReadEvenIfItEqualsTheFirst() throws IOException {
        assertThat(read(ArrayUtils.addAll(gzip, gzip), AMPLE)).isEqualTo(ArrayUtils.addAll(text, text));
    }

    @Test
    void aFileOrATextThatDoesNotFitIsStreamed() throws IOException {
        assertThat(read(gzip, gzip.length)).isEqualTo(text);
        assertThat(wasStreamed).isTrue();

        wasStreamed = false;
        byte[] longer = Arrays.copyOf(text, AMPLE);
        assertThat(read(packed(longer), AMPLE)).isEqualTo(longer);
        assertThat(wasStreamed).isTrue();
    }

    @Test
    void damageAnEarlyEndAndFurtherBytesAreErrors() {
        byte[] flipped = gzip.clone();
        flipped[flipped.length / 2] ^= 1;
        byte[] trailer = Arrays.copyOfRange(gzip, gzip.length - 8, gzip.length);
        for (byte[] bad :
                new byte[][] {flipped, Arrays.copyOf(gzip, gzip.length - 1), ArrayUtils.addAll(gzip, trailer)}) {
            assertThatThrownBy(() -> read(bad, AMPLE)).isInstanceOf(IOException.class);
        }
    }

    private byte[] read(byte[] stored, int roomBytes) throws IOException {
        Buffers room = new Buffers(roomBytes);
        try (InputStream in = new WholeGzip(
                new ByteArrayInputStream(stored),
                stored.length,
                bytes -> {
                    wasStreamed = true;
                    return TextFile.inflating(bytes);
                },
                room)) {
            return in.readAllBytes();
        } finally {
            assertThat(room.freeBytes()).isEqualTo(roomBytes);
        }
    }

    private static byte[] digits(int count) {
        Random random = new Random(1);
        byte[] bytes = new byte[count];
        for (int i = 0; i < count; i++) {
            bytes[i] = (byte) ('0' + random.nextInt(10));
        }
        return bytes;
    }

    private static byte[] packed(byte[] text) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(bytes)) {
            out.write(text);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
        return bytes.toByteArray();
    }
}
