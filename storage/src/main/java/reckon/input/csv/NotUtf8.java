package reckon.input.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reckon.plan.ReckonException.Kind.DATA;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import reckon.plan.ReckonException;

/**
 * The bytes of a file in a named encoding. Fails at their end if they have more than ASCII and are UTF-8 throughout:
 * most encodings take any bytes, and would make {@code KÃ¶ln} of {@code Köln}.
 */
final class NotUtf8 extends InputStream {
    private static final int BUFFER_BYTES = 8 << 10;

    private final InputStream source;
    private final Charset named;
    private final CharsetDecoder decoder = UTF_8.newDecoder();
    private final ByteBuffer pending = ByteBuffer.allocate(BUFFER_BYTES);
    private final CharBuffer decoded = CharBuffer.allocate(BUFFER_BYTES);
    private boolean wellFormed = true;
    private boolean beyondAscii;

    NotUtf8(InputStream source, Charset named) {
        this.source = source;
        this.named = named;
    }

    @Override
    public int read(byte[] target, int offset, int maxLength) throws IOException {
        if (!wellFormed) {
            return source.read(target, offset, maxLength);
        }
        int length = source.read(target, offset, Math.min(maxLength, pending.remaining()));
        if (length >= 0) {
            pending.put(target, offset, length).flip();
            wellFormed = !decoder.decode(pending, decoded.clear(), false).isError();
            beyondAscii |= decoded.position() < pending.position();
            pending.compact();
        } else if (beyondAscii && pending.position() == 0) {
            throw new ReckonException(
                    DATA,
                    "its text is UTF-8, not " + named + ". Read it without the option encoding, or save it with a"
                            + " byte-order mark.");
        }
        return length;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}
