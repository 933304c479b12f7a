package reckon.operators;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import reckon.columns.Batch;
import reckon.columns.Canonical;
import reckon.columns.Vector;
import reckon.columns.Vector.Longs;
import reckon.columns.Vectors;
import reckon.plan.Type;

/** {@code count(DISTINCT)}, from a table of the pairs of a group and a value. */
final class DistinctCounts implements Accumulator {
    private final Type type;
    private final Groups pairs;
    private long[] distinct = {};
    private final BitSet counted = new BitSet();

    DistinctCounts(Type type) {
        this.type = type;
        pairs = new Groups(List.of(Type.BIGINT, type));
    }

    @Override
    public void reserve(int capacity) {
        distinct = Arrays.copyOf(distinct, capacity);
    }

    @Override
    public void add(Batch arguments, int[] groups) {
        Vector values = Canonical.of(type, arguments.vector(0), groups.length);
        int[] numbers = pairs.numbersOf(new Batch(groups.length, List.of(Accumulator.asColumn(groups), values)), true);
        for (int row = 0; row < groups.length; row++) {
            distinct[groups[row]] += 1 - Vectors.bit(counted.get(numbers[row]));
            counted.set(numbers[row]);
        }
    }

    @Override
    public Vector results(int from, long[] counts) {
        return new Longs(Arrays.copyOfRange(distinct, from, from + counts.length), null);
    }

    @Override
    public long sizeInBytes() {
        return pairs.sizeInBytes() + (long) Long.BYTES * distinct.length + counted.size() / Byte.SIZE;
    }
}
