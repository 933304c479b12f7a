package reckon.operators;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import reckon.columns.Vector;
import reckon.columns.Vector.Longs;
import reckon.columns.Vector.Wides;
import reckon.columns.Vectors;
import reckon.plan.Type;

/** One key column's value for each group. {@link Groups} itself keeps which of them are NULL. */
sealed interface HeldKeys permits HeldKeys.Numbers, TextKeys {
    static HeldKeys of(Type type) {
        return type.kind() == Type.Kind.VARCHAR || type.kind() == Type.Kind.BLOB
                ? new TextKeys()
                : new Numbers(Vectors.isWide(type));
    }

    /** Makes these the rows that the other methods speak of. Gives a column that hashes as they do. */
    Vector meet(Vector vector, int rows);

    void reserve(int capacity);

    /** Gives the values of some rows to the groups from {@code first} on. */
    void hold(int[] rows, int count, int first);

    /** The first row that has a group with another value, or {@code to}. */
    int firstWrong(int[] groups, int from, int to);

    Vector values(int from, int to, boolean @Nullable [] nulls);

    long sizeInBytes();

    /** Of its texts alone. */
    default long textBytes() {
        return 0;
    }

    final class Numbers implements HeldKeys {
        /** One part, or the two of a wide number. */
        private final long[][] held;

        private final long[][] met;

        Numbers(boolean isWide) {
            held = new long[isWide ? 2 : 1][0];
            met = new long[held.length][0];
        }

        @Override
        public Vector meet(Vector vector, int rows) {
            if (vector instanceof Wides wides) {
                met[0] = wides.low();
                met[1] = wides.high();
            } else {
                met[0] = ((Longs) vector).values();
            }
            return vector;
        }

        @Override
        public void reserve(int capacity) {
            Arrays.setAll(held, part -> Arrays.copyOf(held[part], capacity));
        }

        @Override
        public void hold(int[] rows, int count, int first) {
            for (int part = 0; part < held.length; part++) {
                long[] values = met[part];
                long[] ofGroups = held[part];
                for (int i = 0; i < count; i++) {
                    ofGroups[first + i] = values[rows[i]];
                }
            }
        }

        @Override
        public int firstWrong(int[] groups, int from, int to) {
            int first = firstWrong(held[0], met[0], groups, from, to);
            return held.length == 1 ? first : firstWrong(held[1], met[1], groups, from, first);
        }

        private static int firstWrong(long[] ofGroups, long[] values, int[] groups, int from, int to) {
            for (int row = from; row < to; row++) {
                if (groups[row] >= 0 && ofGroups[groups[row]] != values[row]) {
                    return row;
                }
            }
            return to;
        }

        @Override
        public Vector values(int from, int to, boolean @Nullable [] nulls) {
            long[] low = Arrays.copyOfRange(held[0], from, to);
            return held.length == 1
                    ? new Longs(low, nulls)
                    : new Wides(low, Arrays.copyOfRange(held[1], from, to), nulls);
        }

        @Override
        public long sizeInBytes() {
            return (long) Long.BYTES * held.length * held[0].length;
        }
    }
}
