package reckon.input.avro;

import java.nio.ByteBuffer;
import org.apache.avro.file.SeekableInput;
import reckon.input.lines.StoredBytes;
import reckon.input.store.OpenFile;
import reckon.parquet.ByteRange;

/** A file as Avro reads it. One range comes in order. The header, and the rest of that range's last block, come as they are asked for. */
final class StoredInput implements SeekableInput {
    private final OpenFile file;
    private final StoredBytes ahead;
    private final long end;
    private long position;

    StoredInput(OpenFile file, ByteRange range, boolean readsAll) {
        this.file = file;
        end = range.end();
        ahead = new StoredBytes(file, range, readsAll);
    }

    @Override
    public int read(byte[] target, int offset, int maxLength) {
        if (position >= file.size()) {
            return -1;
        }
        int length;
        if (position == ahead.position() && position < end) {
            length = ahead.read(target, offset, maxLength);
        } else {
            length = (int)
                    Math.min(maxLength, (position < ahead.position() ? ahead.position() : file.size()) - position);
            file.read(position, ByteBuffer.wrap(target, offset, length));
        }
        position += length;
        return length;
    }

    @Override
    public void seek(long target) {
        position = target;
    }

    @Override
    public long tell() {
        return position;
    }

    @Override
    public long length() {
        return file.size();
    }

    @Override
    public void close() {}
}
