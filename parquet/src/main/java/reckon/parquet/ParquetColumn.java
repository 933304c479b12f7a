package reckon.parquet;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.plan.Type;
import reckon.plan.Type.Kind;

/**
 * A top-level column, which covers one chunk of each row group for each of its leaves, from {@code firstLeaf} on.
 *
 * @param flat null if only DuckDB can tell its type and read it
 * @param signature of its whole subtree, so that equal columns have equal types even where only DuckDB knows them
 * @param fieldIds those that its writer gave to it and to the fields within it, in the order of the schema
 */
public record ParquetColumn(
        String name,
        int firstLeaf,
        List<Leaf> leaves,
        @Nullable Flat flat,
        long signature,
        List<Integer> fieldIds) {
    /**
     * @param width the bytes of one PLAIN value, where that is fixed
     * @param storedScale the digits after the point of a decimal as it is stored
     */
    public record Flat(Type type, Stored stored, int width, boolean optional, int storedScale) {}

    /** How a PLAIN value becomes the value that DuckDB stores. */
    public enum Stored {
        BIT,
        INT32,
        UINT32,
        /** Also a DOUBLE, whose bits are kept. */
        INT64,
        FLOAT,
        MILLISECONDS,
        NANOSECONDS,
        INT96,
        BIG_ENDIAN,
        /** A big-endian decimal of another scale than its type's, or of any width. */
        RESCALED,
        BYTES
    }

    /** This column, read as a type that it fits. Empty if a {@link ColumnReader} cannot give that type. */
    public Optional<ParquetColumn> as(Type type) {
        if (flat == null) {
            return Optional.empty();
        }
        if (flat.type.equals(type)) {
            return Optional.of(this);
        }
        boolean decimal = type.kind() == Kind.DECIMAL;
        Stored stored = switch (flat.stored) {
            case INT32, UINT32 ->
                (type.kind() == Kind.INTEGER && flat.type.kind() != Kind.UINTEGER) || type.kind() == Kind.BIGINT
                        ? flat.stored
                        : null;
            case FLOAT -> type.kind() == Kind.DOUBLE ? flat.stored : null;
            case BIG_ENDIAN -> !decimal ? null : type.scale() == flat.storedScale ? flat.stored : Stored.RESCALED;
            case RESCALED -> decimal ? flat.stored : null;
            case BIT, INT64, MILLISECONDS, NANOSECONDS, INT96, BYTES -> null;
        };
        return Optional.ofNullable(stored)
                .map(how -> new Flat(type, how, flat.width, flat.optional, flat.storedScale))
                .map(widened -> new ParquetColumn(name, firstLeaf, leaves, widened, signature, fieldIds));
    }
}
