package reckon.columns;

import org.jspecify.annotations.Nullable;
import reckon.columns.Vector.Bytes;
import reckon.columns.Vector.Dictionary;
import reckon.columns.Vector.Longs;

/**
 * A column's numbers or codes in one array, as {@code (value - base) / divisor} in as few whole bytes as that takes. A reader
 * of some rows so passes over little memory, and in one stream.
 *
 * @param width in bytes a row
 * @param words null unless the numbers are codes
 */
record Narrowed(
        byte[] packed,
        int width,
        long base,
        long divisor,
        boolean @Nullable [] nulls,
        @Nullable Bytes words,
        int wordCount,
        int rows,
        long madeBytes)
        implements Deferred.Source {
    /** @param source of numbers or codes */
    static Narrowed of(Deferred.Source source) {
        int rows = source.rows();
        try (Scratch scratch = Scratch.open()) {
            Vector all = source.at(null, rows, scratch);
            if (all instanceof Dictionary coded) {
                int width = Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(coded.size() - 1), Byte.SIZE);
                byte[] packed = pack(coded.codes(), rows, width);
                return new Narrowed(
                        packed, width, 0, 1, all.nulls(), coded.words(), coded.size(), rows, source.madeBytes());
            }
            long[] values = ((Longs) all).values();
            Extent extent = Extent.of(values, 0, rows);
            int width = Math.ceilDiv(extent.bits(), Byte.SIZE);
            byte[] packed = pack(values, rows, width, extent);
            return new Narrowed(
                    packed,
                    width,
                    extent.lowest(),
                    extent.divisor().value(),
                    all.nulls(),
                    null,
                    0,
                    rows,
                    source.madeBytes());
        }
    }

    private static byte[] pack(int[] codes, int rows, int width) {
        byte[] packed = new byte[width * rows + Long.BYTES];
        for (int i = 0; i < rows; i++) {
            Memory.putLong(packed, width * i, codes[i]);
        }
        return packed;
    }

    private static byte[] pack(long[] values, int rows, int width, Extent extent) {
        byte[] packed = new byte[width * rows + Long.BYTES];
        long base = extent.lowest();
        int twos = extent.divisor().shift();
        long inverse = extent.divisor().inverse();
        for (int i = 0; i < rows; i++) {
            Memory.putLong(packed, width * i, ((values[i] - base) >>> twos) * inverse);
        }
        return packed;
    }

    long sizeInBytes() {
        return (long) packed.length
                + (nulls == null ? 0 : nulls.length)
                + (words == null ? 0 : Vectors.sizeInBytes(words, wordCount));
    }

    @Override
    public Vector at(int @Nullable [] positions, int count, Scratch scratch) {
        boolean[] missing = positions == null ? nulls : Vectors.gather(nulls, positions, count);
        if (words == null) {
            return new Longs(read(positions, count, scratch.longs(count)), missing);
        }
        int[] codes = scratch.ints(count);
        try (Scratch brief = Scratch.open()) {
            return new Dictionary(
                    Vectors.narrow(read(positions, count, brief.longs(count)), count, codes),
                    words,
                    wordCount,
                    missing);
        }
    }

    private long[] read(int @Nullable [] positions, int count, long[] values) {
        new Field(0, 0, Byte.SIZE * width, base, divisor, false)
                .read(packed, 0, width, new PageInput.Chosen(positions, 0, count, 0), values, null);
        return values;
    }
}
