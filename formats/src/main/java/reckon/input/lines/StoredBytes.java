package reckon.input.lines;

import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import reckon.input.store.OpenFile;
import reckon.parquet.ByteRange;

/** A range of a file as a stream. */
public final class StoredBytes extends InputStream {
    private static final int READ_AHEAD_BYTES = 8 << 20;

    private final OpenFile file;
    private final long end;
    private final boolean isWholeFile;
    private long position;
    private long expected;
    private int heldBack;

    public StoredBytes(OpenFile file, ByteRange range, boolean readAhead) {
        this.file = file;
        position = range.start();
        end = range.end();
        isWholeFile = readAhead && position == 0 && end == file.size();
        expected = readAhead ? position : end;
        if (readAhead) {
            file.foresee(List.of(List.of(range)));
        }
        expectMore();
    }

    public long position() {
        return position;
    }

    /** Whether its reader wants all of the file. */
    boolean isWholeFile() {
        return isWholeFile;
    }

    /** Gives the last byte in a read of its own. */
    StoredBytes withLastByteApart() {
        heldBack = 1;
        return this;
    }

    private void expectMore() {
        if (expected < end && expected - position < READ_AHEAD_BYTES) {
            ByteRange next = new ByteRange(expected, Math.min(end, expected + READ_AHEAD_BYTES));
            file.expect(List.of(next));
            expected = next.end();
        }
    }

    @Override
    public int read(byte[] target, int offset, int maxLength) {
        if (position == end) {
            return -1;
        }
        expectMore();
        int length = (int) Math.min(maxLength, Math.max(1, end - position - heldBack));
        file.read(position, ByteBuffer.wrap(target, offset, length));
        position += length;
        return length;
    }

    @Override
    public int read() {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }
}
