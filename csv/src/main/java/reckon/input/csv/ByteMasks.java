package reckon.input.csv;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import reckon.parquet.VectorTrial;

/**
 * Makes a bit for each byte of a text. Until {@link VectorMasks} have proved faster, it does so in a loop that is plain
 * enough for the compiler to turn into vector instructions.
 */
public final class ByteMasks {
    public static final VectorTrial TRIAL = new VectorTrial("CSV is searched", length -> {
        ByteMasks search = new ByteMasks();
        byte[] text = new byte[length];
        long[][] masks = new long[1][length / Long.SIZE];
        return vectors -> search.mark(text, masks[0].length, new Range[] {Range.of(',')}, masks, vectors);
    });

    /** The bytes of so many stay in the nearest cache while they are searched for one thing after another. */
    private static final int STRETCH_MASKS = 128;

    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = ONES << 7;
    /** Multiplies the high bits of eight bytes into the highest byte. */
    private static final long GATHER = 0x0002040810204081L;

    private final long[] words = new long[STRETCH_MASKS * Long.BYTES];
    private final byte[] found = new byte[words.length];

    ByteMasks() {}

    /** Of ASCII characters, with both ends. */
    record Range(int low, int high) {
        static Range of(int letter) {
            return letter == Syntax.NONE ? new Range(1, 0) : new Range(letter, letter);
        }
    }

    /** Sets the first masks of each range, each for 64 bytes. */
    void mark(byte[] text, int count, Range[] ranges, long[][] masks, boolean vectors) {
        for (int first = 0; first < count; first += STRETCH_MASKS) {
            int stretch = Math.min(STRETCH_MASKS, count - first);
            if (!vectors) {
                copy(text, first * Long.SIZE, words, 0, stretch * Long.BYTES);
            }
            for (int i = 0; i < ranges.length; i++) {
                Range range = ranges[i];
                if (vectors) {
                    VectorMasks.mark(text, first, stretch, range, masks[i]);
                } else {
                    mark(words, stretch * Long.BYTES, ONES * (0x80 - range.low), ONES * (0x7f - range.high), found);
                    copy(found, 0, masks[i], first, stretch);
                }
            }
        }
    }

    private static void mark(long[] words, int count, long toLow, long pastHigh, byte[] found) {
        for (int i = 0; i < count; i++) {
            long ascii = words[i] & ~HIGH_BITS;
            long within = (((ascii + toLow) | words[i]) ^ ((ascii + pastHigh) | words[i])) & HIGH_BITS;
            found[i] = (byte) ((within * GATHER) >>> 56);
        }
    }

    private static void copy(byte[] bytes, int from, long[] target, int offset, int count) {
        ByteBuffer.wrap(bytes, from, count * Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer()
                .get(target, offset, count);
    }
}
