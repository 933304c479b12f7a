package reckon.transfer.extract;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import reckon.plan.ColumnFactory;
import reckon.plan.Lists;
import reckon.plan.Plural;
import reckon.plan.ReckonException;
import reckon.plan.StagePlan;
import reckon.sql.Sql;
import reckon.task.TableFiles;
import reckon.transfer.Progress;
import reckon.transfer.place.Draft;
import reckon.transfer.place.Place;
import reckon.transfer.postgres.Postgres;
import reckon.transfer.postgres.PostgresColumn;
import reckon.transfer.postgres.PostgresUrl;
import reckon.warehouse.Names;

/**
 * One snapshot of some tables. Each becomes one file, so that a reader finds all of a table or none of it.
 *
 * @param tables as SQL names them, perhaps with a schema
 * @param types declared, by {@code table.column}
 */
public record Extract(PostgresUrl url, List<String> tables, Map<String, String> types) {
    private record Relation(String name, String qualified, boolean lockable) {}

    public Extract {
        tables = List.copyOf(new TreeSet<>(tables));
    }

    /** A place that is filled already is kept, and the database is not asked. */
    public Place.Filled into(Place place, Progress progress) throws IOException {
        SortedMap<String, String> request = new TreeMap<>(types);
        request.put("database", url.toString());
        request.put("tables", String.join(" ", tables));
        return place.fill(request, draft -> {
            try (Postgres postgres = new Postgres(url)) {
                List<Relation> relations =
                        tables.stream().map(name -> find(postgres, name)).toList();
                takeSnapshot(postgres, relations);
                List<List<ExactColumn>> columns = columnsOf(postgres, relations);
                for (int i = 0; i < relations.size(); i++) {
                    write(postgres, relations.get(i), columns.get(i), draft, progress);
                }
            }
        });
    }

    private Relation find(Postgres postgres, String name) {
        return postgres.rows("""
                        SELECT relnamespace::regnamespace || '.' || quote_ident(relname), relkind IN ('r', 'p', 'v')
                        FROM pg_class WHERE oid = to_regclass(?) AND relkind IN ('r', 'p', 'v', 'm', 'f')""", name).stream()
                .map(row -> new Relation(name, row.get(0), row.get(1).equals("t")))
                .findFirst()
                .orElseThrow(() -> new ReckonException(
                        USAGE,
                        "%s has no table or view %s. Name it as in SQL: schema.name, with \"Capitals\" in double quotes."
                                .formatted(url, name)));
    }

    /** The locks come first, since a table that is truncated or rewritten after a snapshot is taken looks empty in it. */
    private static void takeSnapshot(Postgres postgres, List<Relation> relations) {
        postgres.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
        relations.stream()
                .filter(Relation::lockable)
                .forEach(relation -> postgres.execute("LOCK " + relation.qualified() + " IN ACCESS SHARE MODE"));
        // A materialized view can be locked only by a query, which does so before it takes its snapshot.
        postgres.execute(String.join(
                " UNION ALL ",
                relations.stream()
                        .map(relation -> "(SELECT 1 FROM " + relation.qualified() + " LIMIT 0)")
                        .toList()));
    }

    private List<List<ExactColumn>> columnsOf(Postgres postgres, List<Relation> relations) {
        SortedMap<String, String> unused = new TreeMap<>(types);
        List<String> inexact = new ArrayList<>();
        List<List<ExactColumn>> all = new ArrayList<>();
        for (Relation relation : relations) {
            List<ExactColumn> columns = new ArrayList<>();
            TreeSet<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
            for (PostgresColumn column : postgres.columnsOf(relation.qualified())) {
                String label = relation.name() + "." + column.name();
                if (!names.add(column.name())) {
                    throw new ReckonException(
                            USAGE,
                            label + " differs from another column only in case. Extract a view that renames it.");
                }
                ExactColumn.of(label, column, unused.remove(label))
                        .ifPresentOrElse(columns::add, () -> inexact.add(ExactColumn.advice(label, column)));
            }
            all.add(columns);
        }
        if (!unused.isEmpty()) {
            throw new ReckonException(USAGE, "--type names no TABLE.COLUMN of these tables: " + unused.firstKey());
        }
        if (!inexact.isEmpty()) {
            throw new ReckonException(
                    USAGE,
                    "No type holds every value of these columns. Declare one; a value that does not fit it is refused, never rounded.\n"
                            + String.join("\n", inexact));
        }
        return all;
    }

    private void write(
            Postgres postgres, Relation relation, List<ExactColumn> columns, Draft draft, Progress progress) {
        int index = tables.indexOf(relation.name());
        CopiedRows rows = new CopiedRows(
                postgres.copyOut("COPY (SELECT %s FROM %s) TO STDOUT (FORMAT binary)"
                        .formatted(Sql.commas(columns, ExactColumn::selected), relation.qualified())),
                columns,
                postgres::failure,
                count -> progress.at((double) index / tables.size(), relation.name() + ", " + Plural.of(count, "row")));
        ColumnFactory factory = new ColumnFactory(0);
        var table = new StagePlan.Table(
                relation.name(),
                Lists.map(columns, each -> factory.create(each.column().name(), each.type())));
        Path file = draft.add(Names.encode(relation.name().replace("\"", "")) + "/part-00000.parquet");
        draft.count(relation.name(), TableFiles.writeAlone("extract", table, rows, file));
    }
}
