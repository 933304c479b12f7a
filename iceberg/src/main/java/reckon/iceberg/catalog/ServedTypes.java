package reckon.iceberg.catalog;

import java.util.Optional;
import org.apache.iceberg.types.Type.PrimitiveType;
import org.apache.iceberg.types.Types;
import reckon.plan.Type;
import reckon.sql.write.PublishedTypes;

/** The published types that both Spark and pyiceberg read rightly, with a filter too. */
final class ServedTypes {
    private ServedTypes() {}

    /** Empty for a nested type, and for one that is refused. */
    static Optional<PrimitiveType> of(Type type) {
        return Optional.ofNullable(
                switch (type.kind()) {
                    case BOOLEAN -> Types.BooleanType.get();
                    case TINYINT, SMALLINT, INTEGER -> Types.IntegerType.get();
                    case BIGINT -> Types.LongType.get();
                    case FLOAT -> Types.FloatType.get();
                    case DOUBLE -> Types.DoubleType.get();
                    case DECIMAL -> Types.DecimalType.of(type.width(), type.scale());
                    case DATE -> Types.DateType.get();
                    case TIMESTAMP -> Types.TimestampType.withoutZone();
                    case TIMESTAMPTZ -> Types.TimestampType.withZone();
                    case VARCHAR -> Types.StringType.get();
                    case BLOB -> Types.BinaryType.get();
                    // Spark's filters on Iceberg's own uuid silently find nothing.
                    case UUID -> Types.FixedType.ofLength(16);
                    case UTINYINT, USMALLINT, UINTEGER, UBIGINT, HUGEINT, UHUGEINT -> null;
                    case TIME, TIMETZ, TIMESTAMP_S, TIMESTAMP_MS, TIMESTAMP_NS, INTERVAL -> null;
                    case LIST, ARRAY, STRUCT, MAP -> null;
                });
    }

    /** It does not look at the types within a nested one. */
    static void check(Type type, String column, String run) {
        if (type.children().isEmpty() && of(type).isEmpty()) {
            throw RefusedTable.of(
                    column,
                    run,
                    "is %s, which Iceberg's readers fail on or misread".formatted(type),
                    "Cast it to " + substitute(type));
        }
        if (type.kind() != Type.Kind.STRUCT
                && type.children().stream().anyMatch(child -> child.kind() == Type.Kind.STRUCT)) {
            throw RefusedTable.of(
                    column,
                    run,
                    "is a list or map of structs, whose NULL pyiceberg reads as empty",
                    "Unnest it or cast it to JSON");
        }
    }

    private static String substitute(Type type) {
        return switch (type.kind()) {
            case UTINYINT, USMALLINT -> "INTEGER";
            case UINTEGER -> "BIGINT";
            case UBIGINT -> "DECIMAL(20,0)";
            case TIME -> "VARCHAR";
            case TIMESTAMP_NS -> "TIMESTAMP";
            // Only earlier releases published the others.
            default -> PublishedTypes.of(type).sql();
        };
    }
}
