package reckon.ledger;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import reckon.plan.Json;
import reckon.plan.ReckonException;

/** A record as a version byte and deflated Smile. The deflated stream ends with a checksum. */
public final class StoredFormat {
    public static final byte VERSION = 1;

    private StoredFormat() {}

    public static void checkVersion(int version, String what) {
        if (version != VERSION) {
            throw new ReckonException(
                    ReckonException.Kind.DATA,
                    "%s has format %d, and this release reads format %d".formatted(what, version, VERSION));
        }
    }

    static byte[] write(Object value) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.write(VERSION);
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
                OutputStream out = new DeflaterOutputStream(bytes, deflater)) {
            out.write(Json.BINARY.writeValueAsBytes(value));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    static <T> T read(byte[] bytes, Class<T> type, String what) {
        try (InputStream stored = new ByteArrayInputStream(bytes);
                InputStream in = new InflaterInputStream(stored)) {
            checkVersion(stored.read(), what);
            return Json.BINARY.readValue(in.readAllBytes(), type);
        } catch (IOException e) {
            throw new ReckonException(ReckonException.Kind.DATA, what + " is damaged: " + e.getMessage(), e);
        }
    }
}
