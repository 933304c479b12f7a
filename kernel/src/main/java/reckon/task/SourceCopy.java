package reckon.task;

import java.nio.file.Path;
import java.util.List;
import reckon.duck.Database;
import reckon.duck.Input;
import reckon.input.scan.Scanner;
import reckon.plan.Column;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.Source;
import reckon.plan.Split;
import reckon.plan.Type;
import reckon.sql.Sql;
import reckon.sql.database.Databases;
import reckon.sql.write.PublishedTypes;

/** Writes what scans read of one file to a Parquet file, so that DuckDB can be given the rows that a run would get. */
public final class SourceCopy {
    private SourceCopy() {}

    /** The type in which a column is written. It casts back without loss. */
    public static Type storedAs(Type type) {
        return PublishedTypes.of(type).equals(type) ? type : Type.VARCHAR;
    }

    /**
     * The columns are called c0, c1 and so on, by their ids.
     *
     * @param filter of which only the terms are applied that a scan can
     */
    public static void write(
            String root, Source source, int file, List<Column> columns, Expr filter, String timeZone, Path target) {
        List<Path> folders = Lists.join(Scanner.readableFolders(root), List.of(target.resolveSibling("")));
        List<Split> whole = List.of(new Split(file, 0, source.files().get(file).pieces()));
        Filters terms = Filters.of(filter);
        Databases.Settings settings = new Databases.Settings(1, 0, null, timeZone, folders, "");
        try (Database database = Database.open(settings);
                Scanner rows = Scanner.open(
                        root,
                        source,
                        whole,
                        columns,
                        Lists.join(terms.compiled(), terms.foretold(() -> database)),
                        database,
                        true)) {
            List<String> names = Lists.map(columns, column -> "c" + column.id());
            String select = Sql.commas(
                    columns,
                    column -> "CAST(c%d AS %s) AS c%1$d"
                            .formatted(column.id(), storedAs(column.type()).sql()));
            database.execute(
                    "COPY (SELECT " + select + " FROM " + Input.table(0) + ") TO " + Sql.literal(target.toString())
                            + " (FORMAT parquet, USE_TMP_FILE false" + PublishedTypes.keepingSigns(columns) + ")",
                    List.of(Input.once(names, Streams.types(columns), rows)));
        }
    }
}
