package reckon.input.store;

import java.util.HexFormat;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** Tells versions of a file apart. Two different CRCs give 64 bits, and are fast before the JIT has done anything. */
public final class Fingerprint {
    public static final int WHOLE_BYTES = 256 << 10;
    private static final int PROBES = 4;
    private static final int PROBE_BYTES = 16 << 10;

    private final CRC32 first = new CRC32();
    private final CRC32C second = new CRC32C();

    private Fingerprint() {}

    /** All of a small file, and both ends and two places between them of a large one. */
    public static Fingerprint ofText(OpenFile file) {
        if (file.size() <= WHOLE_BYTES) {
            return ofWhole(file);
        }
        Fingerprint fingerprint = new Fingerprint();
        for (int probe = 0; probe < PROBES; probe++) {
            fingerprint.add(file.read((file.size() - PROBE_BYTES) * probe / (PROBES - 1), PROBE_BYTES));
        }
        return fingerprint;
    }

    /** All of a small file, since one corrected rate can leave its footer as it was, and the footer of a large one. */
    public static Fingerprint ofParquet(OpenFile file, byte[] footer) {
        return file.size() <= WHOLE_BYTES ? ofWhole(file) : ofFooter(footer);
    }

    public static Fingerprint ofFooter(byte[] footer) {
        return new Fingerprint().add(footer);
    }

    private static Fingerprint ofWhole(OpenFile file) {
        return new Fingerprint().add(file.read(0, (int) file.size()));
    }

    private Fingerprint add(byte[] bytes) {
        first.update(bytes);
        second.update(bytes);
        return this;
    }

    public String text() {
        return HexFormat.of().toHexDigits((first.getValue() << Integer.SIZE) | second.getValue());
    }
}
