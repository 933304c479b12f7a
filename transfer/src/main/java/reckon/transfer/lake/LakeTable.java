package reckon.transfer.lake;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.TableCommit;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;
import reckon.plan.Json;
import reckon.plan.ReckonException;
import reckon.plan.Spelling;
import reckon.transfer.deliver.Delivery;
import reckon.transfer.deliver.Holder;
import reckon.transfer.deliver.OldRows;
import reckon.transfer.deliver.PublishedRun;

/**
 * One state of a lake's table, and the changes to it that are not committed yet. The records of deliveries are its properties,
 * which outlive its snapshots. Each change of them comes with a snapshot, so the commit's condition on the branch guards them too.
 */
final class LakeTable implements Holder {
    private static final String PROPERTY = "reckon.delivered.";
    private static final String SUMMARY = "reckon.run-key";

    /**
     * Fields may be added, but never renamed.
     *
     * @param tables all that the run has
     * @param sequenceNumber of the snapshot that added the rows, if the record has it
     */
    private record Stored(
            String runId,
            long rows,
            List<String> tables,
            List<String> replaces,
            String oldRows,
            boolean deleted,
            @Nullable Long sequenceNumber) {}

    private final PublishedRun run;
    private final Table loaded;
    private final TableIdentifier identifier;
    private final BaseTransaction change;
    private final SortedMap<String, Stored> records = new TreeMap<>();

    LakeTable(TableIdentifier identifier, Table loaded, PublishedRun run) {
        this.identifier = identifier;
        this.loaded = loaded;
        this.run = run;
        change = (BaseTransaction) loaded.newTransaction();
        Map<String, String> properties = change.startMetadata().properties();
        properties.forEach((name, value) -> {
            if (name.startsWith(PROPERTY)) {
                records.put(name.substring(PROPERTY.length()), Json.TEXT.readValue(value, Stored.class));
            }
        });
    }

    Table table() {
        return change.table();
    }

    boolean isSameAs(LakeTable other) {
        return Spelling.same(identifier.name(), other.identifier.name())
                && loaded.location().equals(other.loaded.location());
    }

    /** Files that were written for one state suit another that gives the same. */
    List<Object> shape() {
        return List.of(
                identifier,
                change.startMetadata().uuid(),
                table().schema().schemaId(),
                table().spec().specId());
    }

    @Override
    public List<Delivery> records() {
        return records.keySet().stream()
                .map(key -> {
                    Stored stored = stored(key);
                    return new Delivery(
                            key, stored.runId, stored.rows, stored.replaces, stored.oldRows, stored.deleted);
                })
                .filter(record -> record.concerns(run))
                .toList();
    }

    /** The tables of the runs that it has a record of. The cluster does not know those of a very old run. */
    List<String> recordedNames() {
        return records().stream()
                .flatMap(record -> stored(record.key()).tables.stream())
                .toList();
    }

    @Override
    public Found rowsOf(String key) {
        return filesOf(key).found();
    }

    private RunFiles filesOf(String key) {
        return RunFiles.of(loaded, change.startMetadata().currentSnapshot(), key);
    }

    /** It was rolled back if the line of snapshots passes the delivery by. Where that line has expired, only the rows can tell. */
    @Override
    public Optional<String> lossOf(Delivery record) {
        TableMetadata state = change.startMetadata();
        Snapshot own = state.snapshots().stream()
                .filter(snapshot -> snapshot.summary() != null
                        && record.key().equals(snapshot.summary().get(SUMMARY)))
                .reduce((_, later) -> later)
                .orElse(null);
        long number = Objects.requireNonNullElse(
                stored(record.key()).sequenceNumber, own == null ? 0L : own.sequenceNumber());
        List<Snapshot> before = lineFrom(own);
        List<Snapshot> line = lineFrom(state.currentSnapshot());
        boolean isPassedBy = line.isEmpty()
                || (!line.contains(own)
                        && line.stream()
                                .anyMatch(snapshot -> snapshot.sequenceNumber() < number || before.contains(snapshot)));
        return isPassedBy ? Optional.of("The table was rolled back or replaced since.") : Optional.empty();
    }

    private List<Snapshot> lineFrom(@Nullable Snapshot last) {
        List<Snapshot> line = new ArrayList<>();
        if (last != null) {
            SnapshotUtil.ancestorsOf(last.snapshotId(), change.startMetadata()::snapshot)
                    .forEach(line::add);
        }
        return line;
    }

    @Override
    public String howToForget(Delivery record) {
        return "remove that table's property " + PROPERTY + record.key();
    }

    private Stored stored(String key) {
        return Objects.requireNonNull(records.get(key));
    }

    void requireWritable(LakeFiles lake) {
        if (change.startMetadata().properties().containsKey("encryption.key-id")) {
            throw new ReckonException(ReckonException.Kind.USAGE, this + " is encrypted, which Reckon cannot write");
        }
        // A commit reads the current snapshot's files. Without one, nothing else would show that the lake is not
        // mounted here.
        String metadata = change.startMetadata().metadataFileLocation();
        if (change.startMetadata().currentSnapshot() == null && metadata != null && !lake.has(metadata)) {
            throw new ReckonException(
                    ReckonException.Kind.USAGE,
                    "This machine does not find %s, the metadata of %s. Deliver from one that sees the lake's files. Nothing was delivered."
                            .formatted(metadata, this));
        }
    }

    void append(List<DataFile> files, @Nullable OldRows oldRows) {
        AppendFiles append = change.newAppend().set(SUMMARY, run.key());
        files.forEach(append::appendFile);
        append.commit();
        record(
                run.key(),
                new Stored(
                        run.id(),
                        files.stream().mapToLong(DataFile::recordCount).sum(),
                        List.copyOf(run.tables()),
                        run.replaces(),
                        OldRows.textOf(oldRows),
                        false,
                        table().currentSnapshot().sequenceNumber()));
    }

    /** Drops the files in which {@link #rowsOf} has found a run's rows. */
    void delete(Delivery old) {
        DeleteFiles deletion = change.newDelete().validateFilesExist();
        filesOf(old.key()).files().forEach(deletion::deleteFile);
        deletion.commit();
        Stored was = stored(old.key());
        record(
                old.key(),
                new Stored(was.runId, was.rows, was.tables, was.replaces, was.oldRows, true, was.sequenceNumber));
    }

    private void record(String key, Stored stored) {
        change.updateProperties()
                .set(PROPERTY + key, Json.TEXT.writeValueAsString(stored))
                .commit();
    }

    /** The library's own commit would repeat the changes on a newer state, which may have this very run. */
    void commitAlone() {
        change.underlyingOps().commit(change.startMetadata(), change.currentMetadata());
    }

    TableCommit commit() {
        return TableCommit.create(identifier, change.startMetadata(), change.currentMetadata());
    }

    @Override
    public String toString() {
        return loaded.name();
    }
}
