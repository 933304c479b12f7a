package reckon.columns;

import java.lang.ref.SoftReference;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lends arrays until it is closed, and then keeps them for the same thread. A new array lies in memory that no cache holds, and
 * filling it takes five times as long. A lent one may be longer than was asked, and holds anything.
 *
 * <pre>
 * try (Scratch scratch = Scratch.open()) {
 *     aggregation.add(scratch.view(batch));
 * }
 * </pre>
 */
public final class Scratch implements AutoCloseable {
    /** Its arrays are new and exactly as long as was asked, and may be kept. */
    public static final Scratch NONE = new Scratch(null);

    /** Arrays for batches are all of this length, so that the few that are in the cache serve for everything. */
    private static final int LEAST_LENGTH = 1 << 13;

    private static final long MOST_KEPT_BYTES =
            Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 64);
    private static final ThreadLocal<SoftReference<Shelves>> SHELVES =
            ThreadLocal.withInitial(() -> new SoftReference<>(null));

    /** With assertions on, an array is overwritten when it comes back, so that tests fail if it was kept. */
    private static final boolean SPOILS = Scratch.class.desiredAssertionStatus();

    /** One thread's free arrays, by the powers of two in the size of an element and in the length. */
    private static final class Shelves {
        final List<ArrayDeque<Object>> free = new ArrayList<>();
        long bytes;

        ArrayDeque<Object> of(int elementBytes, int length) {
            int shelf = 4 * Integer.numberOfTrailingZeros(length / LEAST_LENGTH)
                    + Integer.numberOfTrailingZeros(elementBytes);
            while (free.size() <= shelf) {
                free.add(new ArrayDeque<>());
            }
            return free.get(shelf);
        }

        /** Drops the longest first, since no cache holds them anyway. */
        void shrink() {
            for (int shelf = free.size() - 1; bytes > MOST_KEPT_BYTES; shelf--) {
                while (bytes > MOST_KEPT_BYTES && free.get(shelf).pollFirst() != null) {
                    bytes -= (long) LEAST_LENGTH << (shelf / 4 + shelf % 4);
                }
            }
        }
    }

    private final @Nullable Shelves shelves;
    private final List<Object> lent = new ArrayList<>();
    /** A lent array lives until the scratch is closed, so a long formula gets new ones beyond what a thread may keep. */
    private long lentBytes;

    /** For arrays that are too large for a thread to keep. */
    private @Nullable Loan large;

    private Scratch(@Nullable Shelves shelves) {
        this.shelves = shelves;
    }

    /** For the calling thread. */
    public static Scratch open() {
        Shelves shelves = SHELVES.get().get();
        if (shelves == null) {
            shelves = new Shelves();
            SHELVES.set(new SoftReference<>(shelves));
        }
        return new Scratch(shelves);
    }

    public long[] longs(int length) {
        return (long[]) take(Long.BYTES, length);
    }

    public int[] ints(int length) {
        return (int[]) take(Integer.BYTES, length);
    }

    public byte[] bytes(int length) {
        return (byte[]) take(Byte.BYTES, length);
    }

    /**
     * The same rows, for a reader that keeps none of their numbers or codes. Those that are {@link Deferred} are made in lent
     * arrays.
     */
    public Batch view(Batch batch) {
        return Deferred.view(batch, this);
    }

    /** For values that are computed from a batch: they need last no longer than a {@link #view} does. */
    static Scratch of(Batch batch) {
        return batch.vectors() instanceof Deferred deferred ? deferred.scratch() : NONE;
    }

    /** The same values, in arrays that are not lent. */
    public static Vector keep(Vector vector, int rows) {
        return vector instanceof Vector.Bytes ? vector : Vectors.slice(vector, 0, rows);
    }

    /** One column of {@link #view}. */
    public Vector read(Batch batch, int column) {
        return batch.vectors() instanceof Deferred deferred ? deferred.read(column, this) : batch.vector(column);
    }

    private Object take(int elementBytes, int length) {
        if (shelves != null && (long) elementBytes * length > MOST_KEPT_BYTES / 4) {
            large = large == null ? new Loan() : large;
            return large.take(elementBytes, length);
        }
        if (shelves == null || lentBytes >= MOST_KEPT_BYTES) {
            return make(elementBytes, length);
        }
        int rounded = Math.max(LEAST_LENGTH, Integer.highestOneBit(Math.max(1, 2 * length - 1)));
        Object array = shelves.of(elementBytes, rounded).pollLast();
        if (array == null) {
            array = make(elementBytes, rounded);
        } else {
            shelves.bytes -= (long) elementBytes * rounded;
        }
        lent.add(array);
        lentBytes += (long) elementBytes * rounded;
        return array;
    }

    static Object make(int elementBytes, int length) {
        return switch (elementBytes) {
            case Long.BYTES -> new long[length];
            case Integer.BYTES -> new int[length];
            default -> new byte[length];
        };
    }

    @Override
    public void close() {
        lentBytes = 0;
        if (large != null) {
            large.close();
        }
        while (shelves != null && !lent.isEmpty()) {
            Object array = lent.removeLast();
            int elementBytes = elementBytesOf(array);
            int length = Array.getLength(array);
            if (SPOILS) {
                spoil(array);
            }
            shelves.of(elementBytes, length).addLast(array);
            shelves.bytes += (long) elementBytes * length;
            shelves.shrink();
        }
    }

    static int elementBytesOf(Object array) {
        return array instanceof long[] ? Long.BYTES : array instanceof int[] ? Integer.BYTES : 1;
    }

    static void spoil(Object array) {
        switch (array) {
            case long[] longs -> Arrays.fill(longs, 0xDEADBEEFDEADBEEFL);
            case int[] ints -> Arrays.fill(ints, 0xDEADBEEF);
            default -> Arrays.fill((byte[]) array, (byte) 0xDE);
        }
    }
}
