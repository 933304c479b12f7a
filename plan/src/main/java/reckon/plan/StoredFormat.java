package reckon.plan;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import java.util.zip.Adler32;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;

/**
 * The version in which this release stores one kind of thing.
 *
 * @param oldest the first version that it reads. Its records give a default to every field that came later.
 */
public record StoredFormat(int version, int oldest) {
    private static final int STRETCH_BYTES = 8192;
    private static final int PART_BYTES = 512 << 10;
    private static final byte[] ZLIB_HEAD = {0x78, 0x01};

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

    /** A long record is deflated in parts side by side. Each ends on a whole byte, so together they are one stream. */
    private byte[] pack(Object value, int level) {
        byte[] plain = Json.BINARY.writeValueAsBytes(value);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.write(version);
        bytes.writeBytes(ZLIB_HEAD);
        IntStream.range(0, Math.ceilDiv(plain.length, PART_BYTES))
                .parallel()
                .mapToObj(part -> deflated(plain, part * PART_BYTES, level))
                .toList()
                .forEach(bytes::writeBytes);
        Adler32 checksum = new Adler32();
        checksum.update(plain);
        bytes.writeBytes(ByteBuffer.allocate(Integer.BYTES)
                .putInt((int) checksum.getValue())
                .array());
        return bytes.toByteArray();
    }

    private static byte[] deflated(byte[] plain, int from, int level) {
        int end = from + Math.min(PART_BYTES, plain.length - from);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (Deflater deflater = new Deflater(level, true)) {
            var out = new DeflaterOutputStream(bytes, deflater, STRETCH_BYTES, true);
            for (int start = from; start < end; start += STRETCH_BYTES) {
                int length = Math.min(STRETCH_BYTES, end - start);
                deflater.setStrategy(
                        looksPacked(plain, start, length) ? Deflater.HUFFMAN_ONLY : Deflater.DEFAULT_STRATEGY);
                out.write(plain, start, length);
            }
            if (end == plain.length) {
                out.finish();
            } else {
                // The first may only complete a change of strategy.
                out.flush();
                out.flush();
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
        try (Inflater inflater = new Inflater();
                InputStream stored = new ByteArrayInputStream(bytes);
                InputStream in = new InflaterInputStream(stored, inflater, STRETCH_BYTES)) {
            check(stored.read(), what);
            return Json.BINARY.readValue(in.readAllBytes(), type);
        } catch (IOException e) {
            throw new ReckonException(ReckonException.Kind.DATA, what + " is damaged: " + e.getMessage(), e);
        }
    }
}
