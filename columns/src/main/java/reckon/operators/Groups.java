package reckon.operators;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.HashSlots;
import reckon.columns.Hashes;
import reckon.columns.KeyRuns;
import reckon.columns.Scratch;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.plan.Type;

/**
 * Numbers distinct keys from zero. A row is first taken for the group that has its hash's tag, and then the keys are
 * compared a column at a time, so that the reads of many rows overlap. Without columns there is one key.
 */
final class Groups {
    private static final int LEAST_MEAN_RUN = 2;

    private final KeyCodes codes;
    private final HeldKeys[] columns;
    /** By column, once it has had a NULL. */
    private final boolean[] @Nullable [] nulls;

    private final HashSlots slots = new HashSlots();
    private int capacity = 1;
    private int size;

    Groups(List<Type> types) {
        columns = types.stream().map(HeldKeys::of).toArray(HeldKeys[]::new);
        nulls = new boolean[columns.length][];
        codes = new KeyCodes(columns.length);
        size = types.isEmpty() ? 1 : 0;
        Arrays.stream(columns).forEach(column -> column.reserve(capacity));
    }

    int size() {
        return size;
    }

    /** No group's number reaches it. */
    int capacity() {
        return capacity;
    }

    /** @param adds whether a new key gets a number; otherwise it gets {@link HashSlots#FREE} */
    int[] numbersOf(Batch keys, boolean adds) {
        if (columns.length == 0) {
            return new int[keys.rows()];
        }
        return codes.find(keys, size, unknown -> KeyRuns.find(unknown, LEAST_MEAN_RUN, some -> lookUp(some, adds)));
    }

    private int[] lookUp(Batch keys, boolean adds) {
        try (Scratch scratch = Scratch.open()) {
            return lookUp(keys, adds, scratch);
        }
    }

    private int[] lookUp(Batch keys, boolean adds, Scratch scratch) {
        Vector[] hashed = new Vector[columns.length];
        Arrays.setAll(hashed, column -> columns[column].meet(keys.vector(column), keys.rows()));
        long[] hashes = Hashes.ofRows(new Batch(keys.rows(), Arrays.asList(hashed)), scratch);
        int[] groups = new int[keys.rows()];
        slots.findAll(hashes, groups.length, groups);
        int[] newRows = new int[HashSlots.PREFETCHED_ROWS];
        for (int from = 0; from < groups.length; from += HashSlots.PREFETCHED_ROWS) {
            int to = Math.min(groups.length, from + HashSlots.PREFETCHED_ROWS);
            int count = adds ? addByTag(hashes, from, to, groups, newRows) : 0;
            if (count > 0) {
                hold(keys, newRows, count);
            }
            // New groups hold their rows' keys, so a run of only those needs no check.
            for (int row = count == to - from ? to : firstWrong(keys, groups, from, to);
                    row < to;
                    row = firstWrong(keys, groups, row + 1, to)) {
                findByKey(keys, hashes[row], row, adds, groups);
            }
        }
        return groups;
    }

    /** For the rows whose tag no earlier batch had. Gives the count of those that begin a group. */
    private int addByTag(long[] hashes, int from, int to, int[] groups, int[] newRows) {
        slots.reserve((long) size + to - from);
        int count = 0;
        for (int row = from; row < to; row++) {
            if (groups[row] == HashSlots.FREE) {
                int slot = slots.find(hashes[row]);
                if (slots.get(slot) == HashSlots.FREE) {
                    slots.set(slot, hashes[row], size + count);
                    newRows[count++] = row;
                }
                groups[row] = slots.get(slot);
            }
        }
        return count;
    }

    /** For the rare row whose tag is also another key's. */
    private void findByKey(Batch keys, long hash, int row, boolean adds, int[] groups) {
        int slot = slots.find(hash);
        groups[row] = slots.get(slot);
        while (firstWrong(keys, groups, row, row + 1) == row) {
            slot = slots.findAfter(hash, slot);
            groups[row] = slots.get(slot);
        }
        if (groups[row] == HashSlots.FREE && adds) {
            groups[row] = size;
            slots.set(slot, hash, size);
            hold(keys, new int[] {row}, 1);
        }
    }

    private void hold(Batch keys, int[] rows, int count) {
        if (size + count > capacity) {
            capacity = 2 * Integer.highestOneBit(size + count - 1);
            for (int column = 0; column < columns.length; column++) {
                columns[column].reserve(capacity);
                boolean[] held = nulls[column];
                nulls[column] = held == null ? null : Arrays.copyOf(held, capacity);
            }
        }
        for (int column = 0; column < columns.length; column++) {
            columns[column].hold(rows, count, size);
            boolean[] met = keys.vector(column).nulls();
            if (met != null) {
                boolean[] held = Objects.requireNonNullElseGet(nulls[column], () -> new boolean[capacity]);
                nulls[column] = held;
                for (int i = 0; i < count; i++) {
                    held[size + i] = met[rows[i]];
                }
            }
        }
        size += count;
    }

    private int firstWrong(Batch keys, int[] groups, int from, int to) {
        int first = to;
        for (int column = 0; column < columns.length; column++) {
            first = columns[column].firstWrong(groups, from, first);
            boolean[] met = keys.vector(column).nulls();
            boolean[] held = nulls[column];
            for (int row = from; (met != null || held != null) && row < first; row++) {
                if (groups[row] >= 0 && (met != null && met[row]) != (held != null && held[groups[row]])) {
                    first = row;
                }
            }
        }
        return first;
    }

    List<Vector> keys(int from, int to) {
        List<Vector> keys = new ArrayList<>();
        for (int column = 0; column < columns.length; column++) {
            boolean[] held = nulls[column];
            keys.add(columns[column].values(
                    from, to, held == null ? null : Vectors.nullsWhere(to - from, row -> held[from + row])));
        }
        return keys;
    }

    long textBytes() {
        return Arrays.stream(columns).mapToLong(HeldKeys::textBytes).sum();
    }

    long sizeInBytes() {
        long bytes = slots.sizeInBytes() + codes.sizeInBytes();
        for (int column = 0; column < columns.length; column++) {
            bytes += columns[column].sizeInBytes() + (nulls[column] == null ? 0 : capacity);
        }
        return bytes;
    }
}
