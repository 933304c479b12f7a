package reckon.parquet;

import static reckon.parquet.RandomAccess.PIECE_BYTES;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.zip.CRC32;

/** Walks the pages of one column chunk. A page whose body is not asked for is neither read nor decompressed. */
final class PageReader {
    /** Enough for a header without long statistics. It is read along with the page before it. */
    private static final int HEADER_BYTES = 256;

    private static final int MAX_HEADER_BYTES = 16 << 20;
    private static final byte[] NONE = {};
    private static final String TOO_SHORT = "its pages end before its rows do";

    private final RandomAccess file;
    private final Workspace workspace;
    private final int codec;
    private final HeaderChecksums headers;
    private final long declaredEnd;
    private final long end;
    private long next;
    private int pages;
    private byte[] ahead = NONE;

    PageReader(RandomAccess file, Footer.Chunk chunk, Workspace workspace) {
        this.file = file;
        this.workspace = workspace;
        codec = chunk.codec();
        headers = chunk.headers();
        next = chunk.range().start();
        declaredEnd = chunk.range().end();
        // Old writers leave a header out of a chunk's size, so only the rows say where a chunk ends.
        end = Math.min(file.size(), declaredEnd + HEADER_BYTES);
    }

    PageHeader nextHeader() {
        // Most headers have no checksum. After one that hides rows, the next column's pages would pass for this one's.
        if (next == declaredEnd) {
            throw new MalformedParquetException(TOO_SHORT);
        }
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
                throw new MalformedParquetException(TOO_SHORT);
            }
            ahead = file.read(next, (int) length);
        }
    }

    private PageHeader pass(PageHeader header) {
        headers.verify(pages++, ahead, header.headerBytes);
        ahead = NONE;
        next += (long) header.headerBytes + header.storedBytes;
        if (next > end) {
            throw new MalformedParquetException("a page runs past the end of the column");
        }
        return header;
    }

    /** Reads as many pages as have so many values, unless their writer gave them no checksums. */
    void verifyAll(long values) {
        for (long left = values; left > 0; ) {
            PageHeader header = nextHeader();
            if (!header.hasChecksum && left == values && header.type != PageHeader.DICTIONARY) {
                return;
            }
            if (header.hasChecksum) {
                var _ = stored(header);
            }
            left -= header.type == PageHeader.DICTIONARY ? 0 : header.values;
            if (left < 0) {
                throw new MalformedParquetException("the pages have more values than the footer says");
            }
        }
    }

    private byte[] stored(PageHeader header) {
        return stored(header, workspace::stored);
    }

    private byte[] stored(PageHeader header, IntFunction<byte[]> buffers) {
        int withNextHeader = header.storedBytes + (int) Math.min(HEADER_BYTES, end - next);
        byte[] stored = buffers.apply(withNextHeader);
        file.read(next - header.storedBytes, ByteBuffer.wrap(stored, 0, withNextHeader));
        ahead = Arrays.copyOfRange(stored, header.storedBytes, withNextHeader);
        if (header.hasChecksum) {
            CRC32 checksum = new CRC32();
            checksum.update(stored, 0, header.storedBytes);
            verify(header, checksum);
        }
        return stored;
    }

    /** The decompressed body of the page of the last header, in a buffer borrowed from the workspace. */
    ByteCursor body(PageHeader header, boolean numbers) {
        int levelBytes = header.repetitionBytes + header.definitionBytes;
        if (codec == Codecs.SNAPPY && header.compressed && header.storedBytes - levelBytes > PIECE_BYTES) {
            return inPieces(header, levelBytes, numbers);
        }
        byte[] stored = stored(header);
        byte[] page = workspace.borrow(header.plainBytes);
        System.arraycopy(stored, 0, page, 0, levelBytes);
        if (header.plainBytes > levelBytes) {
            ByteCursor values = new ByteCursor(stored, levelBytes, header.storedBytes);
            int pageCodec = header.compressed ? codec : Codecs.UNCOMPRESSED;
            Codecs.decompress(pageCodec, values, page, levelBytes, header.plainBytes - levelBytes, numbers);
        }
        return new ByteCursor(page, header.repetitionBytes, header.plainBytes);
    }

    /** As {@link #body}, for a data page of texts. It may be a {@link ZstdPage}. */
    ByteCursor texts(PageHeader header) {
        return codec == Codecs.ZSTD && ZstdPage.suits(header)
                ? new ZstdPage(header, stored(header, workspace::borrow), workspace)
                : body(header, false);
    }

    /** A large page of Snappy is decoded as it is read. */
    private ByteCursor inPieces(PageHeader header, int levelBytes, boolean numbers) {
        byte[] piece = workspace.stored(PIECE_BYTES + Snappy.MOST_LEFT_BYTES);
        byte[] page = workspace.borrow(header.plainBytes);
        int length = header.plainBytes - levelBytes;
        SnappyMoves moves = SnappyTrial.favoursVectors(PIECE_BYTES) ? SnappyMoves.ofThisThread() : null;
        Snappy snappy = new Snappy(piece, page, levelBytes, length, numbers, moves);
        CRC32 checksum = new CRC32();
        long at = next - header.storedBytes;
        at += read(at, ByteBuffer.wrap(page, 0, levelBytes), header, checksum);
        for (int left = 0; at < next; ) {
            int more = read(at, ByteBuffer.wrap(piece, left, (int) Math.min(PIECE_BYTES, next - at)), header, checksum);
            at += more;
            try {
                int stop = snappy.decode(0, left + more, at == next);
                left += more - stop;
                System.arraycopy(piece, stop, piece, 0, left);
            } catch (MalformedParquetException | IndexOutOfBoundsException e) {
                // Its checksum, if it has one, tells the user more.
                var _ = stored(header);
                throw Codecs.failure(e);
            }
        }
        verify(header, checksum);
        Codecs.requireSize(snappy.produced(), length);
        return new ByteCursor(page, header.repetitionBytes, header.plainBytes);
    }

    private int read(long offset, ByteBuffer target, PageHeader header, CRC32 checksum) {
        int start = target.position();
        int length = target.remaining();
        if (length > 0) {
            file.read(offset, target);
        }
        if (header.hasChecksum) {
            checksum.update(target.slice(start, length));
        }
        return length;
    }

    private static void verify(PageHeader header, CRC32 checksum) {
        if (header.hasChecksum && (int) checksum.getValue() != header.checksum) {
            throw new MalformedParquetException("a page does not match its checksum");
        }
    }
}
