package reckon.transfer.deliver;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.ReckonException;
import reckon.transfer.postgres.Postgres;

/** A table of PostgreSQL with the records that speak of it. They may lie in the schema that it had before a move. */
final class RecordedTable implements Holder {
    final TargetTable table;
    private final Postgres postgres;
    private final List<Deliveries.Entry> entries = new ArrayList<>();

    /** Its columns that are named so, quoted, with the one that gets the key first. Null until they are looked for. */
    private @Nullable List<String> keyColumn;

    RecordedTable(Postgres postgres, TargetTable table) {
        this.postgres = postgres;
        this.table = table;
    }

    /** Of two for one key, that of its own schema counts. */
    void add(Deliveries.Entry entry) {
        if (entry.place().schema().equals(table.schema())) {
            entries.removeIf(other -> other.record().key().equals(entry.record().key()));
        }
        if (recordOf(entry.record().key()).isEmpty()) {
            entries.add(entry);
        }
    }

    @Override
    public List<Delivery> records() {
        return Lists.map(entries, Deliveries.Entry::record);
    }

    @Override
    public Found rowsOf(String key) {
        if (!table.exists()) {
            return Found.NONE;
        }
        return keyColumn().isEmpty() ? Found.WITHOUT_A_COLUMN : new Found(countOf("SELECT count(*)", key), null);
    }

    private Optional<String> keyColumn() {
        if (keyColumn == null) {
            keyColumn = findKeyColumn();
        }
        return keyColumn.stream().findFirst();
    }

    private List<String> findKeyColumn() {
        List<List<String>> found = postgres.rows("""
                SELECT quote_ident(attname), has_column_privilege(attrelid, attnum, 'SELECT') FROM pg_attribute
                WHERE attrelid = ?::regclass AND lower(attname) = ? ORDER BY attname <> lower(attname), attnum""", table.sql(), Delivery.RUN_KEY);
        if (!found.isEmpty() && !found.getFirst().get(1).equals("t")) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "This role cannot see whether %s has a run's rows already. Allow that with GRANT SELECT (%s) ON %s."
                            .formatted(table, found.getFirst().getFirst(), table.sql()));
        }
        return Lists.map(found, List::getFirst);
    }

    private long countOf(String verb, String key) {
        String statement = "%s FROM %s WHERE %s::text = ?"
                .formatted(verb, table.sql(), keyColumn().orElseThrow());
        return Long.parseLong(postgres.rows(statement, key).getFirst().getFirst());
    }

    @Override
    public Optional<String> lossOf(Delivery record) {
        return table.exists()
                ? Optional.empty()
                : Optional.of(
                        "That table was dropped, renamed or moved. If it has a new name, give that to its records in %s."
                                .formatted(entryOf(record).place()));
    }

    @Override
    public String howToForget(Delivery record) {
        return "remove the record: " + entryOf(record).deletion();
    }

    /** Returns how many rows were deleted. */
    long delete(Delivery old, PublishedRun by) {
        entryOf(old).markDeleted(by);
        return table.exists() && keyColumn().isPresent() ? countOf("DELETE", old.key()) : 0;
    }

    private Deliveries.Entry entryOf(Delivery record) {
        return entries.get(records().indexOf(record));
    }

    @Override
    public String toString() {
        return table.toString();
    }
}
