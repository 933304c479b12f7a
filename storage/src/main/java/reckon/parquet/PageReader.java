package reckon.parquet;

import java.nio.ByteBuffer;
import java.util.zip.CRC32;

/** Walks the pages of one column chunk. A page whose body is not asked for is neither read nor decompressed. */
final class PageReader {
    /** Enough for a header without long statistics. It is read along with the page before it. */
    private static final int HEADER_BYTES = 256;

    private static final int MAX_HEADER_BYTES = 16 << 20;
    private static final byte[] NONE = {};

    private final RandomAccess file;
    private final Workspace workspace;
    private final int codec;
    private final long end;
    private long next;
    private byte[] ahead = NONE;

    PageReader(RandomAccess file, Footer.Chunk chunk, Workspace workspace) {
        this.file = file;
        this.workspace = workspace;
        codec = chunk.codec();
        next = chunk.range().start();
        // Old writers leave a header out of a chunk's size, so only the rows say where a chunk ends.
        end = Math.min(file.size(), chunk.range().end() + HEADER_BYTES);
    }

    PageHeader nextHeader() {
        while (true) {
            if (ahead.length > 0) {
                try {
                    return pass(new PageHeader(new Thrift(ahead, ahead.length)));
                } catch (IndexOutOfBoundsException cutShort) {
                    // The header is longer than what was read of it.
                }
            }
            long length = Math.min(end - next, Math.max(HEADER_BYTES, ahead.length * 16L));
            if (length <= ahead.length || length > MAX_HEADER_BYTES) {
                throw new MalformedParquetException("its pages end before its rows do");
            }
            ahead = file.read(next, (int) length);
        }
    }

    private PageHeader pass(PageHeader header) {
        ahead = NONE;
        next += (long) header.headerBytes + header.storedBytes;
        if (next > end) {
            throw new MalformedParquetException("a page runs past the end of the column");
        }
        return header;
    }

    /** The decompressed body of the page of the last header, in a buffer borrowed from the workspace. */
    ByteCursor body(PageHeader header) {
        int aheadBytes = (int) Math.min(HEADER_BYTES, end - next);
        ByteBuffer stored = Workspace.stored(header.storedBytes + aheadBytes);
        file.read(next - header.storedBytes, stored);
        ahead = new byte[aheadBytes];
        stored.get(header.storedBytes, ahead).position(0).limit(header.storedBytes);
        if (header.hasChecksum) {
            verify(header, stored);
        }
        byte[] page = workspace.borrow(header.plainBytes);
        int levelBytes = header.repetitionBytes + header.definitionBytes;
        stored.get(page, 0, levelBytes);
        if (header.plainBytes > levelBytes) {
            int pageCodec = header.compressed ? codec : Codecs.UNCOMPRESSED;
            Codecs.decompress(pageCodec, stored, page, levelBytes, header.plainBytes - levelBytes);
        }
        return new ByteCursor(page, header.repetitionBytes, header.plainBytes);
    }

    private static void verify(PageHeader header, ByteBuffer stored) {
        CRC32 checksum = new CRC32();
        checksum.update(stored.duplicate());
        if ((int) checksum.getValue() != header.checksum) {
            throw new MalformedParquetException("a page does not match its checksum");
        }
    }
}
