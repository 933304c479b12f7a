package reckon.task;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import reckon.columns.Batch;
import reckon.columns.BatchStream;
import reckon.columns.Batches;
import reckon.columns.RowSizes;
import reckon.columns.Vector;
import reckon.duck.Database;
import reckon.duck.Input;
import reckon.operators.BatchSort;
import reckon.output.ParquetWriter;
import reckon.output.SparkSchema;
import reckon.plan.Column;
import reckon.plan.Partitioning;
import reckon.plan.ReckonException;
import reckon.plan.StagePlan;
import reckon.plan.Trials;
import reckon.plan.Type;
import reckon.plan.index.Claims;
import reckon.sql.Sql;
import reckon.sql.database.Databases;
import reckon.sql.write.PublishedTypes;
import reckon.warehouse.Staging;
import reckon.work.SharedDisk;

/** Writes the Parquet files of output tables. They are closed, but not synced. */
public final class TableFiles {
    private static final long LONE_ROW_GROUP_BYTES = 64 << 20;
    private static final int KEYS_A_BLOCK = 4_096;
    private static final long SORTING_BYTES_A_ROW = 48;

    private TableFiles() {}

    /** The file that stands for a table without rows: it has only the schema. */
    public static void writeEmpty(String runId, StagePlan.Table table, Path file) {
        var _ = writeAlone(runId, table, () -> null, file);
    }

    /** Outside any task. Returns the number of rows. */
    public static long writeAlone(String runId, StagePlan.Table table, BatchStream rows, Path file) {
        if (ParquetWriter.supports(table.columns())) {
            try (OutputStream out = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW)) {
                ParquetWriter writer = new ParquetWriter(table.columns(), out, LONE_ROW_GROUP_BYTES);
                for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
                    writer.add(batch);
                }
                return writer.finish(notesOf(runId));
            } catch (IOException e) {
                throw ReckonException.of("write " + file, e);
            }
        }
        Path folder = file.toAbsolutePath().resolveSibling("");
        try (Database database = Database.open(Databases.Settings.reading(List.of(folder)))) {
            return copy(database, runId, table, rows, file, LONE_ROW_GROUP_BYTES);
        }
    }

    static Computed.Written write(
            Task task, StagePlan.Table table, FileParts rows, Staging.File file, List<Partitioning.Value> partition) {
        try (CheckedOutputStream out = new CheckedOutputStream(
                Files.newOutputStream(file.path(), StandardOpenOption.CREATE_NEW), new CRC32C())) {
            String runId = task.attempt().run().runId();
            long count = ParquetWriter.supports(table.columns())
                    ? writeFlat(task, table, rows, out)
                    : copyThroughPipe(task.slot(), runId, table, rows, out);
            return new Computed.Written(file, count, (int) out.getChecksum().getValue(), partition);
        } catch (IOException e) {
            throw new SharedDisk(task.attempt().run().warehouse())
                    .after(ReckonException.of("write " + file.path(), e), file.path());
        }
    }

    /** Each batch becomes a row group, whose ends tell a lookup whether to read it. */
    private static BatchStream inBlocks(Task task, StagePlan.Table table, BatchStream rows) {
        return new Portions(task, rows, SORTING_BYTES_A_ROW).through(portion -> {
            Batch sorted = BatchSort.of(Batches.concatenate(portion), table.columns());
            return Batches.stream(IntStream.iterate(0, from -> from < sorted.rows(), from -> from + KEYS_A_BLOCK)
                    .mapToObj(from -> Batches.slice(sorted, from, Math.min(KEYS_A_BLOCK, sorted.rows() - from)))
                    .toList());
        });
    }

    private static long writeFlat(Task task, StagePlan.Table table, FileParts rows, OutputStream out)
            throws IOException {
        boolean isSorted = Claims.isSortedTable(table.name());
        long bufferBytes = isSorted ? 0 : task.budget().limitBytes() / 8;
        ParquetWriter writer = new ParquetWriter(table.columns(), out, bufferBytes);
        if (isSorted) {
            BatchStream blocks = inBlocks(task, table, rows);
            for (Batch block = blocks.next(); block != null; block = blocks.next()) {
                writer.add(block);
            }
        } else {
            rows.fill(writer, bufferBytes);
        }
        return writer.finish(notesOf(task.attempt().run().runId()));
    }

    /** A trial's file says what it is, wherever it is copied to. */
    private static SortedMap<String, String> notesOf(String runId) {
        return new TreeMap<>(Trials.isTrial(runId) ? Map.of(Trials.LABEL, Trials.NOTICE) : Map.of());
    }

    /** The slot's database outlives runs, so it is not allowed into any run's staging folder. */
    private static long copyThroughPipe(
            Slot slot, String runId, StagePlan.Table table, BatchStream rows, OutputStream out) throws IOException {
        Path pipe = slot.scratch().resolve("table.pipe");
        return NamedPipe.through(
                pipe, out, () -> copy(slot.database(), runId, table, rows, pipe, slot.duckBytes() / 8));
    }

    private static long copy(
            Database database, String runId, StagePlan.Table table, BatchStream rows, Path file, long rowGroupBytes) {
        List<Column> columns = table.columns();
        List<String> names =
                IntStream.range(0, columns.size()).mapToObj(i -> "c" + i).toList();
        String select = IntStream.range(0, columns.size())
                .mapToObj(i -> PublishedTypes.item(
                        table.name(),
                        columns.get(i).name(),
                        names.get(i),
                        columns.get(i).type()))
                .collect(Collectors.joining(", "));
        SortedMap<String, String> notes = notesOf(runId);
        SparkSchema.of(columns).ifPresent(schema -> notes.put(SparkSchema.FOOTER_KEY, schema));
        String pairs =
                Sql.commas(notes.entrySet(), note -> Sql.literal(note.getKey()) + ": " + Sql.literal(note.getValue()));
        String footer = notes.isEmpty() ? "" : ", KV_METADATA {" + pairs + "}";
        String sql = "COPY (SELECT " + select + " FROM " + Input.table(0) + ") TO "
                + Sql.literal(file.toAbsolutePath().normalize().toString()) + " (FORMAT parquet, USE_TMP_FILE false"
                + ", PRESERVE_ORDER false, ROW_GROUP_SIZE_BYTES " + rowGroupBytes
                + PublishedTypes.keepingSigns(columns) + footer + ")";
        List<Type> count = List.of(Type.BIGINT);
        // A row group can end only between two batches.
        BatchStream small = RowSizes.cut(rows, rowGroupBytes / 4);
        BatchStream result = database.prepare(sql, count, List.of(Input.once(names, Streams.types(columns), small)));
        return ((Vector.Longs) Batches.collect(result, count).vector(0)).values()[0];
    }
}
