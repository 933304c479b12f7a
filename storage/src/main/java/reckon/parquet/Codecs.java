package reckon.parquet;

import io.airlift.compress.v3.Decompressor;
import io.airlift.compress.v3.lz4.Lz4Decompressor;
import io.airlift.compress.v3.snappy.SnappyDecompressor;
import io.airlift.compress.v3.zstd.ZstdDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;

/** Parquet's compression codecs, by their numbers in the format. */
final class Codecs {
    static final int UNCOMPRESSED = 0;

    private static final int SNAPPY = 1;
    private static final int GZIP = 2;
    private static final int ZSTD = 6;
    private static final int LZ4_RAW = 7;

    private Codecs() {}

    static boolean supports(int codec) {
        return switch (codec) {
            case UNCOMPRESSED, SNAPPY, GZIP, ZSTD, LZ4_RAW -> true;
            default -> false;
        };
    }

    /** Turns the rest of {@code stored} into exactly {@code length} bytes. */
    static void decompress(int codec, ByteBuffer stored, byte[] target, int offset, int length) {
        int produced;
        try {
            produced = switch (codec) {
                case SNAPPY -> decompress(SnappyDecompressor.create(), stored, target, offset, length);
                case ZSTD -> decompress(ZstdDecompressor.create(), stored, target, offset, length);
                case LZ4_RAW -> decompress(Lz4Decompressor.create(), stored, target, offset, length);
                case GZIP -> gunzip(stored, target, offset, length);
                default -> {
                    int available = stored.remaining();
                    stored.get(target, offset, Math.min(available, length));
                    yield available;
                }
            };
        } catch (IOException | RuntimeException e) {
            throw new MalformedParquetException("a page cannot be decompressed: " + e.getMessage(), e);
        }
        if (produced != length) {
            throw new MalformedParquetException("a page does not have the size that its header gives");
        }
    }

    private static int decompress(Decompressor codec, ByteBuffer stored, byte[] target, int offset, int length) {
        return codec.decompress(
                MemorySegment.ofBuffer(stored), MemorySegment.ofArray(target).asSlice(offset, length));
    }

    private static int gunzip(ByteBuffer stored, byte[] target, int offset, int length) throws IOException {
        byte[] input = new byte[stored.remaining()];
        stored.get(input);
        try (InputStream plain = new GZIPInputStream(new ByteArrayInputStream(input), 64 << 10)) {
            int produced = plain.readNBytes(target, offset, length);
            // Reading on to the end is what checks gzip's own checksum.
            return plain.read() < 0 ? produced : -1;
        }
    }
}
