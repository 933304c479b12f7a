package reckon.planner.estimate;

import reckon.plan.Type;

/** The bytes of one value in memory or on the wire, before compression. */
final class Widths {
    /** What a text costs besides its characters. */
    static final double TEXT_OVERHEAD_BYTES = 4;

    private Widths() {}

    static boolean varies(Type type) {
        return type.kind() == Type.Kind.VARCHAR
                || type.kind() == Type.Kind.BLOB
                || !type.children().isEmpty();
    }

    static double of(Type type) {
        return switch (type.kind()) {
            case BOOLEAN, TINYINT, UTINYINT -> 1;
            case SMALLINT, USMALLINT -> 2;
            case INTEGER, UINTEGER, FLOAT, DATE -> 4;
            case BIGINT, UBIGINT, DOUBLE, TIME, TIMETZ -> 8;
            case TIMESTAMP_S, TIMESTAMP_MS, TIMESTAMP, TIMESTAMP_NS, TIMESTAMPTZ -> 8;
            case HUGEINT, UHUGEINT, INTERVAL, UUID -> 16;
            case DECIMAL -> type.width() <= 9 ? 4 : type.width() <= 18 ? 8 : 16;
            case VARCHAR, BLOB -> TEXT_OVERHEAD_BYTES + 16;
            case STRUCT -> type.children().stream().mapToDouble(Widths::of).sum();
            case LIST, ARRAY, MAP ->
                8 + 4 * type.children().stream().mapToDouble(Widths::of).sum();
        };
    }
}
