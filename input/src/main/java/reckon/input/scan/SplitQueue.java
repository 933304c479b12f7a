package reckon.input.scan;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import reckon.input.Failures;
import reckon.input.Parallel;
import reckon.input.format.FileFormat;
import reckon.input.format.Pieces;
import reckon.input.format.Pin;
import reckon.input.parquet.ParquetPieces;
import reckon.input.pin.Pins;
import reckon.input.pin.PublishedFile;
import reckon.input.pin.TableExtras;
import reckon.input.store.HashedFile;
import reckon.input.store.Store;
import reckon.plan.ReckonException;
import reckon.plan.Source;
import reckon.plan.Split;

/**
 * Opens a scan's splits early, so that their first bytes are on their way while the current one is decoded. Of a folder
 * that is the next split. Of a bucket it is as many as fill the window, and their footers are read side by side.
 */
final class SplitQueue implements AutoCloseable {
    /** A parsed footer takes about so much for each column of each row group. */
    private static final long CHUNK_BYTES = 400;

    /** The buffers of a split that waits for its turn. */
    private static final long SPLIT_BYTES = 2 << 20;

    /** A file whose fingerprint is checked and whose footer is read. */
    record Opened(Pin pin, HashedFile file, Pieces pieces) {}

    private final Store store;
    private final Source source;
    private final Pins pins;
    private final List<Split> splits;
    private final boolean cached;
    private final BiFunction<Opened, Split, OpenSplit> start;
    private final Deque<Future<Opened>> opening = new ArrayDeque<>();
    private final Deque<OpenSplit> started = new ArrayDeque<>();
    private @Nullable Digests digests;
    private int position;
    private long aheadBytes;

    SplitQueue(
            Store store,
            Source source,
            List<Split> splits,
            boolean cached,
            BiFunction<Opened, Split, OpenSplit> start) {
        this.store = store;
        this.source = source;
        this.splits = splits;
        this.cached = cached;
        this.start = start;
        pins = new Pins(source);
    }

    void takeChecksums(Digests wanted) {
        digests = wanted;
    }

    boolean areFar() {
        return store.window().isPresent();
    }

    boolean hasMore() {
        return position < splits.size();
    }

    /** To be asked at every batch, since the window may have got room. */
    OpenSplit current() {
        start(() -> false);
        return started.getFirst();
    }

    void fetchAhead(BooleanSupplier hasTime) {
        if (store.window().isPresent()) {
            start(hasTime);
        }
    }

    private void start(BooleanSupplier hasTime) {
        openAhead();
        while (position + started.size() < splits.size() && (started.size() < 2 || wantsMore(hasTime))) {
            int index = position + started.size();
            try {
                Opened opened = opening.isEmpty() ? open(index) : Parallel.await(opening.removeFirst());
                started.add(start.apply(opened, splits.get(index)));
            } catch (RuntimeException e) {
                throw failure(index, e);
            }
        }
    }

    private boolean wantsMore(BooleanSupplier hasTime) {
        return !opening.isEmpty()
                && (opening.getFirst().isDone() || hasTime.getAsBoolean())
                && store.window().orElseThrow().hasRoom();
    }

    private void openAhead() {
        long roomBytes = store.window().map(window -> window.bytes() * 2 / 3).orElse(0L);
        while (position + started.size() + opening.size() < splits.size()
                && roomBytes > 0
                && (aheadBytes < roomBytes || started.size() + opening.size() < 2)) {
            int index = position + started.size() + opening.size();
            aheadBytes += bytesOf(index);
            FutureTask<Opened> task = new FutureTask<>(() -> open(index));
            opening.add(task);
            Thread.ofVirtual().name("input-opening").start(task);
        }
    }

    private long bytesOf(int index) {
        Source.PinnedFile file = source.files().get(splits.get(index).file());
        long chunks = (long) file.pieces() * source.fields().size();
        return SPLIT_BYTES + CHUNK_BYTES * chunks + (digests == null ? 0 : digests.heldBytes(file));
    }

    private Opened open(int index) {
        Pin pin = pins.get(splits.get(index).file());
        HashedFile file = new HashedFile(
                store, pin.entryIn(store), entry -> digests == null ? store.open(entry) : digests.open(store, entry));
        try {
            if (!cached) {
                file.bypassCache();
            }
            Pieces pieces = FileFormat.of(pin.format()).open(pin, file);
            if (pin.format().isColumnar()
                    && !source.spec().published()
                    && splits.get(index).firstPiece() == 0) {
                file.noteParts();
            }
            requireAsPublished(splits.get(index).file(), file, pieces);
            var deletes = TableExtras.of(source, splits.get(index).file()).allDeletesIn(source);
            if (!deletes.isEmpty()) {
                ((ParquetPieces) pieces).leaveOut(DeletedRows.of(store, deletes));
            }
            return new Opened(pin, file, pieces);
        } catch (RuntimeException e) {
            file.close();
            throw e;
        }
    }

    /** A sound footer vouches for the checksums of the pages, so only what is read of those need be checked. */
    private void requireAsPublished(int number, HashedFile file, Pieces pieces) {
        boolean isSound = (pieces instanceof ParquetPieces parquet && parquet.checksEveryPage())
                ? pins.footerChecksumOf(number).stream().allMatch(crc -> crc == parquet.footerChecksum())
                : pins.checksumOf(number).stream().allMatch(crc -> crc == file.checksum());
        if (!isSound) {
            throw new Failures.Changed("its checksum is another");
        }
    }

    /** Closes the current split. */
    void moveOn() {
        started.getFirst().close();
        started.removeFirst();
        aheadBytes -= bytesOf(position++);
    }

    /** What the user is told of a failure in the current split. */
    RuntimeException failure(RuntimeException cause) {
        return failure(position, cause);
    }

    private RuntimeException failure(int index, RuntimeException cause) {
        int number = splits.get(index).file();
        Source.PinnedFile file = source.files().get(number);
        return pins.runOf(number)
                .flatMap(key -> PublishedFile.lost(key, file.path(), store.locationOf(file), cause))
                .orElseGet(() -> Failures.of(file.path(), ReckonException.Kind.UNREADABLE, cause));
    }

    /** An object that is only opened holds nothing. The last split goes first, or it would be given the others' room. */
    @Override
    public void close() {
        position = splits.size();
        opening.forEach(task -> task.cancel(true));
        opening.clear();
        if (!started.isEmpty()) {
            try {
                started.removeLast().close();
            } finally {
                close();
            }
        }
    }
}
