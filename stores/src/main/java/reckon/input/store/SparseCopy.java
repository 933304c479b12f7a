package reckon.input.store;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import reckon.input.Scratch;
import reckon.parquet.ByteRange;
import reckon.parquet.RandomAccess;
import reckon.plan.ReckonException;

/** A scratch file that has some ranges of another at their places, and holes between them. */
public final class SparseCopy {
    private static final int BUFFER_BYTES = 1 << 20;

    private record Piece(long offset, int length, long checksum) {}

    final Path path = Scratch.newPath(".object");

    private final List<Piece> pieces = new ArrayList<>();

    SparseCopy() {}

    void write(RandomAccess source, List<ByteRange> ranges) {
        ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
        try (FileChannel channel = FileChannel.open(path, CREATE_NEW, WRITE)) {
            for (ByteRange range : ranges) {
                for (long at = range.start(); at < range.end(); at += buffer.limit()) {
                    source.read(at, buffer.clear().limit((int) Math.min(buffer.capacity(), range.end() - at)));
                    put(channel, at, buffer.flip());
                }
            }
        } catch (IOException e) {
            throw ReckonException.of("copy parts of it to " + path, e);
        }
    }

    public void replaceEnd(long start, byte[] end) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            for (Piece piece : List.copyOf(pieces)) {
                if (piece.offset() + piece.length() > start) {
                    ByteBuffer kept = load(file, piece).limit((int) Math.max(0, start - piece.offset()));
                    pieces.remove(piece);
                    put(file.getChannel(), piece.offset(), kept);
                }
            }
            put(file.getChannel().truncate(start), start, ByteBuffer.wrap(end));
        } catch (IOException e) {
            throw ReckonException.of("write " + path, e);
        }
    }

    /** Throws a transient error unless the file still holds what was written to it. */
    public void check() {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            for (Piece piece : pieces) {
                var _ = load(file, piece);
            }
        } catch (IOException e) {
            throw ReckonException.of("read " + path, e);
        }
    }

    private void put(FileChannel channel, long offset, ByteBuffer bytes) throws IOException {
        pieces.add(new Piece(offset, bytes.remaining(), checksum(bytes)));
        while (bytes.hasRemaining()) {
            channel.write(bytes, offset + bytes.position());
        }
    }

    private static ByteBuffer load(RandomAccessFile file, Piece piece) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(piece.length());
        file.seek(piece.offset());
        file.readFully(bytes.array());
        if (checksum(bytes) != piece.checksum()) {
            throw new IOException("A scratch file does not hold what was written to it");
        }
        return bytes;
    }

    private static long checksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.duplicate());
        return checksum.getValue();
    }
}
