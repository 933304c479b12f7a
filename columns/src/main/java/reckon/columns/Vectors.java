package reckon.columns;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Dictionary;
import reckon.columns.Vector.Lists;
import reckon.columns.Vector.Longs;
import reckon.columns.Vector.Structs;
import reckon.columns.Vector.Wides;
import reckon.plan.ReckonException;
import reckon.plan.Type;

/** Makes vectors, and copies rows out of them. */
public final class Vectors {
    private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 16;

    private static final boolean[] NO_NULLS = new boolean[1024];

    private Vectors() {}

    /** The rows at the first {@code count} positions, which may repeat. */
    public static Vector gather(Vector vector, int[] positions, int count) {
        boolean[] nulls = gather(vector.nulls(), positions, count);
        return switch (vector) {
            case Longs v -> new Longs(gather(v.values(), positions, count), nulls);
            case Wides v -> new Wides(gather(v.low(), positions, count), gather(v.high(), positions, count), nulls);
            case Bytes v -> gatherBytes(v, positions, count, nulls);
            case Dictionary v -> new Dictionary(gather(v.codes(), positions, count), v.words(), v.size(), nulls);
            case Lists v -> gatherLists(v, positions, count, nulls);
            case Structs v ->
                new Structs(
                        v.fields().stream()
                                .map(field -> gather(field, positions, count))
                                .toList(),
                        nulls);
        };
    }

    /** Like {@link #gather}, with NULL for a negative position. The vector must have a row. */
    public static Vector gatherOrNull(Vector vector, int[] positions, int count) {
        int[] rows = new int[count];
        boolean[] nulls = new boolean[count];
        boolean anyMissing = false;
        for (int i = 0; i < count; i++) {
            rows[i] = Math.max(positions[i], 0);
            nulls[i] = positions[i] < 0 || vector.isNull(rows[i]);
            anyMissing |= positions[i] < 0;
        }
        if (!anyMissing) {
            return gather(vector, positions, count);
        }
        return switch (vector) {
            case Longs v -> new Longs(gatherOrZero(v.values(), rows, nulls), nulls);
            case Wides v -> new Wides(gatherOrZero(v.low(), rows, nulls), gatherOrZero(v.high(), rows, nulls), nulls);
            case Bytes v -> gatherBytes(v, rows, count, nulls);
            case Dictionary v -> new Dictionary(gather(v.codes(), rows, count), v.words(), v.size(), nulls);
            case Lists v -> gatherLists(v, rows, count, nulls);
            case Structs v ->
                new Structs(
                        v.fields().stream()
                                .map(field -> gatherOrNull(field, positions, count))
                                .toList(),
                        nulls);
        };
    }

    static Longs gatherOrNull(Longs vector, int[] positions, int count, long[] result) {
        long[] values = vector.values();
        boolean[] own = vector.nulls();
        boolean[] nulls = new boolean[count];
        for (int i = 0; i < count; i++) {
            int absent = positions[i] >> 31;
            result[i] = values[positions[i] & ~absent] & ~absent;
            nulls[i] = absent < 0;
        }
        for (int i = 0; own != null && i < count; i++) {
            nulls[i] |= own[Math.max(0, positions[i])];
        }
        return new Longs(result, nullsIfAny(nulls));
    }

    private static long[] gatherOrZero(long[] values, int[] positions, boolean[] nulls) {
        long[] result = new long[nulls.length];
        for (int i = 0; i < result.length; i++) {
            result[i] = values[positions[i]] & (nulls[i] ? 0 : -1);
        }
        return result;
    }

    private static long[] gather(long[] values, int[] positions, int count) {
        return gather(values, positions, count, new long[count]);
    }

    static long[] gather(long[] values, int[] positions, int count, long[] result) {
        for (int i = 0; i < count; i++) {
            result[i] = values[positions[i]];
        }
        return result;
    }

    static int[] gather(int[] values, int[] positions, int count) {
        return gather(values, positions, count, new int[count]);
    }

    static int[] gather(int[] values, int[] positions, int count, int[] result) {
        for (int i = 0; i < count; i++) {
            result[i] = values[positions[i]];
        }
        return result;
    }

    static boolean @Nullable [] gather(boolean @Nullable [] nulls, int[] positions, int count) {
        if (nulls == null) {
            return null;
        }
        boolean[] result = new boolean[count];
        for (int i = 0; i < count; i++) {
            result[i] = nulls[positions[i]];
        }
        return nullsIfAny(result);
    }

    static long[] widen(int[] values, int count, long[] result) {
        for (int i = 0; i < count; i++) {
            result[i] = values[i];
        }
        return result;
    }

    static int[] narrow(long[] values, int count, int[] result) {
        for (int i = 0; i < count; i++) {
            result[i] = (int) values[i];
        }
        return result;
    }

    /** The compiler turns this into no instruction, where a choice between other numbers may become a branch. */
    public static int bit(boolean flag) {
        return flag ? 1 : 0;
    }

    /** Operators have quicker loops for a vector that is known to have no NULL. */
    static boolean @Nullable [] nullsIfAny(boolean @Nullable [] nulls) {
        for (int from = 0; nulls != null && from < nulls.length; from += NO_NULLS.length) {
            int count = Math.min(NO_NULLS.length, nulls.length - from);
            if (!Arrays.equals(nulls, from, from + count, NO_NULLS, 0, count)) {
                return nulls;
            }
        }
        return null;
    }

    /** Takes nothing for the NULL rows, whose positions may be codes of words that are not empty. */
    static Bytes gatherBytes(Bytes source, int[] positions, int count, boolean @Nullable [] nulls) {
        int[] starts = new int[count];
        int[] offsets = gatherOffsets(source.offsets(), positions, starts, nulls);
        byte[] from = source.data();
        byte[] data = new byte[offsets[count] + Memory.SHORT_COPY_BYTES];
        for (int i = 0; i < count; i++) {
            Memory.append(from, starts[i], data, offsets[i], offsets[i + 1] - offsets[i]);
        }
        return new Bytes(data, offsets, nulls);
    }

    private static Lists gatherLists(Lists source, int[] positions, int count, boolean @Nullable [] nulls) {
        int[] starts = new int[count];
        int[] offsets = gatherOffsets(source.offsets(), positions, starts, nulls);
        int[] elements = new int[offsets[count]];
        for (int i = 0; i < count; i++) {
            for (int element = offsets[i]; element < offsets[i + 1]; element++) {
                elements[element] = starts[i] + element - offsets[i];
            }
        }
        return new Lists(offsets, gather(source.elements(), elements, elements.length), nulls);
    }

    private static int[] gatherOffsets(int[] source, int[] positions, int[] starts, boolean @Nullable [] nulls) {
        int[] offsets = new int[starts.length + 1];
        long end = 0;
        for (int i = 0; i < starts.length; i++) {
            int position = positions[i];
            starts[i] = source[position];
            end += nulls != null && nulls[i] ? 0 : source[position + 1] - starts[i];
            offsets[i + 1] = (int) end;
        }
        arrayLength(end);
        return offsets;
    }

    public static Vector slice(Vector vector, int from, int count) {
        int to = from + count;
        boolean[] all = vector.nulls();
        boolean[] nulls = all == null ? null : Arrays.copyOfRange(all, from, to);
        return switch (vector) {
            case Longs v -> new Longs(Arrays.copyOfRange(v.values(), from, to), nulls);
            case Wides v ->
                new Wides(Arrays.copyOfRange(v.low(), from, to), Arrays.copyOfRange(v.high(), from, to), nulls);
            case Bytes v ->
                new Bytes(
                        Arrays.copyOfRange(v.data(), v.offsets()[from], v.offsets()[to]),
                        sliceOffsets(v.offsets(), from, count),
                        nulls);
            case Dictionary v -> new Dictionary(Arrays.copyOfRange(v.codes(), from, to), v.words(), v.size(), nulls);
            case Lists v ->
                new Lists(
                        sliceOffsets(v.offsets(), from, count),
                        slice(v.elements(), v.offsets()[from], v.offsets()[to] - v.offsets()[from]),
                        nulls);
            case Structs v ->
                new Structs(
                        v.fields().stream()
                                .map(field -> slice(field, from, count))
                                .toList(),
                        nulls);
        };
    }

    private static int[] sliceOffsets(int[] offsets, int from, int count) {
        int[] result = new int[count + 1];
        for (int i = 0; i <= count; i++) {
            result[i] = offsets[from + i] - offsets[from];
        }
        return result;
    }

    /** A constant: one row, {@code count} times. */
    public static Vector repeat(Vector vector, int row, int count) {
        Vector one = slice(vector, row, 1);
        if (one instanceof Longs number && !number.isNull(0)) {
            long[] values = new long[count];
            Arrays.fill(values, number.values()[0]);
            return new Longs(values, null);
        }
        return one instanceof Bytes word && !word.isNull(0)
                ? new Dictionary(new int[count], new Bytes(word.data(), word.offsets(), null), 1, null)
                : gather(one, new int[count], count);
    }

    /** {@code count} NULLs. */
    public static Vector nulls(Type type, int count) {
        boolean[] nulls = new boolean[count];
        Arrays.fill(nulls, true);
        List<Type> children = type.children();
        return switch (type.kind()) {
            case VARCHAR, BLOB -> new Bytes(new byte[0], new int[count + 1], nulls);
            case LIST, ARRAY -> new Lists(new int[count + 1], nulls(children.getFirst(), 0), nulls);
            case MAP -> new Lists(new int[count + 1], new Structs(nullFields(children, 0), null), nulls);
            case STRUCT -> new Structs(nullFields(children, count), nulls);
            default ->
                isWide(type) ? new Wides(new long[count], new long[count], nulls) : new Longs(new long[count], nulls);
        };
    }

    private static List<Vector> nullFields(List<Type> types, int count) {
        return types.stream().map(type -> nulls(type, count)).toList();
    }

    /** The mask of a vector whose NULLs are the rows that pass the test. */
    public static boolean @Nullable [] nullsWhere(int rows, IntPredicate isNull) {
        boolean[] nulls = null;
        for (int row = 0; row < rows; row++) {
            if (isNull.test(row)) {
                nulls = nulls == null ? new boolean[rows] : nulls;
                nulls[row] = true;
            }
        }
        return nulls;
    }

    /** Whether the type's values are {@link Wides}. */
    public static boolean isWide(Type type) {
        return switch (type.kind()) {
            case HUGEINT, UHUGEINT, UUID, INTERVAL -> true;
            case DECIMAL -> type.width() > 18;
            default -> false;
        };
    }

    /** Texts, of which none is NULL. */
    public static Bytes strings(List<String> texts) {
        int[] offsets = new int[texts.size() + 1];
        for (int i = 0; i < texts.size(); i++) {
            offsets[i + 1] = offsets[i] + texts.get(i).getBytes(UTF_8).length;
        }
        return new Bytes(String.join("", texts).getBytes(UTF_8), offsets, null);
    }

    /** One VARCHAR value that is not NULL. */
    public static String text(Vector vector, int row) {
        if (vector instanceof Dictionary dictionary) {
            return text(dictionary.words(), dictionary.codes()[row]);
        }
        Bytes bytes = (Bytes) vector;
        return new String(bytes.data(), bytes.offsets()[row], bytes.offsets()[row + 1] - bytes.offsets()[row], UTF_8);
    }

    /** Strings without their dictionary, if they have one. */
    public static Bytes plain(Vector vector, int rows) {
        return vector instanceof Dictionary v ? gatherBytes(v.words(), v.codes(), rows, v.nulls()) : (Bytes) vector;
    }

    /** The same values, without a dictionary that is larger than they are: it would stay in memory with them. */
    static Vector trim(Vector vector, int rows) {
        return hasLargeDictionary(vector, rows) ? plain(vector, rows) : vector;
    }

    static boolean hasLargeDictionary(Vector vector, int rows) {
        return vector instanceof Dictionary v && v.size() > Math.max(rows, 256);
    }

    /** The memory that the first rows take, with all of their dictionary. */
    public static long sizeInBytes(Vector vector, int rows) {
        long valueBytes = switch (vector) {
            case Longs _ -> 8L * rows;
            case Wides _ -> 16L * rows;
            case Bytes v -> 4L * rows + v.offsets()[rows] - v.offsets()[0];
            case Dictionary v -> 4L * rows + sizeInBytes(v.words(), v.size());
            case Lists v -> 4L * rows + sizeInBytes(v.elements(), v.offsets()[rows]);
            case Structs v -> Batches.sizeInBytes(new Batch(rows, v.fields()));
        };
        int headerBytes = 48;
        return headerBytes + valueBytes + (vector.nulls() == null ? 0 : rows);
    }

    /** Fails for memory if no array can be so long. */
    public static int arrayLength(long length) {
        if (length > MAX_ARRAY_LENGTH - Memory.SHORT_COPY_BYTES) {
            throw new ReckonException(ReckonException.Kind.MEMORY, "One column of one task needs more than 2 GB");
        }
        return (int) length;
    }
}
