package reckon.work;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;

/** Fetches entries ahead of one reader. It needs no closing: what is under way ends by itself. */
final class EntryReader implements Iterator<Optional<byte[]>> {
    private static final int GAP_BYTES = 64 << 10;
    /** A sixteenth of the heap, if every core has a task and its next. */
    private static final long AHEAD_BYTES = Math.min(
            64 << 20,
            Runtime.getRuntime().maxMemory() / 32 / Runtime.getRuntime().availableProcessors());

    /** A store reads whole stripes of a megabyte or so, and thus serves large ranges at half of the cost for each byte. */
    private static final int RANGE_BYTES = Math.clamp(AHEAD_BYTES / 8, 2 << 20, 8 << 20);

    private static final int MOST_REQUESTS = 32;

    private record Request(int bytes, List<Entry> range, Future<Optional<ShelfObjects.Held>> answer) {}

    private final ShelfObjects objects;
    private final Name group;
    private final List<Entry> entries;
    private final LongConsumer fetched;
    private final Misses misses;
    private final Deque<Request> underWay = new ArrayDeque<>();
    private Iterator<Optional<byte[]>> arrived = Collections.emptyIterator();
    private int requested;
    private long bytesUnderWay;

    EntryReader(ShelfObjects objects, Name group, List<Entry> entries, LongConsumer fetched, Misses misses) {
        this.misses = misses;
        this.objects = objects;
        this.group = group;
        this.entries = entries;
        this.fetched = fetched;
        requestAhead();
    }

    @Override
    public boolean hasNext() {
        return arrived.hasNext() || !underWay.isEmpty();
    }

    @Override
    public Optional<byte[]> next() {
        if (!arrived.hasNext()) {
            Request request = underWay.remove();
            bytesUnderWay -= request.bytes();
            requestAhead();
            List<Optional<byte[]>> answer = unpack(request.range(), Requests.await(request.answer()));
            if (answer.stream().anyMatch(Optional::isPresent)) {
                fetched.accept(request.bytes());
            }
            arrived = answer.iterator();
        }
        return arrived.next();
    }

    private void requestAhead() {
        while (requested < entries.size() && underWay.size() < MOST_REQUESTS && bytesUnderWay < AHEAD_BYTES) {
            int first = requested++;
            while (requested < entries.size()
                    && joins(entries.get(first), entries.get(requested - 1), entries.get(requested))) {
                requested++;
            }
            List<Entry> range = entries.subList(first, requested);
            int bytes = (int) (range.getLast().end() - range.getFirst().offset());
            bytesUnderWay += bytes;
            underWay.add(new Request(bytes, range, Requests.start(() -> fetch(range, bytes))));
        }
    }

    private static boolean joins(Entry first, Entry last, Entry next) {
        return next.bundle().equals(first.bundle())
                && next.offset() >= last.end()
                && next.offset() - last.end() <= GAP_BYTES
                && next.end() - first.offset() <= RANGE_BYTES;
    }

    private Optional<ShelfObjects.Held> fetch(List<Entry> range, int length) {
        Entry first = range.getFirst();
        return misses.attempt(() -> objects.hold(group + "/" + first.bundle(), first.offset(), length));
    }

    private static List<Optional<byte[]>> unpack(List<Entry> range, Optional<ShelfObjects.Held> all) {
        long start = range.getFirst().offset();
        List<Optional<byte[]>> sound = range.stream()
                .map(entry -> all.map(held -> held.copy((int) (entry.offset() - start), entry.bytes()))
                        .filter(bytes -> Entry.checksumOf(entry.name(), bytes) == entry.checksum()))
                .toList();
        all.ifPresent(ShelfObjects.Held::close);
        return sound;
    }
}
