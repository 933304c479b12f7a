package reckon.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.Vector;
import reckon.plan.Column;
import reckon.plan.Partitioning;
import reckon.plan.ReckonException;
import reckon.plan.Rel;
import reckon.plan.SortKey;
import reckon.plan.StagePlan;
import reckon.plan.Type;

/** A task's rows of one table, one partition after another, so that only one file is open at a time. */
final class PartitionedRows {
    private final StagePlan.Table table;
    private final int[] positions;
    private final BatchStream sorted;
    private @Nullable Batch batch;
    private int row;

    private PartitionedRows(StagePlan.Table table, BatchStream sorted) {
        this.table = table;
        this.positions = Batches.positions(table.partitionColumns(), table.columns());
        this.sorted = sorted;
        batch = sorted.next();
    }

    /** @param writer reads each partition's rows to their end. A table without partitions is one without values. */
    static void forEach(
            Task task,
            StagePlan.Table table,
            BatchStream rows,
            BiConsumer<List<Partitioning.Value>, BatchStream> writer) {
        if (table.partitionedBy().isEmpty()) {
            writer.accept(List.of(), rows);
            return;
        }
        Rel.Window order = new Rel.Window(
                new Rel.Values(table.columns(), List.of()),
                List.of(),
                SortKey.allAscending(table.partitionColumns()),
                List.of(),
                List.of());
        var all = new PartitionedRows(table, task.whileWanted(new DiskSort(task, order).sortOnce(rows)));
        for (int count = 0; all.batch != null; count++) {
            // The pipeline's own check would fail the run too, but perhaps only after a million files.
            if (count == Partitioning.MOST_PARTITIONS) {
                throw new ReckonException(
                        ReckonException.Kind.DATA, Partitioning.tooMany(table.name(), table.partitionedBy()));
            }
            List<Partitioning.Value> partition = all.valuesAt(all.batch, all.row);
            writer.accept(partition, () -> all.nextOf(partition));
        }
    }

    private @Nullable Batch nextOf(List<Partitioning.Value> partition) {
        Batch current = batch;
        if (current == null || !valuesAt(current, row).equals(partition)) {
            return null;
        }
        int end = row + 1;
        for (int limit = current.rows(); end < limit; ) {
            int middle = (end + limit) >>> 1;
            if (valuesAt(current, middle).equals(partition)) {
                end = middle + 1;
            } else {
                limit = middle;
            }
        }
        Batch own = Batches.slice(current, row, end - row);
        row = end % current.rows();
        batch = row == 0 ? sorted.next() : current;
        return own;
    }

    private List<Partitioning.Value> valuesAt(Batch rows, int at) {
        List<Partitioning.Value> values = new ArrayList<>();
        for (int position : positions) {
            Column column = table.columns().get(position);
            Vector vector = rows.vector(position);
            values.add(new Partitioning.Value(
                    column.name(),
                    vector.isNull(at) ? null : textOf(vector, at, column.type().kind())));
        }
        return values;
    }

    private static String textOf(Vector vector, int at, Type.Kind kind) {
        return switch (vector) {
            case Vector.Longs(long[] values, var _)
            when kind == Type.Kind.DATE -> LocalDate.ofEpochDay(values[at]).toString();
            case Vector.Longs(long[] values, var _) when kind == Type.Kind.BOOLEAN -> Boolean.toString(values[at] != 0);
            case Vector.Longs(long[] values, var _) -> Long.toString(values[at]);
            case Vector.Bytes(byte[] data, int[] offsets, var _) ->
                new String(data, offsets[at], offsets[at + 1] - offsets[at], UTF_8);
            case Vector.Dictionary words -> textOf(words.words(), words.codes()[at], kind);
            case Vector.Wides _, Vector.Lists _, Vector.Structs _ ->
                throw new IllegalArgumentException(kind + " is no partition");
        };
    }
}
