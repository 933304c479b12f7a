package reckon.output;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.parquet.HeaderChecksums;

/** What the footer says of one column of one row group. A dictionary page, if any, lies before the data page. */
record Chunk(
        String name,
        StoredType type,
        int encoding,
        int rows,
        int nulls,
        @Nullable Range range,
        long offset,
        long dataOffset,
        long storedBytes,
        long plainBytes,
        HeaderChecksums headers) {
    private static final int ZSTD = 6;

    /** The lowest and highest value, in the plain encoding. */
    record Range(byte[] lowest, byte[] highest) {}

    /** Writes the fields of a ColumnChunk. */
    void describe(ThriftOutput chunk) {
        chunk.int64(2, 0).struct(3, this::describeColumn);
    }

    private void describeColumn(ThriftOutput column) {
        boolean hasDictionary = encoding == Encodings.RLE_DICTIONARY;
        column.int32(1, type.physical().ordinal())
                .int32s(
                        2,
                        hasDictionary
                                ? List.of(Encodings.PLAIN, Encodings.RLE, encoding)
                                : List.of(Encodings.RLE, encoding))
                .strings(3, List.of(name))
                .int32(4, ZSTD)
                .int64(5, rows)
                .int64(6, plainBytes)
                .int64(7, storedBytes)
                .structs(
                        8,
                        List.of(headers.text()),
                        (text, pair) -> pair.string(1, HeaderChecksums.KEY).string(2, text))
                .int64(9, dataOffset);
        if (hasDictionary) {
            column.int64(11, offset);
        }
        column.struct(12, statistics -> {
            statistics.int64(3, nulls);
            if (range != null) {
                statistics.binary(5, range.highest()).binary(6, range.lowest());
            }
        });
    }
}
