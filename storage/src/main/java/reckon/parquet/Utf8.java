package reckon.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** DuckDB takes it on trust that the text we give it is UTF-8, so text is checked where it enters. */
final class Utf8 {
    private Utf8() {}

    static void check(byte[] data, int[] offsets, int count) {
        int length = offsets[count];
        if (isAscii(data, length)) {
            return;
        }
        try {
            UTF_8.newDecoder().decode(ByteBuffer.wrap(data, 0, length));
        } catch (CharacterCodingException e) {
            throw new MalformedParquetException("a value is not valid UTF-8", e);
        }
        // Two broken values can make one whole character between them.
        for (int i = 0; i < count; i++) {
            if (offsets[i] < length && (data[offsets[i]] & 0xc0) == 0x80) {
                throw new MalformedParquetException("a value is not valid UTF-8");
            }
        }
    }

    private static boolean isAscii(byte[] data, int length) {
        long bits = 0;
        int i = 0;
        for (; i + Long.BYTES <= length; i += Long.BYTES) {
            bits |= ByteCursor.longAt(data, i);
        }
        for (; i < length; i++) {
            bits |= data[i];
        }
        return (bits & 0x8080808080808080L) == 0;
    }
}
