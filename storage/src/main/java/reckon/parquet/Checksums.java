package reckon.parquet;

import java.util.List;

/** Verifies the pages of columns that DuckDB is about to read, since it ignores their checksums. */
public final class Checksums {
    private Checksums() {}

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
