package reckon.protocol;

import java.util.Arrays;

/** Reads what a {@link PackedOutput} wrote. Other bytes end in an exception, never in a large allocation. */
final class PackedInput {
    private final byte[] bytes;
    private int at;

    PackedInput(byte[] bytes) {
        this.bytes = bytes;
    }

    long number() {
        long folded = 0;
        for (int shift = 0; ; shift += 7) {
            byte part = bytes[at++];
            folded |= (part & 0x7FL) << shift;
            if (part >= 0) {
                return folded >>> 1 ^ -(folded & 1);
            }
        }
    }

    int smallNumber() {
        return Math.toIntExact(number());
    }

    /** Of things that follow, each of which takes a byte at least. */
    int count() {
        int count = smallNumber();
        if (count < 0 || count > bytes.length - at) {
            throw new IllegalArgumentException("a message is too short for " + count + " values");
        }
        return count;
    }

    byte[] bytes() {
        int count = count();
        at += count;
        return Arrays.copyOfRange(bytes, at - count, at);
    }

    int[] ints() {
        int[] values = new int[count()];
        Arrays.setAll(values, _ -> smallNumber());
        return values;
    }

    long[] longs() {
        long[] values = new long[count()];
        Arrays.setAll(values, _ -> number());
        return values;
    }

    void expectEnd() {
        if (at != bytes.length) {
            throw new IllegalArgumentException("a message has " + (bytes.length - at) + " bytes too many");
        }
    }
}
