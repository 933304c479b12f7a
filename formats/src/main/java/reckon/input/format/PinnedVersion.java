package reckon.input.format;

import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import reckon.input.Failures;
import reckon.input.store.Fingerprint;
import reckon.input.store.OpenFile;
import reckon.input.store.Store;
import reckon.parquet.Footer;

/**
 * What tells the pinned version of a file from any other. Scans and checks are held to it alike.
 *
 * @param fingerprint its ETag in a bucket
 * @param times as in {@link Pin}
 * @param hasFooter whether the fingerprint of a large file is that of its footer
 */
public record PinnedVersion(long bytes, String fingerprint, List<Long> times, boolean hasFooter) {
    /** The one way in which a check reads a pinned file. Throws {@link Failures.Changed} unless all that it read was this version. */
    public <T> T read(Store store, String path, Function<OpenFile, T> reader) {
        try (OpenFile file = store.open(new Store.Entry(path, bytes, 0, fingerprint))) {
            if (!file.isVersioned() && !fingerprint.isEmpty()) {
                require(
                        file,
                        hasFooter && bytes > Fingerprint.WHOLE_BYTES
                                ? Fingerprint.ofFooter(Footer.bytesOf(file))
                                : Fingerprint.ofText(file));
            }
            T result = reader.apply(file);
            file.checkUnchanged();
            return result;
        }
    }

    /** Bytes decide where the fingerprint covers them all. Of a larger file, any other time may mean other bytes. */
    void require(OpenFile open, Fingerprint found) {
        if (fingerprint.isEmpty()) {
            // A published file, which is held to its manifest's checksums instead.
            return;
        }
        if (!found.text().equals(fingerprint)) {
            throw new Failures.Changed("its content is different");
        }
        if (bytes > Fingerprint.WHOLE_BYTES
                && !times.isEmpty()
                && !times.contains(Pin.clamped(open.modifiedMillis()))) {
            throw new Failures.Changed("it is now dated " + Instant.ofEpochMilli(open.modifiedMillis()));
        }
    }
}
