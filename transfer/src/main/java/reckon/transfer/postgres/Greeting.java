package reckon.transfer.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Leaves a session the time zone and the date style that psql would have, since views, defaults and triggers compute with them.
 *
 * <p>The driver puts its own into a connection's first message, and has no switch against that. They then overrule the role's,
 * the database's and the server's, and the last cannot even be read any more. So they are taken out of that message. The driver
 * also hangs up on a date style that it cannot parse, so it is not told of it. Reckon never has it parse a date.
 */
final class Greeting {
    private static final List<String> IMPOSED = List.of("TimeZone", "DateStyle");
    private static final int PROTOCOL = 3;

    /** A length and a version. */
    private static final int GREETING_HEAD_BYTES = 8;

    /** A kind and a length. */
    private static final int ANSWER_HEAD_BYTES = 5;

    private static final byte REPORT_OF_A_SETTING = 'S';

    /** It never is on a socket that carries TLS. */
    private boolean isSent;

    private final ByteBuffer head = ByteBuffer.allocate(ANSWER_HEAD_BYTES);
    private int bodyLeft;
    private boolean isAtAName;

    OutputStream to(OutputStream server) {
        return new FilterOutputStream(server) {
            @Override
            public void write(byte[] bytes, int start, int length) throws IOException {
                ByteBuffer message = ByteBuffer.wrap(bytes, start, length);
                if (isSent
                        || length <= GREETING_HEAD_BYTES
                        || message.getInt(start) != length
                        || message.getShort(start + Integer.BYTES) != PROTOCOL) {
                    out.write(bytes, start, length);
                    return;
                }
                isSent = true;
                byte[] kept = withoutImposed(
                        new String(bytes, start + GREETING_HEAD_BYTES, length - GREETING_HEAD_BYTES, ISO_8859_1));
                out.write(ByteBuffer.allocate(GREETING_HEAD_BYTES + kept.length)
                        .putInt(GREETING_HEAD_BYTES + kept.length)
                        .putInt(message.getInt(start + Integer.BYTES))
                        .put(kept)
                        .array());
            }
        };
    }

    /** Names and values each end with a zero, and so does the list. */
    private static byte[] withoutImposed(String settings) {
        String[] words = settings.split("\0", -1);
        StringBuilder kept = new StringBuilder();
        for (int i = 0; !words[i].isEmpty(); i += 2) {
            if (!IMPOSED.contains(words[i])) {
                kept.append(words[i]).append('\0').append(words[i + 1]).append('\0');
            }
        }
        return kept.append('\0').toString().getBytes(ISO_8859_1);
    }

    InputStream from(InputStream server) {
        return new FilterInputStream(server) {
            @Override
            public int read() throws IOException {
                byte[] one = new byte[1];
                return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
            }

            @Override
            public int read(byte[] bytes, int start, int length) throws IOException {
                int count = in.read(bytes, start, length);
                if (isSent) {
                    hideDateStyle(bytes, start, start + count);
                }
                return count;
            }

            @Override
            public long skip(long count) throws IOException {
                return readNBytes((int) Math.min(count, Integer.MAX_VALUE)).length;
            }
        };
    }

    /** No other setting that is reported begins with a capital D, and the driver passes over a {@code dateStyle}. */
    private void hideDateStyle(byte[] bytes, int start, int end) {
        for (int at = start; at < end; ) {
            if (bodyLeft > 0) {
                if (isAtAName && bytes[at] == 'D') {
                    bytes[at] = 'd';
                }
                isAtAName = false;
                int passed = Math.min(bodyLeft, end - at);
                at += passed;
                bodyLeft -= passed;
            } else if (!head.put(bytes[at++]).hasRemaining()) {
                isAtAName = head.get(0) == REPORT_OF_A_SETTING;
                bodyLeft = head.getInt(1) - Integer.BYTES;
                head.clear();
            }
        }
    }
}
