package reckon.transfer.deliver;

import static reckon.plan.ReckonException.Kind.USAGE;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.SequencedMap;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;
import reckon.plan.Plural;
import reckon.plan.ReckonException;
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

    public enum OldRows {
        KEEP,
        DELETE
    }

    /** An earlier run's rows in one table. */
    private record Old(Deliveries records, Deliveries.Entry entry, TargetTable table) {}

    @Override
    public Receipt take(Parcel parcel) throws IOException {
        PublishedRun run = parcel.run;
        requireDeclaration(run);
        try (Postgres postgres = new Postgres(url)) {
            parcel.report("waiting for other deliveries");
            begin(postgres);
            SequencedMap<String, TargetTable> lacking = new LinkedHashMap<>();
            for (String table : parcel.tables) {
                TargetTable target = TargetTable.find(postgres, table);
                if (!hasAlready(new Deliveries(postgres, target.schema()), run, target)) {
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
                    old.table().delete(postgres, old.entry().key(), old.entry().rows());
                    old.records().markDeleted(old.entry(), run);
                    notes.add("Deleted %s of run '%s' from %s."
                            .formatted(
                                    Plural.of(old.entry().rows(), "row"),
                                    old.entry().key(),
                                    old.table()));
                }
            }
            for (IORunnable loader : loaders) {
                loader.run();
            }
            lacking.forEach((table, target) ->
                    new Deliveries(postgres, target.schema()).add(run, target.name(), run.rowsOf(table), declared()));
            parcel.report("committing");
            postgres.execute("COMMIT");
            return new Receipt(parcel.rows(), lacking.isEmpty(), notes);
        }
    }

    private void requireDeclaration(PublishedRun run) {
        if (oldRows == null && !run.replaces().isEmpty()) {
            throw new ReckonException(
                    USAGE,
                    ("Run '%s' replaces '%s'. Say --old-rows keep if that run's rows are to stay in the target, as invoices"
                                    + " that are credited do, or --old-rows delete.")
                            .formatted(run.key(), run.replaces().getFirst()));
        }
    }

    private String declared() {
        return oldRows == null ? "" : oldRows.name().toLowerCase(Locale.ROOT);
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

    private boolean hasAlready(Deliveries records, PublishedRun run, TargetTable target) {
        boolean found = false;
        for (Deliveries.Entry entry : records.around(run)) {
            if (run.replaces().contains(entry.key())) {
                continue;
            }
            if (!entry.key().equals(run.key())) {
                throw new ReckonException(
                        USAGE, "%s has run '%s', which replaces '%s'.".formatted(url, entry.key(), run.key()));
            }
            if (!entry.runId().equals(run.id())) {
                throw new ReckonException(
                        USAGE,
                        "%s has another run under the key '%s', perhaps from another cluster. Nothing was delivered."
                                .formatted(url, run.key()));
            }
            if (entry.table().equalsIgnoreCase(target.name())) {
                if (!run.replaces().isEmpty() && !entry.oldRows().equals(declared())) {
                    throw new ReckonException(
                            USAGE,
                            "%s has run '%s' already, with --old-rows %s. Nothing was changed."
                                    .formatted(target, run.key(), entry.oldRows()));
                }
                found = true;
            }
        }
        return found;
    }

    /** In the tables that are written, last first for the sake of foreign keys, and before those in the tables that the run no longer has. */
    private static List<Old> oldRowsOf(Postgres postgres, PublishedRun run, List<TargetTable> written) {
        List<Old> found = new ArrayList<>();
        for (String schema :
                written.stream().map(TargetTable::schema).distinct().toList()) {
            Deliveries records = new Deliveries(postgres, schema);
            for (Deliveries.Entry entry : records.around(run)) {
                TargetTable table = new TargetTable(schema, entry.table(), true);
                if (run.replaces().contains(entry.key())
                        && !entry.deleted()
                        && (written.contains(table)
                                || run.tables().stream().noneMatch(entry.table()::equalsIgnoreCase))) {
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
