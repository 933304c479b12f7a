import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.sql.Connection;
import java.sql.SQLException;
import reckon.sql.database.Databases;
import reckon.sql.Sql;

/** Writes the tables of TPC-H as Parquet, with DuckDB's defaults. Its arguments are a folder and the scale factor. */
void main(String[] arguments) throws InterruptedException, ExecutionException, IOException {
    Path folder = Path.of(arguments[0]).toAbsolutePath();
    double scale = Double.parseDouble(arguments[1]);
    List<Callable<Path>> files = new ArrayList<>();
    for (TpchTable<?> table : TpchTable.getTables()) {
        Path target = Files.createDirectories(folder.resolve(table.getTableName()));
        int parts = (int) Math.max(1, Math.round(scale * filesAtScaleOne(table)));
        IntStream.rangeClosed(1, parts).forEach(part -> files.add(() -> write(table, scale, part, parts, target)));
    }
    try (ExecutorService pool = Executors.newWorkStealingPool()) {
        for (Future<Path> file : pool.invokeAll(files)) {
            file.get();
        }
    }
}

/** So that each has about 60 MB. */
double filesAtScaleOne(TpchTable<?> table) {
    return switch (table.getTableName()) {
        case "lineitem" -> 3;
        case "orders" -> 1;
        case "partsupp" -> 0.6;
        case "part", "customer" -> 0.2;
        default -> 0;
    };
}

Path write(TpchTable<?> table, double scale, int part, int parts, Path folder) throws IOException, SQLException {
    Path text = folder.resolve(part + ".tbl");
    Path file = folder.resolve(part + ".parquet");
    try (Writer lines = Files.newBufferedWriter(text)) {
        for (TpchEntity row : table.createGenerator(scale, part, parts)) {
            String line = row.toLine();
            lines.append(line, 0, line.length() - 1).append('\n');
        }
    }
    String columns = Sql.commas(table.getColumns(), column -> column.getColumnName() + ": '" + typeOf(column) + "'");
    try (Connection database = Databases.open(Databases.Settings.reading(List.of(folder)))) {
        Databases.execute(
                database,
                "COPY (FROM read_csv(%s, delim = '|', header = false, columns = {%s})) TO %s"
                        .formatted(Sql.literal(text.toString()), columns, Sql.literal(file.toString())));
    }
    Files.delete(text);
    return file;
}

String typeOf(TpchColumn<?> column) {
    return switch (column.getType().getBase()) {
        case IDENTIFIER -> "BIGINT";
        case DOUBLE -> "DECIMAL(12,2)";
        case INTEGER, DATE, VARCHAR -> column.getType().getBase().name();
    };
}
