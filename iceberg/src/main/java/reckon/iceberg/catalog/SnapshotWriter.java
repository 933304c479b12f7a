package reckon.iceberg.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import reckon.input.Parallel;
import reckon.input.pin.PublishedFile;
import reckon.input.published.PublishedColumns;
import reckon.plan.Lists;
import reckon.plan.Partitioning;
import reckon.plan.ReckonException;
import reckon.plan.TaskReport.OutputFile;
import reckon.warehouse.Records;
import reckon.warehouse.Warehouse;

/**
 * Writes the Avro files of one new snapshot, from the manifests and footers of the runs that it adds.
 *
 * @param prefix of their names, which no other try has
 */
record SnapshotWriter(Warehouse warehouse, String address, Records folder, KeyedCopies copies, long id, String prefix) {
    private static final int AT_ONCE = 16;

    private record Table(History.TableLayout layout, List<OutputFile> files) {}

    private record NewRun(String id, String key, List<Table> tables) {}

    /** Everything is read first, so a run that is missing leaves no files behind. */
    History write(History before, Ledger.Moment moment) {
        Set<String> standing = before.standing();
        List<Map.Entry<String, String>> unseen =
                Lists.filter(List.copyOf(moment.shown().entrySet()), run -> !standing.contains(run.getKey()));
        List<NewRun> runs;
        try (PublishedColumns columns = new PublishedColumns(address)) {
            runs = Parallel.map(unseen, AT_ONCE, run -> read(run.getKey(), run.getValue(), columns));
        }
        List<History.TableLayout> layouts = Stream.concat(
                        before.layouts().stream(),
                        runs.stream().flatMap(run -> run.tables.stream()).map(Table::layout))
                .distinct()
                .toList();
        KeyedCopies.Made made = copies.make(runs.stream().collect(Collectors.toMap(NewRun::id, NewRun::key)));
        History after =
                before.after(moment, id, prefix, Parallel.map(runs, AT_ONCE, run -> add(run, layouts, made)), layouts);
        writeLists(after, after.current());
        return after;
    }

    private void writeLists(History history, History.Snapshot snapshot) {
        var _ = Parallel.map(
                List.copyOf(history.tablesIn(snapshot).keySet()),
                AT_ONCE,
                table -> folder.create(
                        Manifests.listName(snapshot, table), Manifests.list(history, snapshot, table, folder)));
    }

    /** The same snapshots in new files, whose manifests are {@linkplain Manifests#renewed renewed}. */
    History copy(History old) {
        List<History.Snapshot> snapshots = Lists.map(
                old.snapshots(),
                snapshot -> new History.Snapshot(
                        snapshot.id(),
                        snapshot.parentId(),
                        snapshot.tag(),
                        HistoryLog.nameOf(snapshot.version()) + "-" + prefix));
        KeyedCopies.Made made = copies.make(old.runs());
        History copy = new History(
                old.place(), snapshots, Parallel.map(old.runs(), AT_ONCE, run -> copy(run, made)), old.layouts());
        snapshots.forEach(snapshot -> writeLists(copy, snapshot));
        return copy;
    }

    private History.Member copy(History.Member run, KeyedCopies.Made made) {
        SortedMap<String, History.Part> parts = new TreeMap<>();
        run.parts().forEach((table, part) -> {
            byte[] manifest = folder.parse(
                            part.manifest(),
                            in -> part.failure() != null ? new byte[0] : Manifests.renewed(in, run.id(), made))
                    .orElseThrow(() -> new ReckonException(
                            ReckonException.Kind.TRANSIENT, folder.locationOf(part.manifest()) + " has vanished"));
            String name = Manifests.manifestName(prefix + "-" + run.addedBy(), run.id(), table);
            var _ = folder.create(name, manifest);
            parts.put(
                    table,
                    new History.Part(
                            part.layout(),
                            part.files(),
                            part.rows(),
                            part.bytes(),
                            name,
                            manifest.length,
                            part.partitions(),
                            part.failure()));
        });
        return new History.Member(run.id(), run.key(), run.addedBy(), run.removedBy(), parts);
    }

    /** All files of one table of a run have the same columns. */
    private NewRun read(String runId, String key, PublishedColumns columns) {
        List<Table> tables = new ArrayList<>();
        for (List<PublishedFile> files : Lists.grouped(
                PublishedFile.allOf(warehouse, key, runId),
                file -> file.written().table())) {
            PublishedFile first = files.getFirst();
            tables.add(new Table(
                    new History.TableLayout(
                            first.written().table(), columns.of(first), partitionColumnsOf(first.written())),
                    Lists.filter(Lists.map(files, PublishedFile::written), file -> file.rows() > 0)));
        }
        return new NewRun(runId, key, tables);
    }

    /** A table with a column that is named like the run's key is refused when it is loaded, and must not stop the others. */
    private static List<String> partitionColumnsOf(OutputFile file) {
        return Lists.filter(
                Lists.map(file.partition(), Partitioning.Value::column),
                name -> !History.fold(name).equals(Fields.RUN_KEY.name()));
    }

    private History.Member add(NewRun run, List<History.TableLayout> layouts, KeyedCopies.Made made) {
        SortedMap<String, History.Part> parts = new TreeMap<>();
        for (Table table : run.tables) {
            String folded = History.fold(table.layout.table());
            String name = Manifests.manifestName(prefix, run.id, folded);
            byte[] manifest = {};
            List<History.Extent> partitions = List.of();
            String failure = null;
            try {
                Fields fields = new Fields(layouts, folded);
                PartitionSpec spec = new Specs(layouts, folded, fields).of(table.layout);
                InMemoryOutputFile out = new InMemoryOutputFile(name);
                partitions = Manifests.write(
                        new DataEntries(run.id, run.key, spec, fields.flatColumnsOf(table.layout), made),
                        table.files,
                        out);
                manifest = out.toByteArray();
            } catch (RuntimeException e) {
                // All of this is in memory, so it would fail again, and stop every other table for good.
                failure = e.toString();
            }
            var _ = folder.create(name, manifest);
            parts.put(
                    folded,
                    new History.Part(
                            layouts.indexOf(table.layout),
                            table.files.size(),
                            table.files.stream().mapToLong(OutputFile::rows).sum(),
                            table.files.stream().mapToLong(OutputFile::bytes).sum(),
                            name,
                            manifest.length,
                            partitions,
                            failure));
        }
        return new History.Member(run.id, run.key, id, History.Member.NEVER, parts);
    }
}
