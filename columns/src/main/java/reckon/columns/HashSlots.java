package reckon.columns;

import reckon.plan.ReckonException;

/**
 * An open hash table from the lower half of a row's hash, its tag, to a number that names the row. The caller compares
 * the rows themselves, and goes on with {@link #findAfter} when only the tags were equal. It never has to read a row to
 * grow, or to pass over another key.
 */
public final class HashSlots {
    public static final int FREE = -1;

    /** How many hashes to give {@link #prefetch} at a time. */
    public static final int PREFETCHED_ROWS = 256;

    private static final int MAX_BITS = 30;

    /** Up to this size a table grows fourfold: moving its entries costs more than the spare slots do. */
    private static final int SMALL_BITS = 20;

    private static final int CACHED_SLOTS = 1 << 15;

    /** The tag above the number plus one, or zero. */
    private long[] slots = new long[2];

    /** Turns a tag into its first slot. The top bits choose it, so growing writes the new table in order. */
    private int shift = Integer.SIZE - 1;

    @SuppressWarnings("UnusedVariable") // Written only, so that the compiler keeps the loads of prefetch.
    private long touched;

    /** Makes room for this many entries in all. Slots that were found before it are void. */
    public void reserve(long entries) {
        // A slot that holds another key costs a wrong guess of a branch, so a table is sparser while it fits a cache.
        long wanted =
                Math.max(2 * entries, Math.max(Math.min(4 * entries, CACHED_SLOTS), Math.min(16 * entries, 1 << 12)));
        if (wanted <= slots.length) {
            return;
        }
        int bits = Long.SIZE - Long.numberOfLeadingZeros(wanted - 1);
        if (bits > MAX_BITS) {
            throw new ReckonException(ReckonException.Kind.MEMORY, "One task holds more than 500 million keys");
        }
        if (slots.length > 2 && bits < SMALL_BITS) {
            bits += bits % 2;
        }
        long[] old = slots;
        slots = new long[1 << bits];
        shift = Integer.SIZE - bits;
        insert(old, moveToFront(old));
    }

    /** Without a branch, since which slots are taken cannot be predicted. */
    private static int moveToFront(long[] entries) {
        int count = 0;
        for (long entry : entries) {
            entries[count] = entry;
            count += (int) ((entry | -entry) >>> 63);
        }
        return count;
    }

    private void insert(long[] entries, int count) {
        for (int i = 0; i < count; i++) {
            int slot = (int) (entries[i] >>> 32) >>> shift;
            while (slots[slot] != 0) {
                slot = (slot + 1) & (slots.length - 1);
            }
            slots[slot] = entries[i];
        }
    }

    /** Loads the first slots of many hashes at once. Found one by one, each would wait for memory alone. */
    public void prefetch(long[] hashes, int from, int to) {
        if (slots.length <= 2 * CACHED_SLOTS) {
            return;
        }
        long sum = 0;
        for (int i = from; i < to; i++) {
            sum += slots[(int) hashes[i] >>> shift];
        }
        if (sum == 1) {
            touched = sum;
        }
    }

    /** The first slot that is free or has the hash's tag. */
    public int find(long hash) {
        return findFrom((int) hash, (int) hash >>> shift);
    }

    /**
     * For each hash, the number in the slot that {@link #find} would give. It tries the first slot of all, then the second of those
     * that met another tag, and so on. So no branch is guessed wrong, and no read of memory waits for another.
     */
    public void findAll(long[] hashes, int count, int[] numbers) {
        try (Scratch scratch = Scratch.open()) {
            int[] open = scratch.ints(count);
            int left = tryFirst(hashes, count, numbers, open);
            for (int distance = 1; left > 0; distance++) {
                left = tryNext(hashes, distance, numbers, open, left);
            }
        }
    }

    private int tryFirst(long[] hashes, int count, int[] numbers, int[] open) {
        long[] table = slots;
        for (int row = 0; row < count; row++) {
            int tag = (int) hashes[row];
            numbers[row] = numberIfTagged(table[tag >>> shift], tag);
        }
        int left = 0;
        for (int row = 0; row < count; row++) {
            open[left] = row;
            left += (numbers[row] + 1) >>> 31;
        }
        return left;
    }

    private int tryNext(long[] hashes, int distance, int[] numbers, int[] open, int count) {
        long[] table = slots;
        int left = 0;
        for (int i = 0; i < count; i++) {
            int row = open[i];
            int tag = (int) hashes[row];
            int number = numberIfTagged(table[((tag >>> shift) + distance) & (table.length - 1)], tag);
            numbers[row] = number;
            open[left] = row;
            left += (number + 1) >>> 31;
        }
        return left;
    }

    /** Below {@link #FREE} for a slot with another tag. */
    private static int numberIfTagged(long slot, int tag) {
        int other = (int) (-((slot >>> 32) ^ Integer.toUnsignedLong(tag)) >> 63);
        return (((int) slot ^ other) - other) - 1;
    }

    public int findAfter(long hash, int slot) {
        return findFrom((int) hash, (slot + 1) & (slots.length - 1));
    }

    /** The number in a slot, or {@link #FREE}. */
    public int get(int slot) {
        return (int) slots[slot] - 1;
    }

    public void set(int slot, long hash, int number) {
        slots[slot] = hash << 32 | (number + 1L);
    }

    public long sizeInBytes() {
        return (long) Long.BYTES * slots.length;
    }

    private int findFrom(int tag, int first) {
        int slot = first;
        while (slots[slot] != 0 && (int) (slots[slot] >>> 32) != tag) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
