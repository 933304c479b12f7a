package reckon.columns;

import java.util.Arrays;

/** The bytes of the page that is being written, and the packing of numbers into them. */
final class PageOutput {
    private byte[] buffer = new byte[1024];
    private int size;

    /** Ends the page, with room for a reader to load eight bytes from its last one, and starts the next. */
    byte[] take() {
        reserve(Long.BYTES);
        Memory.putLong(buffer, size, 0);
        byte[] page = Arrays.copyOf(buffer, size + Long.BYTES - 1);
        size = 0;
        return page;
    }

    void writeUnsigned(long value) {
        reserve(10);
        long rest = value;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            buffer[size++] = (byte) (rest | 0x80);
        }
        buffer[size++] = (byte) rest;
    }

    void writeBytes(byte[] data, int from, int length) {
        reserve(length);
        System.arraycopy(data, from, buffer, size, length);
        size += length;
    }

    void writeFlags(boolean[] flags, int from, int count) {
        reserve(count / 8 + 1);
        for (int start = 0; start < count; start += 8) {
            int bits = 0;
            for (int bit = Math.min(8, count - start) - 1; bit >= 0; bit--) {
                bits = bits << 1 | (flags[from + start + bit] ? 1 : 0);
            }
            buffer[size++] = (byte) bits;
        }
    }

    void writeNumbers(long[] values, int from, int count) {
        long lowest = count == 0 ? 0 : values[from];
        long highest = lowest;
        for (int i = from; i < from + count; i++) {
            lowest = Math.min(lowest, values[i]);
            highest = Math.max(highest, values[i]);
        }
        Divisor divisor = Divisor.common(values, from, count, lowest);
        int bits = Long.SIZE - Long.numberOfLeadingZeros(divisor.divide(highest - lowest));
        bits = bits > Pages.MAX_PACKED_BITS ? Long.SIZE : bits;
        writeUnsigned(bits);
        writeUnsigned(lowest << 1 ^ lowest >> 63);
        if (bits > 0) {
            writeUnsigned(divisor.value());
            reserve((long) count * bits / 8 + 2 * Long.BYTES);
            pack(values, from, count, lowest, divisor, bits);
        }
    }

    private void pack(long[] values, int from, int count, long base, Divisor divisor, int bits) {
        byte[] target = buffer;
        int at = size;
        long pending = 0;
        int pendingBits = 0;
        for (int i = from; i < from + count; i++) {
            pending |= divisor.divide(values[i] - base) << pendingBits;
            pendingBits += bits;
            Memory.putLong(target, at, pending);
            at += pendingBits >>> 3;
            pending = bits == Long.SIZE ? 0 : pending >>> (pendingBits & ~7);
            pendingBits &= 7;
        }
        size = at + (pendingBits + 7) / 8;
    }

    private void reserve(long bytes) {
        if (size + bytes > buffer.length) {
            buffer = Arrays.copyOf(buffer, Vectors.arrayLength((size + bytes) * 3 / 2));
        }
    }
}
