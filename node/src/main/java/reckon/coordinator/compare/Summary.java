package reckon.coordinator.compare;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.api.Differences;
import reckon.api.Differences.ChangedSeries;
import reckon.api.Differences.Row;
import reckon.api.Differences.Shape;
import reckon.api.Differences.Table;
import reckon.coordinator.planning.ComparedRuns;
import reckon.input.Database;
import reckon.input.Scratch;
import reckon.input.pin.PublishedFile;
import reckon.input.store.OpenFile;
import reckon.input.store.Store;
import reckon.ledger.Run;
import reckon.ledger.Terms;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.sql.Sql;
import reckon.warehouse.Warehouse;

/**
 * Writes the pipeline that compares two runs, and reads its last table. That is small whatever the runs' size, and has all
 * that a caller is told: the heading, each table's counts, and its first rows as text.
 */
final class Summary {
    static final int SHOWN_ROWS = 20;
    private static final int SHOWN_CHARACTERS = 200;
    private static final String TABLE = "_summary";
    private static final String DIFFERENCE = "_difference";

    record Heading(
            String before, String after, @Nullable String notice, List<Shape> shapes, List<ChangedSeries> series) {
        Heading {
            // A comparison by a release before 0.14.0 has none.
            series = Objects.requireNonNullElse(series, List.of());
        }
    }

    /** One text of the last table. A table's counts have the place 0, and the heading has the table -1. */
    private record Cell(
            int table,
            int place,
            long removed,
            long added,
            @Nullable String text) {}

    private Summary() {}

    static String pipeline(Heading heading, List<TablePair> pairs) {
        StringBuilder sql = new StringBuilder();
        List<String> parts = new ArrayList<>(
                List.of("SELECT -1 AS t, 0::BIGINT AS place, 0::BIGINT AS removed, 0::BIGINT AS added, [%s] AS texts"
                        .formatted(Sql.literal(Json.TEXT.writeValueAsString(heading)))));
        for (int t = 0; t < pairs.size(); t++) {
            Shape shape = pairs.get(t).shape();
            if (shape.columns().isEmpty()) {
                continue;
            }
            String table = Sql.identifier(beside(TABLE, shape.table()));
            List<String> names = Lists.map(shape.columns(), column -> Sql.identifier(beside(DIFFERENCE, column)));
            String columns = String.join(", ", names);
            sql.append("""
                    CREATE TABLE %1$s AS SELECT %2$s, sum(%3$s)::BIGINT AS %3$s
                    FROM (%4$s) both_runs(%2$s, %3$s)
                    GROUP BY %2$s HAVING sum(both_runs.%3$s) <> 0;
                    """.formatted(table, columns, DIFFERENCE, pairs.get(t).rows()));
            String counts = "greatest(-%1$s, 0) AS removed, greatest(%1$s, 0) AS added".formatted(DIFFERENCE);
            parts.add(
                    "SELECT %d, 0, coalesce(sum(removed), 0)::BIGINT, coalesce(sum(added), 0)::BIGINT, [''] FROM (SELECT %s FROM %s)"
                            .formatted(t, counts, table));
            String texts = Sql.commas(names, name -> "left(%s::VARCHAR, %d)".formatted(name, SHOWN_CHARACTERS));
            parts.add("SELECT %d, row_number() OVER (ORDER BY %s), %s, [%s] FROM (FROM %s ORDER BY %2$s LIMIT %d)"
                    .formatted(t, columns, counts, texts, table, SHOWN_ROWS));
        }
        return sql + "CREATE TABLE " + TABLE + " AS\n" + String.join("\nUNION ALL ", parts);
    }

    /** A name that is ours, with any number of underscores in front, gets one more. */
    private static String beside(String ours, String name) {
        return name.matches("(?i)_*" + ours) ? "_" + name : name;
    }

    /** @param database may read the scratch folder */
    static Differences read(Run comparison, ComparedRuns runs, String warehouseAddress, Database database) {
        List<Cell> cells = cellsOf(comparison, runs, warehouseAddress, database);
        Heading heading = Json.TEXT.readValue(cells.getFirst().text, Heading.class);
        List<Table> tables = new ArrayList<>();
        for (Shape shape : heading.shapes()) {
            int t = tables.size();
            tables.add(tableOf(shape, Lists.grouped(Lists.filter(cells, cell -> cell.table == t), Cell::place)));
        }
        return new Differences(
                comparison.key(),
                heading.before(),
                heading.after(),
                heading.series().isEmpty() && tables.stream().noneMatch(Table::differs),
                heading.notice(),
                Optional.ofNullable(comparison.terms().trial())
                        .map(Terms.Trial::output)
                        .orElseThrow(),
                heading.series(),
                tables);
    }

    /** @param lines the counts, and then the rows. There are none if no column was compared. */
    private static Table tableOf(Shape shape, List<List<Cell>> lines) {
        if (lines.isEmpty()) {
            long growth = Objects.requireNonNullElse(shape.rowsAfter(), 0L)
                    - Objects.requireNonNullElse(shape.rowsBefore(), 0L);
            return new Table(shape, Math.max(-growth, 0), Math.max(growth, 0), List.of());
        }
        Cell counts = lines.getFirst().getFirst();
        return new Table(
                shape,
                counts.removed,
                counts.added,
                Lists.map(
                        lines.subList(1, lines.size()),
                        row -> new Row(
                                row.getFirst().added - row.getFirst().removed,
                                row.stream().map(Cell::text).toList())));
    }

    private static List<Cell> cellsOf(Run comparison, ComparedRuns runs, String warehouseAddress, Database database) {
        Store staging = Store.at(Warehouse.stagingOf(warehouseAddress), true);
        List<Path> copies = new ArrayList<>();
        try {
            for (List<PublishedFile> table : runs.tablesOf(comparison)) {
                for (PublishedFile file :
                        Lists.filter(table, each -> each.written().table().equals(TABLE))) {
                    try (OpenFile open = staging.open(staging.find(file.path(), file.written())
                            .orElseThrow(() -> new ReckonException(
                                    ReckonException.Kind.DATA, file.written().location() + " is gone.")))) {
                        copies.add(
                                Scratch.write(Scratch.newPath(".parquet"), open.read(0, Math.toIntExact(open.size()))));
                    }
                }
            }
            String sql = """
                    SELECT t, place, removed, added, texts[i] IS NULL, texts[i]
                    FROM (SELECT *, generate_subscripts(texts, 1) AS i FROM read_parquet(%s)) ORDER BY t, place, i
                    """.formatted(Sql.list(Lists.map(copies, copy -> Sql.glob(copy.toString()))));
            return Lists.map(
                    database.rows(sql),
                    row -> new Cell(
                            Integer.parseInt(row.get(0)),
                            Integer.parseInt(row.get(1)),
                            Long.parseLong(row.get(2)),
                            Long.parseLong(row.get(3)),
                            Boolean.parseBoolean(row.get(4)) ? null : row.get(5)));
        } finally {
            copies.forEach(Scratch::delete);
        }
    }
}
