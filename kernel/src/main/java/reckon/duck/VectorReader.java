package reckon.duck;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.columns.Vector;
import reckon.plan.Type;

/** Copies the flat vectors of a DuckDB result into ours. */
final class VectorReader {
    /**
     * The rows to read: the first {@code count}, or those at the positions, where -1 is a NULL. A child vector may hold
     * stale pointers at rows that no parent refers to, so only these are ever followed.
     *
     * @param span one more than the highest position
     */
    private record Rows(int count, int span, int @Nullable [] positions) {
        static Rows at(int[] positions) {
            return new Rows(positions.length, Arrays.stream(positions).max().orElse(-1) + 1, positions);
        }

        int position(int row) {
            return positions == null ? row : positions[row];
        }

        /** The rows' own values, of {@code width} longs each, out of those of the whole span. */
        long[] pick(long[] all, int width) {
            if (positions == null) {
                return all;
            }
            long[] picked = new long[count * width];
            for (int row = 0; row < count; row++) {
                if (positions[row] >= 0) {
                    System.arraycopy(all, positions[row] * width, picked, row * width, width);
                }
            }
            return picked;
        }
    }

    private VectorReader() {}

    static Vector read(long source, Type type, int rows) {
        return read(source, type, new Rows(rows, rows, null));
    }

    private static Vector read(long source, Type type, Rows rows) {
        boolean[] nulls = readNulls(source, rows);
        return switch (Storage.of(type)) {
            case INT8, INT16, INT32, INT64, FLOAT -> {
                long[] values = rows.pick(widen(Api.VECTOR_GET_DATA.call(source), type, rows.span()), 1);
                yield new Vector.Longs(clear(values, nulls), nulls);
            }
            case INT128 -> readWides(readPairs(source, rows), rows.count(), nulls);
            case STRING -> Strings.read(readPairs(source, rows), rows.count(), nulls);
            case LIST -> readLists(Api.LIST_VECTOR_GET_CHILD.call(source), type, readPairs(source, rows), nulls);
            case ARRAY -> readLists(Api.ARRAY_VECTOR_GET_CHILD.call(source), type, arrayEntries(type, rows), nulls);
            case STRUCT -> readStructs(source, type, rows, nulls);
        };
    }

    private static boolean @Nullable [] readNulls(long source, Rows rows) {
        long validity = Api.VECTOR_GET_VALIDITY.call(source);
        if (validity == 0 && rows.positions() == null) {
            return null;
        }
        long[] words = validity == 0 ? null : readLongs(validity, Math.ceilDiv(rows.span(), Long.SIZE));
        boolean[] nulls = new boolean[rows.count()];
        boolean any = false;
        for (int row = 0; row < nulls.length; row++) {
            int position = rows.position(row);
            nulls[row] = position < 0 || (words != null && ((words[position >>> 6] >>> position) & 1) == 0);
            any |= nulls[row];
        }
        return any ? nulls : null;
    }

    private static long[] readLongs(long address, int count) {
        long[] values = new long[count];
        MemorySegment.copy(Api.MEMORY, JAVA_LONG, address, values, 0, count);
        return values;
    }

    private static long[] readPairs(long source, Rows rows) {
        return rows.pick(readLongs(Api.VECTOR_GET_DATA.call(source), 2 * rows.span()), 2);
    }

    private static long[] widen(long data, Type type, int count) {
        Storage storage = Storage.of(type);
        if (storage == Storage.INT64) {
            return readLongs(data, count);
        }
        long mask = Storage.mask(type);
        long[] values = new long[count];
        if (storage == Storage.INT8) {
            byte[] narrow = new byte[count];
            MemorySegment.copy(Api.MEMORY, JAVA_BYTE, data, narrow, 0, count);
            for (int row = 0; row < count; row++) {
                values[row] = narrow[row] & mask;
            }
        } else if (storage == Storage.INT16) {
            short[] narrow = new short[count];
            MemorySegment.copy(Api.MEMORY, JAVA_SHORT, data, narrow, 0, count);
            for (int row = 0; row < count; row++) {
                values[row] = narrow[row] & mask;
            }
        } else {
            int[] narrow = new int[count];
            MemorySegment.copy(Api.MEMORY, JAVA_INT, data, narrow, 0, count);
            boolean isFloat = storage == Storage.FLOAT;
            for (int row = 0; row < count; row++) {
                values[row] =
                        isFloat ? Double.doubleToRawLongBits(Float.intBitsToFloat(narrow[row])) : narrow[row] & mask;
            }
        }
        return values;
    }

    /** DuckDB leaves any value at a NULL. */
    private static long[] clear(long[] values, boolean @Nullable [] nulls) {
        if (nulls != null) {
            for (int row = 0; row < nulls.length; row++) {
                values[row] = nulls[row] ? 0 : values[row];
            }
        }
        return values;
    }

    private static Vector readWides(long[] pairs, int rows, boolean @Nullable [] nulls) {
        long[] low = new long[rows];
        long[] high = new long[rows];
        for (int row = 0; row < rows; row++) {
            low[row] = pairs[2 * row];
            high[row] = pairs[2 * row + 1];
        }
        return new Vector.Wides(clear(low, nulls), clear(high, nulls), nulls);
    }

    private static long[] arrayEntries(Type type, Rows rows) {
        long length = Storage.arrayLength(type);
        long[] entries = new long[2 * rows.count()];
        for (int row = 0; row < rows.count(); row++) {
            entries[2 * row] = rows.position(row) * length;
            entries[2 * row + 1] = length;
        }
        return entries;
    }

    /** The entries are pairs of offset and length, which may overlap and come in any order. */
    private static Vector readLists(long child, Type type, long[] entries, boolean @Nullable [] nulls) {
        int rows = entries.length / 2;
        int[] offsets = new int[rows + 1];
        for (int row = 0; row < rows; row++) {
            offsets[row + 1] =
                    Math.addExact(offsets[row], nulls != null && nulls[row] ? 0 : (int) entries[2 * row + 1]);
        }
        int[] positions = new int[offsets[rows]];
        for (int row = 0; row < rows; row++) {
            for (int i = offsets[row]; i < offsets[row + 1]; i++) {
                positions[i] = (int) entries[2 * row] + i - offsets[row];
            }
        }
        return new Vector.Lists(offsets, read(child, Storage.element(type), Rows.at(positions)), nulls);
    }

    private static Vector readStructs(long source, Type type, Rows rows, boolean @Nullable [] nulls) {
        int[] positions = new int[rows.count()];
        Arrays.setAll(positions, row -> nulls != null && nulls[row] ? -1 : rows.position(row));
        Rows present = Rows.at(positions);
        List<Vector> fields = new ArrayList<>();
        for (Type field : type.children()) {
            fields.add(read(Api.STRUCT_VECTOR_GET_CHILD.call(source, fields.size()), field, present));
        }
        return new Vector.Structs(fields, nulls);
    }
}
