package reckon.transfer.extract;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import reckon.plan.ColumnFactory;
import reckon.plan.Lists;
import reckon.plan.Plural;
import reckon.plan.ReckonException;
import reckon.plan.Spelling;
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
 * @param obeysPolicies whether to take the rows that row-level security shows, and not to refuse such a table
 */
public record Extract(PostgresUrl url, List<String> tables, Map<String, String> types, boolean obeysPolicies) {
    private static final int MOST_TRIES = 5;

    private record Relation(String name, String qualified, boolean lockable) {}

    public Extract {
        tables = List.copyOf(new TreeSet<>(tables));
    }

    /** A place that is filled already is kept, and the database is not asked. */
    public Place.Filled into(Place place, Progress progress) throws IOException {
        SortedMap<String, String> request = new TreeMap<>(types);
        request.put("database", url.toString());
        request.put("tables", String.join(" ", tables));
        if (obeysPolicies) {
            request.put("row_security", "on");
        }
        for (List<String> alike : Lists.grouped(tables, Extract::folderOf)) {
            if (alike.size() > 1) {
                throw new ReckonException(
                        USAGE,
                        "%s would go to the same folder. Name one with its schema."
                                .formatted(String.join(" and ", alike)));
            }
        }
        return place.fill(request, draft -> {
            for (int tries = 1; ; tries++) {
                Optional<String> changed = copy(draft, progress);
                if (changed.isEmpty()) {
                    return;
                }
                if (tries == MOST_TRIES) {
                    throw new ReckonException(
                            ReckonException.Kind.DATA,
                            ("%s was reloaded or got other partitions during the last of %d tries, of which none saw one state of the"
                                            + " database. Repeat the command later. A table that only a function reads is held still if --table names it.")
                                    .formatted(changed.get(), tries));
                }
                progress.at(0, "starting again, since %s has changed".formatted(changed.get()));
                draft.clear();
            }
        });
    }

    /** Returns a relation that has changed beside the snapshot, and then the files do not count. */
    private Optional<String> copy(Draft draft, Progress progress) {
        try (Postgres postgres = new Postgres(url)) {
            List<Relation> relations = Lists.map(tables, name -> find(postgres, name));
            Snapshot snapshot = new Snapshot(
                    postgres,
                    Lists.map(Lists.filter(relations, Relation::lockable), Relation::qualified),
                    Lists.map(relations, Relation::qualified),
                    obeysPolicies);
            Optional<String> early = snapshot.findChange();
            if (early.isPresent()) {
                return early;
            }
            List<List<ExactColumn>> columns = columnsOf(postgres, relations);
            for (int i = 0; i < relations.size(); i++) {
                List<String> spellings = columns.get(i).stream()
                        .flatMap(ExactColumn::spellings)
                        .distinct()
                        .toList();
                spellings.forEach(setting -> postgres.execute("SET LOCAL " + setting));
                write(postgres, relations.get(i), columns.get(i), draft, progress);
                spellings.forEach(
                        setting -> postgres.execute("SET LOCAL " + setting.replaceFirst("=.*", "TO DEFAULT")));
            }
            return snapshot.end();
        } catch (ReckonException e) {
            throw Postgres.isOfAPolicy(e)
                    ? new ReckonException(
                            USAGE,
                            e.getMessage()
                                    + "\nRow-level security may hide rows from this role, or from a view's owner. Use a role with BYPASSRLS, or"
                                    + " give --enable-row-security if the rows that the policies show are all that you want.",
                            e)
                    : e;
        }
    }

    private static String folderOf(String table) {
        return Names.encode(table.replace("\"", ""));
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

    private List<List<ExactColumn>> columnsOf(Postgres postgres, List<Relation> relations) {
        SortedMap<String, String> unused = new TreeMap<>(types);
        List<String> inexact = new ArrayList<>();
        List<List<ExactColumn>> all = new ArrayList<>();
        for (Relation relation : relations) {
            List<ExactColumn> columns = new ArrayList<>();
            TreeSet<String> names = new TreeSet<>(Spelling.ORDER);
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
        Path file = draft.add(folderOf(relation.name()) + "/part-00000.parquet");
        draft.count(relation.name(), TableFiles.writeAlone("extract", table, rows, file));
    }
}
