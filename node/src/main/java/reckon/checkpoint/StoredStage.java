package reckon.checkpoint;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.exchange.Checkpoint;
import reckon.exchange.Page;
import reckon.plan.ReckonException;
import reckon.plan.StoredFormat;
import reckon.protocol.NamedStage;
import reckon.protocol.Result;
import reckon.schedule.StoredWork;
import reckon.work.Bundle;
import reckon.work.Entry;
import reckon.work.Name;
import reckon.work.Shelf;

/**
 * The tasks of one stage on the shelf, which has a group for it. A task is a head with its result, and its pages in chunks. Two
 * attempts may divide their rows differently, so all of a task is read from one bundle. Its methods block.
 */
public final class StoredStage {
    /** Takes a stored page, as {@link Checkpoint.Part} described it. */
    public interface Pages {
        void add(int output, int partition, byte[] page);
    }

    private static final StoredFormat FORMAT = new StoredFormat(1);
    private static final int CHUNK_BYTES = 4 << 20;
    private static final int PAGE_HEAD_BYTES = 3 * Integer.BYTES;

    private enum Kind {
        /** The head of a task whose blocks are not stored. */
        RESULT,
        HEAD,
        CHUNK
    }

    private record Key(Name stage, int task, Kind kind, int chunk) {}

    /** @param run the name of the execution that made it */
    record Head(String run, Result result, int chunks) {}

    private final Shelf shelf;
    private final Name group;

    public StoredStage(Shelf shelf, NamedStage stage) {
        this.shelf = shelf;
        this.group = new Name(stage.name());
    }

    /** Returns the place for {@link #restore}, or fails by a {@link ReckonException}. */
    public String store(Checkpoint checkpoint, Function<Page, byte[]> reader, Path scratch) {
        try (Bundle bundle = shelf.create(group, scratch)) {
            List<Head> heads = new ArrayList<>();
            for (Checkpoint.Task task : checkpoint.tasks()) {
                List<List<Checkpoint.Part>> chunks = inChunks(task.parts());
                for (int chunk = 0; chunk < chunks.size(); chunk++) {
                    bundle.add(name(task.result().task(), Kind.CHUNK, chunk), joined(chunks.get(chunk), reader));
                }
                heads.add(new Head(checkpoint.run(), task.result(), chunks.size()));
            }
            // Side by side, so that the leader gets them with one request.
            heads.forEach(head -> bundle.add(name(head.result().task(), Kind.HEAD, 0), FORMAT.pack(head)));
            return bundle.finish().getFirst().bundle();
        }
    }

    private static List<List<Checkpoint.Part>> inChunks(List<Checkpoint.Part> parts) {
        List<List<Checkpoint.Part>> chunks = new ArrayList<>();
        long bytes = CHUNK_BYTES;
        for (Checkpoint.Part part : parts) {
            if (bytes >= CHUNK_BYTES) {
                chunks.add(new ArrayList<>());
                bytes = 0;
            }
            chunks.getLast().add(part);
            bytes += part.page().bytes();
        }
        return chunks;
    }

    private static byte[] joined(List<Checkpoint.Part> parts, Function<Page, byte[]> reader) {
        ByteBuffer chunk = ByteBuffer.allocate(parts.stream()
                .mapToInt(part -> PAGE_HEAD_BYTES + part.page().bytes())
                .sum());
        for (Checkpoint.Part part : parts) {
            byte[] page = reader.apply(part.page());
            chunk.putInt(part.output())
                    .putInt(part.partition())
                    .putInt(page.length)
                    .put(page);
        }
        return chunk.array();
    }

    /** Hands over the task's pages in their order, and returns its result. It may fail after some pages, by the kind DATA if the task is gone or damaged. */
    public Result restore(int task, String place, Pages pages, BooleanSupplier isCancelled) {
        var trouble = new AtomicReference<@Nullable Exception>();
        Shelf watched = shelf.telling(trouble::set);
        Supplier<ReckonException> miss = () -> miss(trouble.get());
        Map<Name, Entry> index = watched.index(group, List.of(place));
        Function<Name, Entry> entry =
                name -> Optional.ofNullable(index.get(name)).orElseThrow(miss);
        Head head = headOf(watched.read(group, List.of(entry.apply(name(task, Kind.HEAD, 0))))
                .next()
                .orElseThrow(miss));
        Iterator<Optional<byte[]>> chunks = watched.read(
                group,
                IntStream.range(0, head.chunks())
                        .mapToObj(chunk -> entry.apply(name(task, Kind.CHUNK, chunk)))
                        .toList());
        while (chunks.hasNext()) {
            if (isCancelled.getAsBoolean()) {
                throw new ReckonException(ReckonException.Kind.TRANSIENT, "The attempt was cancelled");
            }
            ByteBuffer chunk = ByteBuffer.wrap(chunks.next().orElseThrow(miss));
            while (chunk.hasRemaining()) {
                int output = chunk.getInt();
                int partition = chunk.getInt();
                byte[] page = new byte[chunk.getInt()];
                chunk.get(page);
                pages.add(output, partition, page);
            }
        }
        return head.result();
    }

    private static ReckonException miss(@Nullable Exception trouble) {
        return trouble == null
                ? new ReckonException(ReckonException.Kind.DATA, "it is gone or damaged")
                : new ReckonException(ReckonException.Kind.TRANSIENT, String.valueOf(trouble.getMessage()), trouble);
    }

    public void keep(String run, List<Result> results, Path scratch) {
        try (Bundle bundle = shelf.create(group, scratch)) {
            results.forEach(
                    result -> bundle.add(name(result.task(), Kind.RESULT, 0), FORMAT.pack(new Head(run, result, 0))));
            var _ = bundle.finishOrDrop();
        }
    }

    /** Those of so many tasks that are stored. */
    public List<StoredWork.Task> find(int tasks) {
        Map<Name, Entry> index = shelf.index(group);
        List<Entry> heads = IntStream.range(0, index.isEmpty() ? 0 : tasks)
                .boxed()
                .flatMap(task -> Stream.of(Kind.HEAD, Kind.RESULT)
                        .map(kind -> index.get(name(task, kind, 0)))
                        .filter(Objects::nonNull)
                        .limit(1))
                .sorted(Comparator.comparing(Entry::bundle).thenComparingLong(Entry::offset))
                .toList();
        List<StoredWork.Task> found = new ArrayList<>();
        Iterator<Optional<byte[]>> read = shelf.read(group, heads);
        for (Entry entry : heads) {
            read.next().map(StoredStage::headOf).ifPresent(head -> {
                boolean hasBlocks = entry.name().equals(name(head.result().task(), Kind.HEAD, 0));
                found.add(new StoredWork.Task(head.result(), head.run(), hasBlocks ? entry.bundle() : null));
            });
        }
        return found;
    }

    private static Head headOf(byte[] bytes) {
        return FORMAT.unpack(bytes, Head.class, "A stored task");
    }

    private Name name(int task, Kind kind, int chunk) {
        return shelf.name(new Key(group, task, kind, chunk));
    }
}
