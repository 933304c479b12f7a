package reckon.iceberg.scan;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Types.DecimalType;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.TimestampNanoType;
import org.apache.iceberg.types.Types.TimestampType;
import org.apache.iceberg.util.PartitionUtil;
import reckon.input.table.TableField;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.plan.Type;
import reckon.plan.Type.Kind;
import reckon.sql.Sql;
import reckon.sql.database.Types;

/** An Iceberg schema in the types of plans. */
final class TableColumns {
    private static final Type MAP = Type.of(Kind.MAP);

    private TableColumns() {}

    static List<TableField> of(Schema schema, TableMetadata metadata) {
        NameMapping mapping = NameMappingParser.fromJson(metadata.property(TableProperties.DEFAULT_NAME_MAPPING, "[]"));
        return Lists.map(schema.columns(), column -> fieldOf(column, mapping));
    }

    private static TableField fieldOf(NestedField field, NameMapping mapping) {
        List<TableField> children = Lists.map(childrenOf(field), child -> {
            if (child.initialDefault() != null) {
                throw new ReckonException(
                        ReckonException.Kind.DATA,
                        "The field %s.%s has a default for older rows, which Reckon reads only for a whole column."
                                .formatted(field.name(), child.name()));
            }
            return fieldOf(child, mapping);
        });
        MappedField mapped = mapping.find(field.fieldId());
        List<String> names = mapped == null ? List.of() : List.copyOf(mapped.names());
        return new TableField(field.fieldId(), field.name(), typeOf(field), names, children);
    }

    private static List<NestedField> childrenOf(NestedField field) {
        return field.type().isNestedType() ? field.type().asNestedType().fields() : List.of();
    }

    private static Type typeOf(NestedField field) {
        List<Type> children = Lists.map(childrenOf(field), TableColumns::typeOf);
        return switch (field.type().typeId()) {
            case BOOLEAN -> Type.BOOLEAN;
            case INTEGER, UNKNOWN -> Type.INTEGER;
            case LONG -> Type.BIGINT;
            case FLOAT -> Type.of(Kind.FLOAT);
            case DOUBLE -> Type.DOUBLE;
            case DECIMAL ->
                Type.decimal(((DecimalType) field.type()).precision(), ((DecimalType) field.type()).scale());
            case DATE -> Type.of(Kind.DATE);
            case TIME -> Type.of(Kind.TIME);
            case TIMESTAMP ->
                Type.of(((TimestampType) field.type()).shouldAdjustToUTC() ? Kind.TIMESTAMPTZ : Kind.TIMESTAMP);
            case TIMESTAMP_NANO ->
                Type.of(((TimestampNanoType) field.type()).shouldAdjustToUTC() ? Kind.TIMESTAMPTZ : Kind.TIMESTAMP_NS);
            // As in any Parquet file, a VARIANT is refused only if it is read.
            case STRING, VARIANT -> Type.VARCHAR;
            case UUID -> Type.of(Kind.UUID);
            case FIXED, BINARY, GEOMETRY, GEOGRAPHY -> Type.BLOB;
            case STRUCT -> Types.struct(Lists.map(childrenOf(field), NestedField::name), children);
            case LIST -> Type.listOf(children.getFirst());
            case MAP -> Types.withChildren(MAP, children);
        };
    }

    /** A column that a file lacks has the value of the file's partition, or else the default that it was added with. */
    static SortedMap<String, String> fallbacks(Schema schema, FileScanTask file) {
        Map<Integer, ?> partition = PartitionUtil.constantsMap(file);
        SortedMap<String, String> values = new TreeMap<>();
        for (NestedField column : schema.columns()) {
            Object value =
                    partition.containsKey(column.fieldId()) ? partition.get(column.fieldId()) : column.initialDefault();
            if (value != null) {
                Type type = typeOf(column);
                String text = Sql.literal(Transforms.identity().toHumanString(column.type(), value));
                values.put(
                        column.name(),
                        type.equals(Type.BLOB) ? "from_base64(" + text + ")" : "CAST(" + text + " AS " + type + ")");
            }
        }
        return values;
    }
}
