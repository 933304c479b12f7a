package reckon.s3;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Answers without a store. */
public final class Downloads {
    private Downloads() {}

    public static Download of(byte[] object, int start, int length) {
        try {
            return new Download(new ByteArrayInputStream(object, start, length), length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
