package reckon.columns;

import java.util.Arrays;

/** The bytes of the page that is being written, and the packing of numbers into them. */
final class PageOutput {
    private byte[] buffer = new byte[1024];
    private final byte[] letterCodes = new byte[256];
    private final byte[] alphabet = new byte[Pages.MAX_ALPHABET];
    private int letters;
    private int size;

    int size() {
        return size;
    }

    /** All that was written, with room for a reader to load eight bytes from the last one. It then starts anew. */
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

    /** Most text shows within a few dozen bytes that its alphabet is too large. */
    void writeText(byte[] data, int from, int length) {
        boolean packs = length >= 4 * Pages.MAX_ALPHABET && findAlphabet(data, from, from + length);
        writeUnsigned(packs ? letters : 0);
        if (!packs) {
            writeBytes(data, from, length);
            return;
        }
        writeBytes(alphabet, 0, letters);
        reserve(length / 2 + 1);
        packLetters(data, from, length / 2);
        writeBytes(data, from + length - length % 2, length % 2);
    }

    private boolean findAlphabet(byte[] data, int from, int to) {
        Arrays.fill(letterCodes, (byte) -1);
        letters = 0;
        for (int at = nextNewLetter(data, from, to); at < to; at = nextNewLetter(data, at, to)) {
            if (letters == Pages.MAX_ALPHABET) {
                return false;
            }
            alphabet[letters] = data[at];
            letterCodes[data[at] & 0xFF] = (byte) letters++;
        }
        return true;
    }

    private int nextNewLetter(byte[] data, int from, int to) {
        int at = from;
        while (at < to && letterCodes[data[at] & 0xFF] >= 0) {
            at++;
        }
        return at;
    }

    private void packLetters(byte[] data, int from, int pairs) {
        byte[] target = buffer;
        byte[] codes = letterCodes;
        int start = size;
        for (int i = 0; i < pairs; i++) {
            target[start + i] = (byte) (codes[data[from + 2 * i] & 0xFF] << 4 | codes[data[from + 2 * i + 1] & 0xFF]);
        }
        size += pairs;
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

    private void reserve(long bytes) {
        if (size + bytes > buffer.length) {
            buffer = Arrays.copyOf(buffer, Vectors.arrayLength((size + bytes) * 3 / 2));
        }
    }
}
