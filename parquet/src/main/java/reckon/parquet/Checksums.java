package reckon.parquet;

import java.util.Arrays;
import java.util.List;

/** Verifies the pages of columns that DuckDB is about to read, since it ignores their checksums. */
public final class Checksums {
    private static final int CREATED_BY = 6;

    private Checksums() {}

    /**
     * Whether the end of a file holds all of its footer, and that names Reckon's writer, which gives every page a checksum.
     * Its headers must have theirs too, which releases before 0.12.0 did not write.
     */
    public static boolean coverEveryPage(byte[] end) {
        int footerEnd = end.length - Trailer.BYTES;
        int length = footerEnd < 0 ? -1 : ByteCursor.intAt(end, footerEnd);
        if (length <= 0 || length > footerEnd) {
            return false;
        }
        byte[] bytes = Arrays.copyOfRange(end, footerEnd - length, end.length);
        Thrift footer = new Thrift(bytes, length);
        for (int id = footer.field(0); id != 0; id = footer.field(id)) {
            if (id == CREATED_BY) {
                return footer.string().startsWith("Reckon ") && coverHeaders(Footer.parse(bytes, 1));
            }
            footer.skip();
        }
        return false;
    }

    private static boolean coverHeaders(Footer footer) {
        return footer.groups().stream()
                .flatMap(group -> group.chunks().stream())
                .noneMatch(chunk -> chunk.headers().ofPages().isEmpty());
    }

    public static void verify(
            RandomAccess file, List<Footer.RowGroup> groups, List<ParquetColumn> columns, Workspace workspace) {
        for (Footer.RowGroup group : groups) {
            for (ParquetColumn column : columns) {
                try {
                    for (Footer.Chunk chunk : group.chunksOf(column)) {
                        new PageReader(file, chunk, workspace).verifyAll(group.rows() == 0 ? 0 : chunk.values());
                    }
                } catch (MalformedParquetException | ArithmeticException e) {
                    throw new MalformedParquetException("in column " + column.name() + ", " + e.getMessage(), e);
                }
            }
        }
    }
}
