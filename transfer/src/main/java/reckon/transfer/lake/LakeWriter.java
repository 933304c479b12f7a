package reckon.transfer.lake;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import reckon.plan.Lists;
import reckon.sql.Sql;
import reckon.transfer.deliver.Delivery;
import reckon.transfer.deliver.Parcel;

/** Writes a published table anew, with the types, field ids and partitions of a lake's table, which may later delete the files. */
final class LakeWriter {
    /** The longest key of a run, which must be its column's bound. */
    private static final int LONGEST_BOUND = 1_000;

    private final Parcel parcel;
    private final String published;
    private final Table table;
    private final List<LakeColumn> columns;
    private final Partitions partitions;

    /** Refuses a table that does not fit. */
    LakeWriter(Parcel parcel, String published, Table table) throws IOException {
        this.parcel = parcel;
        this.published = published;
        this.table = table;
        columns = fit();
        partitions = new Partitions(table.name(), table.spec(), columns);
    }

    private List<LakeColumn> fit() throws IOException {
        List<Types.NestedField> unfilled = new ArrayList<>(table.schema().columns());
        List<LakeColumn> fitted = new ArrayList<>();
        List<String> misfits = new ArrayList<>();
        for (Parcel.Column column : parcel.columnsOf(published)) {
            Optional<Types.NestedField> field = Parcel.take(unfilled, Types.NestedField::name, column.name());
            field.flatMap(found -> LakeColumn.of(column, found))
                    .ifPresentOrElse(
                            fitted::add,
                            () -> misfits.add(column.misfit(
                                    field.map(found -> found.type().toString()))));
        }
        Parcel.take(unfilled, Types.NestedField::name, Delivery.RUN_KEY).ifPresent(field -> {
            if (field.type() instanceof Types.StringType) {
                fitted.add(new LakeColumn(field, Sql.literal(parcel.run.key())));
            } else {
                misfits.add(field.name() + " is no string");
            }
        });
        unfilled.stream()
                .filter(field -> field.isRequired()
                        || field.writeDefaultLiteral() != null
                        || field.initialDefaultLiteral() != null)
                .forEach(field -> misfits.add(field.name() + " is required or has a default, and the run lacks it"));
        if (!misfits.isEmpty()) {
            throw Parcel.misfits(table.name(), misfits);
        }
        return fitted;
    }

    List<DataFile> write(LakeFiles lake) throws IOException {
        parcel.report("writing " + published);
        String rows =
                parcel.select(published, Lists.map(columns, column -> column.expression() + " AS " + column.sql()));
        String number = "n" + UUID.randomUUID().toString().replace('-', '_');
        Path folder = parcel.bench.temporary(number);
        String options = "FORMAT parquet, COMPRESSION zstd, FIELD_IDS {%s}"
                .formatted(Sql.commas(
                        columns, column -> column.sql() + ": " + column.field().fieldId()));
        String partitionOfARow = partitions.register(parcel.bench.connection());
        // PARTITION_BY holds half a million rows before it writes any, and a file without rows is of no use.
        if (table.spec().isUnpartitioned() && parcel.run.rowsOf(published) > 0) {
            Path only = Files.createDirectories(folder.resolve(number + "=" + partitionOfARow));
            parcel.count(published, parcel.bench.copy(rows, only.resolve("all"), options));
        } else {
            parcel.count(
                    published,
                    parcel.bench.copy(
                            "SELECT *, %s AS %s FROM (%s)".formatted(partitionOfARow, number, rows),
                            folder,
                            "%s, PARTITION_BY (%s)".formatted(options, number)));
        }
        List<DataFile> stored = new ArrayList<>();
        try (Stream<Path> files = Files.exists(folder) ? Files.walk(folder) : Stream.empty()) {
            for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                parcel.report("storing " + published);
                String partition = folder.relativize(file).getName(0).toString();
                stored.add(
                        store(file, partitions.of(Integer.parseInt(partition.substring(number.length() + 1))), lake));
            }
        } finally {
            FileUtils.deleteQuietly(folder.toFile());
        }
        return stored;
    }

    private DataFile store(Path file, PartitionData partition, LakeFiles lake) throws IOException {
        String name = UUID.randomUUID() + ".parquet";
        DataFiles.Builder builder = DataFiles.builder(table.spec());
        String location = locations().newDataLocation(name);
        if (table.spec().isPartitioned()) {
            builder.withPartition(partition);
        }
        lake.store(file, location);
        return builder.withPath(location)
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(Files.size(file))
                .withMetrics(metricsOf(file))
                .build();
    }

    /**
     * The table's own provider may be a class of its engine, and needs Hadoop's to name a table whose data lies outside its folder.
     * So the library's is told that the data's place is the table's.
     */
    private LocationProvider locations() {
        Map<String, String> properties = new HashMap<>(table.properties());
        properties.remove(TableProperties.WRITE_LOCATION_PROVIDER_IMPL);
        return LocationProviders.locationsFor(
                properties.getOrDefault(TableProperties.WRITE_DATA_LOCATION, table.location()), properties);
    }

    private Metrics metricsOf(Path file) {
        List<LakeColumn> ordered =
                columns.stream().filter(LakeColumn::isOrdered).toList();
        List<String> asked = new ArrayList<>(List.of("count(*)"));
        for (LakeColumn column : ordered) {
            asked.add("count(" + column.sql() + ")");
            asked.add(column.textOf("min(" + column.sql() + ")"));
            asked.add(column.textOf("max(" + column.sql() + ")"));
        }
        Iterator<String> answers = parcel.bench
                .rows("SELECT %s FROM read_parquet(%s, hive_partitioning = false)"
                        .formatted(String.join(", ", asked), Sql.literal(Sql.glob(file.toString()))))
                .getFirst()
                .iterator();
        long rows = Long.parseLong(answers.next());
        Map<Integer, Long> values = new HashMap<>();
        Map<Integer, Long> nulls = new HashMap<>();
        Map<Integer, ByteBuffer> lower = new HashMap<>();
        Map<Integer, ByteBuffer> upper = new HashMap<>();
        for (LakeColumn column : ordered) {
            int id = column.field().fieldId();
            values.put(id, rows);
            nulls.put(id, rows - Long.parseLong(answers.next()));
            for (Map<Integer, ByteBuffer> bounds : List.of(lower, upper)) {
                String text = answers.next();
                if (!text.isEmpty() && text.length() <= LONGEST_BOUND + 1) {
                    bounds.put(id, Conversions.toByteBuffer(column.field().type(), column.valueOf(text)));
                }
            }
        }
        return new Metrics(rows, null, values, nulls, null, lower, upper);
    }
}
