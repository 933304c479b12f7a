package reckon.input;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import reckon.parquet.ByteRange;
import reckon.parquet.RandomAccess;
import reckon.plan.ReckonException;

/** A scratch file that has some ranges of another at their places, and holes between them. */
final class SparseCopy {
    private static final int BUFFER_BYTES = 1 << 20;

    private SparseCopy() {}

    static void write(RandomAccess source, List<ByteRange> ranges, Path copy) {
        ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
        try (FileChannel channel = FileChannel.open(copy, CREATE_NEW, WRITE)) {
            for (ByteRange range : ranges) {
                for (long at = range.start(); at < range.end(); at += buffer.limit()) {
                    source.read(at, buffer.clear().limit((int) Math.min(buffer.capacity(), range.end() - at)));
                    put(channel, at, buffer.flip());
                }
            }
        } catch (IOException e) {
            throw ReckonException.of("copy parts of it to " + copy, e);
        }
    }

    static void replaceEnd(Path copy, long start, byte[] end) {
        try (FileChannel channel = FileChannel.open(copy, WRITE)) {
            put(channel.truncate(start), start, ByteBuffer.wrap(end));
        } catch (IOException e) {
            throw ReckonException.of("write " + copy, e);
        }
    }

    private static void put(FileChannel channel, long offset, ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            channel.write(bytes, offset + bytes.position());
        }
    }
}
