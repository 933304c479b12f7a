package reckon.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import reckon.plan.Json;
import reckon.protocol.Message;
import reckon.protocol.Packing;

/**
 * The wire form of a message: the frame's length, the message's family, the number of parts and their lengths, and then
 * the parts, which are the message itself and its payloads. TLS guards the bytes.
 */
final class Frames {
    static final int MAX_BYTES = 256 << 20;

    record Frame(int family, List<byte[]> parts, int bytes) {
        List<byte[]> payloads() {
            return parts.subList(1, parts.size());
        }
    }

    /**
     * Of the release too, since one with the same messages can compute other rows. Reading it builds the codecs, which
     * would otherwise hold up the first message.
     */
    final int format = Objects.hash(Packing.FORMAT, Release.VERSION);

    private final List<Class<?>> families;

    Frames(List<Class<?>> families) {
        this.families = families;
    }

    /** A frame that only shows that its sender is there. */
    static ByteBuf empty() {
        return Unpooled.wrappedBuffer(new byte[Integer.BYTES]);
    }

    /** The buffer shares the payloads' arrays. */
    ByteBuf encode(Object message, List<byte[]> payloads) {
        byte[][] parts = new byte[payloads.size() + 2][];
        parts[1] =
                message instanceof Message frequent ? Packing.pack(frequent) : Json.BINARY.writeValueAsBytes(message);
        for (int i = 0; i < payloads.size(); i++) {
            parts[i + 2] = payloads.get(i);
        }
        ByteBuffer header = ByteBuffer.allocate(Integer.BYTES * (parts.length + 2));
        header.putInt(0).putInt(familyOf(message)).putInt(parts.length - 1);
        long length = (long) header.capacity() - Integer.BYTES;
        for (int i = 1; i < parts.length; i++) {
            header.putInt(parts[i].length);
            length += parts[i].length;
        }
        if (length > MAX_BYTES - Integer.BYTES) {
            throw new IllegalArgumentException("a message of " + length + " bytes passes the limit of " + MAX_BYTES);
        }
        parts[0] = header.putInt(0, (int) length).array();
        return Unpooled.wrappedBuffer(parts.length, parts);
    }

    Object messageOf(Frame frame) {
        Class<?> family = families.get(frame.family());
        byte[] bytes = frame.parts().getFirst();
        return family == Message.class ? Packing.unpack(bytes) : Json.BINARY.readValue(bytes, family);
    }

    private int familyOf(Object message) {
        for (int i = 0; i < families.size(); i++) {
            if (families.get(i).isInstance(message)) {
                return i;
            }
        }
        throw new IllegalArgumentException(message.getClass() + " is in no family of messages");
    }
}
