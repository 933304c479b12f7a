package reckon.input.avro;

import static reckon.plan.ReckonException.Kind.DATA;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.avro.io.Decoder;
import reckon.columns.Memory;
import reckon.columns.Vector;
import reckon.columns.Vectors;
import reckon.parquet.Utf8;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Type;
import reckon.sql.Sql;

/** Collects the values of one column, or of a part of it, for a vector. */
final class Values {
    private static final int FIRST_ROWS = 256;
    private static final int BYTES_A_STEP = 1 << 20;

    final Type type;
    final List<Values> children;

    private final String column;
    private final boolean isWide;
    private boolean[] nulls = new boolean[FIRST_ROWS];
    private long[] low = new long[FIRST_ROWS];
    private long[] high = new long[FIRST_ROWS];
    /** Into the bytes or the elements. */
    private int[] offsets = new int[FIRST_ROWS + 1];

    private byte[] data = new byte[FIRST_ROWS];
    private int count;
    private boolean hasNull;

    Values(String column, Type type) {
        this.column = column;
        this.type = type;
        isWide = Vectors.isWide(type);
        children = Lists.map(type.children(), child -> new Values(column, child));
    }

    ReckonException refusal(String cause) {
        return new ReckonException(DATA, "the column " + Sql.identifier(column) + " " + cause + ".");
    }

    long bytes() {
        return (long) Long.BYTES * count
                + offsets[count]
                + children.stream().mapToLong(Values::bytes).sum();
    }

    private void makeRoom() {
        if (count == nulls.length) {
            int rows = Vectors.arrayLength(2L * count);
            nulls = Arrays.copyOf(nulls, rows);
            low = Arrays.copyOf(low, rows);
            high = Arrays.copyOf(high, rows);
            offsets = Arrays.copyOf(offsets, rows + 1);
        }
    }

    private void add(long lowBits, long highBits) {
        makeRoom();
        if (isWide) {
            high[count] = highBits;
        }
        low[count++] = lowBits;
    }

    private void endAt(int offset) {
        makeRoom();
        offsets[++count] = offset;
    }

    void add(long value) {
        add(value, value >> (Long.SIZE - 1));
    }

    void add(BigInteger value) {
        add(value.longValue(), value.shiftRight(Long.SIZE).longValue());
    }

    void add(ByteBuffer value) {
        int start = offsets[count];
        int end = reserve(start, value.remaining());
        value.get(value.position(), data, start, end - start);
        endAt(end);
    }

    /** The next bytes. They come in steps, so that a damaged length meets the end of its block before it fills the heap. */
    void add(Decoder in, long length) throws IOException {
        if (length < 0) {
            throw new IOException("a value has a negative length");
        }
        int end = offsets[count];
        for (long left = length; left > 0; left -= BYTES_A_STEP) {
            int start = end;
            end = reserve(start, (int) Math.min(left, BYTES_A_STEP));
            in.readFixed(data, start, end - start);
        }
        endAt(end);
    }

    private int reserve(int start, int length) {
        int end = Vectors.arrayLength((long) start + length);
        if (end > data.length) {
            data = Arrays.copyOf(data, Math.max(end, 2 * data.length));
        }
        return end;
    }

    void addNull() {
        hasNull = true;
        if (type.kind() == Type.Kind.STRUCT) {
            children.forEach(Values::addNull);
        }
        makeRoom();
        nulls[count] = true;
        low[count] = 0;
        high[count] = 0;
        endAt(offsets[count]);
    }

    /** A struct, list or map of what its children have been given since the last. */
    void addNested() {
        endAt(children.getFirst().count);
    }

    /** And starts anew. */
    Vector take() {
        boolean[] mask = hasNull ? Arrays.copyOf(nulls, count) : null;
        Vector vector = switch (type.kind()) {
            case STRUCT -> new Vector.Structs(Lists.map(children, Values::take), mask);
            case LIST -> new Vector.Lists(takeOffsets(), children.getFirst().take(), mask);
            case MAP ->
                new Vector.Lists(takeOffsets(), new Vector.Structs(Lists.map(children, Values::take), null), mask);
            case VARCHAR, BLOB -> {
                if (type.kind() == Type.Kind.VARCHAR && Utf8.firstInvalid(data, offsets, count) >= 0) {
                    throw refusal("has a string that is not UTF-8");
                }
                yield new Vector.Bytes(
                        Arrays.copyOf(data, offsets[count] + Memory.SHORT_COPY_BYTES), takeOffsets(), mask);
            }
            default ->
                isWide
                        ? new Vector.Wides(Arrays.copyOf(low, count), Arrays.copyOf(high, count), mask)
                        : new Vector.Longs(Arrays.copyOf(low, count), mask);
        };
        Arrays.fill(nulls, 0, hasNull ? count : 0, false);
        count = 0;
        hasNull = false;
        return vector;
    }

    private int[] takeOffsets() {
        return Arrays.copyOf(offsets, count + 1);
    }
}
