package reckon.transfer.deliver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reckon.plan.ReckonException.Kind.DATA;
import static reckon.plan.ReckonException.Kind.USAGE;
import static reckon.transfer.deliver.Delivery.RUN_KEY;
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
import reckon.plan.Spelling;
import reckon.sql.Sql;
import reckon.transfer.postgres.Postgres;
import reckon.transfer.postgres.PostgresColumn;

/**
 * The table of PostgreSQL that a published table goes to.
 *
 * @param schema quoted
 */
record TargetTable(String schema, String name, boolean exists) {
    /** PostgreSQL silently cuts a longer name. */
    private static final int LONGEST_NAME_BYTES = 63;

    /**
     * The one that SQL would find by the name in quotes, or else without them. A new one would lie in the first schema.
     *
     * @param schemas quoted, in the order of a search path
     */
    static TargetTable find(Postgres postgres, List<String> schemas, String name) {
        return postgres.rows("""
                        SELECT schema, relname FROM unnest(?::text[]) WITH ORDINALITY AS path (schema, place)
                        JOIN pg_class ON relnamespace = schema::regnamespace
                        WHERE relname::text IN (?, ?) ORDER BY relname::text <> ?, place""", schemas.toArray(String[]::new), name, name.toLowerCase(Locale.ROOT), name).stream()
                .findFirst()
                .map(row -> new TargetTable(row.get(0), row.get(1), true))
                .orElseGet(() -> new TargetTable(schemas.getFirst(), name, false));
    }

    /** Its partitions too, which hold the rows. */
    void requireLogged(Postgres postgres) {
        for (List<String> unsafe : postgres.rows("""
                SELECT relnamespace::regnamespace, relname FROM pg_class
                WHERE oid IN (SELECT ?::regclass UNION SELECT relid FROM pg_partition_tree(?::regclass))
                    AND NOT (relkind IN ('r', 'p') AND relpersistence = 'p') ORDER BY 2""", sql(), sql())) {
            throw new ReckonException(
                    USAGE,
                    ("%s.%s is no plain, logged table, so rows for %s might not be kept together with the record of their"
                                    + " delivery. If it is unlogged, mend that with ALTER TABLE ... SET LOGGED.")
                            .formatted(unsafe.get(0), unsafe.get(1), this));
        }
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
        var _ = whole(name);
        List<String> declared = new ArrayList<>(Lists.map(
                columns,
                column -> identifier(whole(column.name())) + " "
                        + Fit.typeFor(column)
                                .orElseThrow(() ->
                                        Parcel.misfits(toString(), List.of(column.label() + " is " + column.type())))));
        if (columns.stream().noneMatch(column -> Spelling.same(column.name(), RUN_KEY))) {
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
            Optional<PostgresColumn> target = Parcel.take(unfilled, PostgresColumn::name, column.name());
            target.ifPresent(found -> names.add(identifier(found.name())));
            target.flatMap(found -> new Fit(column, found).expression())
                    .ifPresentOrElse(
                            values::add, () -> misfits.add(column.misfit(target.map(PostgresColumn::spelled))));
        }
        if (!misfits.isEmpty()) {
            throw Parcel.misfits(toString(), misfits);
        }
        Parcel.take(unfilled, PostgresColumn::name, RUN_KEY).ifPresent(target -> {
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

    @Override
    public String toString() {
        return schema + "." + name;
    }
}
