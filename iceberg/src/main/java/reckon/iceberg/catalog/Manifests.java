package reckon.iceberg.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.StreamSupport;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.GenericPartitionFieldSummary;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;
import reckon.plan.Lists;
import reckon.plan.TaskReport.OutputFile;
import reckon.s3.S3Address;
import reckon.warehouse.Records;

/** Iceberg's Avro files: a manifest for each run and table, and a list of those for each snapshot and table. */
final class Manifests {
    static final int FORMAT_VERSION = 2;
    private static final org.apache.avro.Schema LIST_ENTRY =
            AvroSchemaUtil.convert(ManifestFile.schema(), "manifest_file");

    private static final String ENTRY_SNAPSHOT = "snapshot_id";

    private Manifests() {}

    /** Without a scheme, Spark would look in its default file system. No reader decodes the path. */
    static String uriOf(String location) {
        return S3Address.matches(location) ? location : "file://" + location;
    }

    static String manifestName(String prefix, String runId, String table) {
        return prefix + "-run-" + UUID.nameUUIDFromBytes((runId + "/" + table).getBytes(UTF_8)) + ".avro";
    }

    static String listName(History.Snapshot snapshot, String table) {
        return snapshot.prefix() + "-list-" + UUID.nameUUIDFromBytes(table.getBytes(UTF_8)) + ".avro";
    }

    /**
     * Its entries name no snapshot, and so take the one that each list gives.
     *
     * @return the extents of the spec's columns, but for the run's key. There are none unless all may have bounds.
     */
    static List<History.Extent> write(DataEntries entries, List<OutputFile> files, InMemoryOutputFile out) {
        ManifestWriter<DataFile> writer = ManifestFiles.write(FORMAT_VERSION, entries.spec(), out, null);
        try (writer) {
            files.forEach(file -> writer.add(entries.of(file)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (!entries.spec().partitionType().fields().stream()
                .allMatch(field -> DataEntries.mayHaveBounds(field.type()))) {
            return List.of();
        }
        return writer.toManifestFile().partitions().stream()
                .skip(1)
                .map(field -> new History.Extent(
                        field.containsNull(), textOf(field.lowerBound()), textOf(field.upperBound())))
                .toList();
    }

    private static @Nullable String textOf(@Nullable ByteBuffer end) {
        return end == null ? null : Base64.getEncoder().encodeToString(ByteBuffers.toByteArray(end));
    }

    private static @Nullable ByteBuffer bytesOf(@Nullable String end) {
        return end == null ? null : ByteBuffer.wrap(Base64.getDecoder().decode(end));
    }

    /** Whether it names the published files themselves, as releases up to 0.18.0 wrote it. */
    static boolean namesOriginals(InputStream manifest, KeyedCopies copies) throws IOException {
        return namesAny(
                manifest,
                1,
                file -> !copies.isCopy(file.get(DataFile.FILE_PATH.name()).toString()));
    }

    static boolean hasOtherLengths(InputStream manifest, KeyedCopies.Made copies) throws IOException {
        return namesAny(manifest, Long.MAX_VALUE, file -> {
            long bytes = (long) file.get(DataFile.FILE_SIZE.name());
            return copies.bytesOf(file.get(DataFile.FILE_PATH.name()).toString(), bytes) != bytes;
        });
    }

    private static boolean namesAny(InputStream manifest, long amongFirst, Predicate<GenericRecord> wanted)
            throws IOException {
        InputStream whole = new ByteArrayInputStream(manifest.readAllBytes());
        try (DataFileStream<GenericRecord> entries = new DataFileStream<>(whole, new GenericDatumReader<>())) {
            return StreamSupport.stream(entries.spliterator(), false)
                    .limit(amongFirst)
                    .map(Manifests::fileOf)
                    .anyMatch(wanted);
        } catch (IOException | AvroRuntimeException _) {
            // A damaged one fails the readers of its own table, and must not stop the others.
            return false;
        }
    }

    private static GenericRecord fileOf(GenericRecord entry) {
        return (GenericRecord) entry.get("data_file");
    }

    /** It names the copies, and no snapshot. A reader of changes skips a file wherever a list gives another snapshot than its entry. */
    static byte[] renewed(InputStream manifest, String runId, KeyedCopies.Made copies) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try (DataFileStream<GenericRecord> entries = new DataFileStream<>(manifest, new GenericDatumReader<>());
                DataFileWriter<GenericRecord> writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
            entries.getMetaKeys().stream()
                    .filter(key -> !DataFileWriter.isReservedMeta(key))
                    .forEach(key -> writer.setMeta(key, entries.getMeta(key)));
            writer.setCodec(CodecFactory.deflateCodec(1)).create(entries.getSchema(), out);
            for (GenericRecord entry : entries) {
                entry.put(ENTRY_SNAPSHOT, null);
                GenericRecord file = fileOf(entry);
                String uri =
                        copies.uriOf(runId, file.get(DataFile.FILE_PATH.name()).toString());
                file.put(DataFile.FILE_PATH.name(), uri);
                file.put(DataFile.FILE_SIZE.name(), copies.bytesOf(uri, (long) file.get(DataFile.FILE_SIZE.name())));
                writer.append(entry);
            }
        }
        return out.toByteArray();
    }

    /** The library writes one only as a part of a commit, for which it draws the snapshot's id itself. */
    static byte[] list(History history, History.Snapshot snapshot, String table, Records folder) {
        Specs specs = new Specs(history.layouts(), table, new Fields(history.layouts(), table));
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try (DataFileWriter<GenericRecord> writer = new DataFileWriter<>(new GenericDatumWriter<>(LIST_ENTRY))) {
            writer.setCodec(CodecFactory.deflateCodec(1))
                    .setMeta("format-version", FORMAT_VERSION)
                    .create(LIST_ENTRY, out);
            for (History.Share share : history.sharesOf(table, snapshot)) {
                History.TableLayout layout = history.layoutOf(share);
                GenericRecord entry = entryOf(snapshot, share.run(), share.part(), specs.idOf(layout), folder);
                if (share.part().partitions().size() == layout.partitionedBy().size()) {
                    entry.put(ManifestFile.PARTITION_SUMMARIES.name(), summariesOf(share));
                }
                writer.append(entry);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return out.toByteArray();
    }

    private static List<GenericPartitionFieldSummary> summariesOf(History.Share share) {
        ByteBuffer key = ByteBuffer.wrap(share.run().key().getBytes(UTF_8));
        return Lists.join(
                List.of(new GenericPartitionFieldSummary(false, false, key, key)),
                Lists.map(
                        share.part().partitions(),
                        extent -> new GenericPartitionFieldSummary(
                                extent.hasNull(), false, bytesOf(extent.least()), bytesOf(extent.greatest()))));
    }

    private static GenericRecord entryOf(
            History.Snapshot snapshot, History.Member run, History.Part part, int spec, Records folder) {
        return new GenericRecordBuilder(LIST_ENTRY)
                .set(ManifestFile.PATH.name(), uriOf(folder.locationOf(part.manifest())))
                .set(ManifestFile.LENGTH.name(), part.manifestBytes())
                .set(ManifestFile.SPEC_ID.name(), spec)
                .set(ManifestFile.MANIFEST_CONTENT.name(), 0)
                .set(ManifestFile.SEQUENCE_NUMBER.name(), run.addedBy())
                .set(ManifestFile.MIN_SEQUENCE_NUMBER.name(), run.addedBy())
                .set(ManifestFile.SNAPSHOT_ID.name(), run.addedAsOf(snapshot))
                .set(ManifestFile.ADDED_FILES_COUNT.name(), part.files())
                .set(ManifestFile.EXISTING_FILES_COUNT.name(), 0)
                .set(ManifestFile.DELETED_FILES_COUNT.name(), 0)
                .set(ManifestFile.ADDED_ROWS_COUNT.name(), part.rows())
                .set(ManifestFile.EXISTING_ROWS_COUNT.name(), 0L)
                .set(ManifestFile.DELETED_ROWS_COUNT.name(), 0L)
                .build();
    }
}
