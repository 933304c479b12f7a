package reckon.output;

import java.util.Optional;
import reckon.plan.Type;

/**
 * How a type is declared in a Parquet file.
 *
 * @param annotation the format's number for the converted type, or -1 without one
 */
record StoredType(Type type, Physical physical, int annotation) {
    /** In the order of the format's numbers. */
    enum Physical {
        BOOLEAN,
        INT32,
        INT64,
        INT96,
        FLOAT,
        DOUBLE,
        BYTE_ARRAY,
        FIXED_LEN_BYTE_ARRAY
    }

    private static final int NONE = -1;
    private static final int UTF8 = 0;
    private static final int DECIMAL = 5;
    private static final int DATE = 6;
    private static final int TIMESTAMP_MICROS = 10;
    private static final int UINT_8 = 11;
    private static final int UINT_16 = 12;
    private static final int INT_8 = 15;
    private static final int INT_16 = 16;
    private static final int INT_32 = 17;
    private static final int INT_64 = 18;
    private static final int OPTIONAL = 1;

    /** Empty for the types that are left to DuckDB's writer. */
    static Optional<StoredType> of(Type type) {
        return Optional.ofNullable(
                switch (type.kind()) {
                    case BOOLEAN -> new StoredType(type, Physical.BOOLEAN, NONE);
                    case TINYINT -> new StoredType(type, Physical.INT32, INT_8);
                    case SMALLINT -> new StoredType(type, Physical.INT32, INT_16);
                    case INTEGER -> new StoredType(type, Physical.INT32, INT_32);
                    case BIGINT -> new StoredType(type, Physical.INT64, INT_64);
                    case UTINYINT -> new StoredType(type, Physical.INT32, UINT_8);
                    case USMALLINT -> new StoredType(type, Physical.INT32, UINT_16);
                    case FLOAT -> new StoredType(type, Physical.FLOAT, NONE);
                    case DOUBLE -> new StoredType(type, Physical.DOUBLE, NONE);
                    case DECIMAL -> new StoredType(type, ofDecimal(type.width()), DECIMAL);
                    case DATE -> new StoredType(type, Physical.INT32, DATE);
                    case TIMESTAMP, TIMESTAMPTZ -> new StoredType(type, Physical.INT64, TIMESTAMP_MICROS);
                    // JSON is text with an annotation of its own.
                    case VARCHAR -> type.equals(Type.VARCHAR) ? new StoredType(type, Physical.BYTE_ARRAY, UTF8) : null;
                    case BLOB -> type.equals(Type.BLOB) ? new StoredType(type, Physical.BYTE_ARRAY, NONE) : null;
                    case UINTEGER, UBIGINT, HUGEINT, UHUGEINT, UUID, INTERVAL, TIME, TIMETZ -> null;
                    case TIMESTAMP_S, TIMESTAMP_MS, TIMESTAMP_NS, LIST, ARRAY, STRUCT, MAP -> null;
                });
    }

    private static Physical ofDecimal(int digits) {
        return digits <= 9 ? Physical.INT32 : digits <= 18 ? Physical.INT64 : Physical.FIXED_LEN_BYTE_ARRAY;
    }

    /** Writes the fields of a SchemaElement. */
    void declare(String name, ThriftOutput element) {
        element.int32(1, physical.ordinal());
        if (physical == Physical.FIXED_LEN_BYTE_ARRAY) {
            element.int32(2, 2 * Long.BYTES);
        }
        element.int32(3, OPTIONAL).string(4, name);
        if (annotation != NONE) {
            element.int32(6, annotation);
        }
        if (annotation == DECIMAL) {
            element.int32(7, type.scale()).int32(8, type.width());
            element.struct(
                    10,
                    logical -> logical.struct(
                            5, decimal -> decimal.int32(1, type.scale()).int32(2, type.width())));
        } else if (annotation == TIMESTAMP_MICROS) {
            boolean isInstant = type.kind() == Type.Kind.TIMESTAMPTZ;
            element.struct(
                    10,
                    logical -> logical.struct(8, time -> time.bool(1, isInstant).struct(2, unit -> unit.tag(2))));
        }
    }
}
