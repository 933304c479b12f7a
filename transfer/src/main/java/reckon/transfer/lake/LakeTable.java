package reckon.transfer.lake;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableCommit;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import reckon.plan.Json;
import reckon.plan.ReckonException;
import reckon.transfer.deliver.Delivery;
import reckon.transfer.deliver.OldRows;
import reckon.transfer.deliver.PublishedRun;

/**
 * One state of a lake's table, and the changes to it that are not committed yet. The records of deliveries are its properties,
 * which outlive its snapshots. Each change of them comes with a snapshot, so the commit's condition on the branch guards them too.
 */
final class LakeTable {
    private static final String PROPERTY = "reckon.delivered.";

    /**
     * Fields may be added, but never renamed.
     *
     * @param tables all that the run has
     */
    private record Stored(
            String runId, long rows, List<String> tables, List<String> replaces, String oldRows, boolean deleted) {}

    private final TableIdentifier identifier;
    private final BaseTransaction change;
    private final SortedMap<String, Stored> records = new TreeMap<>();

    LakeTable(TableIdentifier identifier, Table loaded) {
        this.identifier = identifier;
        change = (BaseTransaction) loaded.newTransaction();
        Map<String, String> properties = change.startMetadata().properties();
        if (properties.containsKey("encryption.key-id")) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE, loaded.name() + " is encrypted, which Reckon cannot write");
        }
        properties.forEach((name, value) -> {
            if (name.startsWith(PROPERTY)) {
                records.put(name.substring(PROPERTY.length()), Json.TEXT.readValue(value, Stored.class));
            }
        });
    }

    Table table() {
        return change.table();
    }

    /** Files that were written for one state suit another that gives the same. */
    List<Object> shape() {
        return List.of(
                identifier,
                change.startMetadata().uuid(),
                table().schema().schemaId(),
                table().spec().specId());
    }

    /** Of the run, of those that it replaces, and of those that replace it. */
    List<Delivery> around(PublishedRun run) {
        return records.keySet().stream()
                .filter(key -> key.equals(run.key())
                        || run.replaces().contains(key)
                        || stored(key).replaces.contains(run.key()))
                .map(key -> {
                    Stored stored = stored(key);
                    return new Delivery(
                            key, stored.runId, identifier.name(), stored.rows, stored.oldRows, stored.deleted);
                })
                .toList();
    }

    /** All that a delivered run has. */
    List<String> tablesOf(Delivery delivery) {
        return stored(delivery.key()).tables;
    }

    private Stored stored(String key) {
        return Objects.requireNonNull(records.get(key));
    }

    void append(PublishedRun run, List<DataFile> files, @Nullable OldRows oldRows) {
        AppendFiles append = change.newAppend().set("reckon.run-key", run.key());
        files.forEach(append::appendFile);
        append.commit();
        long rows = files.stream().mapToLong(DataFile::recordCount).sum();
        record(
                run.key(),
                new Stored(run.id(), rows, List.copyOf(run.tables()), run.replaces(), OldRows.textOf(oldRows), false));
    }

    /** Drops the files of a run, which must have all of its rows and no others. */
    void delete(Delivery old) {
        Types.NestedField column = table().schema().caseInsensitiveFindField(Delivery.RUN_KEY);
        if (column == null) {
            old.requireDeleted(0, table().name());
            return;
        }
        try {
            change.newDelete()
                    .deleteFromRowFilter(Expressions.equal(column.name(), old.key()))
                    .commit();
        } catch (ValidationException e) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    ("The rows of run '%s' may share a file of %s with others, as after a compaction. Delete them with the lake's"
                                    + " own engine, and say --old-rows keep. Nothing was changed.")
                            .formatted(old.key(), table().name()),
                    e);
        }
        String deleted = table().currentSnapshot().summary().getOrDefault(SnapshotSummary.DELETED_RECORDS_PROP, "0");
        old.requireDeleted(Long.parseLong(deleted), table().name());
        Stored was = stored(old.key());
        record(old.key(), new Stored(was.runId, was.rows, was.tables, was.replaces, was.oldRows, true));
    }

    private void record(String key, Stored stored) {
        change.updateProperties()
                .set(PROPERTY + key, Json.TEXT.writeValueAsString(stored))
                .commit();
    }

    boolean isChanged() {
        return !change.currentMetadata().changes().isEmpty();
    }

    /** The library's own commit would repeat the changes on a newer state, which may have this very run. */
    void commitAlone() {
        change.underlyingOps().commit(change.startMetadata(), change.currentMetadata());
    }

    TableCommit commit() {
        return TableCommit.create(identifier, change.startMetadata(), change.currentMetadata());
    }
}
