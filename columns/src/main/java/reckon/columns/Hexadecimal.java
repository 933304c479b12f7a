package reckon.columns;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;

/** The commonest alphabets of 16 letters need no table, and are packed eight letters at a time. */
record Hexadecimal(long firstEight, long lastEight) {
    static final List<Hexadecimal> BOTH = List.of(of("0123456789abcdef"), of("0123456789ABCDEF"));

    private static final long EACH_BYTE = 0x0101010101010101L;
    private static final long LOW_HALVES = 15 * EACH_BYTE;
    private static final long LOW_BYTES = 0x00FF00FF00FF00FFL;
    private static final long LOW_SHORTS = 0x0000FFFF0000FFFFL;

    private static Hexadecimal of(String digits) {
        byte[] bytes = digits.getBytes(US_ASCII);
        return new Hexadecimal(Memory.getLong(bytes, 0), Memory.getLong(bytes, Long.BYTES));
    }

    boolean standsAt(byte[] page, int at) {
        return Memory.getLong(page, at) == firstEight && Memory.getLong(page, at + Long.BYTES) == lastEight;
    }

    /**
     * Returns false at a letter that is no digit. A digit's value is its low half, and nine more for a letter; spelling it again
     * shows that it was one.
     *
     * @param length a multiple of eight; the target needs room for four bytes more than half of it
     */
    boolean pack(byte[] text, int from, int length, byte[] target, int to) {
        long gap = gap();
        for (int i = 0; i < length / Long.BYTES; i++) {
            long letters = Memory.getLong(text, from + Long.BYTES * i);
            long values = ((letters & LOW_HALVES) + 9 * (letters >>> 6 & EACH_BYTE)) & LOW_HALVES;
            if (spell(values, gap) != letters) {
                return false;
            }
            long pairs = (values << 4 | values >>> 8) & LOW_BYTES;
            long fours = (pairs | pairs >>> 8) & LOW_SHORTS;
            Memory.putLong(target, to + Integer.BYTES * i, fours | fours >>> 16);
        }
        return true;
    }

    /** @param length of the text, a multiple of eight */
    void unpack(byte[] page, int from, int length, byte[] text, int to) {
        long gap = gap();
        for (int i = 0; i < length / Long.BYTES; i++) {
            long packed = Memory.getLong(page, from + Integer.BYTES * i) & 0xFFFFFFFFL;
            long fours = (packed | packed << 16) & LOW_SHORTS;
            long pairs = (fours | fours << 8) & LOW_BYTES;
            Memory.putLong(text, to + Long.BYTES * i, spell((pairs >>> 4 | pairs << 8) & LOW_HALVES, gap));
        }
    }

    /** How many characters lie between nine and ten. */
    private long gap() {
        return (lastEight >>> 16 & 0xFF) - '9' - 1;
    }

    private static long spell(long values, long gap) {
        return values + '0' * EACH_BYTE + gap * ((values + 6 * EACH_BYTE) >>> 4 & EACH_BYTE);
    }
}
