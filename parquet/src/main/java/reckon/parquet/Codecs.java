package reckon.parquet;

import io.airlift.compress.v3.lz4.Lz4Decompressor;
import io.airlift.compress.v3.zstd.ZstdDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.brotli.dec.BrotliInputStream;

/** Parquet's compression codecs, by their numbers in the format. */
final class Codecs {
    static final int UNCOMPRESSED = 0;

    static final int SNAPPY = 1;
    private static final int GZIP = 2;
    private static final int BROTLI = 4;
    private static final int LZ4_HADOOP = 5;
    static final int ZSTD = 6;
    private static final int LZ4_RAW = 7;

    static {
        NativeCodecs.load();
    }

    private Codecs() {}

    static boolean supports(int codec) {
        return switch (codec) {
            case UNCOMPRESSED, SNAPPY, GZIP, BROTLI, LZ4_HADOOP, ZSTD, LZ4_RAW -> true;
            default -> false;
        };
    }

    /**
     * Turns the rest of {@code stored} into exactly {@code length} bytes.
     *
     * @param numbers whether the page has values of a fixed width
     */
    static void decompress(int codec, ByteCursor stored, byte[] target, int offset, int length, boolean numbers) {
        byte[] input = stored.bytes;
        int start = stored.position;
        int available = stored.end - start;
        int produced;
        try {
            produced = switch (codec) {
                case SNAPPY ->
                    Snappy.decompress(stored, target, offset, length, numbers, SnappyTrial.favoursVectors(available));
                case ZSTD -> ZstdDecompressor.create().decompress(input, start, available, target, offset, length);
                case LZ4_RAW -> Lz4Decompressor.create().decompress(input, start, available, target, offset, length);
                case LZ4_HADOOP ->
                    hasHadoopsFrames(ByteBuffer.wrap(input, start, available), length)
                            ? hadoopLz4(ByteBuffer.wrap(input, start, available), target, offset, length)
                            : Lz4Decompressor.create().decompress(input, start, available, target, offset, length);
                case GZIP ->
                    readAll(
                            new GZIPInputStream(new ByteArrayInputStream(input, start, available), 64 << 10),
                            target,
                            offset,
                            length);
                case BROTLI ->
                    readAll(
                            new BrotliInputStream(new ByteArrayInputStream(input, start, available)),
                            target,
                            offset,
                            length);
                default -> {
                    System.arraycopy(input, start, target, offset, Math.min(available, length));
                    yield available;
                }
            };
        } catch (IOException | RuntimeException e) {
            throw failure(e);
        }
        requireSize(produced, length);
    }

    static MalformedParquetException failure(Exception cause) {
        return new MalformedParquetException("a page cannot be decompressed: " + cause.getMessage(), cause);
    }

    static void requireSize(int produced, int length) {
        if (produced != length) {
            throw new MalformedParquetException("a page does not have the size that its header gives");
        }
    }

    /** fastparquet writes a bare block under this codec. That starts with a count of literals, which as a size is 256 MiB or more. */
    private static boolean hasHadoopsFrames(ByteBuffer stored, int length) {
        return stored.remaining() >= Integer.BYTES && Integer.compareUnsigned(stored.getInt(), length) <= 0;
    }

    /** Each run of blocks follows its plain size, and each block its stored size. */
    private static int hadoopLz4(ByteBuffer stored, byte[] target, int offset, int length) {
        int produced = 0;
        while (stored.hasRemaining()) {
            for (int end = produced + stored.getInt(); produced < end; ) {
                int bytes = stored.getInt();
                int start = stored.arrayOffset() + stored.position();
                stored.position(stored.position() + bytes);
                produced += Lz4Decompressor.create()
                        .decompress(stored.array(), start, bytes, target, offset + produced, length - produced);
            }
        }
        return produced;
    }

    private static int readAll(InputStream plain, byte[] target, int offset, int length) throws IOException {
        try (plain) {
            int produced = plain.readNBytes(target, offset, length);
            // Reading on to the end is what checks gzip's own checksum.
            return plain.read() < 0 ? produced : -1;
        }
    }
}
