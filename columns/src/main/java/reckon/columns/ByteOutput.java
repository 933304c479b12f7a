package reckon.columns;

import java.util.Arrays;

/** A growing array of bytes. Numbers are written with their lowest bit first, in pages as in Parquet. */
public sealed class ByteOutput permits PageOutput {
    byte[] bytes;
    int size;

    public ByteOutput() {
        this(new byte[256]);
    }

    /** It writes into this array until that is full. */
    public ByteOutput(byte[] room) {
        bytes = room;
    }

    public final byte[] array() {
        return bytes;
    }

    public final int size() {
        return size;
    }

    public final byte[] copy() {
        return Arrays.copyOf(bytes, size);
    }

    public final void clear() {
        size = 0;
    }

    /** The value's lowest {@code length} bytes. */
    public final ByteOutput fixed(long value, int length) {
        reserve(Long.BYTES);
        Memory.putLong(bytes, size, value);
        size += length;
        return this;
    }

    public final void unsigned(long value) {
        reserve(10);
        long rest = value;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            bytes[size++] = (byte) (rest | 0x80);
        }
        bytes[size++] = (byte) rest;
    }

    public final void signed(long value) {
        unsigned((value << 1) ^ (value >> 63));
    }

    public final void append(byte[] data, int from, int length) {
        reserve(length);
        System.arraycopy(data, from, bytes, size, length);
        size += length;
    }

    /** Each value less the base, in 1 to 64 bits, and zeros up to a whole byte. */
    public final void pack(long[] values, int from, int count, long base, int bits) {
        pack(values, from, count, base, Divisor.ONE, bits);
    }

    final void pack(long[] values, int from, int count, long base, Divisor divisor, int bits) {
        int eights = bits <= Short.SIZE && divisor.value() == 1 ? count / 8 : 0;
        reserve((long) count * bits / 8 + 3 * Long.BYTES);
        packEights(values, from, eights, base, bits);
        packSingly(values, from + 8 * eights, count - 8 * eights, base, divisor, bits);
    }

    /** Eight values fill whole bytes. */
    private void packEights(long[] values, int from, int eights, long base, int bits) {
        byte[] target = bytes;
        int at = size;
        for (int i = from; i < from + 8 * eights; i += 8) {
            long low = four(values, i, base, bits);
            long high = four(values, i + 4, base, bits);
            Memory.putLong(target, at, low | (high << 1 << (4 * bits - 1)));
            Memory.putLong(target, at + Long.BYTES, high >>> (Long.SIZE - 4 * bits));
            at += bits;
        }
        size = at;
    }

    private static long four(long[] values, int at, long base, int bits) {
        long packed = values[at + 3] - base;
        packed = (packed << bits) + values[at + 2] - base;
        packed = (packed << bits) + values[at + 1] - base;
        return (packed << bits) + values[at] - base;
    }

    private void packSingly(long[] values, int from, int count, long base, Divisor divisor, int bits) {
        byte[] target = bytes;
        int at = size;
        long pending = 0;
        int pendingBits = 0;
        for (int i = from; i < from + count; i++) {
            long value = divisor.divide(values[i] - base);
            pending |= value << pendingBits;
            pendingBits += bits;
            if (pendingBits >= Long.SIZE) {
                Memory.putLong(target, at, pending);
                at += Long.BYTES;
                pendingBits -= Long.SIZE;
                pending = value >>> 1 >>> (bits - 1 - pendingBits);
            }
        }
        Memory.putLong(target, at, pending);
        size = at + (pendingBits + 7) / 8;
    }

    /** Makes room at once for about so many more bytes, where growing step by step would copy them twice. */
    public final void expect(long more) {
        if (size + more > bytes.length) {
            bytes = Arrays.copyOf(bytes, Vectors.arrayLength(size + more));
        }
    }

    final void reserve(long more) {
        if (size + more > bytes.length) {
            bytes = Arrays.copyOf(bytes, Vectors.arrayLength((size + more) * 3 / 2));
        }
    }
}
