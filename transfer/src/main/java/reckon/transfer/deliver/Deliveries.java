package reckon.transfer.deliver;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reckon.plan.Json;
import reckon.plan.Lists;
import reckon.sql.Sql;
import reckon.transfer.postgres.Postgres;

/**
 * The table {@code reckon_deliveries} of one schema, with a row for each run and table. It lies beside the tables that it
 * speaks of, so that every role finds the same one, and a dump of the schema has both.
 *
 * @param schema quoted
 */
record Deliveries(Postgres postgres, String schema) {
    /** @param table its name when it got the rows */
    record Entry(Deliveries place, String table, Delivery record) {
        void markDeleted(PublishedRun by) {
            place.postgres.execute(
                    "UPDATE %s SET deleted_by = ? WHERE run_key = ? AND table_name = ?".formatted(place),
                    by.key(),
                    record.key(),
                    table);
        }

        String deletion() {
            return "DELETE FROM %s WHERE run_key = %s AND table_name = %s"
                    .formatted(place, Sql.literal(record.key()), Sql.literal(table));
        }
    }

    private boolean exists() {
        return postgres.holds("to_regclass(?) IS NOT NULL", toString());
    }

    boolean isReadable() {
        return postgres.holds("has_table_privilege(to_regclass(?), 'SELECT')", toString());
    }

    /** Those that {@linkplain Delivery#concerns concern} the run. */
    List<Entry> around(PublishedRun run) {
        if (!exists()) {
            return List.of();
        }
        String[] keys = run.keys().toArray(String[]::new);
        return Lists.map(
                postgres.rows("""
                        SELECT table_name, run_key, run_id, row_count, to_json(replaces), old_rows, deleted_by IS NOT NULL FROM %s
                        WHERE run_key = ANY (?) OR replaces && ?::text[] ORDER BY 2, 1""".formatted(this), keys, keys),
                row -> new Entry(
                        this,
                        row.get(0),
                        new Delivery(
                                row.get(1),
                                row.get(2),
                                Long.parseLong(row.get(3)),
                                List.of(Json.TEXT.readValue(row.get(4), String[].class)),
                                row.get(5),
                                row.get(6).equals("t"))));
    }

    void add(PublishedRun run, String name, long rows, @Nullable OldRows oldRows) {
        // IF NOT EXISTS would need the right to create tables every night.
        if (!exists()) {
            postgres.execute("""
                    CREATE TABLE %s (
                        run_key text, table_name text, run_id text NOT NULL, row_count bigint NOT NULL,
                        replaces text[] NOT NULL, old_rows text, deleted_by text,
                        delivered_at timestamptz NOT NULL DEFAULT now(),
                        PRIMARY KEY (run_key, table_name))""".formatted(this));
        }
        postgres.execute(
                "INSERT INTO %s (run_key, table_name, run_id, row_count, replaces, old_rows) VALUES (?, ?, ?, ?, ?, nullif(?, ''))"
                        .formatted(this),
                run.key(),
                name,
                run.id(),
                rows,
                run.replaces().toArray(String[]::new),
                OldRows.textOf(oldRows));
    }

    @Override
    public String toString() {
        return schema + ".reckon_deliveries";
    }
}
