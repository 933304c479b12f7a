package reckon.output;

import java.util.Arrays;
import reckon.columns.Memory;

/** A growing array of bytes. Numbers are written with their lowest byte first. */
final class ByteOutput {
    /** The widest value that {@link #pack} takes. */
    static final int MOST_PACKED_BITS = 56;

    private byte[] bytes = new byte[256];
    private int size;

    byte[] array() {
        return bytes;
    }

    int size() {
        return size;
    }

    byte[] copy() {
        return Arrays.copyOf(bytes, size);
    }

    void clear() {
        size = 0;
    }

    /** The value's lowest {@code length} bytes. */
    ByteOutput fixed(long value, int length) {
        reserve(Long.BYTES);
        Memory.putLong(bytes, size, value);
        size += length;
        return this;
    }

    void unsigned(long value) {
        long rest = value;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            fixed(rest | 0x80, 1);
        }
        fixed(rest, 1);
    }

    void signed(long value) {
        unsigned((value << 1) ^ (value >> 63));
    }

    void append(byte[] data, int from, int length) {
        reserve(length);
        System.arraycopy(data, from, bytes, size, length);
        size += length;
    }

    /** Each value less the base, in {@code bits} bits, which must come to whole bytes in all. */
    void pack(long[] values, int from, int count, long base, int bits) {
        reserve(count * bits / 8 + Long.BYTES);
        byte[] target = bytes;
        int at = size;
        long pending = 0;
        int pendingBits = 0;
        for (int i = from; i < from + count; i++) {
            pending |= (values[i] - base) << pendingBits;
            pendingBits += bits;
            Memory.putLong(target, at, pending);
            at += pendingBits >>> 3;
            pending >>>= pendingBits & ~7;
            pendingBits &= 7;
        }
        size = at;
    }

    private void reserve(int more) {
        if (more > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, Math.toIntExact((size + (long) more) * 3 / 2));
        }
    }
}
