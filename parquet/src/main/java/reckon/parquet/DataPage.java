package reckon.parquet;

import org.jspecify.annotations.Nullable;
import reckon.parquet.ParquetColumn.Flat;
import reckon.parquet.ParquetColumn.Stored;

/**
 * A decompressed page of some rows of a column.
 *
 * @param buffer is borrowed from the {@link Workspace}
 * @param presence null if every row has a value
 * @param codes null if the values are PLAIN
 * @param plain the values, unless there are codes
 */
record DataPage(
        long startRow,
        long endRow,
        byte[] buffer,
        @Nullable Presence presence,
        int values,
        @Nullable Runs codes,
        ByteCursor plain) {

    static DataPage of(Flat column, long startRow, PageHeader header, ByteCursor body) {
        Presence presence = readLevels(column, header, body);
        int count = presence == null ? header.values : presence.valuesBefore(header.values);
        Runs codes = null;
        ByteCursor plain = body;
        if (count == 0) {
            codes = new Runs(body, 0, 0);
        } else if (column.stored() == Stored.BIT) {
            codes = booleans(header.encoding, body, count);
        } else if (header.encoding == PageHeader.RLE_DICTIONARY || header.encoding == PageHeader.PLAIN_DICTIONARY) {
            codes = new Runs(body, body.unsignedByte(), count);
        } else if (header.encoding != PageHeader.PLAIN) {
            plain = RareEncodings.toPlain(header.encoding, body, count, column.width());
        }
        return new DataPage(startRow, startRow + header.values, body.bytes, presence, count, codes, plain);
    }

    private static @Nullable Presence readLevels(Flat column, PageHeader header, ByteCursor body) {
        if (!column.optional()) {
            body.take(header.definitionBytes);
            return null;
        }
        if (header.levelEncoding != PageHeader.RLE) {
            throw new MalformedParquetException("NULLs have the unsupported encoding " + header.levelEncoding);
        }
        int bytes = header.type == PageHeader.DATA ? body.littleEndianInt() : header.definitionBytes;
        Runs levels = new Runs(body.slice(bytes), 1, header.values);
        return levels.areOnes() ? null : new Presence(levels.toBitmap(header.values));
    }

    private static Runs booleans(int encoding, ByteCursor body, int count) {
        return switch (encoding) {
            case PageHeader.PLAIN -> Runs.ofBits(body, count);
            case PageHeader.RLE -> new Runs(body.slice(body.littleEndianInt()), 1, count);
            default -> throw new MalformedParquetException("booleans have the unsupported encoding " + encoding);
        };
    }

    /** Its own of the rows {@code firstRow + rows[i]}, from an index on that is its own. */
    Picks picks(long firstRow, int[] rows, int from, int to) {
        return new Picks(rows, from, to, (int) (firstRow - startRow)).before(endRow - startRow);
    }
}
