package reckon.columns;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads and writes byte arrays eight bytes at a time, the lowest byte first. */
public final class Memory {
    /** With this much room after its end, {@link #append} copies a short value in two moves. */
    public static final int SHORT_COPY_BYTES = 16;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Memory() {}

    public static long getLong(byte[] data, int at) {
        return (long) LONGS.get(data, at);
    }

    public static void putLong(byte[] data, int at, long value) {
        LONGS.set(data, at, value);
    }

    /** From none to seven bytes, with zeros above them. */
    public static long getPartialLong(byte[] data, int at, int length) {
        if (at <= data.length - Long.BYTES) {
            return getLong(data, at) & ((1L << (length * 8)) - 1);
        }
        long value = 0;
        for (int i = 0; i < length; i++) {
            value |= (data[at + i] & 0xFFL) << (i * 8);
        }
        return value;
    }

    /** Copies a value, and may overwrite up to {@link #SHORT_COPY_BYTES} after it, which the target must have. */
    public static void append(byte[] source, int from, byte[] target, int to, int length) {
        if (length <= SHORT_COPY_BYTES && from <= source.length - SHORT_COPY_BYTES) {
            putLong(target, to, getLong(source, from));
            putLong(target, to + 8, getLong(source, from + 8));
        } else {
            System.arraycopy(source, from, target, to, length);
        }
    }
}
