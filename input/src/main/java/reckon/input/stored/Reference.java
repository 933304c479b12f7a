package reckon.input.stored;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import reckon.columns.Pages;
import reckon.work.Name;

/**
 * Stands in a block for rows that its reader is to fetch from a regrouped bundle.
 *
 * @param members the numbers of those whose rows are meant
 * @param rows how many those are
 */
record Reference(Slices slices, BitSet members, long rows) {
    /** A run of slices of one bundle, from the first on. */
    record Slices(Name group, Name slicing, String bundle, int first, long offset, List<Extent> extents) {
        long rows() {
            return extents.stream().mapToLong(Extent::rows).sum();
        }
    }

    record Extent(int bytes, int checksum, int rows) {}

    /** It is written by hand, since a close sends and reads some hundred thousand. */
    byte[] toPage() {
        int least = members.nextSetBit(0);
        ByteBuffer numbers = ByteBuffer.allocate(
                        2 * Long.BYTES + (2 + 3 * slices.extents().size()) * Integer.BYTES)
                .putLong(rows)
                .putInt(least)
                .putInt(slices.first())
                .putLong(slices.offset());
        slices.extents()
                .forEach(each ->
                        numbers.putInt(each.bytes()).putInt(each.checksum()).putInt(each.rows()));
        return Pages.note(Parts.join(List.of(
                HexFormat.of().parseHex(slices.group().sha256()),
                HexFormat.of().parseHex(slices.slicing().sha256()),
                slices.bundle().getBytes(StandardCharsets.US_ASCII),
                members.get(least, members.length()).toByteArray(),
                numbers.array())));
    }

    /** @param note as {@link Pages#noteOf} gives it */
    static Reference of(byte[] note) {
        List<byte[]> parts = Parts.of(note);
        ByteBuffer numbers = ByteBuffer.wrap(parts.get(4));
        long rows = numbers.getLong();
        int least = numbers.getInt();
        int first = numbers.getInt();
        long offset = numbers.getLong();
        List<Extent> extents = new ArrayList<>();
        while (numbers.hasRemaining()) {
            extents.add(new Extent(numbers.getInt(), numbers.getInt(), numbers.getInt()));
        }
        BitSet shifted = BitSet.valueOf(parts.get(3));
        BitSet members = new BitSet(least + shifted.length());
        for (int from = shifted.nextSetBit(0); from >= 0; from = shifted.nextSetBit(shifted.nextClearBit(from))) {
            members.set(least + from, least + shifted.nextClearBit(from));
        }
        return new Reference(
                new Slices(
                        new Name(HexFormat.of().formatHex(parts.get(0))),
                        new Name(HexFormat.of().formatHex(parts.get(1))),
                        new String(parts.get(2), StandardCharsets.US_ASCII),
                        first,
                        offset,
                        extents),
                members,
                rows);
    }
}
