package reckon.input.stored;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Arrays of bytes as one, each after its length. */
final class Parts {
    private Parts() {}

    static byte[] join(List<byte[]> parts) {
        ByteBuffer out = ByteBuffer.allocate(
                parts.stream().mapToInt(part -> Integer.BYTES + part.length).sum());
        parts.forEach(part -> out.putInt(part.length).put(part));
        return out.array();
    }

    static List<byte[]> of(byte[] joined) {
        List<byte[]> parts = new ArrayList<>();
        for (ByteBuffer in = ByteBuffer.wrap(joined); in.hasRemaining(); ) {
            parts.add(new byte[in.getInt()]);
            in.get(parts.getLast());
        }
        return parts;
    }
}
