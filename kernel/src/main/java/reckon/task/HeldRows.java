package reckon.task;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Deferred;
import reckon.columns.Pages;
import reckon.columns.Vector;

/**
 * Rows that can be read many times, always in the order in which they were added. They stay in memory while the budget
 * lasts, and may move to disk even while they are being read.
 */
final class HeldRows implements AutoCloseable {
    private sealed interface Part {
        record InMemory(Batch batch) implements Part {}

        record Dropped() implements Part {}

        /**
         * Batches that follow each other in the file, so that the heap does not grow with them. Each has a {@link Head},
         * and then a page for each column, so that a reader decodes only its own.
         */
        record OnDisk(long offset, long end, long batches, int columns) implements Part {}
    }

    private record Page(long offset, int length, int checksum) {}

    /** @param end the offset behind the last page */
    private record Head(int rows, List<Page> pages, long end) {
        /** The rows, each page's length and checksum, and the checksum of those. */
        static int bytesFor(int columns) {
            return (2 + 2 * columns) * Integer.BYTES;
        }
    }

    private final MemoryBudget.Share share;
    private final Supplier<Path> folder;
    private final LongConsumer onDisk;
    private final List<Part> parts = new ArrayList<>();
    private final Map<Integer, PagePacker> packers = new HashMap<>();
    private @Nullable FileChannel file;
    private long rows;
    private long fileBytes;
    private boolean closed;

    /** @param onDisk learns of the bytes that are written, and as negative ones of those that are deleted */
    HeldRows(MemoryBudget.Share share, Supplier<Path> folder, LongConsumer onDisk) {
        this.onDisk = onDisk;
        this.share = share;
        this.folder = folder;
    }

    void add(Batch batch) {
        Batch held = Deferred.toHold(batch);
        boolean fits = share.resize(share.bytes() + Deferred.heldBytes(held));
        append(fits ? new Part.InMemory(held) : write(batch));
        rows += batch.rows();
    }

    void addOnDisk(Batch batch) {
        append(write(batch));
        rows += batch.rows();
    }

    private void append(Part part) {
        if (part instanceof Part.OnDisk next
                && !parts.isEmpty()
                && parts.getLast() instanceof Part.OnDisk last
                && last.end() == next.offset()
                && last.columns() == next.columns()) {
            parts.set(parts.size() - 1, new Part.OnDisk(last.offset(), next.end(), last.batches() + 1, last.columns()));
        } else {
            parts.add(part);
        }
    }

    long rows() {
        return rows;
    }

    long spilledBytes() {
        return fileBytes;
    }

    HeldRows addAll(BatchStream more) {
        Streams.forEach(more, this::add);
        return this;
    }

    void spill() {
        parts.replaceAll(part -> part instanceof Part.InMemory(Batch batch) ? write(batch) : part);
        share.release();
    }

    BatchStream read() {
        return read(false, null);
    }

    /**
     * @param dropping whether this is the last reader, which frees each batch as it goes
     * @param columns the positions of those wanted, or null for all
     */
    BatchStream read(boolean dropping, int @Nullable [] columns) {
        return new BatchStream() {
            private int position;
            private long batchesRead;
            private long nextOffset;

            @Override
            public @Nullable Batch next() {
                if (closed) {
                    throw new IllegalStateException("Rows were read after they had been dropped");
                }
                // The last part may still grow, so the reader stays on it.
                if (parts.isEmpty()
                        || batchesRead == (parts.get(position) instanceof Part.OnDisk disk ? disk.batches() : 1)) {
                    if (position + 1 >= parts.size()) {
                        return null;
                    }
                    position++;
                    batchesRead = 0;
                }
                boolean isFirst = batchesRead++ == 0;
                return switch (parts.get(position)) {
                    case Part.InMemory(Batch batch) -> {
                        Batch all = Deferred.toHold(dropping ? drop(position, batch) : batch);
                        yield columns == null ? all : Batches.pick(all, columns);
                    }
                    case Part.Dropped _ -> throw new IllegalStateException("Rows were read after their last reader");
                    case Part.OnDisk disk -> {
                        Head head = headAt(isFirst ? disk.offset() : nextOffset, disk.columns());
                        nextOffset = head.end();
                        List<Page> pages = head.pages();
                        Stream<Page> wanted = columns == null
                                ? pages.stream()
                                : Arrays.stream(columns).mapToObj(pages::get);
                        yield new Batch(
                                head.rows(),
                                wanted.map(page -> load(page).vector(0)).toList());
                    }
                };
            }
        };
    }

    /** Reads the rows for the last time, and frees each batch as it goes. */
    BatchStream take() {
        return Streams.atEnd(read(true, null), this::close);
    }

    private Batch drop(int position, Batch batch) {
        parts.set(position, new Part.Dropped());
        share.resize(share.bytes() - Deferred.heldBytes(batch));
        return batch;
    }

    private Part write(Batch batch) {
        int columns = batch.vectors().size();
        ByteBuffer head = ByteBuffer.allocate(Head.bytesFor(columns)).putInt(batch.rows());
        try {
            if (file == null) {
                // On Unix the name goes at once, so not even a killed worker leaves the file behind.
                Path path = folder.get().resolve("rows-" + UUID.randomUUID());
                file = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
            }
            long offset = fileBytes;
            fileBytes += head.capacity();
            for (int column = 0; column < columns; column++) {
                Vector vector = batch.vector(column);
                byte[] page = Pages.encode(new Batch(batch.rows(), List.of(vector)));
                if (vector instanceof Vector.Bytes) {
                    page = packers.computeIfAbsent(column, _ -> new PagePacker())
                            .pack(page);
                }
                head.putInt(page.length).putInt(checksum(page, page.length));
                writeAt(fileBytes, page);
                fileBytes += page.length;
            }
            writeAt(offset, head.putInt(checksum(head.array(), head.position())).array());
            onDisk.accept(fileBytes - offset);
            return new Part.OnDisk(offset, fileBytes, 1, columns);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void writeAt(long offset, byte[] content) throws IOException {
        for (ByteBuffer bytes = ByteBuffer.wrap(content); bytes.hasRemaining(); ) {
            Objects.requireNonNull(file).write(bytes, offset + bytes.position());
        }
    }

    private Head headAt(long offset, int columns) {
        ByteBuffer head = ByteBuffer.wrap(readAt(offset, Head.bytesFor(columns)));
        int checked = head.capacity() - Integer.BYTES;
        requireSound(head.array(), checked, head.getInt(checked));
        int count = head.getInt();
        List<Page> pages = new ArrayList<>(columns);
        long end = offset + head.capacity();
        for (int column = 0; column < columns; column++) {
            pages.add(new Page(end, head.getInt(), head.getInt()));
            end += pages.getLast().length();
        }
        return new Head(count, pages, end);
    }

    private Batch load(Page part) {
        byte[] page = readAt(part.offset(), part.length());
        requireSound(page, page.length, part.checksum());
        return Pages.decode(PagePacker.unpack(page));
    }

    private byte[] readAt(long offset, int length) {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        try {
            while (bytes.hasRemaining()) {
                if (Objects.requireNonNull(file).read(bytes, offset + bytes.position()) < 0) {
                    throw new EOFException("A scratch file is shorter than what was written to it");
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.array();
    }

    private static void requireSound(byte[] bytes, int length, int expected) {
        if (checksum(bytes, length) != expected) {
            throw new UncheckedIOException(new IOException("A scratch file does not hold what was written to it"));
        }
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }

    @Override
    public void close() {
        onDisk.accept(closed ? 0 : -fileBytes);
        closed = true;
        parts.clear();
        share.release();
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
