package reckon.input.lines;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Memory outside the heap, up to a limit. A buffer is used again while any other is in use, since touching new memory costs half as
 * much as inflating into it. Safe for any thread.
 */
final class Buffers {
    /** A longer buffer would keep too much from the others. */
    private static final int MOST_TIMES = 4;

    record Buffer(Arena arena, MemorySegment bytes) {
        long size() {
            return bytes.byteSize();
        }
    }

    private final long limitBytes;
    private final List<Buffer> idle = new ArrayList<>();
    private long usedBytes;

    Buffers(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    synchronized long freeBytes() {
        return limitBytes - usedBytes;
    }

    /** Of at least this size, and with any content. Empty if there is no room. */
    Optional<Buffer> take(long bytes) {
        synchronized (this) {
            Optional<Buffer> spare = idle.stream()
                    .filter(buffer -> buffer.size() >= bytes && buffer.size() <= MOST_TIMES * bytes)
                    .min(Comparator.comparingLong(Buffer::size));
            if (spare.isPresent()) {
                idle.removeIf(buffer -> buffer.arena().equals(spare.get().arena()));
                usedBytes += spare.get().size();
                return spare;
            }
            if (bytes > freeBytes()) {
                return Optional.empty();
            }
            usedBytes += bytes;
            keepIdle(freeBytes());
        }
        Arena arena = Arena.ofShared();
        return Optional.of(new Buffer(arena, arena.allocate(bytes)));
    }

    synchronized void giveBack(Buffer buffer) {
        usedBytes -= buffer.size();
        idle.add(buffer);
        keepIdle(usedBytes == 0 ? 0 : freeBytes());
    }

    private void keepIdle(long mostBytes) {
        while (idle.stream().mapToLong(Buffer::size).sum() > mostBytes) {
            idle.removeFirst().arena().close();
        }
    }
}
