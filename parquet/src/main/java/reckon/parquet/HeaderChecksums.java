package reckon.parquet;

import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32;

/**
 * Parquet's checksum of a page leaves out its header, where two bits can turn one valid encoding into another. So
 * Reckon's writer names the checksums of a column chunk's headers in that chunk's metadata.
 *
 * @param ofPages empty for other writers
 */
public record HeaderChecksums(List<String> ofPages) {
    public static final String KEY = "reckon.headers";
    static final HeaderChecksums NONE = new HeaderChecksums(List.of());

    public static String of(byte[] header, int start, int length) {
        CRC32 checksum = new CRC32();
        checksum.update(header, start, length);
        return HexFormat.of().toHexDigits((int) checksum.getValue());
    }

    public String text() {
        return String.join(",", ofPages);
    }

    /** From a list of keys and values. */
    static HeaderChecksums parse(Thrift thrift) {
        HeaderChecksums found = NONE;
        for (int left = thrift.list(); left > 0; left--) {
            String key = "";
            for (int id = thrift.field(0); id != 0; id = thrift.field(id)) {
                if (id == 1) {
                    key = thrift.string();
                } else if (id == 2 && key.equals(KEY)) {
                    found = new HeaderChecksums(List.of(thrift.string().split(",")));
                } else {
                    thrift.skip();
                }
            }
        }
        return found;
    }

    void verify(int page, byte[] header, int length) {
        if (!ofPages.isEmpty() && (page >= ofPages.size() || !ofPages.get(page).equals(of(header, 0, length)))) {
            throw new MalformedParquetException("a page does not match its checksum");
        }
    }
}
