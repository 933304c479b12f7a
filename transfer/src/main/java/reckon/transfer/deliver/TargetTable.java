package reckon.transfer.deliver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reckon.plan.ReckonException.Kind.DATA;
import static reckon.plan.ReckonException.Kind.USAGE;
import static reckon.transfer.postgres.Postgres.identifier;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.apache.commons.io.function.IORunnable;
import reckon.plan.Lists;
import reckon.plan.Plural;
import reckon.plan.ReckonException;
import reckon.sql.Sql;
import reckon.transfer.postgres.Postgres;
import reckon.transfer.postgres.PostgresColumn;

/**
 * The table of PostgreSQL that a published table goes to.
 *
 * @param schema quoted
 */
record TargetTable(String schema, String name, boolean exists) {
    /** A column that is given the run's key, by which a replacement finds the old rows. */
    static final String RUN_KEY = "run_key";

    /** PostgreSQL silently cuts a longer name. */
    private static final int LONGEST_NAME_BYTES = 63;

    /** The one that SQL would find by the name in quotes, or else without them. */
    static TargetTable find(Postgres postgres, String name) {
        List<List<String>> found =
                postgres.rows("""
                SELECT relnamespace::regnamespace, relname, relkind IN ('r', 'p') AND relpersistence = 'p'
                FROM pg_class WHERE oid = coalesce(to_regclass(?), to_regclass(?))""", identifier(whole(name)), identifier(name.toLowerCase(Locale.ROOT)));
        if (found.isEmpty()) {
            String schema = postgres.rows("SELECT quote_ident(current_schema())")
                    .getFirst()
                    .getFirst();
            if (schema.isEmpty()) {
                throw new ReckonException(
                        USAGE, "the database has no schema to deliver to; name one that exists with --schema");
            }
            return new TargetTable(schema, name, false);
        }
        List<String> row = found.getFirst();
        if (!row.get(2).equals("t")) {
            throw new ReckonException(
                    USAGE,
                    "%s.%s is no plain, logged table, so its rows might not be kept together with the record of their delivery"
                            .formatted(row.get(0), row.get(1)));
        }
        return new TargetTable(row.get(0), row.get(1), true);
    }

    private static String whole(String name) {
        if (name.getBytes(UTF_8).length > LONGEST_NAME_BYTES) {
            throw new ReckonException(USAGE, "PostgreSQL would cut the name " + name + ". Shorten it in the pipeline.");
        }
        return name;
    }

    String sql() {
        return schema + "." + identifier(name);
    }

    void create(Postgres postgres, List<Parcel.Column> columns) {
        List<String> declared = new ArrayList<>(Lists.map(
                columns,
                column -> identifier(whole(column.name())) + " "
                        + Fit.typeFor(column).orElseThrow(() -> misfit(column.label() + " is " + column.type()))));
        if (columns.stream().noneMatch(column -> column.name().equalsIgnoreCase(RUN_KEY))) {
            declared.add(RUN_KEY + " text");
        }
        postgres.execute("CREATE TABLE %s (%s)".formatted(sql(), String.join(", ", declared)));
    }

    /** Refuses columns that do not fit now, and returns what copies the rows. */
    IORunnable loader(Postgres postgres, Parcel parcel, String table) throws IOException {
        List<PostgresColumn> unfilled = new ArrayList<>(postgres.columnsOf(sql()));
        List<String> names = new ArrayList<>();
        List<String> values = new ArrayList<>();
        List<String> misfits = new ArrayList<>();
        for (Parcel.Column column : parcel.columnsOf(table)) {
            take(unfilled, column.name())
                    .ifPresentOrElse(
                            target -> {
                                names.add(identifier(target.name()));
                                new Fit(column, target)
                                        .expression()
                                        .ifPresentOrElse(
                                                values::add,
                                                () -> misfits.add("%s is %s, and the target's is %s"
                                                        .formatted(column.label(), column.type(), target.spelled())));
                            },
                            () -> misfits.add(
                                    "%s is %s, and the target lacks it".formatted(column.label(), column.type())));
        }
        if (!misfits.isEmpty()) {
            throw misfit(String.join("\n  ", misfits));
        }
        take(unfilled, RUN_KEY).ifPresent(target -> {
            names.add(identifier(target.name()));
            values.add(Sql.literal(parcel.run.key()));
        });
        return () -> {
            // Without quotes, a row that is only a backslash and a dot would end the data.
            long taken = postgres.copyIn(
                    "COPY %s (%s) FROM STDIN (FORMAT csv)".formatted(sql(), String.join(", ", names)),
                    out -> parcel.write(table, values, values.size() == 1, out));
            if (taken != parcel.run.rowsOf(table)) {
                throw new ReckonException(
                        DATA,
                        "A trigger of %s let in %d of %s. Nothing was delivered."
                                .formatted(this, taken, Plural.of(parcel.run.rowsOf(table), "row")));
            }
        };
    }

    private static Optional<PostgresColumn> take(List<PostgresColumn> columns, String name) {
        Optional<PostgresColumn> found = columns.stream()
                .filter(column -> column.name().equals(name))
                .findFirst()
                .or(() -> columns.stream()
                        .filter(column -> column.name().equalsIgnoreCase(name))
                        .findFirst());
        found.ifPresent(columns::remove);
        return found;
    }

    private ReckonException misfit(String columns) {
        return new ReckonException(
                USAGE,
                "%s cannot hold these columns exactly. Alter that table, or cast them in the pipeline. Nothing was delivered.\n  %s"
                        .formatted(this, columns));
    }

    /** Deletes the rows of a run, which must be as many as it brought. */
    void delete(Postgres postgres, String key, long rows) {
        Optional<PostgresColumn> runKey = take(new ArrayList<>(postgres.columnsOf(sql())), RUN_KEY);
        long deleted = runKey.map(column ->
                        postgres.rows("DELETE FROM %s WHERE %s = ?".formatted(sql(), identifier(column.name())), key))
                .map(result -> Long.parseLong(result.getFirst().getFirst()))
                .orElse(0L);
        if (deleted != rows) {
            throw new ReckonException(
                    USAGE,
                    ("Run '%s' brought %s to %s, but %d have its key in a column run_key. Give them that, or delete them"
                                    + " yourself and say --old-rows keep. Nothing was changed.")
                            .formatted(key, Plural.of(rows, "row"), this, deleted));
        }
    }

    @Override
    public String toString() {
        return schema + "." + name;
    }
}
