package reckon.iceberg.catalog;

import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.types.Types.NestedField;
import reckon.plan.Json;
import reckon.plan.Lists;
import tools.jackson.databind.node.ObjectNode;

/**
 * The partition specs that one table has ever had. Each has the run's key, and then the columns of a {@code PARTITIONED BY}
 * as they are. Like field ids, their ids follow from the order in which the layouts were met.
 */
final class Specs {
    /** Iceberg's first id for a partition's field. That of a column is as far from it as the column's own is from the key's. */
    private static final int FIRST_FIELD = 1000;

    private final Fields fields;

    /** By a spec's id, the field ids of its columns. */
    private final List<List<Integer>> sources = new ArrayList<>();

    Specs(List<History.TableLayout> layouts, String table, Fields fields) {
        this.fields = fields;
        sources.add(List.of(Fields.RUN_KEY.fieldId()));
        for (History.TableLayout layout : layouts) {
            if (History.fold(layout.table()).equals(table) && !sources.contains(sourcesOf(layout))) {
                sources.add(sourcesOf(layout));
            }
        }
    }

    private List<Integer> sourcesOf(History.TableLayout layout) {
        return Lists.join(sources.getFirst(), Lists.map(layout.partitionedBy(), fields::idOf));
    }

    int idOf(History.TableLayout layout) {
        return sources.indexOf(sourcesOf(layout));
    }

    int lastFieldId() {
        return sources.stream()
                .flatMap(List::stream)
                .mapToInt(Specs::fieldOf)
                .max()
                .orElseThrow();
    }

    private static int fieldOf(int source) {
        return FIRST_FIELD + source - Fields.RUN_KEY.fieldId();
    }

    /** Readers bind every spec to the current schema, also for an earlier snapshot. */
    boolean fits(int id, Schema schema) {
        return sources.get(id).stream().allMatch(source -> schema.findField(source) != null);
    }

    ObjectNode jsonOf(int id, Schema schema) {
        ObjectNode spec = Json.TEXT.createObjectNode().put("spec-id", id);
        for (int source : sources.get(id)) {
            spec.withArrayProperty("fields")
                    .addObject()
                    .put("name", nameOf(source, schema))
                    .put("transform", "identity")
                    .put("source-id", source)
                    .put("field-id", fieldOf(source));
        }
        return spec;
    }

    /** Its column's, with the id added if Avro would spell another partition's alike. Spark makes an Avro record of them. */
    private String nameOf(int source, Schema schema) {
        String name = schema.findField(source).name();
        boolean isAmbiguous = sources.stream()
                .flatMap(List::stream)
                .filter(other -> other != source && schema.findField(other) != null)
                .map(other -> AvroSchemaUtil.makeCompatibleName(
                        schema.findField(other).name()))
                .anyMatch(AvroSchemaUtil.makeCompatibleName(name)::equals);
        return isAmbiguous ? name + "_" + fieldOf(source) : name;
    }

    /** In the types of that layout's files. */
    PartitionSpec of(History.TableLayout layout) {
        List<NestedField> columns = Lists.filter(
                fields.flatColumnsOf(layout), column -> layout.partitionedBy().contains(column.name()));
        Schema schema = new Schema(Lists.join(List.of(Fields.RUN_KEY), columns));
        return PartitionSpecParser.fromJson(schema, jsonOf(idOf(layout), schema).toString());
    }
}
