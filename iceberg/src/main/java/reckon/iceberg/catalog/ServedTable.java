package reckon.iceberg.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.ToLongFunction;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.SortOrderParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types.StructType;
import reckon.plan.Json;
import reckon.plan.Lists;
import tools.jackson.databind.node.ObjectNode;

/**
 * The metadata of one table, as the REST catalog hands it out. The library's own builder would choose the ids and
 * times, which all tables of a namespace must share.
 */
final class ServedTable {
    /** An insert writes its files here before it is refused, and a search for orphans deletes what it finds here. */
    private static final String NOWHERE = "file:///dev/null/read-only";

    /** No snapshot has this id. Readers take one without any parent for the table's first, and start there. */
    private static final long EXPIRED = 1;

    private final HistoryLog log;
    private final History history;
    private final String table;
    private final Fields fields;
    private final Specs specs;
    private final SortedSet<Integer> usedSpecs = new TreeSet<>();
    private final ObjectNode metadata = Json.TEXT.createObjectNode();
    private final List<StructType> schemas = new ArrayList<>();

    private ServedTable(HistoryLog log, History history, String table) {
        this.log = log;
        this.history = history;
        this.table = table;
        fields = new Fields(history.layouts(), table);
        specs = new Specs(history.layouts(), table, fields);
    }

    /** Throws {@link RefusedTable}. */
    static ObjectNode load(HistoryLog log, History history, String table) {
        return new ServedTable(log, history, table).load();
    }

    /** Throws {@link RefusedTable}, as loading it would. */
    static void check(HistoryLog log, History history, String table) {
        var _ = new ServedTable(log, history, table).schemaOf(history.sharesOf(table, history.current()));
    }

    private Schema schemaOf(List<History.Share> shares) {
        Schema schema = fields.schemaOf(shares);
        for (History.Share share : shares) {
            if (share.part().failure() != null) {
                throw new RefusedTable(
                        "The files of run '%s' cannot be described to Iceberg: %s. Replace or retire that run."
                                .formatted(share.run().key(), share.part().failure()));
            }
        }
        log.oldArrays().refuse(history, table, shares);
        return schema;
    }

    private ObjectNode load() {
        History.Snapshot current = history.current();
        Schema schema = schemaOf(history.sharesOf(table, current));
        String identity = log.namespace().folder() + "/" + table;
        metadata.put("format-version", Manifests.FORMAT_VERSION)
                .put(
                        "table-uuid",
                        UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).toString())
                .put("location", NOWHERE)
                .put("current-snapshot-id", current.id())
                .put("last-sequence-number", current.id())
                .put("last-updated-ms", current.id())
                .put("last-column-id", fields.lastId())
                .put("default-spec-id", latestSpec(history.sharesOf(table, current)))
                .put("last-partition-id", specs.lastFieldId())
                .put("default-sort-order-id", SortOrder.unsorted().orderId());
        append("sort-orders", SortOrderParser.toJson(SortOrder.unsorted()));
        metadata.putObject("properties")
                .put(TableProperties.GC_ENABLED, "false")
                .put(TableProperties.DEFAULT_NAME_MAPPING, NameMappingParser.toJson(fields.mapping()));
        addRef("main", "branch", current);
        long previous = 0;
        for (History.Snapshot snapshot : history.snapshots()) {
            if (snapshot.version() != previous + 1) {
                // A reader that asks for a time in the gap must not get the snapshot before it.
                metadata.putArray("snapshot-log");
            }
            if (addIfReadable(snapshot, schema)) {
                previous = snapshot.version();
            }
        }
        usedSpecs.forEach(spec -> metadata.withArrayProperty("partition-specs").add(specs.jsonOf(spec, schema)));
        metadata.put("current-schema-id", idOf(schema));
        // Java's readers refresh only when this changes, and Spark's lists of snapshots need a file that exists.
        return Json.TEXT
                .createObjectNode()
                .put("metadata-location", listOf(current))
                .set("metadata", metadata);
    }

    private int specOf(History.Share share) {
        return specs.idOf(history.layoutOf(share));
    }

    /** A night without rows does not show how it was partitioned. */
    private int latestSpec(List<History.Share> shares) {
        return specOf(shares.reversed().stream()
                .filter(share -> share.part().files() > 0)
                .findFirst()
                .orElse(shares.getLast()));
    }

    private boolean addIfReadable(History.Snapshot snapshot, Schema current) {
        List<History.Share> shares = history.sharesOf(table, snapshot);
        Schema schema;
        try {
            schema = schemaOf(shares);
        } catch (RefusedTable e) {
            return false;
        }
        List<Integer> used = Lists.distinct(Lists.map(shares, this::specOf));
        if (shares.isEmpty()
                || !Fields.evolves(schema, current)
                || !used.stream().allMatch(spec -> specs.fits(spec, current))) {
            return false;
        }
        usedSpecs.addAll(used);
        ObjectNode entry = metadata.withArrayProperty("snapshots")
                .addObject()
                .put("snapshot-id", snapshot.id())
                .put("timestamp-ms", snapshot.id());
        metadata.withArrayProperty("snapshot-log").add(entry.deepCopy());
        entry.put("sequence-number", snapshot.id())
                .put("schema-id", idOf(schema))
                .put("manifest-list", listOf(snapshot))
                .set("summary", summaryOf(snapshot, shares));
        entry.put("parent-snapshot-id", Objects.requireNonNullElse(snapshot.parentId(), EXPIRED));
        if (snapshot.tag() != null) {
            addRef(snapshot.tag(), "tag", snapshot);
        }
        return true;
    }

    private static ObjectNode summaryOf(History.Snapshot snapshot, List<History.Share> shares) {
        List<History.Share> added = Lists.filter(shares, share -> share.run().addedAsOf(snapshot) == snapshot.id());
        return Json.TEXT
                .createObjectNode()
                .put("operation", snapshot.parentId() == null ? DataOperations.OVERWRITE : DataOperations.APPEND)
                .put(SnapshotSummary.ADDED_FILES_PROP, sum(added, History.Part::files))
                .put(SnapshotSummary.ADDED_RECORDS_PROP, sum(added, History.Part::rows))
                .put(SnapshotSummary.TOTAL_DATA_FILES_PROP, sum(shares, History.Part::files))
                .put(SnapshotSummary.TOTAL_RECORDS_PROP, sum(shares, History.Part::rows))
                .put(SnapshotSummary.TOTAL_FILE_SIZE_PROP, sum(shares, History.Part::bytes));
    }

    private static String sum(List<History.Share> shares, ToLongFunction<History.Part> figure) {
        return Long.toString(
                shares.stream().map(History.Share::part).mapToLong(figure).sum());
    }

    private void addRef(String name, String type, History.Snapshot snapshot) {
        metadata.withObjectProperty("refs").putObject(name).put("type", type).put("snapshot-id", snapshot.id());
    }

    private int idOf(Schema schema) {
        if (!schemas.contains(schema.asStruct())) {
            append("schemas", SchemaParser.toJson(new Schema(schemas.size(), schema.columns())));
            schemas.add(schema.asStruct());
        }
        return schemas.indexOf(schema.asStruct());
    }

    private void append(String list, String json) {
        metadata.withArrayProperty(list).add(Json.TEXT.readTree(json));
    }

    private String listOf(History.Snapshot snapshot) {
        return Manifests.uriOf(log.manifests().locationOf(Manifests.listName(snapshot, table)));
    }
}
