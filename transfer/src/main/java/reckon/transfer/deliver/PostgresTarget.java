package reckon.transfer.deliver;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;
import reckon.transfer.postgres.Postgres;
import reckon.transfer.postgres.PostgresUrl;

/**
 * One transaction takes the database's lock of deliveries, reads the records, and writes the rows that are lacking together
 * with theirs. So an attempt never needs to know what became of another.
 *
 * @param schema null for the session's search path
 * @param oldRows which a replacement needs
 */
public record PostgresTarget(
        PostgresUrl url, @Nullable String schema, @Nullable OldRows oldRows) implements Target {
    /** "reckon" in ASCII. */
    private static final long LOCK = 0x7265636b6f6eL;

    /** An earlier run's rows in one table. */
    private record Old(Deliveries records, Delivery entry, TargetTable table) {}

    @Override
    public Receipt take(Parcel parcel) throws IOException {
        PublishedRun run = parcel.run;
        OldRows.require(oldRows, run);
        try (Postgres postgres = new Postgres(url)) {
            parcel.report("waiting for other deliveries");
            begin(postgres);
            SequencedMap<String, TargetTable> lacking = new LinkedHashMap<>();
            for (String table : parcel.tables) {
                TargetTable target = TargetTable.find(postgres, table);
                List<Delivery> known = new Deliveries(postgres, target.schema()).around(run);
                if (!Delivery.isAmong(known, run, target.name(), oldRows, this)) {
                    lacking.put(table, target);
                }
            }
            List<String> notes = new ArrayList<>();
            List<IORunnable> loaders = new ArrayList<>();
            for (var next : lacking.entrySet()) {
                if (!next.getValue().exists()) {
                    next.getValue().create(postgres, parcel.columnsOf(next.getKey()));
                    notes.add("Created " + next.getValue() + ".");
                }
                loaders.add(next.getValue().loader(postgres, parcel, next.getKey()));
            }
            if (oldRows == OldRows.DELETE) {
                for (Old old : oldRowsOf(postgres, run, List.copyOf(lacking.values()))) {
                    old.table().delete(postgres, old.entry());
                    old.records().markDeleted(old.entry(), run);
                    notes.add(old.entry().noteOfDeletion(old.table().toString()));
                }
            }
            for (IORunnable loader : loaders) {
                loader.run();
            }
            lacking.forEach((table, target) ->
                    new Deliveries(postgres, target.schema()).add(run, target.name(), run.rowsOf(table), oldRows));
            parcel.report("committing");
            postgres.execute("COMMIT");
            return new Receipt(parcel.rows(), lacking.isEmpty(), notes);
        }
    }

    /** Each statement must see what the lock's last holder has committed, and a commit that is confirmed must last. */
    private void begin(Postgres postgres) {
        postgres.execute("BEGIN ISOLATION LEVEL READ COMMITTED");
        postgres.execute("SELECT pg_advisory_xact_lock(?)", LOCK);
        postgres.execute(
                "SELECT set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') = 'off'");
        postgres.execute("SET CONSTRAINTS ALL DEFERRED");
        if (schema != null) {
            postgres.execute("SELECT set_config('search_path', quote_ident(?), true)", schema);
        }
    }

    /** In the tables that are written, last first for the sake of foreign keys, and before those in the tables that the run no longer has. */
    private static List<Old> oldRowsOf(Postgres postgres, PublishedRun run, List<TargetTable> written) {
        List<Old> found = new ArrayList<>();
        for (String schema :
                written.stream().map(TargetTable::schema).distinct().toList()) {
            Deliveries records = new Deliveries(postgres, schema);
            for (Delivery entry : records.around(run)) {
                TargetTable table = new TargetTable(schema, entry.table(), true);
                if (entry.standsBefore(run) && (written.contains(table) || !run.has(entry.table()))) {
                    found.add(new Old(records, entry, table));
                }
            }
        }
        found.sort(Comparator.comparingInt(old -> written.reversed().indexOf(old.table())));
        return found;
    }

    @Override
    public String toString() {
        return url + (schema == null ? "" : ", schema " + schema);
    }
}
