package reckon.operators;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.HashSlots;
import reckon.columns.Hashes;
import reckon.columns.Vector;
import reckon.columns.Vector.Longs;
import reckon.columns.Vector.Wides;
import reckon.columns.Vectors;
import reckon.plan.Type;

/**
 * Numbers distinct keys from zero. A key is held as some parts of 64 bits: one for a number or a string, two for a wide
 * number, and, once a NULL has come, one more with a bit for each NULL column. Without columns there is one key.
 */
final class Groups {
    static final int MAX_COLUMNS = Long.SIZE;

    private final List<Type> types;
    private final @Nullable KeyWords[] words;
    private final int valueParts;
    private final HashSlots slots = new HashSlots();

    /** By part, then by group. */
    private long[][] held;

    private int capacity = 1;
    private int size;

    Groups(List<Type> types) {
        this.types = types;
        words = new KeyWords[types.size()];
        for (int column = 0; column < words.length; column++) {
            Type.Kind kind = types.get(column).kind();
            words[column] = kind == Type.Kind.VARCHAR || kind == Type.Kind.BLOB ? new KeyWords() : null;
        }
        valueParts = types.size() + (int) types.stream().filter(Vectors::isWide).count();
        held = new long[valueParts][capacity];
        size = types.isEmpty() ? 1 : 0;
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
        int[] groups = new int[keys.rows()];
        if (types.isEmpty()) {
            return groups;
        }
        long[][] parts = partsOf(keys, adds);
        long[] hashes = Hashes.ofRows(new Batch(
                keys.rows(),
                Arrays.stream(parts, 0, valueParts)
                        .<Vector>map(part -> new Longs(part, null))
                        .toList()));
        for (int from = 0; from < groups.length; from += HashSlots.PREFETCHED_ROWS) {
            int to = Math.min(groups.length, from + HashSlots.PREFETCHED_ROWS);
            reserve(size + to - from);
            slots.prefetch(hashes, from, to);
            find(parts, hashes, from, to, adds, groups);
        }
        return groups;
    }

    private void find(long[][] parts, long[] hashes, int from, int to, boolean adds, int[] groups) {
        long[] only = parts.length == 1 ? parts[0] : null;
        for (int row = from; row < to; row++) {
            row = only == null ? row : findKnown(only, hashes, row, to, groups);
            if (row == to) {
                return;
            }
            int slot = slots.find(hashes[row]);
            int group = slots.get(slot);
            while (group != HashSlots.FREE && !holds(group, parts, row)) {
                slot = slots.findAfter(hashes[row], slot);
                group = slots.get(slot);
            }
            if (group == HashSlots.FREE && adds) {
                group = size++;
                slots.set(slot, hashes[row], group);
                for (int part = 0; part < parts.length; part++) {
                    held[part][group] = parts[part][row];
                }
            }
            groups[row] = group;
        }
    }

    /** The common case in a short loop: a key of one part that has a group. Returns the first other row. */
    private int findKnown(long[] keys, long[] hashes, int from, int to, int[] groups) {
        long[] known = held[0];
        for (int row = from; row < to; row++) {
            int group = slots.get(slots.find(hashes[row]));
            if (group == HashSlots.FREE || known[group] != keys[row]) {
                return row;
            }
            groups[row] = group;
        }
        return to;
    }

    private boolean holds(int group, long[][] parts, int row) {
        long differences = held[0][group] ^ parts[0][row];
        for (int part = 1; part < parts.length; part++) {
            differences |= held[part][group] ^ parts[part][row];
        }
        return differences == 0;
    }

    private void reserve(int groups) {
        slots.reserve(groups);
        if (groups > capacity) {
            capacity = Math.max(groups, 2 * capacity);
            Arrays.setAll(held, part -> Arrays.copyOf(held[part], capacity));
        }
    }

    private long[][] partsOf(Batch keys, boolean adds) {
        List<long[]> parts = new ArrayList<>();
        for (int column = 0; column < words.length; column++) {
            Vector vector = keys.vector(column);
            KeyWords strings = words[column];
            if (strings != null) {
                parts.add(strings.codesOf(vector, keys.rows(), adds));
            } else if (vector instanceof Wides wides) {
                parts.addAll(List.of(wides.low(), wides.high()));
            } else {
                parts.add(((Longs) vector).values());
            }
            if (vector.nulls() != null && held.length == valueParts) {
                held = Arrays.copyOf(held, valueParts + 1);
                held[valueParts] = new long[capacity];
            }
        }
        if (held.length > valueParts) {
            parts.add(nullBitsOf(keys));
        }
        return parts.toArray(long[][]::new);
    }

    private static long[] nullBitsOf(Batch keys) {
        long[] bits = new long[keys.rows()];
        for (int column = 0; column < keys.vectors().size(); column++) {
            boolean[] nulls = keys.vector(column).nulls();
            for (int row = 0; nulls != null && row < bits.length; row++) {
                bits[row] |= nulls[row] ? 1L << column : 0;
            }
        }
        return bits;
    }

    List<Vector> keys(int from, int to) {
        List<Vector> keys = new ArrayList<>();
        int part = 0;
        for (int column = 0; column < words.length; column++) {
            Longs values = new Longs(Arrays.copyOfRange(held[part++], from, to), nullsOf(column, from, to));
            KeyWords strings = words[column];
            if (Vectors.isWide(types.get(column))) {
                keys.add(new Wides(values.values(), Arrays.copyOfRange(held[part++], from, to), values.nulls()));
            } else {
                keys.add(strings == null ? values : strings.stringsOf(values));
            }
        }
        return keys;
    }

    private boolean @Nullable [] nullsOf(int column, int from, int to) {
        return held.length == valueParts
                ? null
                : Vectors.nullsWhere(to - from, row -> (held[valueParts][from + row] >>> column & 1) != 0);
    }

    long sizeInBytes() {
        long bytes = slots.sizeInBytes() + (long) Long.BYTES * capacity * held.length;
        for (KeyWords strings : words) {
            bytes += strings == null ? 0 : strings.sizeInBytes();
        }
        return bytes;
    }
}
