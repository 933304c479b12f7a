package reckon.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A DuckDB type.
 *
 * @param sql the type as DuckDB spells it in a cast
 * @param width the digits of a DECIMAL, else 0
 * @param scale the digits after the point of a DECIMAL, else 0
 * @param children the element of a LIST or ARRAY, the fields of a STRUCT, or the key and value of a MAP
 */
public record Type(Kind kind, String sql, int width, int scale, List<Type> children) {
    public static final Type BOOLEAN = of(Kind.BOOLEAN);
    public static final Type INTEGER = of(Kind.INTEGER);
    public static final Type BIGINT = of(Kind.BIGINT);
    public static final Type HUGEINT = of(Kind.HUGEINT);
    public static final Type DOUBLE = of(Kind.DOUBLE);
    public static final Type VARCHAR = of(Kind.VARCHAR);
    public static final Type BLOB = of(Kind.BLOB);

    public enum Kind {
        BOOLEAN,
        TINYINT,
        SMALLINT,
        INTEGER,
        BIGINT,
        HUGEINT,
        UTINYINT,
        USMALLINT,
        UINTEGER,
        UBIGINT,
        UHUGEINT,
        FLOAT,
        DOUBLE,
        DECIMAL,
        DATE,
        TIME,
        TIMETZ,
        TIMESTAMP_S,
        TIMESTAMP_MS,
        TIMESTAMP,
        TIMESTAMP_NS,
        TIMESTAMPTZ,
        INTERVAL,
        UUID,
        VARCHAR,
        BLOB,
        LIST,
        ARRAY,
        STRUCT,
        MAP
    }

    /** A type without parameters. */
    public static Type of(Kind kind) {
        return new Type(kind, kind.name(), 0, 0, List.of());
    }

    public static Type decimal(int width, int scale) {
        return new Type(Kind.DECIMAL, "DECIMAL(" + width + "," + scale + ")", width, scale, List.of());
    }

    public static Type listOf(Type element) {
        return new Type(Kind.LIST, element.sql + "[]", 0, 0, List.of(element));
    }

    /** Whether it is a signed integer or a decimal. */
    public boolean isExact() {
        return switch (kind) {
            case TINYINT, SMALLINT, INTEGER, BIGINT, HUGEINT, DECIMAL -> true;
            default -> false;
        };
    }

    /** Whether its values are signed integers of up to 64 bits, as they are stored, and in their order. */
    public boolean isCounted() {
        return switch (kind) {
            case TINYINT, SMALLINT, INTEGER, BIGINT, UTINYINT, USMALLINT, UINTEGER, DATE, TIMESTAMP, TIMESTAMPTZ ->
                true;
            case DECIMAL -> width <= 18;
            default -> false;
        };
    }

    public boolean isFloatingPoint() {
        return kind == Kind.FLOAT || kind == Kind.DOUBLE;
    }

    /** Whether two equal values can still be told apart, as 0.0 and -0.0 can, or 1 day and 24 hours. */
    public boolean hidesDifferences() {
        return isFloatingPoint() || kind == Kind.INTERVAL || children.stream().anyMatch(Type::hidesDifferences);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other
                || (other instanceof Type type
                        && sql.equals(type.sql)
                        && kind == type.kind
                        && width == type.width
                        && scale == type.scale
                        && children.equals(type.children));
    }

    /** The text keeps its hash, and tells nearly all types apart. */
    @Override
    public int hashCode() {
        return sql.hashCode();
    }

    @Override
    public String toString() {
        return sql;
    }
}
