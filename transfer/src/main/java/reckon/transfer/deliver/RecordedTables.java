package reckon.transfer.deliver;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.transfer.postgres.Postgres;

/** Finds the tables and records of a run's versions in one schema, or in all schemas of the search path. */
final class RecordedTables {
    private final Postgres postgres;
    private final List<String> schemas;
    private final Map<String, TargetTable> byName = new HashMap<>();
    private final Map<Object, RecordedTable> tables = new LinkedHashMap<>();

    /** @param schema null for the session's search path */
    RecordedTables(Postgres postgres, @Nullable String schema) {
        this.postgres = postgres;
        schemas = Lists.map(
                schema == null
                        ? postgres.rows("SELECT quote_ident(unnest(current_schemas(false)))")
                        : postgres.rows("SELECT quote_ident(nspname) FROM pg_namespace WHERE nspname = ?", schema),
                List::getFirst);
        if (schemas.isEmpty()) {
            throw new ReckonException(
                    USAGE, "the database has no schema to deliver to; name one that exists with --schema");
        }
    }

    Changes<RecordedTable> changesFor(Parcel parcel, @Nullable OldRows oldRows) throws IOException {
        PublishedRun run = parcel.run;
        Map<String, RecordedTable> named = new LinkedHashMap<>();
        for (String name : oldRows == OldRows.DELETE ? run.tablesOfAllVersions() : parcel.tables) {
            named.put(name, tableOf(name));
        }
        List<String> written =
                Lists.map(parcel.tables, name -> tableOf(name).table.schema());
        List<Deliveries.Entry> hidden = new ArrayList<>();
        for (String schema : schemas) {
            for (Deliveries.Entry entry : entriesOf(new Deliveries(postgres, schema), run, written.contains(schema))) {
                RecordedTable found = tableOf(entry.table());
                TargetTable filled = new TargetTable(schema, entry.table(), true);
                if (found.table.equals(filled) || !postgres.holds("to_regclass(?) IS NOT NULL", filled.sql())) {
                    found.add(entry);
                } else {
                    hidden.add(entry);
                }
            }
        }
        if (oldRows == OldRows.DELETE) {
            hidden.forEach(entry -> requireTwin(entry, run));
        }
        return new Changes<>(parcel, oldRows, named, List.copyOf(tables.values()));
    }

    /** A schema that gets no rows may be another role's or another cluster's, with the same keys. */
    private static List<Deliveries.Entry> entriesOf(Deliveries place, PublishedRun run, boolean isWritten) {
        List<Deliveries.Entry> entries = isWritten || place.isReadable() ? place.around(run) : List.of();
        return isWritten || entries.stream().noneMatch(entry -> entry.record().isNamesakeOf(run)) ? entries : List.of();
    }

    /** Old rows in a table that another hides on the search path are a delivery of their own, if that other has got them too. */
    private void requireTwin(Deliveries.Entry hidden, PublishedRun run) {
        Delivery record = hidden.record();
        RecordedTable front = tableOf(hidden.table());
        if (!record.deleted()
                && run.replaces().contains(record.key())
                && front.recordOf(record.key()).isEmpty()) {
            throw new ReckonException(
                    USAGE,
                    "Run '%s' is in %s.%s, but the search path now finds %s first. Say which is meant with --schema. Nothing was changed."
                            .formatted(record.key(), hidden.place().schema(), hidden.table(), front));
        }
    }

    /** A table that is gone may have been spelt in either way by which it is found. */
    private RecordedTable tableOf(String name) {
        TargetTable table = byName.computeIfAbsent(name, _ -> TargetTable.find(postgres, schemas, name));
        return tables.computeIfAbsent(
                table.exists() ? table : name.toLowerCase(Locale.ROOT), _ -> new RecordedTable(postgres, table));
    }
}
