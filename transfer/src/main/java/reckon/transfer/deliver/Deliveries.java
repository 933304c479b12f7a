package reckon.transfer.deliver;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.transfer.postgres.Postgres;

/**
 * The table {@code reckon_deliveries} of one schema, with a row for each run and table. It lies beside the tables that it
 * speaks of, so that every role finds the same one, and a dump of the schema has both.
 */
final class Deliveries {
    private final Postgres postgres;
    private final String table;

    /** @param schema quoted */
    Deliveries(Postgres postgres, String schema) {
        this.postgres = postgres;
        table = schema + ".reckon_deliveries";
        // IF NOT EXISTS would need the right to create tables every night.
        if (postgres.rows("SELECT 1 WHERE to_regclass(?) IS NOT NULL", table).isEmpty()) {
            postgres.execute("""
                    CREATE TABLE %s (
                        run_key text, table_name text, run_id text NOT NULL, row_count bigint NOT NULL,
                        replaces text[] NOT NULL, old_rows text, deleted_by text,
                        delivered_at timestamptz NOT NULL DEFAULT now(),
                        PRIMARY KEY (run_key, table_name))""".formatted(table));
        }
    }

    /** Of the run, of those that it replaces, and of those that replace it. */
    List<Delivery> around(PublishedRun run) {
        return postgres.rows("""
                        SELECT run_key, run_id, table_name, row_count, old_rows, deleted_by IS NOT NULL FROM %s
                        WHERE run_key = ? OR run_key = ANY (?) OR ? = ANY (replaces) ORDER BY 1, 3""".formatted(table), run.key(), run.replaces().toArray(String[]::new), run.key()).stream()
                .map(row -> new Delivery(
                        row.get(0),
                        row.get(1),
                        row.get(2),
                        Long.parseLong(row.get(3)),
                        row.get(4),
                        row.get(5).equals("t")))
                .toList();
    }

    void add(PublishedRun run, String name, long rows, @Nullable OldRows oldRows) {
        postgres.execute(
                "INSERT INTO %s (run_key, table_name, run_id, row_count, replaces, old_rows) VALUES (?, ?, ?, ?, ?, nullif(?, ''))"
                        .formatted(table),
                run.key(),
                name,
                run.id(),
                rows,
                run.replaces().toArray(String[]::new),
                OldRows.textOf(oldRows));
    }

    void markDeleted(Delivery old, PublishedRun by) {
        postgres.execute(
                "UPDATE %s SET deleted_by = ? WHERE run_key = ? AND table_name = ?".formatted(table),
                by.key(),
                old.key(),
                old.table());
    }
}
