package reckon.duck;

import reckon.plan.Type;

/** How DuckDB lays out the values of a type in a vector. */
enum Storage {
    INT8,
    INT16,
    INT32,
    INT64,
    INT128,
    FLOAT,
    STRING,
    LIST,
    ARRAY,
    STRUCT;

    static Storage of(Type type) {
        return switch (type.kind()) {
            case BOOLEAN, TINYINT, UTINYINT -> INT8;
            case SMALLINT, USMALLINT -> INT16;
            case INTEGER, UINTEGER, DATE -> INT32;
            case BIGINT, UBIGINT, DOUBLE, TIME, TIMETZ -> INT64;
            case TIMESTAMP_S, TIMESTAMP_MS, TIMESTAMP, TIMESTAMP_NS, TIMESTAMPTZ -> INT64;
            case HUGEINT, UHUGEINT, INTERVAL, UUID -> INT128;
            case DECIMAL -> ofDecimal(type.width());
            case FLOAT -> FLOAT;
            case VARCHAR, BLOB -> STRING;
            case LIST, MAP -> LIST;
            case ARRAY -> ARRAY;
            case STRUCT -> STRUCT;
        };
    }

    private static Storage ofDecimal(int digits) {
        if (digits <= 4) {
            return INT16;
        }
        if (digits <= 9) {
            return INT32;
        }
        return digits <= 18 ? INT64 : INT128;
    }

    /** The bits to keep of a narrow integer that was extended by its sign. */
    static long mask(Type type) {
        return switch (type.kind()) {
            case UTINYINT -> 0xffL;
            case USMALLINT -> 0xffffL;
            case UINTEGER -> 0xffff_ffffL;
            default -> -1L;
        };
    }

    /** What the one child vector of a LIST, MAP or ARRAY holds. */
    static Type element(Type type) {
        return type.kind() == Type.Kind.MAP
                ? new Type(Type.Kind.STRUCT, "entry", 0, 0, type.children())
                : type.children().getFirst();
    }

    /** The length of an ARRAY, which is spelt {@code element[length]}. */
    static int arrayLength(Type type) {
        String sql = type.sql();
        return Integer.parseInt(sql, sql.lastIndexOf('[') + 1, sql.length() - 1, 10);
    }
}
