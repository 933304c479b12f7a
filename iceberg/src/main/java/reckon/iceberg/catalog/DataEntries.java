package reckon.iceberg.catalog;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import reckon.plan.FileOutline;
import reckon.plan.Lists;
import reckon.plan.Partitioning;
import reckon.plan.Span;
import reckon.plan.TaskReport.OutputFile;

/**
 * What a manifest says of the files of one run's table: their partitions, and the bounds of their columns. Both were noted
 * when the files were written.
 *
 * @param columns those that may have bounds
 */
record DataEntries(String runId, String key, PartitionSpec spec, List<NestedField> columns, KeyedCopies.Made copies) {
    DataFile of(OutputFile file) {
        PartitionData partition = new PartitionData(spec.partitionType());
        partition.set(0, key);
        int position = 0;
        for (Partitioning.Value own : file.partition()) {
            if (!History.fold(own.column()).equals(Fields.RUN_KEY.name())) {
                Type type = spec.partitionType().fields().get(++position).type();
                partition.set(position, own.value() == null ? null : valueOf(own.value(), type));
            }
        }
        String uri = copies.uriOf(runId, Manifests.uriOf(file.location()));
        return DataFiles.builder(spec)
                .withPath(uri)
                .withFormat(FileFormat.PARQUET)
                .withPartition(partition)
                .withMetrics(metricsOf(file))
                .withFileSizeInBytes(copies.bytesOf(uri, file.bytes()))
                .build();
    }

    private static Object valueOf(String text, Type type) {
        return switch (type.typeId()) {
            case BOOLEAN -> Boolean.valueOf(text);
            case DATE -> Math.toIntExact(LocalDate.parse(text).toEpochDay());
            default -> endOf(text, type).orElseThrow();
        };
    }

    /** A later night may widen an {@code int}, and pyiceberg then fails on the four bytes of its bounds. */
    static boolean mayHaveBounds(Type type) {
        return type.typeId() != Type.TypeID.INTEGER;
    }

    /** Spark answers {@code min} and {@code max} of a number from its bounds, which are values of the file. */
    private Metrics metricsOf(OutputFile file) {
        List<Span> spans =
                Optional.ofNullable(file.outline()).map(FileOutline::spans).orElse(List.of());
        Map<Integer, ByteBuffer> least = new HashMap<>();
        Map<Integer, ByteBuffer> greatest = new HashMap<>();
        for (NestedField column : Lists.filter(columns, each -> mayHaveBounds(each.type()))) {
            Type type = column.type();
            Span.of(column.name(), spans).ifPresent(span -> {
                endOf(span.least(), type)
                        .ifPresent(end -> least.put(column.fieldId(), Conversions.toByteBuffer(type, end)));
                endOf(span.greatest(), type)
                        .ifPresent(end -> greatest.put(column.fieldId(), Conversions.toByteBuffer(type, end)));
            });
        }
        return new Metrics(file.rows(), null, null, null, null, least, greatest);
    }

    private static Optional<Object> endOf(String stored, Type type) {
        return Optional.ofNullable(
                switch (type.typeId()) {
                    case STRING -> stored;
                    case INTEGER, DATE -> Integer.valueOf(stored);
                    case LONG, TIMESTAMP -> Long.valueOf(stored);
                    case DECIMAL -> BigDecimal.valueOf(Long.parseLong(stored), ((Types.DecimalType) type).scale());
                    default -> null;
                });
    }
}
