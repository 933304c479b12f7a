package reckon.acceptance.sql;

import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.StreamSupport;
import reckon.acceptance.cluster.RunningCluster;
import reckon.sql.Sql;

/** Writes the tables of TPC-H as {@code input/table/*.parquet}. */
final class TpchTables {
    private static final int FILES = 4;

    private TpchTables() {}

    static void write(double scale, Path input) throws IOException {
        for (TpchTable<?> table : TpchTable.getTables()) {
            boolean fixedSize = table.equals(TpchTable.NATION) || table.equals(TpchTable.REGION);
            int files = fixedSize ? 1 : FILES;
            Path folder = Files.createDirectories(input.resolve(table.getTableName()));
            for (int file = 1; file <= files; file++) {
                write(table, table.createGenerator(scale, file, files), folder.resolve(file + ".parquet"));
            }
        }
    }

    private static void write(TpchTable<?> table, Iterable<? extends TpchEntity> rows, Path file) throws IOException {
        Path text = file.resolveSibling("rows.tbl");
        Files.write(
                text,
                StreamSupport.stream(rows.spliterator(), false)
                        .map(row -> row.toLine().replaceAll("\\|$", ""))
                        .toList());
        String columns = Sql.commas(table.getColumns(), column -> column.getColumnName() + ": '" + type(column) + "'");
        RunningCluster.rows("COPY (FROM read_csv(" + Sql.literal(text.toString())
                + ", delim = '|', header = false, columns = {" + columns + "})) TO " + Sql.literal(file.toString()));
        Files.delete(text);
    }

    private static String type(TpchColumn<?> column) {
        return switch (column.getType().getBase()) {
            case IDENTIFIER -> "BIGINT";
            case DOUBLE -> "DECIMAL(12,2)";
            case INTEGER, DATE, VARCHAR -> column.getType().getBase().name();
        };
    }
}
