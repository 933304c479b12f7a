package reckon.parquet;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** A position in bytes, and the little-endian and variable-length integers that all of Parquet's encodings share. */
class ByteCursor {
    /** Page buffers have this many spare bytes, so that bit-packed values can be loaded eight bytes at a time. */
    static final int PADDING = 16;

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    final byte[] bytes;
    int end;
    int position;

    ByteCursor(byte[] bytes, int position, int end) {
        this.bytes = bytes;
        this.position = position;
        this.end = end;
    }

    static int intAt(byte[] bytes, int offset) {
        return (int) INTS.get(bytes, offset);
    }

    static long longAt(byte[] bytes, int offset) {
        return (long) LONGS.get(bytes, offset);
    }

    static void putLong(byte[] bytes, int offset, long value) {
        LONGS.set(bytes, offset, value);
    }

    /** Passes over some bytes, and returns where they start. */
    final int take(long length) {
        if (length < 0 || length > end - position) {
            throw new IndexOutOfBoundsException("the data ends too early");
        }
        int start = position;
        position += (int) length;
        return start;
    }

    /** Passes over some bytes, and returns a cursor for them alone. */
    final ByteCursor slice(int length) {
        return new ByteCursor(bytes, take(length), position);
    }

    final int unsignedByte() {
        return bytes[take(1)] & 0xff;
    }

    final int littleEndianInt() {
        return intAt(bytes, take(Integer.BYTES));
    }

    final long littleEndian(int length) {
        long value = 0;
        for (int i = 0; i < length; i++) {
            value |= (long) unsignedByte() << (i * 8);
        }
        return value;
    }

    final long varint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = unsignedByte();
            value |= (long) (next & 0x7f) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new MalformedParquetException("an integer has more than 64 bits");
    }

    final long zigzag() {
        long value = varint();
        return (value >>> 1) ^ -(value & 1);
    }
}
