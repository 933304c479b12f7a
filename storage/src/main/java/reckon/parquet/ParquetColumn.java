package reckon.parquet;

import org.jspecify.annotations.Nullable;
import reckon.plan.Type;

/**
 * A top-level column, which covers {@code leaves} chunks of each row group from {@code firstLeaf} on.
 *
 * @param flat null if only DuckDB can tell its type and read it
 * @param signature of its whole subtree, so that equal columns have equal types even where only DuckDB knows them
 */
public record ParquetColumn(
        String name, int firstLeaf, int leaves, @Nullable Flat flat, long signature) {
    /** @param width the bytes of one PLAIN value, where that is fixed */
    public record Flat(Type type, Stored stored, int width, boolean optional) {}

    /** How a PLAIN value becomes the value that DuckDB stores. */
    public enum Stored {
        BIT,
        INT32,
        UINT32,
        /** Also a DOUBLE, whose bits are kept. */
        INT64,
        FLOAT,
        MILLISECONDS,
        /** Instants, which plans hold in microseconds. pandas writes these. */
        NANOSECONDS,
        INT96,
        BIG_ENDIAN,
        BYTES
    }
}
