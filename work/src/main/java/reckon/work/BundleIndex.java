package reckon.work;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32C;

/** The end of a bundle: each entry's name, length, checksum and count, and a checksum of those. */
final class BundleIndex {
    private static final int NAME_BYTES = 32;
    private static final int ENTRY_BYTES = NAME_BYTES + 2 * Integer.BYTES + Long.BYTES;

    private BundleIndex() {}

    static int bytesFor(int entries) {
        return entries * ENTRY_BYTES + Integer.BYTES;
    }

    static byte[] encode(List<Entry> entries) {
        ByteBuffer index = ByteBuffer.allocate(bytesFor(entries.size()));
        entries.forEach(entry -> index.put(HexFormat.of().parseHex(entry.name().sha256()))
                .putInt(entry.bytes())
                .putInt(entry.checksum())
                .putLong(entry.count()));
        return index.putInt(checksumOf(index.array())).array();
    }

    static boolean isSound(byte[] index) {
        return ByteBuffer.wrap(index).getInt(index.length - Integer.BYTES) == checksumOf(index);
    }

    static List<Entry> decode(String bundle, byte[] index) {
        ByteBuffer in = ByteBuffer.wrap(index);
        List<Entry> entries = new ArrayList<>();
        for (long offset = 0;
                in.remaining() >= ENTRY_BYTES;
                offset = entries.getLast().end()) {
            Name name = new Name(HexFormat.of().formatHex(index, in.position(), in.position() + NAME_BYTES));
            in.position(in.position() + NAME_BYTES);
            entries.add(new Entry(name, bundle, offset, in.getInt(), in.getInt(), in.getLong()));
        }
        return entries;
    }

    private static int checksumOf(byte[] index) {
        CRC32C crc = new CRC32C();
        crc.update(index, 0, index.length - Integer.BYTES);
        return (int) crc.getValue();
    }
}
