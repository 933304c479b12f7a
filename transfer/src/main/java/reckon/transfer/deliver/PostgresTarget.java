package reckon.transfer.deliver;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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

    @Override
    public Receipt take(Parcel parcel) throws IOException {
        PublishedRun run = parcel.run;
        OldRows.require(oldRows, parcel);
        try (Postgres postgres = new Postgres(url.ofThePrimary())) {
            begin(postgres, parcel);
            parcel.report("checking the target");
            Changes<RecordedTable> changes = new RecordedTables(postgres, schema).changesFor(parcel, oldRows);
            List<IORunnable> loaders = new ArrayList<>();
            for (var next : changes.lacking.entrySet()) {
                TargetTable table = next.getValue().table;
                if (table.exists()) {
                    table.requireLogged(postgres);
                } else {
                    table.create(postgres, parcel.columnsOf(next.getKey()));
                    changes.notes.add("Created " + table + ".");
                }
                loaders.add(table.loader(postgres, parcel, next.getKey()));
            }
            for (Changes.Deletion<RecordedTable> old : changes.deletions) {
                old.require(new Holder.Found(old.table().delete(old.record(), run), null));
            }
            for (IORunnable loader : loaders) {
                loader.run();
            }
            changes.lacking.forEach((name, target) -> new Deliveries(postgres, target.table.schema())
                    .add(run, target.table.name(), run.rowsOf(name), oldRows));
            parcel.report("committing");
            postgres.commit();
            return changes.receipt();
        }
    }

    /** Each statement must see what the lock's last holder has committed, and a commit that is confirmed must last. */
    private static void begin(Postgres postgres, Parcel parcel) {
        postgres.begin("ISOLATION LEVEL READ COMMITTED");
        if (!postgres.holds("pg_try_advisory_xact_lock(?)", LOCK)) {
            postgres.rows("""
                            SELECT pid, concat_ws(', ', 'role ' || usename, 'from ' || host(client_addr), 'since ' || date_trunc('second', xact_start))
                            FROM pg_locks JOIN pg_stat_activity USING (pid)
                            WHERE locktype = 'advisory' AND granted AND datname = current_database()
                                AND objsubid = 1 AND classid::int8 << 32 | objid::int8 = ?""", LOCK)
                    .forEach(holder -> parcel.tell(
                            "waiting for another delivery, in PostgreSQL's process %1$s (%2$s). If it hangs, end it with SELECT pg_terminate_backend(%1$s)."
                                    .formatted(holder.get(0), holder.get(1))));
            postgres.execute("SELECT pg_advisory_xact_lock(?)", LOCK);
        }
        postgres.execute(
                "SELECT set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') = 'off'");
        postgres.execute("SET CONSTRAINTS ALL DEFERRED");
    }

    @Override
    public String toString() {
        return url + (schema == null ? "" : ", schema " + schema);
    }
}
