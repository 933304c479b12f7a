package reckon.plan;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * The version in which this release stores one kind of thing.
 *
 * @param oldest the first version that it reads. Its records give a default to every field that came later.
 */
public record StoredFormat(int version, int oldest) {
    private static final int STRETCH_BYTES = 8192;

    public StoredFormat(int version) {
        this(version, version);
    }

    /** @param what starts the sentence of the refusal */
    public void check(int found, String what) {
        if (found < oldest || found > version) {
            String known = oldest == version ? "format " + version : "formats " + oldest + " to " + version;
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    "%s has format %d, and this release reads %s".formatted(what, found, known));
        }
    }

    /** A record as a version byte and deflated Smile. The deflated stream ends with a checksum. */
    public byte[] pack(Object value) {
        return pack(value, Deflater.BEST_SPEED);
    }

    /** In the same form, for a record that is mostly packed bytes already. */
    public byte[] packAsItIs(Object value) {
        return pack(value, Deflater.NO_COMPRESSION);
    }

    private byte[] pack(Object value, int level) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.write(version);
        try (Deflater deflater = new Deflater(level);
                OutputStream out = new DeflaterOutputStream(bytes, deflater)) {
            byte[] plain = Json.BINARY.writeValueAsBytes(value);
            for (int start = 0; start < plain.length; start += STRETCH_BYTES) {
                int length = Math.min(STRETCH_BYTES, plain.length - start);
                deflater.setStrategy(
                        looksPacked(plain, start, length) ? Deflater.HUFFMAN_ONLY : Deflater.DEFAULT_STRATEGY);
                out.write(plain, start, length);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    /** No value is common in packed bytes, nor in their Base64. A search for repeats is slowest there, and finds none. */
    private static boolean looksPacked(byte[] bytes, int start, int length) {
        int[] counts = new int[1 << Byte.SIZE];
        for (int i = start; i < start + length; i++) {
            if (++counts[Byte.toUnsignedInt(bytes[i])] > length / 32) {
                return false;
            }
        }
        return true;
    }

    public <T> T unpack(byte[] bytes, Class<T> type, String what) {
        try (InputStream stored = new ByteArrayInputStream(bytes);
                InputStream in = new InflaterInputStream(stored)) {
            check(stored.read(), what);
            return Json.BINARY.readValue(in.readAllBytes(), type);
        } catch (IOException e) {
            throw new ReckonException(ReckonException.Kind.DATA, what + " is damaged: " + e.getMessage(), e);
        }
    }
}
