package reckon.input.stored;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import reckon.plan.Lists;
import reckon.plan.ShelfHints;
import reckon.plan.TaskPorts;

/** Takes routers' pages into a local file, and gives them back by slice. */
final class SliceFile implements TaskPorts, AutoCloseable {
    private record Place(long offset, int bytes, int rows) {}

    private final FileChannel file;
    private final List<List<Place>> slices = Stream.<List<Place>>generate(ArrayList::new)
            .limit(ShelfHints.SLICES)
            .toList();
    private long end;

    SliceFile(Path scratch) throws IOException {
        file = FileChannel.open(
                scratch.resolve("slices-" + UUID.randomUUID()), CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    }

    @Override
    public synchronized void send(int edge, int slice, byte[] page, int rows) {
        try {
            for (ByteBuffer left = ByteBuffer.wrap(page); left.hasRemaining(); ) {
                var _ = file.write(left);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        slices.get(slice).add(new Place(end, page.length, rows));
        end += page.length;
    }

    long rowsOf(int slice) {
        return slices.get(slice).stream().mapToLong(Place::rows).sum();
    }

    /** Of its pages as {@link Parts}. */
    long bytesOf(int slice) {
        return slices.get(slice).stream()
                .mapToLong(place -> Integer.BYTES + place.bytes())
                .sum();
    }

    /** Once all have been sent. */
    List<byte[]> pagesOf(int slice) {
        return Lists.map(slices.get(slice), place -> {
            ByteBuffer page = ByteBuffer.allocate(place.bytes());
            try {
                IOUtils.readFully(file.position(place.offset()), page);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return page.array();
        });
    }

    @Override
    public Iterator<byte[]> receive(int edge) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isCancelled() {
        return false;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
