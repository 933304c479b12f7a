package reckon.output;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import reckon.plan.Column;
import reckon.plan.Lists;
import reckon.plan.Type;
import reckon.plan.Type.Kind;
import reckon.sql.database.Types;
import reckon.sql.write.PublishedTypes;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Spark 4 refuses a whole file that has one of Parquet's types UUID, TIME or timestamp in nanoseconds, unless the footer
 * tells it what to read them as. Other readers ignore that entry, and see the types themselves.
 */
public final class SparkSchema {
    public static final String FOOTER_KEY = "org.apache.spark.sql.parquet.row.metadata";

    private static final Set<Kind> UNKNOWN_TO_SPARK = Set.of(Kind.UUID, Kind.TIME, Kind.TIMESTAMP_NS);
    private static final JsonNodeFactory JSON = JsonNodeFactory.instance;

    private SparkSchema() {}

    /** The entry for a table with these columns, if it needs one. */
    public static Optional<String> of(List<Column> columns) {
        List<Type> types = Lists.map(columns, column -> PublishedTypes.of(column.type()));
        return types.stream().anyMatch(SparkSchema::isUnknown)
                ? Optional.of(struct(Lists.map(columns, Column::name), types).toString())
                : Optional.empty();
    }

    private static boolean isUnknown(Type type) {
        return UNKNOWN_TO_SPARK.contains(type.kind())
                || type.children().stream().anyMatch(SparkSchema::isUnknown);
    }

    private static JsonNode struct(List<String> names, List<Type> types) {
        ObjectNode struct = JSON.objectNode().put("type", "struct");
        ArrayNode fields = struct.putArray("fields");
        for (int i = 0; i < names.size(); i++) {
            fields.addObject()
                    .put("name", names.get(i))
                    .put("nullable", true)
                    .set("type", describe(types.get(i)))
                    .putObject("metadata");
        }
        return struct;
    }

    private static JsonNode describe(Type type) {
        return switch (type.kind()) {
            case BOOLEAN -> JSON.stringNode("boolean");
            case TINYINT -> JSON.stringNode("byte");
            case SMALLINT, UTINYINT -> JSON.stringNode("short");
            case INTEGER, USMALLINT -> JSON.stringNode("integer");
            case BIGINT, UINTEGER, TIME, TIMESTAMP_NS -> JSON.stringNode("long");
            case UBIGINT -> describe(Type.decimal(20, 0));
            case FLOAT -> JSON.stringNode("float");
            case DOUBLE -> JSON.stringNode("double");
            case DECIMAL -> JSON.stringNode("decimal(" + type.width() + "," + type.scale() + ")");
            case DATE -> JSON.stringNode("date");
            case TIMESTAMP -> JSON.stringNode("timestamp_ntz");
            case TIMESTAMPTZ -> JSON.stringNode("timestamp");
            case VARCHAR -> JSON.stringNode("string");
            case BLOB, UUID -> JSON.stringNode("binary");
            case STRUCT -> struct(Types.fieldNames(type), type.children());
            case LIST ->
                JSON.objectNode()
                        .put("type", "array")
                        .put("containsNull", true)
                        .set("elementType", describe(type.children().getFirst()));
            case MAP ->
                JSON.objectNode()
                        .put("type", "map")
                        .put("valueContainsNull", true)
                        .set("keyType", describe(type.children().getFirst()))
                        .set("valueType", describe(type.children().getLast()));
            case HUGEINT, UHUGEINT, INTERVAL, TIMETZ, TIMESTAMP_S, TIMESTAMP_MS, ARRAY ->
                throw new IllegalArgumentException(type + " is never published");
        };
    }
}
