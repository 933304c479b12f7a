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
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.write(version);
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
                OutputStream out = new DeflaterOutputStream(bytes, deflater)) {
            out.write(Json.BINARY.writeValueAsBytes(value));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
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
