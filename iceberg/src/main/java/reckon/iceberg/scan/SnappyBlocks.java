package reckon.iceberg.scan;

import io.airlift.compress.v3.snappy.SnappyJavaDecompressor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.apache.avro.file.Codec;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileConstants;

/** Reads Avro's blocks of Snappy, each followed by a checksum. Avro's own codec would need one more native library. */
final class SnappyBlocks extends Codec {
    static void register() {
        CodecFactory.addCodec(DataFileConstants.SNAPPY_CODEC, new CodecFactory() {
            @Override
            protected Codec createInstance() {
                return new SnappyBlocks();
            }
        });
    }

    @Override
    public String getName() {
        return DataFileConstants.SNAPPY_CODEC;
    }

    @Override
    public ByteBuffer compress(ByteBuffer block) {
        throw new UnsupportedOperationException("input is only read");
    }

    @Override
    public ByteBuffer decompress(ByteBuffer block) throws IOException {
        byte[] stored = new byte[block.remaining() - Integer.BYTES];
        block.get(stored);
        SnappyJavaDecompressor snappy = new SnappyJavaDecompressor();
        byte[] plain = new byte[snappy.getUncompressedLength(stored, 0)];
        snappy.decompress(stored, 0, stored.length, plain, 0, plain.length);
        CRC32 checksum = new CRC32();
        checksum.update(plain);
        if ((int) checksum.getValue() != block.getInt()) {
            throw new IOException("a block of a manifest does not match its checksum");
        }
        return ByteBuffer.wrap(plain);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof SnappyBlocks;
    }

    @Override
    public int hashCode() {
        return getName().hashCode();
    }
}
