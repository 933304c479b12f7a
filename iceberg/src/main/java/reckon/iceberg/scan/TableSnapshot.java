package reckon.iceberg.scan;

import static reckon.plan.ReckonException.Kind.DATA;
import static reckon.plan.ReckonException.Kind.USAGE;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOSupplier;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.TableUtil;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Projections;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.ContentFileUtil;
import org.jspecify.annotations.Nullable;
import reckon.input.pin.TableFile;
import reckon.input.pin.TableFile.PartitionDeletes;
import reckon.input.table.TableField;
import reckon.input.table.TableStore;
import reckon.input.table.Tables;
import reckon.parquet.ByteRange;
import reckon.plan.Expr;
import reckon.plan.Lists;
import reckon.plan.ReckonException;

/** One snapshot, whose files and their deletes Iceberg's library chooses. */
record TableSnapshot(
        String name,
        String metadataFile,
        List<TableField> fields,
        TableScan scan,
        Locations locations,
        IntConsumer room)
        implements Tables.Snapshot {
    private static final int LATEST_FORMAT = 3;
    private static final int MOST_FILES = 1_000_000;
    private static final int MOST_PAIRS = 20_000_000;

    /** The leader holds them all, several times over. */
    private static final int MOST_PATH_CHARACTERS = 270_000_000;

    private record Input(TableStore store, Locations locations) implements FileIO {
        @Override
        public InputFile newInputFile(String location) {
            return new InMemoryInputFile(location, store.read(locations.pathOf(location)));
        }

        @Override
        public OutputFile newOutputFile(String location) {
            throw new UnsupportedOperationException("input is only read");
        }

        @Override
        public void deleteFile(String location) {
            throw new UnsupportedOperationException("input is only read");
        }
    }

    /** @param id of the snapshot, or null for the file's current one */
    static TableSnapshot read(TableStore store, String name, String file, @Nullable String id) {
        return naming(file, () -> {
            TableMetadata metadata = MetadataFile.parse(file, store.read(file));
            if (metadata.formatVersion() > LATEST_FORMAT) {
                throw new ReckonException(
                        DATA,
                        "%s has Iceberg's format %d, and Reckon reads 1 to %d."
                                .formatted(file, metadata.formatVersion(), LATEST_FORMAT));
            }
            String folder = Locations.folderOf(file);
            Locations locations = ("/" + folder).endsWith("/metadata/")
                            && !metadata.properties().containsKey(TableProperties.WRITE_METADATA_LOCATION)
                    ? new Locations(store.root(), metadata.location(), folder.replaceFirst("metadata/$", ""))
                    : new Locations(store.root(), store.root(), "");
            TableScan current = new BaseTable(
                            new StaticTableOperations(metadata, new Input(store, locations), null), file, _ -> {})
                    .newScan();
            TableScan scan = id == null ? current : current.useSnapshot(idOf(metadata, id));
            return new TableSnapshot(
                    name, file, TableColumns.of(scan.schema(), metadata), scan, locations, store::makeRoom);
        });
    }

    private static long idOf(TableMetadata metadata, String text) {
        return metadata.snapshots().stream()
                .mapToLong(org.apache.iceberg.Snapshot::snapshotId)
                .filter(id -> Long.toString(id).equals(text))
                .findFirst()
                .orElseThrow(() -> new ReckonException(
                        USAGE,
                        "%s has no snapshot %s. It may have expired."
                                .formatted(metadata.metadataFileLocation(), text)));
    }

    @Override
    public List<TableFile> files(Expr filter) {
        return files(filter, MOST_FILES, MOST_PAIRS);
    }

    /** @param mostPairs of a data file and a shared file of deletes. Data files that share the same ones count once. */
    List<TableFile> files(Expr filter, int mostFiles, int mostPairs) {
        return naming(metadataFile, () -> {
            long pairs = 0;
            long pathCharacters = 0;
            List<TableFile> files = new ArrayList<>();
            IdentityHashMap<DeleteFile, PartitionDeletes> knownFiles = new IdentityHashMap<>();
            Map<List<PartitionDeletes>, List<PartitionDeletes>> knownLists = new HashMap<>();
            Expression wanted = FileFilter.of(filter, unchangedColumns(), TableUtil.formatVersion(scan.table()));
            // An imported file's bounds may be in another unit, or of a column that its partition overrides.
            boolean hasImports = scan.table().properties().containsKey(TableProperties.DEFAULT_NAME_MAPPING);
            Map<Integer, Evaluator> partitions = new HashMap<>();
            try (CloseableIterable<FileScanTask> tasks = (hasImports ? scan : scan.filter(wanted)).planFiles()) {
                for (FileScanTask task : tasks) {
                    if (!hasImports
                            || partitions
                                    .computeIfAbsent(
                                            task.spec().specId(),
                                            _ -> new Evaluator(
                                                    task.spec().partitionType(),
                                                    Projections.inclusive(task.spec())
                                                            .project(wanted)))
                                    .eval(task.partition())) {
                        List<PartitionDeletes> shared = task.deletes().stream()
                                .filter(deletes -> !ContentFileUtil.isFileScoped(deletes))
                                .map(deletes -> knownFiles.computeIfAbsent(deletes, this::partitionDeletesOf))
                                .toList();
                        pairs += knownLists.containsKey(shared) ? 0 : shared.size();
                        requireAtMost(mostPairs, pairs, "pairs of a data file and a file of deletes");
                        requireAtMost(mostFiles, files.size() + 1L, "data files");
                        room.accept(1);
                        files.add(fileOf(task, knownLists.computeIfAbsent(shared, first -> first)));
                        pathCharacters += files.getLast().path().length();
                        requireAtMost(MOST_PATH_CHARACTERS, pathCharacters, "characters in its paths");
                    }
                }
            }
            return files;
        });
    }

    private void requireAtMost(int limit, long count, String what) {
        if (count > limit) {
            throw new ReckonException(
                    DATA,
                    "The scan of %s has more than %d %s. Filter by its partitions, or compact it, as Spark's rewrite_data_files can."
                            .formatted(metadataFile, limit, what));
        }
    }

    /** The library may bind a filter's names to the newest schema, so only those count that mean the same there. */
    private Schema unchangedColumns() {
        return new Schema(Lists.filter(scan.schema().columns(), column -> {
            NestedField now = scan.table().schema().asStruct().field(column.name());
            return now != null
                    && now.fieldId() == column.fieldId()
                    && now.type().equals(column.type());
        }));
    }

    private TableFile fileOf(FileScanTask task, List<PartitionDeletes> shared) {
        DataFile file = task.file();
        return new TableFile(
                pathOf(file),
                file.fileSizeInBytes(),
                file.recordCount(),
                TableColumns.fallbacks(scan.schema(), task),
                Set.copyOf(task.spec().identitySourceIds()),
                file.location(),
                task.deletes().stream()
                        .filter(ContentFileUtil::isFileScoped)
                        .map(deletes -> deletesOf(deletes, file))
                        .toList(),
                shared);
    }

    private PartitionDeletes partitionDeletesOf(DeleteFile file) {
        requirePositions(file);
        return new PartitionDeletes(pathOf(file), file.fileSizeInBytes());
    }

    private void requirePositions(DeleteFile file) {
        if (file.content() != FileContent.POSITION_DELETES) {
            throw refusal(file, "holds equality deletes");
        }
    }

    private TableFile.Deletes deletesOf(DeleteFile file, DataFile data) {
        requirePositions(file);
        ByteRange vector = file.format() == FileFormat.PUFFIN
                ? new ByteRange(file.contentOffset(), file.contentOffset() + file.contentSizeInBytes())
                : null;
        return new TableFile.Deletes(pathOf(file), file.fileSizeInBytes(), data.location(), vector);
    }

    private String pathOf(ContentFile<?> file) {
        if (file.format() != FileFormat.PARQUET && file.format() != FileFormat.PUFFIN) {
            throw refusal(file, "is in " + file.format());
        }
        if (file.keyMetadata() != null) {
            throw refusal(file, "holds encrypted rows");
        }
        return locations.pathOf(file.location());
    }

    private ReckonException refusal(ContentFile<?> file, String fault) {
        return new ReckonException(
                DATA,
                "%s %s, which Reckon does not read. Rewrite the table as plain Parquet, as Spark's rewrite_data_files can."
                        .formatted(locations.pathOf(file.location()), fault));
    }

    /** The library reports a damaged file by many kinds of exception, and wraps ours. */
    private static <T> T naming(String file, IOSupplier<T> reading) {
        try {
            return reading.get();
        } catch (IOException | RuntimeException e) {
            throw Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                    .filter(ReckonException.class::isInstance)
                    .map(ReckonException.class::cast)
                    .findFirst()
                    .orElseGet(() ->
                            new ReckonException(DATA, "Cannot read the table of " + file + ": " + e.getMessage(), e));
        }
    }
}
