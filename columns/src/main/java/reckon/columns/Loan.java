package reckon.columns;

import java.lang.ref.WeakReference;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Lends arrays for bytes that are held for a while, such as a task's pages. New ones would outlive a young collection and
 * then wait for a full one, which stops all of a worker's slots. A lent array may be longer than was asked, and holds anything.
 *
 * <p>Arrays are known only weakly, lent or free. So they need no budget: the collector takes whichever nobody uses when it
 * needs the room. One thread uses a loan at a time.
 */
public final class Loan implements AutoCloseable {
    private static final int LEAST_BYTES = 1 << 10;
    private static final int MOST_BYTES = 1 << 26;

    /** Lengths have so many bits below their highest, so an array is at most an eighth too long. */
    private static final int FINE_BITS = 3;

    /** The free arrays of all threads, by their bytes and those of an element. Each is its own lock. */
    private static final List<ArrayDeque<WeakReference<Object>>> SHELVES = Stream.generate(
                    ArrayDeque<WeakReference<Object>>::new)
            .limit(shelfOf(Long.BYTES, MOST_BYTES / Long.BYTES) + 1L)
            .toList();

    /** With assertions on, an array is overwritten when it comes back, so that tests fail if it was kept. */
    private static final boolean SPOILS = Loan.class.desiredAssertionStatus();

    private final List<WeakReference<Object>> lent = new ArrayList<>();

    public byte[] bytes(int length) {
        return (byte[]) take(Byte.BYTES, length);
    }

    /** An array of bytes, ints or longs. */
    Object take(int elementBytes, int length) {
        long bytes = (long) elementBytes * length;
        if (bytes < LEAST_BYTES || bytes > MOST_BYTES) {
            return Scratch.make(elementBytes, length);
        }
        int step = Integer.highestOneBit(length) >>> FINE_BITS;
        int rounded = (length + step - 1) & -step;
        var shelf = SHELVES.get(shelfOf(elementBytes, rounded));
        synchronized (shelf) {
            for (var free = shelf.pollLast(); free != null; free = shelf.pollLast()) {
                Object array = free.get();
                if (array != null) {
                    lent.add(free);
                    return array;
                }
            }
        }
        Object array = Scratch.make(elementBytes, rounded);
        lent.add(new WeakReference<>(array));
        return array;
    }

    private static int shelfOf(int elementBytes, int rounded) {
        int bytes = elementBytes * rounded;
        int power = Integer.numberOfTrailingZeros(Integer.highestOneBit(bytes));
        int size = (power << FINE_BITS) + (bytes >>> (power - FINE_BITS)) % (1 << FINE_BITS);
        return 4 * size + Integer.numberOfTrailingZeros(elementBytes);
    }

    /** Takes back all that it has lent. It may lend again. */
    @Override
    public void close() {
        for (WeakReference<Object> known : lent) {
            Object array = known.get();
            if (array != null) {
                if (SPOILS) {
                    Scratch.spoil(array);
                }
                var shelf = SHELVES.get(shelfOf(Scratch.elementBytesOf(array), Array.getLength(array)));
                synchronized (shelf) {
                    shelf.addLast(known);
                }
            }
        }
        lent.clear();
    }
}
