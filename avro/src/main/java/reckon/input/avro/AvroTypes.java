package reckon.input.avro;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import reckon.input.format.Layout;
import reckon.input.types.StoredTypes;
import reckon.input.types.Widening;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.plan.Type.Kind;
import reckon.sql.database.Types;

/** The types of SQL for those of Avro. */
final class AvroTypes {
    static final int MAX_DIGITS = 38;

    private static final int MAX_DEPTH = 64;

    record Column(String name, Schema schema) {
        /** One that has none can be left unread. */
        Type type() {
            return of(schema).orElse(Type.VARCHAR);
        }
    }

    private AvroTypes() {}

    /** A topic of plain values has one. */
    static List<Column> columnsOf(Schema file) {
        return file.getType() == Schema.Type.RECORD
                ? Lists.map(file.getFields(), field -> new Column(field.name(), field.schema()))
                : List.of(new Column("value", file));
    }

    /** Empty if it has a record that is empty or holds itself, or a union of types that no one type holds. */
    static Optional<Type> of(Schema schema) {
        return of(schema, List.of());
    }

    private static Optional<Type> of(Schema schema, List<String> within) {
        return switch (schema.getType()) {
            case NULL -> Optional.of(StoredTypes.NOTHING);
            case UNION -> ofAll(schema.getTypes(), within).flatMap(types -> Widening.common(types, false));
            case ARRAY -> of(schema.getElementType(), within).map(Type::listOf);
            case MAP ->
                of(schema.getValueType(), within)
                        .map(value -> Types.withChildren(Type.of(Kind.MAP), List.of(Type.VARCHAR, value)));
            case RECORD ->
                schema.getFields().isEmpty() || within.contains(schema.getFullName()) || within.size() > MAX_DEPTH
                        ? Optional.empty()
                        : ofAll(
                                        Lists.map(schema.getFields(), Schema.Field::schema),
                                        Lists.join(within, List.of(schema.getFullName())))
                                .map(types -> Types.struct(Lists.map(schema.getFields(), Schema.Field::name), types));
            default -> Optional.of(ofScalar(schema));
        };
    }

    private static Optional<List<Type>> ofAll(List<Schema> schemas, List<String> within) {
        List<Type> types =
                schemas.stream().flatMap(each -> of(each, within).stream()).toList();
        return Optional.of(types).filter(_ -> types.size() == schemas.size());
    }

    /** Another branch of the union that only its name may tell from this one. */
    static Optional<Schema> twinOf(Schema branch, Schema union) {
        return union.getTypes().stream()
                .filter(other -> other.getType() == branch.getType()
                        && !other.getFullName().equals(branch.getFullName()))
                .filter(other -> switch (branch.getType()) {
                    case RECORD -> !hasOwnValue(branch, other) && !hasOwnValue(other, branch);
                    case ENUM -> !Collections.disjoint(branch.getEnumSymbols(), other.getEnumSymbols());
                    default ->
                        branch.getFixedSize() == other.getFixedSize()
                                || !ofScalar(branch).equals(Type.BLOB);
                })
                .findFirst();
    }

    /** Whether it has a field that is never NULL, and that the other record lacks. */
    private static boolean hasOwnValue(Schema record, Schema other) {
        List<String> keys = Lists.map(other.getFields(), field -> Layout.keyOf(field.name()));
        return record.getFields().stream()
                .anyMatch(field -> !field.schema().isNullable() && !keys.contains(Layout.keyOf(field.name())));
    }

    static String logicalName(Schema schema) {
        LogicalType logical = schema.getLogicalType();
        return logical == null ? "" : logical.getName();
    }

    static Type ofScalar(Schema schema) {
        // Kafka Connect gives every decimal 64 digits unless it is told otherwise, so those are checked value by value.
        if (schema.getLogicalType() instanceof LogicalTypes.Decimal decimal && decimal.getScale() <= MAX_DIGITS) {
            return Type.decimal(Math.min(MAX_DIGITS, decimal.getPrecision()), decimal.getScale());
        }
        return switch (logicalName(schema)) {
            case "date" -> Type.of(Kind.DATE);
            case "time-millis", "time-micros" -> Type.of(Kind.TIME);
            case "timestamp-millis", "timestamp-micros", "timestamp-nanos" -> Type.of(Kind.TIMESTAMPTZ);
            case "local-timestamp-millis", "local-timestamp-micros" -> Type.of(Kind.TIMESTAMP);
            case "local-timestamp-nanos" -> Type.of(Kind.TIMESTAMP_NS);
            default ->
                switch (schema.getType()) {
                    case BOOLEAN -> Type.BOOLEAN;
                    case INT -> Type.INTEGER;
                    case LONG -> Type.BIGINT;
                    case FLOAT -> Type.of(Kind.FLOAT);
                    case DOUBLE -> Type.DOUBLE;
                    case STRING, ENUM -> Type.VARCHAR;
                    default -> Type.BLOB;
                };
        };
    }
}
