package reckon.input.facts;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * The survey of one version of a file.
 *
 * @param layout begins the name of its layout, which many files share
 * @param fingerprint empty if that is its version in the store
 * @param shares of its bytes, for each column, as floats of 16 bits. They are only estimates.
 */
record Fact(long layout, String fingerprint, long rows, int pieces, long glimpse, short[] shares) {
    byte[] encode() {
        byte[] text = fingerprint.getBytes(StandardCharsets.UTF_8);
        ByteBuffer out =
                ByteBuffer.allocate(3 * Long.BYTES + 2 * Integer.BYTES + text.length + Short.BYTES * shares.length);
        out.putLong(layout)
                .putInt(text.length)
                .put(text)
                .putLong(rows)
                .putInt(pieces)
                .putLong(glimpse);
        out.asShortBuffer().put(shares);
        return out.array();
    }

    static Fact decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        long layout = in.getLong();
        byte[] text = new byte[in.getInt()];
        long rows = in.get(text).getLong();
        int pieces = in.getInt();
        long glimpse = in.getLong();
        short[] shares = new short[in.remaining() / Short.BYTES];
        in.asShortBuffer().get(shares);
        return new Fact(layout, new String(text, StandardCharsets.UTF_8), rows, pieces, glimpse, shares);
    }
}
