package reckon.input.csv;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A bit for each byte of a text that matters to a {@link Splitter}. It works out a stretch at a time, in loops so plain
 * that the compiler turns them into vector instructions.
 */
final class ByteMasks {
    /** The bytes that one mask is about. */
    static final int WIDTH = Long.SIZE - Byte.SIZE;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = ONES << 7;
    /** Multiplies the high bits of eight bytes into the highest byte. */
    private static final long GATHER = 0x0002040810204081L;
    /** Stretches grow from the first size to the second, since some callers want only one line. */
    private static final int FIRST_WORDS = 32;

    private static final int MOST_WORDS = 1024;

    private final long delimiters;
    private final long quotes;
    private final long comments;
    private long[] words = {};
    private byte[] delimiterBits = {};
    private byte[] otherBits = {};
    private int start;
    private int end;

    /** @param delimiter its first byte */
    ByteMasks(byte delimiter, Syntax syntax) {
        delimiters = ONES * (delimiter & 0xff);
        quotes = ONES * (syntax.quote() & 0xff);
        comments = ONES * (syntax.comment() & 0xff);
    }

    /** To be called when the text has changed. */
    void forget() {
        end = start;
    }

    /** Makes the masks from this place on known. The array must be longer than the text by {@link Splitter#PADDING}. */
    void cover(byte[] text, int from) {
        if (from < start || from + WIDTH > end) {
            mark(text, from);
        }
    }

    /** Exactly the bytes that equal the delimiter's first. */
    long delimiters(int from) {
        return maskOf(delimiterBits, from - start);
    }

    /** All quotes, comments, line ends and zeros, and a few other bytes. */
    long others(int from) {
        return maskOf(otherBits, from - start);
    }

    private static long maskOf(byte[] bits, int first) {
        return ((long) LONGS.get(bits, first >>> 3) >>> (first & 7)) & ((1L << WIDTH) - 1);
    }

    private void mark(byte[] text, int from) {
        if (words.length < MOST_WORDS) {
            words = new long[Math.max(FIRST_WORDS, 2 * words.length)];
            delimiterBits = new byte[words.length + Long.BYTES];
            otherBits = new byte[words.length + Long.BYTES];
        }
        int count = Math.min(words.length, (text.length - from) / Long.BYTES);
        ByteBuffer.wrap(text, from, count * Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer()
                .get(words, 0, count);
        markEqual(words, count, delimiters, delimiterBits);
        markOthers(words, count, quotes, comments, otherBits);
        start = from;
        end = from + count * Long.BYTES;
    }

    private static void markEqual(long[] words, int count, long wanted, byte[] bits) {
        for (int i = 0; i < count; i++) {
            long word = words[i] ^ wanted;
            long differing = ((word & ~HIGH_BITS) + ~HIGH_BITS) | word;
            bits[i] = (byte) ((((differing & HIGH_BITS) ^ HIGH_BITS) * GATHER) >>> 56);
        }
    }

    private static void markOthers(long[] words, int count, long quotes, long comments, byte[] bits) {
        for (int i = 0; i < count; i++) {
            long word = words[i];
            long zeros = (word - ONES * ('\r' + 1)) | ((word ^ quotes) - ONES) | ((word ^ comments) - ONES);
            bits[i] = (byte) (((zeros & ((word & HIGH_BITS) ^ HIGH_BITS)) * GATHER) >>> 56);
        }
    }
}
