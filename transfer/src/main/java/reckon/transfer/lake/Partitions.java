package reckon.transfer.lake;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBLogicalType;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.sql.Sql;

/** Numbers the partitions that a table's rows fall into. DuckDB calls Iceberg's own transforms for each row, so none is written twice. */
final class Partitions {
    private static final int MOST = 1_000;

    private final String table;
    private final PartitionSpec spec;
    private final List<LakeColumn> sources = new ArrayList<>();
    private final List<Function<String, @Nullable Object>> transforms = new ArrayList<>();
    private final Map<List<@Nullable Object>, Integer> numbers = new HashMap<>();
    private final List<List<@Nullable Object>> found = new ArrayList<>();

    Partitions(String table, PartitionSpec spec, List<LakeColumn> columns) {
        this.table = table;
        this.spec = spec;
        for (PartitionField field : spec.fields()) {
            if (field.transform().isVoid()) {
                continue;
            }
            LakeColumn source = columns.stream()
                    .filter(column -> column.field().fieldId() == field.sourceId() && column.isOrdered())
                    .findFirst()
                    .orElseThrow(() -> new ReckonException(
                            USAGE,
                            "%s is partitioned by %s, which needs a column of the run that is no float, blob or nested value."
                                    .formatted(table, spec.schema().findColumnName(field.sourceId()))));
            @SuppressWarnings("unchecked") // It is bound to the type of the values that it gets.
            Function<@Nullable Object, @Nullable Object> transform = (Function<@Nullable Object, @Nullable Object>)
                    field.transform().bind(source.field().type());
            sources.add(source);
            transforms.add(text -> transform.apply(source.valueOf(text)));
        }
    }

    /** SQL for the number of a row's partition. */
    String register(Connection duck) {
        String name = "partition_" + UUID.randomUUID().toString().replace('-', '_');
        if (sources.isEmpty()) {
            return Integer.toString(numberOf(new Object[0]));
        }
        try (var builder = DuckDBFunctions.scalarFunction();
                DuckDBLogicalType text = DuckDBLogicalType.of(DuckDBColumnType.VARCHAR)) {
            builder.withName(name)
                    .withVarArgs(text)
                    .withReturnType(Integer.class)
                    .withVolatile()
                    .withVarArgsFunction(this::numberOf)
                    .register(duck);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
        return name + "(" + Sql.commas(sources, source -> source.textOf(source.sql())) + ")";
    }

    private int numberOf(Object[] texts) {
        List<@Nullable Object> values = new ArrayList<>();
        for (int i = 0; i < texts.length; i++) {
            values.add(transforms.get(i).apply((String) texts[i]));
        }
        return numbers.computeIfAbsent(values, _ -> {
            if (found.size() == MOST) {
                throw new ReckonException(
                        USAGE,
                        "the rows fall into more than %d partitions of %s, which is partitioned by %s"
                                .formatted(MOST, table, Lists.map(spec.fields(), PartitionField::name)));
            }
            found.add(values);
            return found.size() - 1;
        });
    }

    PartitionData of(int number) {
        PartitionData partition = new PartitionData(spec.partitionType());
        var values = found.get(number).iterator();
        for (int i = 0; i < spec.fields().size(); i++) {
            partition.set(i, spec.fields().get(i).transform().isVoid() ? null : values.next());
        }
        return partition;
    }
}
