package reckon.protocol;

import java.util.Arrays;

/** The bytes of a message that is being packed. A number takes a byte for every seven bits, its sign among them. */
final class PackedOutput {
    private static final int LONGEST_NUMBER_BYTES = 10;

    private byte[] bytes = new byte[256];
    private int size;

    void number(long value) {
        reserve(LONGEST_NUMBER_BYTES);
        long rest = value << 1 ^ value >> 63;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            bytes[size++] = (byte) (rest | 0x80);
        }
        bytes[size++] = (byte) rest;
    }

    void bytes(byte[] values) {
        number(values.length);
        reserve(values.length);
        System.arraycopy(values, 0, bytes, size, values.length);
        size += values.length;
    }

    void ints(int[] values) {
        number(values.length);
        for (int value : values) {
            number(value);
        }
    }

    void longs(long[] values) {
        number(values.length);
        for (long value : values) {
            number(value);
        }
    }

    byte[] take() {
        return Arrays.copyOf(bytes, size);
    }

    private void reserve(int more) {
        if (more > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, Math.addExact(size, Math.max(size, more)));
        }
    }
}
