package reckon.columns;

import java.util.Arrays;
import java.util.List;
import reckon.columns.Vector.Longs;

/**
 * Finds the rows that have a key. Keys are {@link Canonical}, and NULL equals NULL. It does not change once built, so
 * any number of threads may look keys up.
 */
public final class KeyTable {
    public static final int NONE = HashSlots.FREE;

    private final List<Vector> keys;
    private final HashSlots slots = new HashSlots();
    private final int[] following;
    private final boolean unique;

    public KeyTable(Batch canonicalKeys) {
        keys = canonicalKeys.vectors();
        following = new int[canonicalKeys.rows()];
        slots.reserve(following.length);
        long[] hashes = Hashes.ofRows(canonicalKeys);
        for (int end = hashes.length; end > 0; end -= HashSlots.PREFETCHED_ROWS) {
            insert(hashes, Math.max(0, end - HashSlots.PREFETCHED_ROWS), end);
        }
        unique = Arrays.stream(following).allMatch(row -> row == NONE);
    }

    /** For each row, the first row of the table that has its key, or {@link #NONE}. */
    public int[] find(Batch canonicalKeys) {
        int[] found = new int[canonicalKeys.rows()];
        try (Scratch scratch = Scratch.open()) {
            long[] hashes = Hashes.ofRows(canonicalKeys, scratch);
            slots.findAll(hashes, found.length, found);
            // Checking a column at a time lets the reads of many rows overlap. A wrong row is rare, and is sought
            // again.
            for (int column = 0; column < keys.size(); column++) {
                Vector probe = canonicalKeys.vector(column);
                for (int row = firstWrong(column, probe, found, 0);
                        row < found.length;
                        row = firstWrong(column, probe, found, row + 1)) {
                    found[row] = slots.get(slotOf(hashes[row], canonicalKeys.vectors(), row));
                }
            }
        }
        return found;
    }

    /** The next row of the table with the same key, or {@link #NONE}. */
    public int next(int row) {
        return following[row];
    }

    public boolean isUnique() {
        return unique;
    }

    /** Without the keys themselves. */
    public long sizeInBytes() {
        return slots.sizeInBytes() + (long) Integer.BYTES * following.length;
    }

    /** Last row first, so that each key's chain ascends. */
    private void insert(long[] hashes, int from, int to) {
        slots.prefetch(hashes, from, to);
        for (int row = to - 1; row >= from; row--) {
            int slot = slotOf(hashes[row], keys, row);
            following[row] = slots.get(slot);
            slots.set(slot, hashes[row], row);
        }
    }

    private int slotOf(long hash, List<Vector> probe, int row) {
        int slot = slots.find(hash);
        while (slots.get(slot) != NONE && Values.compareRows(keys, slots.get(slot), probe, row) != 0) {
            slot = slots.findAfter(hash, slot);
        }
        return slot;
    }

    private int firstWrong(int column, Vector probe, int[] found, int from) {
        Vector held = keys.get(column);
        if (held instanceof Longs a && probe instanceof Longs b && a.nulls() == null && b.nulls() == null) {
            return firstWrong(a.values(), b.values(), found, from);
        }
        int row = from;
        while (row < found.length && (found[row] == NONE || Values.compare(held, found[row], probe, row) == 0)) {
            row++;
        }
        return row;
    }

    /** Whether a row has a match cannot be predicted, and is left out of the branch. */
    private static int firstWrong(long[] held, long[] probe, int[] found, int from) {
        for (int row = from; held.length > 0 && row < found.length; row++) {
            int present = ~found[row] >> 31;
            if (((held[found[row] & present] ^ probe[row]) & present) != 0) {
                return row;
            }
        }
        return found.length;
    }
}
