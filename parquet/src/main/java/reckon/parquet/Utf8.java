package reckon.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;

/** DuckDB takes it on trust that the text we give it is UTF-8, so text is checked where it enters. */
public final class Utf8 {
    private static final int MOST_CHARACTERS = 4096;

    private Utf8() {}

    /** The first of some adjoining values that is not UTF-8, or -1. */
    public static int firstInvalid(byte[] data, int[] offsets, int count) {
        if (isAscii(data, 0, offsets[count]) || areValid(data, offsets, count)) {
            return -1;
        }
        CharsetDecoder decoder = UTF_8.newDecoder();
        for (int i = 0; i < count; i++) {
            try {
                if (!isAscii(data, offsets[i], offsets[i + 1])) {
                    decoder.decode(ByteBuffer.wrap(data, offsets[i], offsets[i + 1] - offsets[i]));
                }
            } catch (CharacterCodingException e) {
                return i;
            }
        }
        return -1;
    }

    /** They are if they are so together, and none begins inside a character. That takes one call of the decoder. */
    private static boolean areValid(byte[] data, int[] offsets, int count) {
        int end = offsets[count];
        for (int i = 0; i < count && offsets[i] < end; i++) {
            if ((data[offsets[i]] & 0xC0) == 0x80) {
                return false;
            }
        }
        CharsetDecoder decoder = UTF_8.newDecoder();
        ByteBuffer bytes = ByteBuffer.wrap(data, offsets[0], end - offsets[0]);
        CharBuffer characters = CharBuffer.allocate(Math.min(MOST_CHARACTERS, bytes.remaining()));
        CoderResult result;
        do {
            result = decoder.decode(bytes, characters.clear(), true);
        } while (result.isOverflow() && characters.position() > 0);
        return result.isUnderflow();
    }

    static void check(byte[] data, int[] offsets, int count) {
        if (firstInvalid(data, offsets, count) >= 0) {
            throw new MalformedParquetException("a value is not valid UTF-8");
        }
    }

    private static boolean isAscii(byte[] data, int start, int end) {
        long bits = 0;
        int i = start;
        for (; i + Long.BYTES <= end; i += Long.BYTES) {
            bits |= ByteCursor.longAt(data, i);
        }
        for (; i < end; i++) {
            bits |= data[i];
        }
        return (bits & 0x8080808080808080L) == 0;
    }
}
