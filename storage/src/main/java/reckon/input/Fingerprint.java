package reckon.input;

import java.util.HexFormat;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** Tells versions of a file apart. Two different CRCs give 64 bits, and are fast before the JIT has done anything. */
final class Fingerprint {
    private final CRC32 first = new CRC32();
    private final CRC32C second = new CRC32C();

    Fingerprint add(byte[] bytes) {
        first.update(bytes);
        second.update(bytes);
        return this;
    }

    String text() {
        return HexFormat.of().toHexDigits((first.getValue() << Integer.SIZE) | second.getValue());
    }

    void check(Pin pin) {
        if (!text().equals(pin.file().fingerprint())) {
            throw new Failures.Changed("its content is different");
        }
    }
}
