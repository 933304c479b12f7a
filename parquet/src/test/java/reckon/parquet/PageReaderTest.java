package reckon.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.airlift.compress.v3.snappy.SnappyJavaCompressor;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

/** Pages of Snappy that are too large to be read at once. */
class PageReaderTest {
    private static final int NEXT_INTEGER = 0x15;

    private final byte[] plain = halfRandom(5 * RandomAccess.PIECE_BYTES);

    @Test
    void oneFollowsAnother() {
        byte[] page = page(true);
        byte[] both = ByteBuffer.allocate(2 * page.length).put(page).put(page).array();
        PageReader pages = reader(both);
        for (int i = 0; i < 2; i++) {
            ByteCursor body = pages.body(pages.nextHeader(), true);
            assertThat(Arrays.copyOfRange(body.bytes, body.position, body.end)).isEqualTo(plain);
        }
    }

    @Test
    void damageAnywhereIsShownByTheChecksum() {
        byte[] whole = page(true);
        for (int at = 30; at < whole.length; at += 9973) {
            byte[] damaged = whole.clone();
            damaged[at] ^= 0x42;
            PageReader pages = reader(damaged);
            assertThatThrownBy(() -> pages.body(pages.nextHeader(), true))
                    .isInstanceOf(MalformedParquetException.class)
                    .hasMessageContaining("checksum");
        }
    }

    @Test
    void withoutAChecksumWhatIsNoSnappyIsRefused() {
        byte[] damaged = page(false);
        Arrays.fill(damaged, damaged.length / 8, damaged.length, (byte) 0xff);
        PageReader pages = reader(damaged);
        assertThatThrownBy(() -> pages.body(pages.nextHeader(), true))
                .isInstanceOf(MalformedParquetException.class)
                .hasMessageContaining("cannot be decompressed");
    }

    /** Numbers of a few bytes, and then noise, whose long literals cross from piece to piece. */
    private static byte[] halfRandom(int length) {
        Random random = new Random(5);
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        for (int at = 0; at < length / 2; at += Long.BYTES) {
            ByteCursor.putLong(bytes, at, random.nextInt(1 << 24));
        }
        return bytes;
    }

    private byte[] page(boolean withChecksum) {
        SnappyJavaCompressor compressor = new SnappyJavaCompressor();
        byte[] stored = new byte[compressor.maxCompressedLength(plain.length)];
        int length = compressor.compress(plain, 0, plain.length, stored, 0, stored.length);
        CRC32 checksum = new CRC32();
        checksum.update(stored, 0, length);
        ByteArrayOutputStream page = new ByteArrayOutputStream();
        int[] fields = {PageHeader.DATA, plain.length, length, (int) checksum.getValue()};
        for (int field : Arrays.copyOf(fields, withChecksum ? 4 : 3)) {
            page.write(NEXT_INTEGER);
            long rest = Integer.toUnsignedLong(field << 1 ^ field >> 31);
            for (; rest > 127; rest >>= 7) {
                page.write((int) rest | 128);
            }
            page.write((int) rest);
        }
        page.write(0);
        page.write(stored, 0, length);
        return page.toByteArray();
    }

    private static PageReader reader(byte[] bytes) {
        RandomAccess file = new RandomAccess() {
            @Override
            public long size() {
                return bytes.length;
            }

            @Override
            public void read(long offset, ByteBuffer target) {
                target.put(bytes, (int) offset, target.remaining());
            }
        };
        ByteRange all = new ByteRange(0, bytes.length);
        return new PageReader(
                file,
                new Footer.Chunk(Codecs.SNAPPY, all, Bounds.NONE, 0, 0, all.end(), HeaderChecksums.NONE),
                Workspace.acquire());
    }
}
