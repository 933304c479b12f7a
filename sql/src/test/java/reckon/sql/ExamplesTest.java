package reckon.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.plan.Pipeline;
import reckon.plan.Rel;

class ExamplesTest {
    @TempDir
    Path folder;

    @Test
    void everyTpchQueryBecomesOperatorsWithTheSameRows() throws IOException, SQLException {
        try (Workbench bench = new Workbench(folder, true)) {
            for (TpchTable<?> table : TpchTable.getTables()) {
                generate(table, bench);
            }
            Pipeline pipeline = bench.assertSameAsStock(example("tpch/tpch.sql"));
            assertThat(pipeline.steps())
                    .filteredOn(step -> step.role() == Pipeline.Role.OUTPUT)
                    .hasSize(22);
            assertThat(Workbench.operators(pipeline)).noneMatch(Rel.Opaque.class::isInstance);
        }
    }

    static String example(String path) throws IOException {
        return Files.readString(Path.of(System.getProperty("reckon.home"), "examples", path));
    }

    private <E extends TpchEntity> void generate(TpchTable<E> table, Workbench bench) throws IOException {
        Path text = folder.resolve(table.getTableName() + ".tbl");
        Files.write(
                text,
                StreamSupport.stream(table.createGenerator(0.01, 1, 1).spliterator(), false)
                        .map(row -> row.toLine().replaceAll("\\|$", ""))
                        .toList());
        String columns = Sql.commas(table.getColumns(), column -> column.getColumnName() + ": '" + type(column) + "'");
        bench.write(
                table.getTableName() + "/0.parquet",
                "FROM read_csv(" + Sql.literal(text.toString()) + ", delim = '|', header = false, columns = {" + columns
                        + "})");
    }

    private static String type(TpchColumn<?> column) {
        return switch (column.getType().getBase()) {
            case IDENTIFIER -> "BIGINT";
            case DOUBLE -> "DECIMAL(12,2)";
            case INTEGER, DATE, VARCHAR -> column.getType().getBase().name();
        };
    }
}
