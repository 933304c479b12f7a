package reckon.iceberg.scan;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableMetadataParser.Codec;
import reckon.plan.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Parses a table's metadata. Since format 3 a transform may list its columns as {@code source-ids}, which the library
 * cannot parse. One of several columns is handed to it as an unknown transform, by which it rules no file out.
 */
final class MetadataFile {
    private MetadataFile() {}

    static TableMetadata parse(String path, byte[] bytes) throws IOException {
        InputStream stored = new ByteArrayInputStream(bytes);
        try (InputStream text = Codec.fromFileName(path) == Codec.GZIP ? new GZIPInputStream(stored) : stored) {
            JsonNode table = Json.TEXT.readTree(text);
            for (String layouts : List.of("partition-specs", "sort-orders")) {
                for (JsonNode field : table.path(layouts).findParents("source-ids")) {
                    JsonNode sources = field.get("source-ids");
                    ((ObjectNode) field).set("source-id", sources.get(0));
                    if (sources.size() > 1) {
                        ((ObjectNode) field).put("transform", "unknown" + sources);
                    }
                }
            }
            return TableMetadataParser.fromJson(path, table.toString());
        }
    }
}
