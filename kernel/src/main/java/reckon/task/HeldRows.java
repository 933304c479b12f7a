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
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Deferred;
import reckon.columns.Pages;

/**
 * Rows that can be read many times, always in the order in which they were added. They stay in memory while the budget
 * lasts, and may move to disk even while they are being read.
 */
final class HeldRows implements AutoCloseable {
    private sealed interface Part {
        record InMemory(Batch batch) implements Part {}

        record Dropped() implements Part {}

        /** A page for each column, so that a reader decodes only its own. */
        record OnDisk(int rows, List<Page> columns) implements Part {}
    }

    private record Page(long offset, int length, long checksum) {}

    private final MemoryBudget.Share share;
    private final Supplier<Path> folder;
    private final List<Part> parts = new ArrayList<>();
    private @Nullable FileChannel file;
    private long rows;
    private long spilledBytes;
    private boolean closed;

    HeldRows(MemoryBudget.Share share, Supplier<Path> folder) {
        this.share = share;
        this.folder = folder;
    }

    void add(Batch batch) {
        Batch held = Deferred.toHold(batch);
        boolean fits = share.resize(share.bytes() + Deferred.heldBytes(held));
        parts.add(fits ? new Part.InMemory(held) : write(batch));
        rows += batch.rows();
    }

    void addOnDisk(Batch batch) {
        parts.add(write(batch));
        rows += batch.rows();
    }

    long rows() {
        return rows;
    }

    long spilledBytes() {
        return spilledBytes;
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
            private int next;

            @Override
            public @Nullable Batch next() {
                if (closed) {
                    throw new IllegalStateException("Rows were read after they had been dropped");
                }
                if (next == parts.size()) {
                    return null;
                }
                int position = next++;
                return switch (parts.get(position)) {
                    case Part.InMemory(Batch batch) -> {
                        Batch all = Deferred.toHold(dropping ? drop(position, batch) : batch);
                        yield columns == null ? all : Batches.pick(all, columns);
                    }
                    case Part.Dropped _ -> throw new IllegalStateException("Rows were read after their last reader");
                    case Part.OnDisk(int count, List<Page> pages) -> {
                        Stream<Page> wanted = columns == null
                                ? pages.stream()
                                : Arrays.stream(columns).mapToObj(pages::get);
                        yield new Batch(
                                count, wanted.map(page -> load(page).vector(0)).toList());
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
        return new Part.OnDisk(
                batch.rows(),
                batch.vectors().stream()
                        .map(vector -> write(Pages.encode(new Batch(batch.rows(), List.of(vector)))))
                        .toList());
    }

    private Page write(byte[] page) {
        try {
            if (file == null) {
                // On Unix the name goes at once, so not even a killed worker leaves the file behind.
                Path path = folder.get().resolve("rows-" + UUID.randomUUID());
                file = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
            }
            long offset = file.position();
            spilledBytes += page.length;
            for (ByteBuffer bytes = ByteBuffer.wrap(page); bytes.hasRemaining(); ) {
                file.write(bytes);
            }
            return new Page(offset, page.length, checksum(page));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Batch load(Page part) {
        byte[] page = new byte[part.length()];
        try {
            for (ByteBuffer bytes = ByteBuffer.wrap(page); bytes.hasRemaining(); ) {
                if (Objects.requireNonNull(file).read(bytes, part.offset() + bytes.position()) < 0) {
                    throw new EOFException("A scratch file is shorter than what was written to it");
                }
            }
            if (checksum(page) != part.checksum()) {
                throw new IOException("A scratch file does not hold what was written to it");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Pages.decode(page);
    }

    private static long checksum(byte[] page) {
        CRC32C checksum = new CRC32C();
        checksum.update(page);
        return checksum.getValue();
    }

    @Override
    public void close() {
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
